package http

import (
	"bytes"
	"strings"
)

// unicodeBreakEscaper replaces the further characters at which Python's HTTP clients end a line. Valid JSON has them
// only in strings.
var unicodeBreakEscaper = strings.NewReplacer("\u0085", `\u0085`, "\u2028", `\u2028`, "\u2029", `\u2029`)

// getEscapedSize returns the size of the JSON text data after appendEventEnd.
func getEscapedSize(data []byte) int {
	return len(data) + (len(`\u0085`)-len("\u0085"))*bytes.Count(data, []byte("\u0085")) +
		(len(`\u2028`)-len("\u2028"))*(bytes.Count(data, []byte("\u2028"))+bytes.Count(data, []byte("\u2029")))
}

// appendEventEnd makes the JSON text event[dataOffset:] one line with the same value, and completes the event.
func appendEventEnd(event []byte, dataOffset int) []byte {
	data := event[dataOffset:]
	// Valid JSON has these only as whitespace between tokens.
	for index, character := range data {
		if character == '\n' || character == '\r' {
			data[index] = ' '
		}
	}
	if getEscapedSize(data) > len(data) {
		event = append(event[:dataOffset], unicodeBreakEscaper.Replace(string(data))...)
	}
	return append(event, "\n\n"...)
}
