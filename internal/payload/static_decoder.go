package payload

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"sync"
	"unsafe"
)

// A node decodes every payload that it receives, in order to validate and hash it. The table of codec 4
// is constant, so it pays to expand it until one lookup yields up to three bytes instead of one.
const (
	streamCount   = 4
	jumpTableSize = 2 * (streamCount - 1)
	maxCodeLength = 11
	lookupLength  = 12
	// A round is the lookups that one load of 57 bits supplies. It writes at most roundSize bytes.
	lookupsPerRound = 4
	roundSize       = 3*lookupsPerRound + 1
)

var errCorruptStream = errors.New("a Huffman stream does not hold exactly its quarter of the content")

// staticDecoder decodes the four streams of codec 4 (RFC 8878, 4.2.2).
type staticDecoder struct {
	// Each of lookups has the consumed length in bits 0 to 5, the symbol count in 6 and 7, and then the symbols.
	lookups     [1 << lookupLength]uint32
	codeLengths [256]uint8
}

var getStaticDecoder = sync.OnceValue(func() *staticDecoder {
	d := new(staticDecoder)
	var symbols [1 << lookupLength]byte
	for pattern := 0; pattern < len(symbols); {
		symbol, length := findStaticCode(pattern)
		d.codeLengths[symbol] = length
		for range 1 << (lookupLength - length) {
			symbols[pattern] = symbol
			pattern++
		}
	}
	for pattern := range d.lookups {
		var length, count uint8
		for ; count < 3; count++ {
			symbol := symbols[pattern<<length%len(symbols)]
			if length+d.codeLengths[symbol] > lookupLength {
				break
			}
			length += d.codeLengths[symbol]
			d.lookups[pattern] |= uint32(symbol) << (8 + 8*count)
		}
		d.lookups[pattern] |= uint32(count<<6 | length)
	}
	return d
})

// findStaticCode returns the code that is a prefix of pattern, which has lookupLength bits.
func findStaticCode(pattern int) (symbol byte, length uint8) {
	decoder := getStaticTable().Decoder()
	for length = 1; length <= maxCodeLength; length++ {
		stream := binary.LittleEndian.AppendUint16(nil, uint16(1<<length|pattern>>(lookupLength-length)))
		symbols, err := decoder.Decompress1X(make([]byte, 0, 1), stream[:length/8+1])
		if err == nil && len(symbols) == 1 {
			return symbols[0], length
		}
	}
	panic("the static Huffman table is incomplete")
}

// loadBits returns at least 57 bits that precede bit offset position, which must exceed 56.
func loadBits(body []byte, position int) uint64 {
	return binary.LittleEndian.Uint64(body[(position-57)>>3:]) << (-position & 7)
}

// decodeLookup writes 4 bytes at offset in content, without a bounds check.
func (d *staticDecoder) decodeLookup(content unsafe.Pointer, offset int, window uint64) (int, uint64) {
	lookup := d.lookups[window>>(64-lookupLength)]
	binary.LittleEndian.PutUint32((*[4]byte)(unsafe.Add(content, offset))[:], lookup>>8)
	return offset + int(uint8(lookup)>>6), window << (lookup & 63)
}

// streamCursor is the undecoded part of one stream: the bits [start, position) of the body, which are read
// backward, and the bytes [offset, end) of the content.
type streamCursor struct{ start, position, offset, end int }

// getRoundCount returns a number of rounds that stay within the body and the stream's part of the content.
func (c *streamCursor) getRoundCount() int {
	return min((c.end-c.offset)/roundSize, (c.position-9)/(lookupsPerRound*lookupLength))
}

// decode fills content.
func (d *staticDecoder) decode(content, body []byte) error {
	segmentSize := (len(content) + streamCount - 1) / streamCount
	if len(body) < jumpTableSize+streamCount || (streamCount-1)*segmentSize > len(content) {
		return errCorruptStream
	}
	var cursors [streamCount]streamCursor
	for index, start := 0, jumpTableSize; index < streamCount; index++ {
		end := len(body)
		if index < streamCount-1 {
			end = start + int(binary.LittleEndian.Uint16(body[2*index:]))
		}
		if end == start || end > len(body) || body[end-1] == 0 {
			return errCorruptStream
		}
		cursors[index] = streamCursor{
			start: 8 * start, position: 8*end - 1 - bits.LeadingZeros8(body[end-1]),
			offset: index * segmentSize, end: min((index+1)*segmentSize, len(content)),
		}
		start = end
	}
	d.decodeInterleaved(content, body, &cursors)
	for _, cursor := range &cursors {
		if !d.finishStream(content, body, cursor) {
			return errCorruptStream
		}
	}
	return nil
}

// decodeInterleaved alternates among the streams, whose lookups the processor overlaps, until one nears its end.
func (d *staticDecoder) decodeInterleaved(content, body []byte, cursors *[streamCount]streamCursor) {
	output := unsafe.Pointer(unsafe.SliceData(content))
	c0, c1, c2, c3 := &cursors[0], &cursors[1], &cursors[2], &cursors[3]
	for {
		roundCount := min(c0.getRoundCount(), c1.getRoundCount(), c2.getRoundCount(), c3.getRoundCount())
		if roundCount <= 0 {
			return
		}
		for index := range roundCount * streamCount {
			c := &cursors[index&(streamCount-1)]
			// The lowest bit moves up by the consumed length.
			offset, window := d.decodeLookup(output, c.offset, loadBits(body, c.position)|1)
			offset, window = d.decodeLookup(output, offset, window)
			offset, window = d.decodeLookup(output, offset, window)
			c.offset, window = d.decodeLookup(output, offset, window)
			c.position -= bits.TrailingZeros64(window)
		}
	}
}

// finishStream reports whether the stream ends exactly with its part of content.
func (d *staticDecoder) finishStream(content, body []byte, c streamCursor) bool {
	for c.offset < c.end && c.position > c.start {
		loadPosition := max(c.position, 64)
		window := loadBits(body, loadPosition)<<((loadPosition-c.position)&63) | 1
		for count := 0; count < lookupsPerRound && c.offset < c.end; count++ {
			if c.end-c.offset >= 4 {
				c.offset, window = d.decodeLookup(unsafe.Pointer(unsafe.SliceData(content)), c.offset, window)
				continue
			}
			symbol := byte(d.lookups[window>>(64-lookupLength)] >> 8)
			content[c.offset] = symbol
			c.offset++
			window <<= d.codeLengths[symbol] & 63
		}
		c.position -= bits.TrailingZeros64(window)
	}
	return c.offset == c.end && c.position == c.start
}
