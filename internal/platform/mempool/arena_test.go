package mempool

import (
	"bytes"
	"testing"
	"unsafe"

	"github.com/qcommit/qcommit/internal/platform/disk"
)

func TestArenaAllocationsAreAlignedAndDisjoint(t *testing.T) {
	var arena Arena
	defer arena.Release()
	sizes := []int{1, disk.BlockSize, 3 << 20, 3 << 20, arenaChunkSize, arenaChunkSize + 1, 7}
	var allocations [][]byte
	for index, size := range sizes {
		allocations = append(allocations, arena.AllocateBytes(size))
		copy(allocations[index], bytes.Repeat([]byte{byte(index)}, size))
	}
	for index, data := range allocations {
		isAligned := uintptr(unsafe.Pointer(&data[0]))%disk.BlockSize == 0
		if !isAligned || bytes.Count(data, []byte{byte(index)}) != sizes[index] {
			t.Errorf("allocation %d of %d bytes is unaligned or overwritten", index, sizes[index])
		}
	}
}
