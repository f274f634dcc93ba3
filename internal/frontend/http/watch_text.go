package http

import (
	"bytes"
	"strings"
)

// unicodeBreakEscaper replaces the further characters at which Python's HTTP clients end a line. Valid JSON has them
// only in strings.
var unicodeBreakEscaper = strings.NewReplacer("\u0085", `\u0085`, "\u2028", `\u2028`, "\u2029", `\u2029`)

// appendEventEnd makes the JSON text event[dataOffset:] one line with the same value, and completes the event.
func appendEventEnd(event []byte, dataOffset int) []byte {
	data := event[dataOffset:]
	// Valid JSON has these only as whitespace between tokens.
	for index, character := range data {
		if character == '\n' || character == '\r' {
			data[index] = ' '
		}
	}
	if bytes.ContainsRune(data, '\u0085') || bytes.ContainsRune(data, '\u2028') || bytes.ContainsRune(data, '\u2029') {
		event = append(event[:dataOffset], unicodeBreakEscaper.Replace(string(data))...)
	}
	return append(event, "\n\n"...)
}
