package format

import (
	"encoding/binary"
	"math/bits"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
)

// A filter is a split-block Bloom filter: a key sets one bit in each of the eight words of one block,
// so a lookup reads 32 bytes. 16 bits per key give about 0.13% false positives, which matters because
// the first commit of each new session tests every run.
const (
	filterBlockSize      = 32
	filterKeysPerBlock   = 16
	maxBufferedHashCount = 1 << 18
)

// mixBits is the finalizer of SplitMix64. A partition's session hashes share their high bits.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// FilterProbe is a hash in the form that tests many filters in memory fastest.
type FilterProbe struct {
	Hash, mixed uint64
	// masks holds the bits of the hash in any block, two words at a time.
	masks [filterBlockSize / 8]uint64
}

// NewFilterProbe returns the probe of hash.
func NewFilterProbe(hash uint64) FilterProbe {
	probe := FilterProbe{Hash: hash, mixed: mixBits(hash)}
	selectors := mixBits(probe.mixed) // 5 bits for each word
	for index := range probe.masks {
		probe.masks[index], selectors = 1<<(selectors&31)|1<<(32+selectors>>5&31), selectors>>10
	}
	return probe
}

// TestFilter is Cursor.TestFilter for the result of ReadFilter.
func (p *FilterProbe) TestFilter(filter []byte) bool {
	return p.testBlock((*[filterBlockSize]byte)(filter[p.locateBlock(int64(len(filter)/filterBlockSize)):]))
}

// locateBlock returns the offset of the probe's block in a filter.
func (p *FilterProbe) locateBlock(blockCount int64) int64 {
	blockIndex, _ := bits.Mul64(p.mixed, uint64(blockCount))
	return int64(blockIndex) * filterBlockSize
}

// testBlock has no branch, whose misprediction would keep the processor from starting the next filter's cache miss.
func (p *FilterProbe) testBlock(block *[filterBlockSize]byte) bool {
	order := binary.LittleEndian
	return p.masks[0]&^order.Uint64(block[0:])|p.masks[1]&^order.Uint64(block[8:])|
		p.masks[2]&^order.Uint64(block[16:])|p.masks[3]&^order.Uint64(block[24:]) == 0
}

// GetFilterSize returns the size of the result of ReadFilter.
func GetFilterSize(table *formatpb.IndexTable) int64 { return table.FilterBlockCount * filterBlockSize }

// filterBuilder buffers hashes so that the filter gets its exact size. With many keys and a known
// upper bound, it sizes the filter by that bound instead and holds 2 bytes per key.
type filterBuilder struct {
	maxKeyCount int64 // 0 if unknown
	sizeShift   int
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
	AddFilterHash(b.blocks, hash)
}

// AddFilterHash adds hash to a filter, whose size is a sum of results of GetFilterSize.
func AddFilterHash(filter []byte, hash uint64) {
	probe := NewFilterProbe(hash)
	block := filter[probe.locateBlock(int64(len(filter)/filterBlockSize)):]
	for index, mask := range probe.masks {
		binary.LittleEndian.PutUint64(block[8*index:], binary.LittleEndian.Uint64(block[8*index:])|mask)
	}
}

func (b *filterBuilder) allocateBlocks(keyCount int64) {
	b.blocks = make([]byte, (keyCount<<b.sizeShift/filterKeysPerBlock+1)*filterBlockSize)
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
