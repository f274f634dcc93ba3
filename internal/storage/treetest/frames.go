package treetest

import (
	"bytes"
	"iter"
	"sync"

	"github.com/klauspost/compress/zstd"
)

var (
	frameMagic      = []byte{0x28, 0xb5, 0x2f, 0xfd}
	getFrameDecoder = sync.OnceValue(func() *zstd.Decoder {
		// The options are constant and valid, so there is no error.
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(1<<20))
		return decoder
	})
)

// FrameStartSize is the number of bytes that stand for a frame in a search for its ciphertext.
const FrameStartSize = 16

// FindFrames yields the offset and the content of each Zstandard frame in data. A search for the bytes of a message
// needs it, because a packed extent compresses them.
func FindFrames(data []byte) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		for offset := 0; ; offset += len(frameMagic) {
			distance := bytes.Index(data[offset:], frameMagic)
			if distance < 0 {
				return
			}
			offset += distance
			// The bytes after the frame cause an error, with which the decoder still returns the frame's content.
			content, _ := getFrameDecoder().DecodeAll(data[offset:], nil)
			if !yield(offset, content) {
				return
			}
		}
	}
}

// LocateBytes returns the range of data that holds pattern, or that starts the frame with pattern. It returns an
// empty range if there is neither.
func LocateBytes(data, pattern []byte) (start, end int) {
	if start = bytes.Index(data, pattern); start >= 0 {
		return start, start + len(pattern)
	}
	for offset, content := range FindFrames(data) {
		if bytes.Contains(content, pattern) {
			return offset, min(offset+FrameStartSize, len(data))
		}
	}
	return 0, 0
}
