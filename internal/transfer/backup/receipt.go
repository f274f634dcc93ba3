package backup

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// receipt names what a task has verified in the target.
type receipt struct {
	IndexFile *format.ObjectID `json:"index_file,omitempty"`
	Groups    []*objectGroup   `json:"groups,omitempty"`
}

// objectGroup holds data objects whose IDs differ from Writer only in their sequence.
type objectGroup struct {
	Writer          format.ObjectID  `json:"writer"`
	SizesBySequence map[uint64]int64 `json:"sizes_by_sequence"`
}

func getWriter(id format.ObjectID) format.ObjectID {
	id.Sequence = 0
	return id
}

func (r *receipt) addObject(object format.Object) {
	index := slices.IndexFunc(r.Groups, func(group *objectGroup) bool { return group.Writer == getWriter(object.ID) })
	if index < 0 {
		index = len(r.Groups)
		r.Groups = append(r.Groups, &objectGroup{getWriter(object.ID), map[uint64]int64{}})
	}
	r.Groups[index].SizesBySequence[object.ID.Sequence] = object.Size
}

// objectSet is a tree.ObjectSet that is safe for concurrent use. Its zero value is empty.
type objectSet struct {
	mutex   sync.Mutex // guards objects
	objects tree.ObjectSet
}

func (s *objectSet) addObject(id format.ObjectID, size int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.objects.AddObject(id, size)
}

// getSize returns 0 for an object that the set lacks. No data object is empty.
func (s *objectSet) getSize(id format.ObjectID) int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	size, _ := s.objects.RemoveObject(id) // A removal affects only IterateIDs.
	return size
}

func (s *objectSet) containsObject(id format.ObjectID) bool { return s.getSize(id) > 0 }

// keyRange has exclusive bounds.
type keyRange struct{ after, before string }

// receiptSet is the union of the receipts of one partition.
type receiptSet struct {
	objects objectSet

	mutex        sync.Mutex // guards the fields below while receipts are added
	hasIndexFile map[format.ObjectID]bool
	// keyRanges encloses the keys of each writer. A leader's sequences ascend, so a range has few older objects.
	keyRanges map[format.ObjectID]keyRange
}

func newReceiptSet() *receiptSet {
	return &receiptSet{hasIndexFile: map[format.ObjectID]bool{}, keyRanges: map[format.ObjectID]keyRange{}}
}

func (s *receiptSet) addReceipt(added receipt) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if added.IndexFile != nil {
		s.hasIndexFile[*added.IndexFile] = true
		s.extendKeyRangeLocked(*added.IndexFile)
	}
	for _, group := range added.Groups {
		for sequence, size := range group.SizesBySequence {
			id := group.Writer
			id.Sequence = sequence
			s.objects.addObject(id, size)
			s.extendKeyRangeLocked(id)
		}
	}
}

func (s *receiptSet) extendKeyRangeLocked(id format.ObjectID) {
	// Every key of id continues with a dot, which sorts just before the slash.
	stem, _, _ := strings.Cut(id.GetDataKey(), ".")
	keys := s.keyRanges[getWriter(id)]
	s.keyRanges[getWriter(id)] = keyRange{min(cmp.Or(keys.after, stem), stem), max(keys.before, stem+"/")}
}

// visitListedObjects lists at least the keys that the receipts name. It calls visit concurrently.
func (s *receiptSet) visitListedObjects(
	ctx context.Context, store objstore.Store, visit func(objstore.ObjectInfo),
) error {
	return runForEach(slices.Collect(maps.Values(s.keyRanges)), func(keys keyRange) error {
		for keys.after < keys.before {
			objects, hasMore, err := store.List(ctx, format.ObjectPrefix, keys.after)
			for _, object := range objects {
				if object.Key < keys.before {
					visit(object)
				}
				keys.after = object.Key
			}
			if err != nil || !hasMore {
				return err
			}
		}
		return nil
	})
}
