package payload

import "encoding/binary"

// AppendContent appends the concatenated messages of payload to content, and the length of each to lengths.
func AppendContent(content []byte, lengths []uint64, payload []byte) ([]byte, []uint64, error) {
	parsed, err := parseHeader(payload)
	if err != nil {
		return nil, nil, err
	}
	if parsed.codec == codecUncompressed {
		content = append(content, parsed.body...)
	} else {
		scratch := acquireScratch()
		defer scratch.release()
		scratch.content, err = scratch.decompress(scratch.content, parsed)
		content = append(content, scratch.content...)
	}
	for range parsed.messageCount {
		lengths = append(lengths, uint64(parsed.takeLength()))
	}
	return content, lengths, err
}

// AppendFromContent is AppendUncompressed for the results of AppendContent.
func AppendFromContent(destination, content []byte, lengths []uint64) []byte {
	destination = binary.AppendUvarint(append(destination, codecUncompressed), uint64(len(lengths)))
	for _, length := range lengths {
		destination = binary.AppendUvarint(destination, length)
	}
	return append(destination, content...)
}
