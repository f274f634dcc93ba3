package format

import (
	"encoding/binary"
	"math"
	"slices"
	"unicode/utf8"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
)

// ScanSessionHeads visits the sessions of an index file whose tables no manifest locates. Every block of the session
// table precedes the first filter, so the file starts with a sequence of entries. Those of interior blocks and of other
// tables lack a session's key or value. The scan ends where the bytes form no entry.
func ScanSessionHeads(reader ContentReader, file *formatpb.IndexFile, visit func(sessionID string, head Head)) error {
	scanner := &fieldScanner{reader: reader, offset: HeaderSize, fileSize: file.Size}
	var key, value []byte
	for scanner.readField(&key) && scanner.readField(&value) {
		if len(key) == 0 || !utf8.Valid(key) ||
			!keyspace.GetRange(file).ContainsSession(keyspace.HashSessionIDBytes(key)) {
			continue
		}
		if head, _, err := DecodeSessionEntry(value, math.MaxInt64, nil); err == nil {
			visit(string(key), head)
		}
	}
	return scanner.err
}

// fieldScanner reads consecutive length-prefixed fields.
type fieldScanner struct {
	reader           ContentReader
	offset, fileSize int64
	err              error
}

// readField replaces the content of field. It returns false after an error, and if no field starts at the offset.
func (s *fieldScanner) readField(field *[]byte) bool {
	prefix := make([]byte, max(0, min(binary.MaxVarintLen32, s.fileSize-s.offset)))
	s.err = s.reader.ReadContent(prefix, s.offset)
	length, prefixSize := binary.Uvarint(prefix)
	start := s.offset + int64(prefixSize)
	if s.err != nil || prefixSize <= 0 || int64(length) > min(PartSize, s.fileSize-start) {
		return false
	}
	*field = slices.Grow((*field)[:0], int(length))[:length]
	s.offset = start + int64(length)
	s.err = s.reader.ReadContent(*field, start)
	return s.err == nil
}
