package fakestore

import (
	"testing"

	"pgregory.net/rapid"
)

func TestTrailerRoundTripAndCorruption(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected := &object{Key: rapid.String().Draw(t, "key"), Size: rapid.Int64Range(0, 1<<32).Draw(t, "size")}
		trailer, err := encodeTrailer(expected)
		if err != nil {
			t.Fatal(err)
		}
		fileSize := roundUpToBlock(expected.Size) + int64(len(trailer))
		if actual, err := decodeTrailer(trailer, fileSize); err != nil || actual.Key != expected.Key ||
			actual.Size != expected.Size {
			t.Fatalf("decoded %+v, %v, expected %+v", actual, err, expected)
		}
		trailer[len(trailer)-rapid.IntRange(1, len(trailer)).Draw(t, "distance")] ^= rapid.ByteMin(1).Draw(t, "mask")
		if _, err := decodeTrailer(trailer, fileSize); err == nil {
			t.Fatal("a corrupt trailer was accepted")
		}
	})
}

func FuzzDecodeTrailer(f *testing.F) {
	trailer, _ := encodeTrailer(&object{Key: "key"})
	f.Add(trailer)
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := decodeTrailer(data, int64(len(data))); err == nil && decoded.Size > int64(len(data)) {
			t.Fatalf("an object of %d bytes was decoded from %d bytes", decoded.Size, len(data))
		}
	})
}
