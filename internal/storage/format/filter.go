package format

import (
	"encoding/binary"
	"math/bits"
)

// A filter is a split-block Bloom filter: a key sets one bit in each of the eight words of one block,
// so a lookup reads 32 bytes. 16 bits per key give about 0.13% false positives, which matters because
// the first commit of each new session tests every run.
const (
	filterBlockSize      = 32
	filterKeysPerBlock   = 16
	filterWordSize       = 4
	maxBufferedHashCount = 1 << 18
)

// mixBits is the finalizer of SplitMix64. A partition's session hashes share their high bits.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// locateFilterBits returns the offset of the block of hash, and 5 bits per word that select its bits.
func locateFilterBits(hash uint64, blockCount int64) (offset int64, selectors uint64) {
	mixed := mixBits(hash)
	blockIndex, _ := bits.Mul64(mixed, uint64(blockCount))
	return int64(blockIndex) * filterBlockSize, mixBits(mixed)
}

func testFilterBits(block []byte, selectors uint64) bool {
	for offset := 0; offset < filterBlockSize; offset, selectors = offset+filterWordSize, selectors>>5 {
		if binary.LittleEndian.Uint32(block[offset:])&(1<<(selectors&31)) == 0 {
			return false
		}
	}
	return true
}

// filterBuilder buffers hashes so that the filter gets its exact size. With many keys and a known
// upper bound, it sizes the filter by that bound instead and holds 2 bytes per key.
type filterBuilder struct {
	maxKeyCount int64 // 0 if unknown
	hashes      []uint64
	blocks      []byte
}

func (b *filterBuilder) addHash(hash uint64) {
	if b.blocks == nil {
		b.hashes = append(b.hashes, hash)
		if len(b.hashes) >= maxBufferedHashCount && b.maxKeyCount > 0 {
			b.allocateBlocks(b.maxKeyCount)
		}
		return
	}
	offset, selectors := locateFilterBits(hash, int64(len(b.blocks)/filterBlockSize))
	for end := offset + filterBlockSize; offset < end; offset, selectors = offset+filterWordSize, selectors>>5 {
		b.blocks[offset+int64(selectors&31>>3)] |= 1 << (selectors & 7)
	}
}

func (b *filterBuilder) allocateBlocks(keyCount int64) {
	b.blocks = make([]byte, (keyCount/filterKeysPerBlock+1)*filterBlockSize)
	for _, hash := range b.hashes {
		b.addHash(hash)
	}
	b.hashes = nil
}

func (b *filterBuilder) finishFilter() []byte {
	if b.blocks == nil {
		b.allocateBlocks(int64(len(b.hashes)))
	}
	return b.blocks
}
