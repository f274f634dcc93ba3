package tree

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"math"
	"slices"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// DefaultListingBatchSize makes an ObjectSet take 16 MiB. A comparison of a listing with the object tables
// reads those once per batch.
const DefaultListingBatchSize = 1 << 20

// ObjectSet holds the IDs and sizes of listed data objects, in 16 bytes each. Its zero value is empty.
type ObjectSet struct {
	groups []*objectGroup
	// groupsByWriter is indexed by an ID without its sequence.
	groupsByWriter map[format.ObjectID]*objectGroup
	addedCount     int
}

type objectGroup struct {
	writer   format.ObjectID
	entries  []objectEntry
	isSorted bool
}

type objectEntry struct {
	sequence  uint64
	size      uint32
	isRemoved bool
}

func getWriter(id format.ObjectID) format.ObjectID {
	id.Sequence = 0
	return id
}

// GetAddedCount returns the number of calls of AddObject.
func (s *ObjectSet) GetAddedCount() int { return s.addedCount }

// AddObject adds an object that the set lacks.
func (s *ObjectSet) AddObject(id format.ObjectID, size int64) {
	group := s.groupsByWriter[getWriter(id)]
	if group == nil {
		if s.groupsByWriter == nil {
			s.groupsByWriter = map[format.ObjectID]*objectGroup{}
		}
		group = &objectGroup{writer: getWriter(id)}
		s.groupsByWriter[group.writer] = group
		s.groups = append(s.groups, group)
	}
	group.entries = append(group.entries, objectEntry{sequence: id.Sequence, size: uint32(min(size, math.MaxUint32))})
	group.isSorted = false
	s.addedCount++
}

// RemoveObject removes id, and returns its size if it was ever added.
func (s *ObjectSet) RemoveObject(id format.ObjectID) (size int64, wasAdded bool) {
	group := s.groupsByWriter[getWriter(id)]
	if group == nil {
		return 0, false
	}
	compareEntries := func(a, b objectEntry) int { return cmp.Compare(a.sequence, b.sequence) }
	if !group.isSorted {
		slices.SortFunc(group.entries, compareEntries)
		group.isSorted = true
	}
	index, wasAdded := slices.BinarySearchFunc(group.entries, objectEntry{sequence: id.Sequence}, compareEntries)
	if !wasAdded {
		return 0, false
	}
	group.entries[index].isRemoved = true
	return int64(group.entries[index].size), true
}

// IterateIDs yields the objects that were not removed, and their sizes.
func (s *ObjectSet) IterateIDs() iter.Seq2[format.ObjectID, int64] {
	return func(yield func(format.ObjectID, int64) bool) {
		for _, group := range s.groups {
			id := group.writer
			for _, entry := range group.entries {
				id.Sequence = entry.sequence
				if !entry.isRemoved && !yield(id, int64(entry.size)) {
					return
				}
			}
		}
	}
}

// VisitObjects passes each row of the run's object table to visit.
func (r RunReader) VisitObjects(visit func(index int64, object format.Object)) error {
	return format.VisitObjects(r.Content, r.Run.ObjectTableOffset, r.Run.ObjectCount, visit)
}

// Mismatch is a referenced object that the store lacks, or lists with another size.
type Mismatch struct {
	Key string
	// ListedSize is 0 for a missing object.
	ExpectedSize, ListedSize int64
	IsData, IsQuarantined    bool
}

// ListingCheck compares the objects that a manifest references with a listing of the store.
type ListingCheck struct {
	Manifest *format.Manifest
	// OpenRun returns a reader for one scan of the run with runIndex. Each batch opens all runs in order.
	OpenRun    func(runIndex int) RunReader
	BatchSize  int
	OnMismatch func(Mismatch)
}

// CompareWithStore takes one call per 1,000 objects, and returns the number of listed objects.
func (c ListingCheck) CompareWithStore(ctx context.Context, store objstore.Store) (listedCount int, err error) {
	parts := c.describeIndexParts()
	var batch ObjectSet
	var afterKey string
	visit := func(object objstore.ObjectInfo) (err error) {
		listedCount++
		if part := parts[object.Key]; part != nil {
			part.ListedSize = object.Size
		} else if id, isData, ok := format.ParseObjectKey(object.Key); ok && isData {
			batch.AddObject(id, object.Size)
		}
		if batch.GetAddedCount() == c.BatchSize {
			err = c.compareBatch(&batch, func(key string) bool { return afterKey < key && key <= object.Key })
			batch, afterKey = ObjectSet{}, object.Key
		}
		return err
	}
	for _, prefix := range listPrefixes(c.Manifest) {
		if err := objstore.ListAll(ctx, store, prefix, visit); err != nil {
			return 0, err
		}
	}
	for _, key := range slices.Sorted(maps.Keys(parts)) {
		if part := parts[key]; part.ListedSize != part.ExpectedSize {
			c.OnMismatch(*part)
		}
	}
	return listedCount, c.compareBatch(&batch, func(key string) bool { return afterKey < key })
}

func (c ListingCheck) describeIndexParts() map[string]*Mismatch {
	parts := map[string]*Mismatch{}
	for _, file := range format.GetIndexFiles(c.Manifest) {
		for partIndex := range format.GetPartCount(file) {
			key := format.GetFileID(file).GetIndexKey(partIndex)
			parts[key] = &Mismatch{Key: key, ExpectedSize: format.GetPartSize(file, partIndex)}
		}
	}
	return parts
}

// compareBatch checks the data objects that batch has or, according to coversKey, should have.
func (c ListingCheck) compareBatch(batch *ObjectSet, coversKey func(key string) bool) error {
	for runIndex, run := range c.Manifest.Runs {
		if err := c.OpenRun(runIndex).VisitObjects(func(_ int64, object format.Object) {
			size, _ := batch.RemoveObject(object.ID)
			if size == object.Size {
				return
			}
			if key := object.ID.GetDataKey(); coversKey(key) {
				c.OnMismatch(Mismatch{
					Key: key, ExpectedSize: object.Size, ListedSize: size,
					IsData: true, IsQuarantined: format.IsQuarantined(run, object.ID),
				})
			}
		}); err != nil {
			return err
		}
	}
	return nil
}

// listPrefixes returns the sorted key prefixes of the partitions that wrote the objects of manifest.
func listPrefixes(manifest *format.Manifest) []string {
	prefixes := map[string]bool{}
	addWriter := func(writer keyspace.Range) { prefixes[format.ObjectPrefix+writer.String()+"/"] = true }
	for _, file := range format.GetIndexFiles(manifest) {
		addWriter(keyspace.GetRange(file))
	}
	for _, run := range manifest.Runs {
		for _, writer := range slices.Concat(run.DataRanges, run.EncryptedRanges) {
			addWriter(keyspace.GetRange(writer))
		}
		for _, object := range run.QuarantinedObjects {
			id, _, _ := format.ParseObjectKey(object.Key)
			addWriter(id.Range)
		}
	}
	return slices.Sorted(maps.Keys(prefixes))
}
