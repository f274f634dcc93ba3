package payload

import (
	"encoding/binary"
	"fmt"
	"slices"
)

// SliceMessages returns an uncompressed payload with the messages [start, end) of payload.
func SliceMessages(payload []byte, start, end int) ([]byte, error) {
	parsed, err := parseHeader(payload)
	if err != nil {
		return nil, err
	}
	if end > parsed.messageCount {
		return nil, fmt.Errorf("payload has %d messages, expected at least %d", parsed.messageCount, end)
	}
	if parsed.codec == codecUncompressed || parsed.size > frameSize {
		messages, err := Decode(payload)
		if err != nil {
			return nil, err
		}
		return AppendUncompressed(nil, messages[start:end]), nil
	}
	scratch := acquireScratch()
	defer scratch.release()
	scratch.content, err = scratch.decompress(scratch.content, parsed)
	if err != nil {
		return nil, err
	}
	var offset, size int
	for range start {
		offset += parsed.takeLength()
	}
	scratch.prefix = binary.AppendUvarint(append(scratch.prefix[:0], codecUncompressed), uint64(end-start))
	for range end - start {
		length := parsed.takeLength()
		scratch.prefix = binary.AppendUvarint(scratch.prefix, uint64(length))
		size += length
	}
	return slices.Concat(scratch.prefix, scratch.content[offset:offset+size]), nil
}
