package backup

import (
	"maps"
	"slices"
	"sync"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// damageSet holds one defect of each damaged object. It is safe for concurrent use, and its zero value is empty.
type damageSet struct {
	mutex  sync.Mutex // guards causes
	causes map[string]error
}

// addCause ignores a nil cause.
func (s *damageSet) addCause(key string, cause error) {
	if cause == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.causes == nil {
		s.causes = map[string]error{}
	}
	s.causes[key] = cause
}

func (s *damageSet) getCause(key string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.causes[key]
}

func (s *damageSet) containsKey(key string) bool { return s.getCause(key) != nil }

// iterateCauses yields the objects in key order.
func (s *damageSet) iterateCauses(yield func(key string, cause error) bool) {
	s.mutex.Lock()
	keys := slices.Sorted(maps.Keys(s.causes))
	s.mutex.Unlock()
	for _, key := range keys {
		if !yield(key, s.getCause(key)) {
			return
		}
	}
}

// ignoreDamage returns err unless it means that an object is missing or corrupt.
func ignoreDamage(err error) error {
	if tree.IsDamage(err) {
		return nil
	}
	return err
}

func hasDamagedPart(file *formatpb.IndexFile, isDamaged func(key string) bool) bool {
	for partIndex := range format.GetPartCount(file) {
		if isDamaged(format.GetFileID(file).GetIndexKey(partIndex)) {
			return true
		}
	}
	return false
}
