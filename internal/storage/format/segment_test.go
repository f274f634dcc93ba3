package format

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestSegmentedEntryRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var extents []Extent
		var last Extent
		for range rapid.IntRange(0, 8).Draw(t, "extent count") {
			next := last
			next.Offset, next.FirstIndex = last.Offset+last.Length, last.NextIndex
			switch rapid.IntRange(0, 6).Draw(t, "change") {
			case 0:
				next.ObjectIndex++
			case 1:
				next.Offset++
			case 2:
				next.Key = SegmentKey{0: rapid.Byte().Draw(t, "first byte"), 15: rapid.Byte().Draw(t, "last byte")}
			case 3:
				next.HasExposedKey = !next.HasExposedKey
			}
			next.Length = rapid.Int64Range(1, 1<<20).Draw(t, "length")
			next.NextIndex += rapid.Uint64Range(1, 1<<40).Draw(t, "message count")
			next.DecodedSize = rapid.Int64Range(0, maxDecodedSize).Draw(t, "decoded size")
			next.HasRemovedMessages = rapid.Bool().Draw(t, "has removed messages")
			extents, last = append(extents, next), next
		}
		head := Head{Version: 9, RewriteVersion: 4, NextIndex: last.NextIndex, IsDeleted: len(extents) == 0}
		actualHead, actual, err := DecodeSessionEntry(AppendSegmentedEntry(nil, head, extents), 10, nil)
		if err != nil || actualHead != head || !slices.Equal(actual, extents) {
			t.Fatalf("decoded %+v, %+v and error %v, expected %+v and %+v", actualHead, actual, err, head, extents)
		}
	})
}

// A reader that follows docs/bucket-format.md may decrypt the whole object with a counter that starts at 0.
func TestKeyStreamIsCounterModeOverTheWholeObject(t *testing.T) {
	key := SegmentKey{1, 2, 3}
	block, _ := aes.NewCipher(key[:])
	expected := make([]byte, 5000)
	cipher.NewCTR(block, make([]byte, aes.BlockSize)).XORKeyStream(expected, expected)
	for _, offset := range []int64{0, 8, 16, 31, 4097} {
		actual := make([]byte, len(expected[offset:]))
		key.ApplyKeyStream(actual, actual, offset)
		if !bytes.Equal(actual, expected[offset:]) {
			t.Errorf("the key stream from offset %d differs", offset)
		}
	}
}

func BenchmarkKeyStream(b *testing.B) {
	extent := make([]byte, 64<<10)
	b.SetBytes(int64(len(extent)))
	for b.Loop() {
		SegmentKey{1}.ApplyKeyStream(extent, extent, HeaderSize)
	}
}
