package transport

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
)

// After the handshake a connection carries frames:
//
//	| length: 4 | checksum: 4 | message: length |
//
// Integers are little-endian. The checksum is the CRC-32C of length and message: the TCP checksum
// has 16 bits, and a follower would store a damaged entry under a valid WAL checksum.
const (
	frameHeaderSize = 8
	// maxInitialAllocation bounds what a length alone makes the reader allocate.
	maxInitialAllocation = 2 << 20
	growthFactor         = 8
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// probeFrame has an empty message, which the recipient drops.
var probeFrame = binary.LittleEndian.AppendUint32(make([]byte, 4), computeFrameChecksum(make([]byte, 4), nil))

func computeFrameChecksum(header, message []byte) uint32 {
	return crc32.Update(crc32.Checksum(header[:4], castagnoliTable), castagnoliTable, message)
}

// appendFrame encodes message, which has size bytes, at the end of buffer.
func appendFrame(buffer []byte, message Message, size int) ([]byte, error) {
	start := len(buffer)
	buffer = slices.Grow(buffer, frameHeaderSize+size)[:start+frameHeaderSize+size]
	header, body := buffer[start:start+frameHeaderSize], buffer[start+frameHeaderSize:]
	if _, err := message.MarshalToSizedBufferVT(body); err != nil {
		return buffer[:start], fmt.Errorf("encode a message of %d bytes: %w", size, err)
	}
	binary.LittleEndian.PutUint32(header, uint32(size))
	binary.LittleEndian.PutUint32(header[4:], computeFrameChecksum(header, body))
	return buffer, nil
}

// cutFrame returns the message of the first frame of input, or false if that is incomplete or damaged.
func cutFrame(input []byte) (message []byte, isValid bool) {
	if len(input) < frameHeaderSize || uint64(len(input)-frameHeaderSize) < uint64(binary.LittleEndian.Uint32(input)) {
		return nil, false
	}
	message = input[frameHeaderSize:][:binary.LittleEndian.Uint32(input)]
	return message, computeFrameChecksum(input, message) == binary.LittleEndian.Uint32(input[4:])
}

type frameReader struct {
	source io.Reader
	header [frameHeaderSize]byte
}

// readMessage returns the next message in a new buffer.
func (r *frameReader) readMessage() ([]byte, error) {
	if _, err := io.ReadFull(r.source, r.header[:]); err != nil {
		return nil, err
	}
	size := int(binary.LittleEndian.Uint32(r.header[:]))
	if size > MaxMessageSize {
		return nil, fmt.Errorf("message size %d exceeds the limit of %d", size, MaxMessageSize)
	}
	var message []byte
	for len(message) < size {
		grown := make([]byte, min(size, max(maxInitialAllocation, growthFactor*len(message))))
		if _, err := io.ReadFull(r.source, grown[copy(grown, message):]); err != nil {
			return nil, err
		}
		message = grown
	}
	if computeFrameChecksum(r.header[:], message) != binary.LittleEndian.Uint32(r.header[4:]) {
		return nil, fmt.Errorf("checksum mismatch in a message of %d bytes", size)
	}
	return message, nil
}
