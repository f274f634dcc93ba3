package logstore

import (
	"errors"
	"fmt"
	"math"
	"sort"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// errArchived is returned by planReadLocked for a range that starts in an archive.
var errArchived = errors.New("the entry is archived")

// entryReadFunc returns a nonempty prefix of the entries [low, high), if that range is not empty.
type entryReadFunc func(low, high, maxSize uint64) ([]*raftpb.Entry, error)

// collectEntries implements raft.Storage.Entries for a range that can cover several archives and the WAL.
func collectEntries(low, high, maxSize uint64, readFromWAL, readFromArchive entryReadFunc) ([]*raftpb.Entry, error) {
	var entries []*raftpb.Entry
	for {
		part, err := readFromWAL(low, high, maxSize)
		if errors.Is(err, errArchived) {
			part, err = readFromArchive(low, high, maxSize)
		}
		if err != nil {
			return nil, err
		}
		if entries == nil {
			entries = part
		} else {
			entries = append(entries, part...)
		}
		low += uint64(len(part))
		if low == high || maxSize != math.MaxUint64 {
			return entries, nil
		}
	}
}

// planArchiveRead returns the archive that holds low, and a prefix of the entries [low, high) in it with
// placeholders as their data. The real size of the prefix exceeds maxSize by at most two spans.
func (g *Group) planArchiveRead(low, high, maxSize uint64) (*archive, []*raftpb.Entry, error) {
	g.store.mutex.Lock()
	defer g.store.mutex.Unlock()
	if g.isDeleted || low <= g.image.SnapshotIndex || low > g.image.ArchivedIndex {
		return nil, nil, raft.ErrCompacted
	}
	position := sort.Search(len(g.archives), func(position int) bool { return g.archives[position].lastIndex >= low })
	source := g.archives[position]
	entries := g.describeEntriesLocked(low, source.countEntries(low, high, maxSize))
	for _, entry := range entries {
		span := source.findSpan(entry.GetIndex())
		*entry.Type = raftpb.EntryType(source.footer.SpanTypes[span])
		entry.Data = getPlaceholder(max(1, source.footer.SpanMeanSizes[span]))
	}
	return source, entries, nil
}

// countEntries returns the length of the longest nonempty prefix of [low, high) in the file whose estimated
// size fits maxSize.
func (a *archive) countEntries(low, high, maxSize uint64) (count int) {
	var size uint64
	for index := low; index < min(high, a.lastIndex+1); index++ {
		size += uint64(a.footer.SpanMeanSizes[a.findSpan(index)]) + maximumEntryOverhead
		if size > maxSize && count > 0 {
			break
		}
		count++
	}
	return count
}

func (g *Group) describeArchivedEntries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	_, entries, err := g.planArchiveRead(low, high, maxSize)
	return entries, err
}

// readArchivedEntries holds no lock during the read. One that loses a race with the removal or the rewrite
// of its file is repeated.
func (r Reader) readArchivedEntries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	var failedSource *archive
	var readErr error
	for {
		source, entries, err := r.planArchiveRead(low, high, maxSize)
		if err != nil {
			return nil, err
		}
		if source == failedSource {
			r.store.log.Fail(fmt.Errorf("read archived entries from %d of group %d: %w", low, r.ID(), readErr))
			return nil, raft.ErrCompacted
		}
		readErr = source.readEntries(r.store.options.FS, r.arena, entries)
		if readErr == nil {
			return entries, nil
		}
		failedSource = source
	}
}
