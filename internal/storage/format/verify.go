package format

import (
	"bytes"
	"fmt"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
)

// VerifyFile reads all of file, which checks every page.
func VerifyFile(reader ContentReader, file *formatpb.IndexFile) error {
	buffer := make([]byte, 16*PageContentSize)
	for offset := int64(0); offset < file.Size; offset += int64(len(buffer)) {
		if err := reader.ReadContent(buffer[:min(int64(len(buffer)), file.Size-offset)], offset); err != nil {
			return err
		}
	}
	return nil
}

// ReadFilter returns all blocks of the filter of table.
func ReadFilter(reader ContentReader, table *formatpb.IndexTable) ([]byte, error) {
	filter := make([]byte, GetFilterSize(table))
	return filter, reader.ReadContent(filter, table.FilterOffset)
}

// VerifyTable checks the order and the count of a table's keys, and that its filter has each of them.
// verifyEntry checks one entry and returns its hash in the filter.
func VerifyTable(
	reader ContentReader, file *formatpb.IndexFile, table *formatpb.IndexTable,
	verifyEntry func(key, value []byte) (uint64, error),
) error {
	filter, err := ReadFilter(reader, table)
	if err != nil {
		return err
	}
	var cursor Cursor
	var previousKey []byte
	var entryCount int64
	cursor.Reset(reader, file, table)
	for isValid := cursor.Seek(nil); isValid; isValid = cursor.Next() {
		hash, err := verifyEntry(cursor.Key, cursor.Value)
		if err != nil {
			return err
		}
		if bytes.Compare(cursor.Key, previousKey) < 0 {
			return newCorruptionError("key %q does not sort after %q", cursor.Key, previousKey)
		}
		if probe := NewFilterProbe(hash); !probe.TestFilter(filter) {
			return newCorruptionError("the filter lacks key %q", cursor.Key)
		}
		previousKey, entryCount = append(previousKey[:0], cursor.Key...), entryCount+1
		if entryCount > table.EntryCount {
			break
		}
	}
	if cursor.Err == nil && entryCount != table.EntryCount {
		return newCorruptionError("the table has %d entries, expected %d", entryCount, table.EntryCount)
	}
	return cursor.Err
}

// VerifyHashTables checks the request table and the removal table of run.
func VerifyHashTables(reader ContentReader, run *formatpb.Run) error {
	for _, table := range GetHashTables(run) {
		if err := VerifyTable(reader, run.File, table, func(key, value []byte) (hash uint64, err error) {
			if table == run.Requests {
				err = DecodeRequests(value, func(Request) {})
			} else {
				_, err = DecodeRemoval(value)
			}
			if err != nil {
				return 0, err
			}
			sessionHash, err := DecodeSessionHash(key)
			return uint64(sessionHash), err
		}); err != nil {
			return fmt.Errorf("index file %s: %w", GetFileID(run.File).GetIndexKey(0), err)
		}
	}
	return nil
}

// VerifyDataHeader checks the first HeaderSize bytes of a data object. They have no checksum, and the
// object table determines the version, so any difference is damage.
func (o Object) VerifyDataHeader(header []byte) error {
	if expected := AppendDataHeader(nil, o.GetVersion()); !bytes.Equal(header, expected) {
		return newCorruptionError("the header is %q, expected %q", header, expected)
	}
	return nil
}
