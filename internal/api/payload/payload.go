// Package payload encodes the messages of one commit. A payload is encoded once, by the Go SDK or
// by the node that receives plain messages, and is stored unchanged in the WAL and the bucket.
//
// Layout:
//
//	+-------+---------------+------------------------+------+
//	| codec | message count | length of each message | body |
//	+-------+---------------+------------------------+------+
//	 1 byte   uvarint         one uvarint per message
//
// The body is the concatenation of the messages, in the form that the codec byte names:
//
//	1  uncompressed
//	2  Huffman: a table and four streams, as in a Zstandard literals section (RFC 8878, 3.1.1.3.1)
//	3  One or more Zstandard frames without a dictionary
//	4  Huffman: the four streams alone, with the table in static_table.go
//
// The codec byte is also the format version. The lengths are uncompressed so that the limits are
// checked before any allocation. A payload has no checksum, because each container of it (WAL
// record, data object) has one. journal/compression.md explains the choice of codecs.
package payload

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// The limits of one commit.
const (
	MaxMessageCount = 10_000
	MaxSize         = 16 << 20
)

// ErrTooLarge is wrapped by the error for a payload that exceeds MaxMessageCount or MaxSize.
var ErrTooLarge = errors.New("payload is too large")

// Summary describes the uncompressed content of a payload.
type Summary struct {
	MessageCount int
	// Size is the sum of the message lengths.
	Size int
	// Hash covers the messages and their boundaries, and does not depend on the codec.
	Hash uint64
}

// header is a parsed payload whose lengths are within the limits.
type header struct {
	codec        byte
	messageCount int
	size         int
	lengths      []byte
	body         []byte
}

// Append appends the payload of messages to destination. It compresses only when that saves space.
// Equal messages give equal bytes. It does not check the limits.
func Append(destination []byte, messages [][]byte) []byte {
	if getTotalSize(messages) > frameSize {
		return appendFrames(destination, messages)
	}
	scratch := acquireScratch()
	defer scratch.release()
	var content []byte
	if len(messages) == 1 {
		content = messages[0]
	} else {
		size := 0
		for _, message := range messages {
			size += len(message)
		}
		scratch.content = slices.Grow(scratch.content[:0], size)
		for _, message := range messages {
			scratch.content = append(scratch.content, message...)
		}
		content = scratch.content
	}
	codec, body := scratch.compress(content)
	scratch.prefix = binary.AppendUvarint(append(scratch.prefix[:0], codec), uint64(len(messages)))
	for _, message := range messages {
		scratch.prefix = binary.AppendUvarint(scratch.prefix, uint64(len(message)))
	}
	destination = slices.Grow(destination, len(scratch.prefix)+len(body))
	return append(append(destination, scratch.prefix...), body...)
}

// Decode returns the messages of payload. They may alias payload.
func Decode(payload []byte) ([][]byte, error) {
	parsed, err := parseHeader(payload)
	if err != nil {
		return nil, err
	}
	content := parsed.body
	switch {
	case parsed.codec == codecUncompressed:
	case parsed.size > frameSize:
		content, err = decompressLarge(parsed)
	default:
		scratch := acquireScratch()
		defer scratch.release()
		content, err = scratch.decompress(nil, parsed)
	}
	if err != nil {
		return nil, err
	}
	messages := make([][]byte, parsed.messageCount)
	for index := range messages {
		length := parsed.takeLength()
		messages[index], content = content[:length:length], content[length:]
	}
	return messages, nil
}

