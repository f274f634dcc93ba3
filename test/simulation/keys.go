package simulation

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

// Every segment key starts with keyPrefix, so that the checks can find it without knowing a format.
var keyPrefix = []byte{0x5d, 0xe1, 0x8a, 0x36, 0xc4, 0x9f, 0x72, 0x0b}

// encryptedMarker is a marker and its bytes in one segment.
type encryptedMarker struct {
	value      marker
	ciphertext []byte
}

// storedContent is an object or a file.
type storedContent struct {
	location string
	data     []byte
}

// selectLayout gives two of three seeds the structure of a large partition. It draws no random number.
func selectLayout(seed uint64) tree.Layout {
	small := tree.Layout{
		ObjectSize: 16 << 10, ExtentSize: 256, SegmentSize: 1 << 10, ListingBatchSize: 8, LargeFileSize: 1 << 10,
	}
	withFullRuns := small
	withFullRuns.FullRunWeight = 8 << 10
	return []tree.Layout{{}, small, withFullRuns}[seed%3]
}

// appendFrameContents returns data followed by the messages that its packed extents have compressed.
func appendFrameContents(data []byte) []byte {
	expanded := slices.Clip(data)
	for _, content := range treetest.FindFrames(data) {
		expanded = append(append(expanded, 0), content...)
	}
	return expanded
}

// generateKey implements tree.KeyFunc.
func (sim *simulatedCluster) generateKey(plaintext []byte, offset int64) (key format.SegmentKey) {
	copy(key[:], keyPrefix)
	binary.BigEndian.PutUint64(key[len(keyPrefix):], marker(len(sim.segments)+1).encode())
	ciphertext := make([]byte, len(plaintext))
	key.ApplyKeyStream(ciphertext, plaintext, offset)
	var markers []encryptedMarker
	remainderStart := 0
	for value := range findMarkers(plaintext) {
		pattern := appendMarker(nil, value)
		remainderStart += bytes.Index(plaintext[remainderStart:], pattern) + len(pattern)
		markers = append(markers, encryptedMarker{value, ciphertext[remainderStart-len(pattern) : remainderStart]})
	}
	for start, content := range treetest.FindFrames(plaintext) {
		frameStart := ciphertext[start:min(start+treetest.FrameStartSize, len(ciphertext))]
		for value := range findMarkers(content) {
			markers = append(markers, encryptedMarker{value, frameStart})
		}
	}
	sim.segments[key] = markers
	sim.countEvent("encrypted segment")
	return key
}

// findDecryptableMessage returns an error if contents hold both the ciphertext and the key of a message
// that was removed by cutoff.
func (sim *simulatedCluster) findDecryptableMessage(
	contents []storedContent, removed removals, cutoff time.Duration,
) error {
	for _, keyHolder := range contents {
		for _, suffix := range bytes.Split(keyHolder.data, keyPrefix)[1:] {
			var key format.SegmentKey
			copy(key[copy(key[:], keyPrefix):], suffix)
			for _, encrypted := range sim.segments[key] {
				if removedAt, ok := removed.messages[encrypted.value]; !ok || removedAt > cutoff {
					continue
				}
				for _, holder := range contents {
					if bytes.Contains(holder.data, encrypted.ciphertext) {
						return fmt.Errorf("%s holds the key of the removed message %d in %s",
							keyHolder.location, encrypted.value, holder.location)
					}
				}
			}
		}
	}
	return nil
}
