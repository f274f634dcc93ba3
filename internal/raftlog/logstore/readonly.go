package logstore

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/qcommit/qcommit/internal/raftlog/wal"
)

// ReadOnlyStore is what remains readable of a log that may be damaged. Its groups must not be mutated.
type ReadOnlyStore struct {
	store *Store
	// LostRecordCount is the number of records whose effect is unknown. Unless it is 0, a group can end early or
	// have entries that were replaced. An entry of which only the data is damaged does not count.
	LostRecordCount uint64
}

// OpenReadOnly replays the directory "wal" as far as possible, and writes nothing.
func OpenReadOnly(options Options) (*ReadOnlyStore, error) {
	log, recovery, err := wal.Open(wal.Options{
		FS: options.FS, Runtime: options.Runtime, SegmentSize: options.SegmentSize, IsReadOnly: true,
	})
	if err != nil {
		return nil, err
	}
	r := &ReadOnlyStore{store: &Store{
		options: options, log: log, groups: map[uint64]*Group{}, metadata: map[string][]byte{},
		cache: entryCache{capacity: cmp.Or(options.CacheSize, defaultCacheSize)},
	}}
	r.store.archiver.store = r.store
	if err := r.replayIntactRecords(recovery); err != nil {
		return nil, errors.Join(fmt.Errorf("open the log store: %w", err), log.Close())
	}
	return r, nil
}

// Groups is Store.Groups.
func (r *ReadOnlyStore) Groups() []*Group { return r.store.Groups() }

// GetMetadata is Store.GetMetadata.
func (r *ReadOnlyStore) GetMetadata(key string) []byte { return r.store.GetMetadata(key) }

// Close closes the files.
func (r *ReadOnlyStore) Close() error { return r.store.log.Close() }

func (r *ReadOnlyStore) replayIntactRecords(recovery *wal.Recovery) error {
	s, imageIndex := r.store, findNewestImage(recovery.Headers)
	if imageIndex < 0 {
		return s.replay(recovery) // It accepts only an empty log.
	}
	headers := recovery.Headers[imageIndex:]
	r.LostRecordCount = recovery.LastSequence - headers[0].Sequence + 1 - uint64(len(headers))
	for index := range headers {
		if err := r.replayRecord(&headers[index]); errors.Is(err, ErrCorrupt) {
			r.LostRecordCount++
		} else if err != nil {
			return err
		}
	}
	if err := s.locateIntactEntries(recovery, recovery.LastSequence); err != nil {
		return err
	}
	candidates, _, err := s.archiver.listArchives()
	for _, group := range s.listGroupsLocked() {
		if group.openArchives(candidates[group.GetIncarnation()]) != nil {
			group.archives = nil // ReadIntactEntries reports the archived entries as damaged.
		}
	}
	return err
}

func (r *ReadOnlyStore) replayRecord(header *wal.Header) error {
	var data []byte
	if isDataReplayed(header) {
		stored, err := r.store.log.Read([]wal.Location{header.Location})
		if err != nil {
			return err
		}
		data = slices.Clone(stored[0])
	}
	record := decodeLabel(&header.Label)
	var err error
	if group := r.store.findGroupLocked(record); group != nil && record.kind == kindEntry &&
		record.index <= group.image.LastIndex+1+r.LostRecordCount {
		// The entries of lost records get term 0.
		for err == nil && group.image.LastIndex+1 < record.index {
			err = group.image.applyRecord(label{kind: kindEntry, index: group.image.LastIndex + 1}, nil)
		}
	}
	if err = errors.Join(err, r.store.replayRecord(record, data)); err != nil {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return nil
}

// ReadIntactEntries is Entries for a group of a ReadOnlyStore. The result ends before the first damaged entry, and
// is empty if that is low.
func (g *Group) ReadIntactEntries(low, high, maxSize uint64) []*raftpb.Entry {
	if low <= g.image.ArchivedIndex && len(g.archives) == 0 {
		return nil
	}
	for index := low; index < high; index++ {
		if entry := g.findEntryLocked(index); entry != nil && entry.segment == nil {
			high = index
		}
	}
	if low == high {
		return nil
	}
	entries, err := g.Entries(low, high, maxSize)
	if err != nil {
		entries, _ = g.Entries(low, low+1, maxSize) // The damage can be in a later entry.
	}
	return entries
}

// ReadIntactEntry is ReadEntry for a group of a ReadOnlyStore.
func (g *Group) ReadIntactEntry(index uint64) ([]byte, error) {
	if entry := g.findEntryLocked(index); entry == nil && len(g.archives) == 0 || entry != nil && entry.segment == nil {
		return nil, fmt.Errorf("%w: entry %d of group %d is damaged or missing", ErrCorrupt, index, g.ID())
	}
	return g.ReadEntry(index)
}
