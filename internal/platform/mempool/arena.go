package mempool

import "github.com/qcommit/qcommit/internal/platform/disk"

// arenaChunkSize holds the largest read of several records from the WAL, with its alignment.
const arenaChunkSize = 4<<20 + 2*disk.BlockSize

var arenaChunks = New(func() *[]byte { return new(disk.NewAlignedBuffer(arenaChunkSize)) })

// Arena hands out reused memory that one task releases all at once. Its zero value is empty. The nil Arena
// allocates memory that the garbage collector releases.
type Arena struct {
	chunks []*[]byte
	// free is the rest of the last chunk.
	free []byte
}

// AllocateBytes returns size bytes of arbitrary content, aligned for direct I/O.
func (a *Arena) AllocateBytes(size int) []byte {
	if a == nil || size > arenaChunkSize {
		return disk.NewAlignedBuffer(size)
	}
	if size > len(a.free) {
		chunk := arenaChunks.Acquire()
		a.chunks, a.free = append(a.chunks, chunk), *chunk
	}
	allocated := a.free[:size:size]
	a.free = a.free[disk.AlignUp(int64(size)):]
	return allocated
}

// Release invalidates all allocations, and leaves the arena empty.
func (a *Arena) Release() {
	for _, chunk := range a.chunks {
		arenaChunks.Release(chunk)
	}
	*a = Arena{}
}
