package payload

import (
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/huff0"
	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
)

const (
	codecUncompressed  byte = 1
	codecHuffman       byte = 2
	codecZstandard     byte = 3
	codecStaticHuffman byte = 4
)

const (
	// Below minCompressionSize, a Huffman table costs more than it saves.
	minCompressionSize = 192
	// Below minZstandardSize, a match search doubles the time and saves only a sixth of the bytes.
	minZstandardSize = 2048
	// From maxSampledSize on, all content goes to Zstandard, which skips random bytes quickly.
	maxSampledSize = 16 << 10
	// maxPooledSize bounds each buffer that a pooled scratch retains.
	maxPooledSize = 1 << 20
)

// scratch holds the reusable buffers and codec state of one call.
type scratch struct {
	prefix, content, compressed    []byte
	huffmanEncoder, huffmanDecoder huff0.Scratch
	staticEncoder                  *huff0.Scratch
	zstandardEncoder               *zstd.Encoder
	zstandardDecoder               *zstd.Decoder
}

var scratchPool = sync.Pool{New: func() any { return new(scratch) }}

func acquireScratch() *scratch { return scratchPool.Get().(*scratch) }

func (s *scratch) release() {
	if cap(s.content) > maxPooledSize {
		s.content = nil
	}
	if cap(s.compressed) > maxPooledSize {
		s.compressed = nil
	}
	scratchPool.Put(s)
}

// compress returns the codec and body for content. The body is valid until s is released.
func (s *scratch) compress(content []byte) (codec byte, body []byte) {
	switch {
	case len(content) < minCompressionSize || len(content) < maxSampledSize && isRandom(content):
		return codecUncompressed, content
	case len(content) < minZstandardSize || len(content) < maxSampledSize && !isRepetitive(content):
		if compressed := s.compressWithStaticTable(content); compressed != nil {
			return codecStaticHuffman, compressed
		}
		s.huffmanEncoder.Reuse = huff0.ReusePolicyNone
		// An error means that content is incompressible or repeats one byte.
		if compressed, _, err := huff0.Compress4X(content, &s.huffmanEncoder); err == nil {
			codec, body = codecHuffman, compressed
		}
	default:
		s.compressed = s.getZstandardEncoder().EncodeAll(content, s.compressed[:0])
		codec, body = codecZstandard, s.compressed
	}
	if body == nil || len(body) > len(content)-len(content)/16 {
		return codecUncompressed, content
	}
	return codec, body
}

func (s *scratch) getZstandardEncoder() *zstd.Encoder {
	if s.zstandardEncoder == nil {
		// The options are constant and valid, so there is no error.
		s.zstandardEncoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest),
			zstd.WithEncoderConcurrency(1),
			zstd.WithEncoderCRC(false), zstd.WithAllLitEntropyCompression(true), zstd.WithWindowSize(1<<20),
			zstd.WithLowerEncoderMem(true))
	}
	return s.zstandardEncoder
}

// isRepetitive reports whether matches alone would halve content. Only then is Zstandard worth its hash
// table of 256 KiB, whose cache misses take most of the time for a commit of a few KiB.
func isRepetitive(content []byte) bool {
	size := s2.EstimateBlockSize(content)
	return size >= 0 && size <= len(content)/2
}

// isRandom counts the distinct values among 128 evenly spaced bytes of content. Random bytes have
// 101 with a standard deviation of 4, and text has about 40. Huffman coding would spend longer on
// random bytes than on text before giving up.
func isRandom(content []byte) bool {
	const sampleCount, minDistinctCount = 128, 88
	var isSeen [256]uint8
	distinctCount := 0
	for index := range sampleCount {
		value := content[index*len(content)/sampleCount]
		distinctCount += int(1 - isSeen[value])
		isSeen[value] = 1
	}
	return distinctCount >= minDistinctCount
}

// decompress returns the content of a compressed payload, in buffer if it has the capacity.
func (s *scratch) decompress(buffer []byte, parsed header) (content []byte, err error) {
	if parsed.codec != codecZstandard && parsed.size > huff0.BlockSizeMax {
		return nil, fmt.Errorf("payload with codec %d has size %d; the limit is %d",
			parsed.codec, parsed.size, huff0.BlockSizeMax)
	}
	buffer = slices.Grow(buffer[:0], parsed.size)
	switch parsed.codec {
	case codecStaticHuffman:
		content, err = decompressWithStaticTable(buffer[:0:parsed.size], parsed.body)
	case codecHuffman:
		content, err = s.decompressHuffman(buffer[:0:parsed.size], parsed.body)
	default:
		if s.zstandardDecoder == nil {
			// The options are constant and valid, so there is no error.
			s.zstandardDecoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1),
				zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderMaxMemory(MaxSize))
		}
		content, err = s.zstandardDecoder.DecodeAll(parsed.body, buffer[:0:parsed.size])
	}
	if err != nil {
		return nil, fmt.Errorf("decompress payload with codec %d: %w", parsed.codec, err)
	}
	if len(content) != parsed.size {
		return nil, fmt.Errorf("payload decompresses to %d bytes, expected %d", len(content), parsed.size)
	}
	// content is already in buffer, so this copies nothing and restores the capacity.
	return append(buffer, content...), nil
}

// decompressHuffman decodes exactly cap(buffer) bytes.
func (s *scratch) decompressHuffman(buffer, body []byte) ([]byte, error) {
	table, streams, err := huff0.ReadTable(body, &s.huffmanDecoder)
	if err != nil {
		return nil, err
	}
	return table.Decoder().Decompress4X(buffer, streams)
}
