package bucket

import (
	"fmt"
	"math/bits"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// Shard is one of Count equal ranges of the session hashes, so a session's shard depends on neither the time nor the
// partitions. Index starts at 0. The zero value selects all sessions.
type Shard struct {
	Index uint64 `json:"index"`
	Count uint64 `json:"count"`
}

// ParseShard is the inverse of Shard.String.
func ParseShard(text string) (shard Shard, err error) {
	_, err = fmt.Sscanf(text, "%d/%d", &shard.Index, &shard.Count)
	if err != nil || shard.Index >= shard.Count || shard.String() != text {
		return Shard{}, fmt.Errorf("%q is not INDEX/COUNT with an INDEX from 0 to COUNT-1, such as 0/8", text)
	}
	return shard, nil
}

func (s Shard) String() string { return fmt.Sprintf("%d/%d", s.Index, max(1, s.Count)) }

// ContainsSession reports whether sessionID belongs to s.
func (s Shard) ContainsSession(sessionID string) bool {
	return s.getRange().ContainsSession(keyspace.HashSessionID(sessionID))
}

func (s Shard) getRange() keyspace.Range {
	hashRange := keyspace.AllHashes
	if s.Index > 0 {
		hashRange.First, _ = bits.Div64(s.Index, 0, s.Count)
	}
	if s.Index+1 < s.Count {
		nextHash, _ := bits.Div64(s.Index+1, 0, s.Count)
		hashRange.Last = nextHash - 1
	}
	return hashRange
}

// selectHashes returns the hashes of manifest, which overlaps the shard, that belong to the shard.
func (s Shard) selectHashes(manifest *format.Manifest) keyspace.Range {
	own := s.getRange()
	return keyspace.Range{First: max(own.First, manifest.FirstHash), Last: min(own.Last, manifest.LastHash)}
}
