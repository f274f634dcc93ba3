package treetest

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/qcommit/qcommit/internal/objstore/memstore"
)

// ErrInjected is the error of a PUT that a Store has delayed, and of a Delete that it has refused.
var ErrInjected = errors.New("injected store failure")

// Store is an in-memory bucket that counts bytes and injects faults.
type Store struct {
	*memstore.Store
	PutBytes, GetBytes atomic.Int64
	// ObservePut, unless nil, is called before each PUT that is not delayed.
	ObservePut func(key string, data []byte)
	// AlterResponse, unless nil, can change the bytes that a GET returns.
	AlterResponse func(key string, data []byte)
	// RefusesDeletes makes each Delete fail.
	RefusesDeletes bool

	mutex       sync.Mutex // guards the fields below
	isDelayed   func(key string) bool
	beforeGet   func(key string)
	delayedPuts []delayedPut
}

type delayedPut struct {
	key  string
	data []byte
}

// DelayPuts makes the selected PUTs fail, and take effect at ApplyDelayedPuts. nil selects none.
func (s *Store) DelayPuts(isDelayed func(key string) bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isDelayed = isDelayed
}

// SetGetHook installs a function that runs before each GET. nil removes it.
func (s *Store) SetGetHook(beforeGet func(key string)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.beforeGet = beforeGet
}

// ApplyDelayedPuts stores the objects of the failed PUTs, and returns their keys.
func (s *Store) ApplyDelayedPuts() (keys []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, put := range s.delayedPuts {
		_ = s.Store.Put(context.Background(), put.key, put.data) // It fails only with its context.
		keys = append(keys, put.key)
	}
	s.delayedPuts = nil
	return keys
}

// Put implements objstore.Store.
func (s *Store) Put(ctx context.Context, key string, data []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isDelayed != nil && s.isDelayed(key) {
		s.delayedPuts = append(s.delayedPuts, delayedPut{key, append([]byte(nil), data...)})
		return ErrInjected
	}
	s.PutBytes.Add(int64(len(data)))
	if s.ObservePut != nil {
		s.ObservePut(key, data)
	}
	return s.Store.Put(ctx, key, data)
}

// Delete implements objstore.Store.
func (s *Store) Delete(ctx context.Context, keys []string) error {
	if s.RefusesDeletes {
		return ErrInjected
	}
	return s.Store.Delete(ctx, keys)
}

// Get implements objstore.Store.
func (s *Store) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	s.mutex.Lock()
	beforeGet := s.beforeGet
	s.mutex.Unlock()
	if beforeGet != nil {
		beforeGet(key)
	}
	data, err := s.Store.Get(ctx, key, offset, length)
	if s.AlterResponse != nil {
		s.AlterResponse(key, data)
	}
	s.GetBytes.Add(int64(len(data)))
	return data, err
}
