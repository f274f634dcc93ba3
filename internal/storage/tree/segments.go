package tree

import (
	"crypto/rand"

	"github.com/qcommit/qcommit/internal/storage/format"
)

// targetSegmentSize ends a segment. It bounds what a trim or a truncation copies, and each segment adds
// about 25 bytes to the index.
const targetSegmentSize = 1 << 20

// KeyFunc returns a new key for the segment at offset in its object. It must not retain plaintext.
type KeyFunc func(plaintext []byte, offset int64) format.SegmentKey

func generateRandomKey([]byte, int64) (key format.SegmentKey) {
	_, _ = rand.Read(key[:]) // It never fails.
	return key
}

// getSegmentSize returns the bytes of the current object that await their encryption.
func (w *runWriter) getSegmentSize() int64 {
	if w.segmentExtentCount == 0 {
		return 0
	}
	return int64(len(w.object)) - w.extents[len(w.extents)-w.segmentExtentCount].Offset
}

// finishSegment ends the current extent, and encrypts the extents since the previous segment.
func (w *runWriter) finishSegment() {
	w.finishExtent()
	extents := w.extents[len(w.extents)-w.segmentExtentCount:]
	w.segmentExtentCount = 0
	if !w.encrypts || len(extents) == 0 {
		return
	}
	segment := w.object[extents[0].Offset:]
	key := w.store.options.GenerateKey(segment, extents[0].Offset)
	key.ApplyKeyStream(segment, segment, extents[0].Offset)
	for index := range extents {
		extents[index].Key = key
	}
}

// markExposedKeys marks those of selected whose key also decrypts messages outside [low, high). They
// were selected from the extents of one entry.
func markExposedKeys(selected []RunExtent, entry []format.Extent, low, high uint64) {
	var exposedKey format.SegmentKey
	for index := range entry {
		extent := &entry[index]
		if extent.FirstIndex >= low && extent.NextIndex <= high || !extent.IsEncrypted() || extent.Key == exposedKey {
			continue
		}
		exposedKey = extent.Key
		for index := range selected {
			if selected[index].Key == exposedKey {
				selected[index].HasExposedKey = true
			}
		}
	}
}
