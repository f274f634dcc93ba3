package session

import "github.com/qcommit/qcommit/internal/storage/format"

// overlay holds the effects of the writes that are proposed and not yet applied. A write is evaluated against
// the overlay first, and then against the committed state.
type overlay struct {
	heads        map[Key]format.Head
	dedupRecords map[[16]byte]format.DedupRecord
	lastVersion  uint64
}

func newOverlay(lastVersion uint64) overlay {
	return overlay{
		heads: map[Key]format.Head{}, dedupRecords: map[[16]byte]format.DedupRecord{},
		lastVersion: lastVersion,
	}
}

func (o *overlay) addWrite(write Request, r *Record) {
	if write.HasCommitID {
		o.dedupRecords[write.DedupKey] = r.GetDedupRecord()
	}
	if r.Head.Version != 0 {
		o.heads[write.Key] = r.Head.WithStrings(r.Metadata, r.Extensions)
		o.lastVersion = r.Head.Version
	}
}

// removeWrite takes an applied write. It keeps the head that a later write to the session has proposed.
func (o *overlay) removeWrite(write Request, version uint64) {
	if o.heads[write.Key].Version == version {
		delete(o.heads, write.Key)
	}
	delete(o.dedupRecords, write.DedupKey)
}
