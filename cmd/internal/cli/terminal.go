package cli

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"regexp"

	"golang.org/x/term"
)

// unescapedControl matches the control characters that JSON allows in a string.
var unescapedControl = regexp.MustCompile(`[\x7f-\x{9f}]`)

// IsTerminal reports whether stream, a reader or a writer, is a terminal.
func IsTerminal(stream any) bool {
	file, isFile := stream.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}

// EscapeJSON returns the JSON text without control characters in its strings if output is a terminal, and otherwise
// unchanged.
func EscapeJSON(output io.Writer, text []byte) []byte {
	if !IsTerminal(output) {
		return text
	}
	return unescapedControl.ReplaceAllFunc(text, func(character []byte) []byte {
		return fmt.Appendf(nil, `\u%04x`, bytes.Runes(character)[0])
	})
}