// Inspect validates payload completely: Decode fails if and only if Inspect does.
func Inspect(payload []byte) (Summary, error) {
	parsed, err := parseHeader(payload)
	if err != nil {
		return Summary{}, err
	}
	scratch := acquireScratch()
	defer scratch.release()
	var contentHash uint64
	switch {
	case parsed.size > frameSize:
		contentHash, err = hashLarge(parsed)
	case parsed.codec == codecUncompressed:
		contentHash = xxhash.Sum64(parsed.body)
	default:
		scratch.content, err = scratch.decompress(scratch.content, parsed)
		contentHash = xxhash.Sum64(scratch.content)
	}
	if err != nil {
		return Summary{}, err
	}
	scratch.prefix = binary.LittleEndian.AppendUint64(scratch.prefix[:0], contentHash)
	for range parsed.messageCount {
		scratch.prefix = binary.LittleEndian.AppendUint32(scratch.prefix, uint32(parsed.takeLength()))
	}
	return Summary{MessageCount: parsed.messageCount, Size: parsed.size, Hash: xxhash.Sum64(scratch.prefix)}, nil
}

// Summarize returns what Inspect would for the payload of messages, without encoding them.
func Summarize(messages [][]byte) Summary {
	scratch := acquireScratch()
	defer scratch.release()
	digest, size := xxhash.New(), 0
	for _, message := range messages {
		writeInSteps(digest, message)
		size += len(message)
	}
	scratch.prefix = binary.LittleEndian.AppendUint64(scratch.prefix[:0], digest.Sum64())
	for _, message := range messages {
		scratch.prefix = binary.LittleEndian.AppendUint32(scratch.prefix, uint32(len(message)))
	}
	return Summary{MessageCount: len(messages), Size: size, Hash: xxhash.Sum64(scratch.prefix)}
}

// GetDecodedSize returns the sum of the message lengths, without decompressing.
func GetDecodedSize(payload []byte) (int, error) {
	parsed, err := parseHeader(payload)
	return parsed.size, err
}

// GetSizeFrom is GetDecodedSize for the messages from firstOffset on, in a payload whose header is valid.
func GetSizeFrom(payload []byte, firstOffset int) int {
	parsed, _ := parseHeader(payload)
	for range min(firstOffset, parsed.messageCount) {
		parsed.size -= parsed.takeLength()
	}
	return parsed.size
}

// GetMessageCount returns the number of messages in a payload whose header is valid.
func GetMessageCount(payload []byte) int {
	count, _ := binary.Uvarint(payload[1:])
	return int(count)
}

func parseHeader(payload []byte) (header, error) {
	if len(payload) == 0 {
		return header{}, errors.New("payload is empty, expected a codec byte")
	}
	codec := payload[0]
	if codec < codecUncompressed || codec > codecStaticHuffman {
		return header{}, fmt.Errorf("payload has unknown codec %d", codec)
	}
	messageCount, width := binary.Uvarint(payload[1:])
	if width <= 0 {
		return header{}, errors.New("payload has a malformed message count")
	}
	if messageCount > MaxMessageCount {
		return header{}, fmt.Errorf("%w: message count %d exceeds the limit of %d",
			ErrTooLarge, messageCount, MaxMessageCount)
	}
	lengths := payload[1+width:]
	body, size := lengths, uint64(0)
	for index := range messageCount {
		length, width := binary.Uvarint(body)
		if width <= 0 {
			return header{}, fmt.Errorf("payload has a malformed length for message %d", index)
		}
		if length > MaxSize-size {
			return header{}, fmt.Errorf("%w: message %d of %d bytes exceeds the total limit of %d bytes",
				ErrTooLarge, index, length, MaxSize)
		}
		body, size = body[width:], size+length
	}
	if codec == codecUncompressed && uint64(len(body)) != size {
		return header{}, fmt.Errorf("payload body has %d bytes, expected %d", len(body), size)
	}
	if codec != codecUncompressed && uint64(len(body)) >= size {
		return header{}, fmt.Errorf("compressed payload body has %d bytes, expected fewer than %d", len(body), size)
	}
	return header{codec: codec, messageCount: int(messageCount), size: int(size), lengths: lengths, body: body}, nil
}

// takeLength consumes the next message length.
func (h *header) takeLength() int {
	length, width := binary.Uvarint(h.lengths)
	h.lengths = h.lengths[width:]
	return int(length)
}
