package tree

import (
	"slices"
	"strings"
	"sync/atomic"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// Tree is an immutable view of one manifest. It is safe for concurrent use.
type Tree struct {
	treeFilters
	store    *IndexStore
	manifest *format.Manifest
	files    []*localFile
	// deferredFiles holds the files that were downloading when the tree was opened.
	deferredFiles   []*localFile
	runs            []RunReader
	dedupReaders    []format.ContentReader
	maxCommitIDTime int64
	referenceCount  *atomic.Int64
	// isRetired is set before the last Release.
	isRetired    *atomic.Bool
	memoryView   *atomic.Pointer[Tree]
	isMemoryView bool
	// access is nil except in a view.
	access *pageAccess
}

// Manifest returns the tree's manifest.
func (t *Tree) Manifest() *format.Manifest { return t.manifest }

// Retain adds a reference.
func (t *Tree) Retain() { t.referenceCount.Add(1) }

// Release drops a reference. The tree must not be used after the last one.
func (t *Tree) Release() {
	if t.referenceCount.Add(-1) == 0 {
		if t.isRetired.Load() {
			t.store.countRetiredReferences(t.files, -1)
		}
		for _, file := range t.files {
			t.store.releaseFile(file, 0)
		}
	}
}

// visitEntries passes the session's entry in each run to visit, newest first, until it returns false.
func (t *Tree) visitEntries(sessionID string, visit func(runIndex int, value []byte) (bool, error)) error {
	l := acquireLookup()
	defer lookupPool.Put(l)
	l.key = append(l.key[:0], sessionID...)
	probe := format.NewFilterProbe(uint64(keyspace.HashSessionIDBytes(l.key)))
	l.addCandidates(t.sessionFilters, &probe)
	for _, runIndex := range l.candidates {
		if l.findKey(t.sessionFilters[runIndex], t.runs[runIndex].Content, &probe) {
			if needsMore, err := visit(runIndex, l.cursor.Value); !needsMore || err != nil {
				return err
			}
		} else if l.cursor.Err != nil {
			return l.cursor.Err
		}
	}
	return nil
}

// GetHead returns the session's head, which may be a tombstone. It reads only local files.
func (t *Tree) GetHead(sessionID string) (head format.Head, isFound bool, err error) {
	err = t.visitEntries(sessionID, func(_ int, value []byte) (needsMore bool, err error) {
		head, err = format.DecodeHead(value)
		isFound = true
		return false, err
	})
	return head, isFound, err
}

// FindDedup returns the result of an earlier write with key. commitIDTime is 0 for an ID without a
// creation time. An ID that is newer than every flushed one costs no lookup. It reads only local files.
func (t *Tree) FindDedup(key [16]byte, commitIDTime int64) (format.DedupRecord, bool, error) {
	if commitIDTime > t.maxCommitIDTime {
		return format.DedupRecord{}, false, nil
	}
	l := acquireLookup()
	defer lookupPool.Put(l)
	l.key = append(l.key[:0], key[:]...)
	probe := format.NewFilterProbe(format.GetDedupHash(&key))
	t.addDedupCandidates(l, commitIDTime, &probe)
	for _, index := range l.candidates {
		if l.findKey(t.dedupFilters[index], t.dedupReaders[index], &probe) {
			record, err := format.DecodeDedupValue(key, l.cursor.Value)
			return record, err == nil, err
		} else if l.cursor.Err != nil {
			return format.DedupRecord{}, false, l.cursor.Err
		}
	}
	return format.DedupRecord{}, false, nil
}

func (t *Tree) addDedupCandidates(l *lookup, commitIDTime int64, probe *format.FilterProbe) {
	if commitIDTime == 0 {
		if !t.hasCombinedFilters.Load() && !t.hasCombinedFilters.Swap(true) {
			t.store.combineFilters(t.opaqueFilters)
		}
		l.addCandidates(t.opaqueFilters, probe)
		return
	}
	for index, section := range slices.Backward(t.manifest.DedupSections) {
		if commitIDTime <= section.MaxCommitIdTime {
			l.candidates = append(l.candidates, index)
		}
	}
}

// ScanHeads visits the partition's sessions and tombstones with prefix after afterID, in order, until visit returns
// false.
func (t *Tree) ScanHeads(prefix, afterID string, visit func(sessionID string, head format.Head) bool) error {
	sessions := NewSessionIterator(t.runs, keyspace.GetRange(t.manifest), max(prefix, afterID+"\x00"))
	sessions.skipsExtents = true
	for sessions.Next() && strings.HasPrefix(sessions.ID, prefix) {
		if !visit(sessions.ID, sessions.Head) {
			break
		}
	}
	return sessions.Err
}

// GetRuns returns readers of the manifest's runs for one sequential scan by one task.
func (t *Tree) GetRuns() []RunReader {
	runs := make([]RunReader, len(t.runs))
	for index := range runs {
		runs[index] = t.OpenRun(index)
	}
	return runs
}

// OpenRun returns one of the readers of GetRuns.
func (t *Tree) OpenRun(index int) RunReader {
	return RunReader{t.runs[index].Run, newScanReader(t.runs[index].Content.(cachedReader))}
}

// EvictObjects removes deleted objects from the node's cache.
func (s *IndexStore) EvictObjects(keys []string) { s.options.Cache.Evict(keys) }
