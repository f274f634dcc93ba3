// Package memstore is an in-memory objstore.Store for tests. It never blocks and is deterministic.
package memstore

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/qcommit/qcommit/internal/objstore"
)

const pageSize = 1000

// CallCounts holds the number of calls of each Store method.
type CallCounts struct{ Put, Get, List, Delete int }

// Store implements objstore.Store. It is safe for concurrent use.
type Store struct {
	mutex      sync.Mutex // guards the fields below
	objects    map[string][]byte
	callCounts CallCounts
}

// New returns an empty Store.
func New() *Store {
	return &Store{objects: map[string][]byte{}}
}

// GetCallCounts returns the number of calls so far.
func (s *Store) GetCallCounts() CallCounts {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.callCounts
}

// Put implements objstore.Store.
func (s *Store) Put(ctx context.Context, key string, data []byte) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.callCounts.Put++
	s.objects[key] = slices.Clone(data)
	return nil
}

// Get implements objstore.Store.
func (s *Store) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if length == 0 && offset >= 0 {
		return []byte{}, nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.callCounts.Get++
	data, exists := s.objects[key]
	if !exists {
		return nil, fmt.Errorf("get %q: %w", key, objstore.ErrNotFound)
	}
	size := int64(len(data))
	if length == objstore.WholeObject {
		length = size - offset
	}
	if offset < 0 || offset >= max(size, 1) || length < 0 || length > size-offset {
		return nil, fmt.Errorf("get %q offset %d length %d of %d bytes: %w",
			key, offset, length, size, objstore.ErrInvalidRange)
	}
	return slices.Clone(data[offset : offset+length]), nil
}

// List implements objstore.Store.
func (s *Store) List(ctx context.Context, prefix, startAfter string) ([]objstore.ObjectInfo, bool, error) {
	if err := ctx.Err(); err != nil {
		return nil, false, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.callCounts.List++
	var objects []objstore.ObjectInfo
	for key, data := range s.objects {
		if key > startAfter && strings.HasPrefix(key, prefix) {
			objects = append(objects, objstore.ObjectInfo{Key: key, Size: int64(len(data))})
		}
	}
	slices.SortFunc(objects, func(a, b objstore.ObjectInfo) int { return strings.Compare(a.Key, b.Key) })
	return objects[:min(len(objects), pageSize)], len(objects) > pageSize, nil
}

// Delete implements objstore.Store.
func (s *Store) Delete(ctx context.Context, keys []string) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.callCounts.Delete++
	for _, key := range keys {
		delete(s.objects, key)
	}
	return nil
}
