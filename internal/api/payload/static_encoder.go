package payload

import (
	"encoding/binary"
	"slices"
	"strconv"
)

// staticCodeLengths has the code length of each byte value in staticTableDescription, as one hexadecimal digit.
const staticCodeLengths = "" +
	"bbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbb3b5abbba89bb687788888989997bb8bb" +
	"bababaa9b9bbbbbaabb99bbabbba5abb7575646655b856446b55467797b8b8bb" +
	"bbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbb" +
	"bbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbb"

const (
	maxStaticCodeLength = 11
	// A jump table has the sizes of the first three of the four streams.
	streamCount, jumpTableSize = 4, 6
)

// staticCodes has each byte value's code in the highest bits, and its length in the lowest byte.
var staticCodes = buildStaticCodes()

// buildStaticCodes assigns the codes as in RFC 8878, 4.2.1.3.
func buildStaticCodes() (codes [256]uint64) {
	code := uint64(0)
	for length := uint64(maxStaticCodeLength); length > 0; length, code = length-1, code/2 {
		digit := strconv.FormatUint(length, 16)[0]
		for value := range codes {
			if staticCodeLengths[value] == digit {
				codes[value], code = code<<(64-length)|length, code+1
			}
		}
	}
	return codes
}

// compressWithStaticTable returns nil unless the table saves a quarter of content, which has from minCompressionSize to
// maxSampledSize bytes. Its result equals that of package huff0, which would first count the byte values.
func (s *scratch) compressWithStaticTable(content []byte) []byte {
	capacity := jumpTableSize + len(content)*maxStaticCodeLength/8 + streamCount + 8
	s.compressed = slices.Grow(s.compressed[:0], capacity)[:capacity]
	size, segmentSize := jumpTableSize, (len(content)+streamCount-1)/streamCount
	for index := range streamCount {
		segment := content[index*segmentSize : min((index+1)*segmentSize, len(content))]
		streamSize := encodeStaticStream(s.compressed[size:], segment)
		if index < streamCount-1 {
			binary.LittleEndian.PutUint16(s.compressed[2*index:], uint16(streamSize))
		}
		size += streamSize
	}
	if size >= len(content)-len(content)/4 {
		return nil
	}
	return s.compressed[:size]
}

// encodeStaticStream returns the size of the stream, and may overwrite 8 bytes after it. A stream has the codes in
// reverse order from its lowest bit on, and then a bit that is 1.
func encodeStaticStream(destination, segment []byte) (size int) {
	// The highest bitCount bits of pending are unwritten. There are at most 7 + 4*11, so the lengths in the lowest four
	// bits never reach them. Only the lowest byte of bitCount counts.
	var pending, bitCount uint64
	addCode := func(code uint64) { pending, bitCount = pending>>(code&63)|code, bitCount+code }
	writeBytes := func() {
		binary.LittleEndian.PutUint64(destination[size:], pending>>(-bitCount&63))
		size, bitCount = size+int(uint8(bitCount)/8), bitCount%8
	}
	for ; len(segment) >= 4; segment = segment[:len(segment)-4] {
		values := (*[4]byte)(segment[len(segment)-4:])
		addCode(staticCodes[values[3]])
		addCode(staticCodes[values[2]])
		addCode(staticCodes[values[1]])
		addCode(staticCodes[values[0]])
		writeBytes()
	}
	for _, value := range slices.Backward(segment) {
		addCode(staticCodes[value])
	}
	addCode(1<<63 | 1)
	writeBytes()
	return size + int(bitCount+7)/8
}
