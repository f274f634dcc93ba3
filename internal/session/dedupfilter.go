package session

import "encoding/binary"

// A dedupFilter has one word for up to maxKeysPerWord keys, and grows by filterGrowthFactor.
const (
	maxKeysPerWord     = 6
	filterGrowthFactor = 4
	minFilterWordCount = 16
)

// dedupFilter is a Bloom filter of the deduplication keys in a memtable. A caller's own commit ID has no creation time
// that would end the search of its session's chain, and each step of that is a cache miss. The filter is built only
// when a lookup needs it, so followers and the commits of the SDKs do not pay for it.
type dedupFilter struct {
	words []uint64
	// recordCount is the number of the memtable's first records that words covers.
	recordCount int32
}

// locateBits uses that key is a hash.
func (f *dedupFilter) locateBits(key *[16]byte) (word *uint64, mask uint64) {
	hash := binary.LittleEndian.Uint64(key[8:])
	mask = 1<<(hash>>58) | 1<<(hash>>52&63) | 1<<(hash>>46&63) | 1<<(hash>>40&63)
	return &f.words[hash&uint64(len(f.words)-1)], mask
}

// mayContainKey first adds the records that the filter lacks.
func (f *dedupFilter) mayContainKey(records *chunkedList[IndexedRecord], key *[16]byte) bool {
	wordCount := max(len(f.words), minFilterWordCount)
	for int(records.count) > maxKeysPerWord*wordCount {
		wordCount *= filterGrowthFactor
	}
	if wordCount > len(f.words) {
		*f = dedupFilter{words: make([]uint64, wordCount)}
	}
	for ; f.recordCount < records.count; f.recordCount++ {
		word, mask := f.locateBits(&records.getElement(f.recordCount).DedupKey)
		*word |= mask
	}
	word, mask := f.locateBits(key)
	return *word&mask == mask
}
