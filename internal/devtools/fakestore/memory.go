package fakestore

import (
	"slices"
	"sync"
	"sync/atomic"
)

// memoryStorage recycles full chunks, because the first touch of fresh memory costs page faults.
// It never returns them to the operating system.
type memoryStorage struct {
	mutex      sync.Mutex // guards freeChunks
	freeChunks [][]byte
}

func (*memoryStorage) createBucket(string) error { return nil }
func (*memoryStorage) deleteBucket(string) error { return nil }
func (*memoryStorage) close()                    {}

func (s *memoryStorage) createContent(string) (content, error) {
	created := &memoryContent{storage: s}
	created.referenceCount.Store(1)
	return created, nil
}

// takeFreeChunk returns an empty slice with capacity chunkSize, or nil.
func (s *memoryStorage) takeFreeChunk() (chunk []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if count := len(s.freeChunks); count > 0 {
		chunk, s.freeChunks = s.freeChunks[count-1][:0], s.freeChunks[:count-1]
	}
	return chunk
}

type memoryContent struct {
	storage        *memoryStorage
	chunks         [][]byte
	referenceCount atomic.Int64
}

func (c *memoryContent) appendChunk(chunk []byte) error {
	var stored []byte
	if len(chunk) == chunkSize {
		stored = c.storage.takeFreeChunk()
	}
	c.chunks = append(c.chunks, append(stored, chunk...))
	return nil
}

func (*memoryContent) seal(*object) error { return nil }

func (c *memoryContent) open() (openContent, error) {
	c.referenceCount.Add(1)
	return c, nil
}

func (c *memoryContent) getBytes(offset, end int64) ([]byte, error) {
	data := c.chunks[offset/chunkSize][offset%chunkSize:]
	return data[:min(int64(len(data)), end-offset)], nil
}

func (c *memoryContent) Close() error {
	c.remove()
	return nil
}

func (c *memoryContent) remove() {
	if c.referenceCount.Add(-1) > 0 {
		return
	}
	fullChunks := slices.DeleteFunc(c.chunks, func(chunk []byte) bool { return len(chunk) < chunkSize })
	c.storage.mutex.Lock()
	defer c.storage.mutex.Unlock()
	c.storage.freeChunks = append(c.storage.freeChunks, fullChunks...)
}
