package messagetext

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/qcommit/qcommit/internal/api/backend"
)

const (
	// maxLineSize holds the largest commit in base64.
	maxLineSize = backend.MaxRequestSize
	readSize    = 64 << 10
)

// ReadLines calls visit with each line that is not blank, without its line ending. It accepts CRLF, a
// byte order mark (also of UTF-16) and a missing final newline. line is valid only during the call.
// An error starts with name and the line number, which counts from 1.
func ReadLines(name string, input io.Reader, visit func(lineNumber int, line []byte) error) error {
	scanner := bufio.NewScanner(DecodeByteOrderMark(input))
	scanner.Buffer(make([]byte, readSize), maxLineSize)
	scanner.Split(newLineSplitter())
	lineNumber := 1
	for ; scanner.Scan(); lineNumber++ {
		if len(bytes.TrimSpace(scanner.Bytes())) == 0 {
			continue
		}
		if err := visit(lineNumber, scanner.Bytes()); err != nil {
			return fmt.Errorf("%s:%d: %w", name, lineNumber, err)
		}
	}
	if err := scanner.Err(); errors.Is(err, bufio.ErrTooLong) {
		return fmt.Errorf("%s:%d: the line exceeds the limit of %d bytes", name, lineNumber, maxLineSize)
	} else if err != nil {
		return fmt.Errorf("%s:%d: %w", name, lineNumber, err)
	}
	return nil
}

// DecodeByteOrderMark returns input as UTF-8 without a byte order mark. It bypasses the decoder, which
// reads only 4 KiB at a time, if input has no mark.
func DecodeByteOrderMark(input io.Reader) io.Reader {
	reader := bufio.NewReaderSize(input, 16) // Larger reads skip its buffer.
	first, err := reader.Peek(1)
	switch {
	case err != nil:
		return errorReader{err}
	case first[0] == 0xef || first[0] >= 0xfe:
		return transform.NewReader(reader, unicode.BOMOverride(transform.Nop))
	default:
		return reader
	}
}

type errorReader struct{ err error }

func (r errorReader) Read([]byte) (int, error) { return 0, r.err }

// newLineSplitter returns bufio.ScanLines without its repeated search of an incomplete line. The
// decoder returns 4 KiB per read, so that search takes quadratic time: seconds for a line of 16 MiB.
func newLineSplitter() bufio.SplitFunc {
	searchedSize := 0
	return func(data []byte, isAtEOF bool) (int, []byte, error) {
		if !isAtEOF && bytes.IndexByte(data[searchedSize:], '\n') < 0 {
			searchedSize = len(data)
			return 0, nil, nil
		}
		searchedSize = 0
		return bufio.ScanLines(data, isAtEOF)
	}
}
