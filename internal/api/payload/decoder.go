package payload

// Decoder decodes small payloads without allocation. The zero value is ready.
type Decoder struct {
	content  []byte
	messages [][]byte
}

// Decode is like the function, but its result is valid only until the next call.
func (d *Decoder) Decode(payload []byte) ([][]byte, error) {
	parsed, err := parseHeader(payload)
	if err != nil {
		return nil, err
	}
	content := parsed.body
	if parsed.codec != codecUncompressed {
		scratch := acquireScratch()
		defer scratch.release()
		if d.content, err = scratch.decompress(d.content, parsed); err != nil {
			return nil, err
		}
		content = d.content
	}
	d.messages = d.messages[:0]
	for range parsed.messageCount {
		length := parsed.takeLength()
		d.messages, content = append(d.messages, content[:length]), content[length:]
	}
	return d.messages, nil
}
