package importer

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/klauspost/compress/gzip"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/messagetext"
)

const (
	// maxRecordSize equals the limit of a line.
	maxRecordSize  = backend.MaxRequestSize
	readSize       = 64 << 10
	jsonWhitespace = " \t\r\n"
	gzipSignature  = "\x1f\x8b"
)

// unsupportedFileTypes is keyed by the first 4 bytes.
var unsupportedFileTypes = map[string]string{
	"PK\x03\x04": "ZIP", "PAR1": "Parquet", "\x28\xb5\x2f\xfd": "Zstandard", "\xfd7zX": "xz", "BZh9": "bzip2",
	"SQLi": "SQLite",
}

// gzipReader keeps its error, which is the cause of an invalid last line.
type gzipReader struct {
	*gzip.Reader
	err error
}

func (r *gzipReader) Read(buffer []byte) (int, error) {
	size, err := r.Reader.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		r.err = fmt.Errorf("the gzip data is truncated or corrupt: %w", err)
		return size, r.err
	}
	return size, err
}

// decompressInput returns a *gzipReader if input has that signature.
func decompressInput(input io.Reader) (io.Reader, error) {
	reader := bufio.NewReaderSize(input, 16) // Larger reads skip its buffer.
	signature, err := reader.Peek(4)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if fileType := unsupportedFileTypes[string(signature)]; fileType != "" {
		return nil, fmt.Errorf("the file type is %s; expected JSONL or JSON, plain or with gzip", fileType)
	}
	if !bytes.HasPrefix(signature, []byte(gzipSignature)) {
		return reader, nil
	}
	decompressor, err := gzip.NewReader(bufio.NewReaderSize(reader, readSize))
	if err != nil {
		return nil, fmt.Errorf("read the gzip header: %w", err)
	}
	return &gzipReader{Reader: decompressor}, nil
}

// layout is the arrangement of a source's records.
type layout int

const (
	layoutLines layout = iota
	// layoutArray is one array, whose elements are the records.
	layoutArray
	// layoutValues is a sequence of indented objects.
	layoutValues
)

// detectLayout inspects the first line. The returned reader has the whole input.
func (p *parser) detectLayout(input io.Reader) (layout, io.Reader, error) {
	var consumed bytes.Buffer
	reader := bufio.NewReader(io.TeeReader(io.LimitReader(input, maxRecordSize), &consumed))
	opener, err := peekNonWhitespace(reader)
	var firstLine []byte
	if err == nil {
		firstLine, err = reader.ReadBytes('\n')
	}
	var nextOpener byte
	if err == nil && opener == '[' {
		nextOpener, err = peekNonWhitespace(reader)
	}
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
		return layoutLines, nil, err
	}
	firstLine = bytes.TrimRight(firstLine, jsonWhitespace)
	result := layoutLines
	switch opener {
	case '[':
		mayBeRecord := nextOpener != 0 || p.format == FormatMessages && !p.source.hasJSONExtension()
		if !mayBeRecord || !messagetext.IsValidJSON(firstLine) {
			result = layoutArray
		}
	case '{':
		if len(firstLine) == 1 || p.source.hasJSONExtension() && !messagetext.IsValidJSON(firstLine) {
			result = layoutValues
		}
	}
	return result, io.MultiReader(&consumed, input), nil
}

func peekNonWhitespace(reader *bufio.Reader) (byte, error) {
	for {
		character, err := reader.ReadByte()
		if err != nil {
			return 0, err
		}
		if character > ' ' {
			return character, reader.UnreadByte()
		}
	}
}

// recordLimiter fails once it has returned endOffset bytes.
type recordLimiter struct {
	input             io.Reader
	offset, endOffset int64
}

func (l *recordLimiter) Read(buffer []byte) (int, error) {
	if l.offset >= l.endOffset {
		return 0, fmt.Errorf("the record exceeds the limit of %d bytes", maxRecordSize)
	}
	size, err := l.input.Read(buffer[:min(int64(len(buffer)), l.endOffset-l.offset)])
	l.offset += int64(size)
	return size, err
}

// newDecoder accepts lone surrogates and duplicate names, as a commit does. The caller validates UTF-8.
func newDecoder(input io.Reader) *jsontext.Decoder {
	return jsontext.NewDecoder(input, jsontext.AllowInvalidUTF8(true), jsontext.AllowDuplicateNames(true))
}

// readDocument parses the records of layoutArray or layoutValues, without their indentation.
func (p *parser) readDocument(input io.Reader) error {
	limiter := &recordLimiter{input: bufio.NewReaderSize(input, readSize), endOffset: maxRecordSize}
	decoder := newDecoder(limiter)
	if p.location.layout == layoutArray {
		if _, err := decoder.ReadToken(); err != nil {
			return err
		}
	}
	for p.location.number = 1; decoder.PeekKind() != ']'; p.location.number++ {
		value, err := decoder.ReadValue()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil && bytes.IndexByte(value, '\n') >= 0 {
			value = value.Clone()
			err = value.Compact()
		}
		if err == nil {
			err = p.parseRecord(value)
		}
		if err != nil {
			return err
		}
		limiter.endOffset = decoder.InputOffset() + maxRecordSize
	}
	if _, err := decoder.ReadToken(); err != nil {
		return err
	}
	if _, err := decoder.ReadToken(); !errors.Is(err, io.EOF) {
		return errors.New("data follows the JSON array; expected one array in the file, or one on each line")
	}
	return nil
}
