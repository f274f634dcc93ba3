package format

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"
	"pgregory.net/rapid"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
)

// testFile is an index file in memory.
type testFile struct {
	parts       [][]byte
	description *formatpb.IndexFile
}

func writeTestFile(write func(*FileWriter)) *testFile {
	file := &testFile{}
	storePart := func(_ int, part []byte) { file.parts = append(file.parts, part) }
	acquireBuffer := func() []byte { return make([]byte, PartSize) }
	writer := NewFileWriter(ObjectID{Sequence: 7}, PlainVersion, acquireBuffer, storePart)
	write(writer)
	file.description = writer.Finish()
	return file
}

func (f *testFile) newReader() ContentReader {
	return NewChunkReader(f.description, 2, func(partIndex int, offset, length int64, _ []byte) ([]byte, error) {
		return f.parts[partIndex][offset:][:length], nil
	})
}

func writeTestTable(entries map[string]string, maxKeyCount int64) (file *testFile, table *formatpb.IndexTable) {
	file = writeTestFile(func(output *FileWriter) {
		writer := NewTableWriter(output, maxKeyCount)
		for _, key := range slices.Sorted(maps.Keys(entries)) {
			writer.AddEntry([]byte(key), []byte(entries[key]), xxhash.Sum64String(key))
		}
		table = writer.Finish()
	})
	return file, table
}

func hashEntryKey(key, _ []byte) (uint64, error) { return xxhash.Sum64(key), nil }

func TestFilesOfAnySizeRoundTrip(t *testing.T) {
	const partContentSize = PartPageCount * PageContentSize
	for _, size := range []int{
		HeaderSize, PageContentSize - 1, PageContentSize, PageContentSize + 1, partContentSize, partContentSize + 1,
	} {
		content := bytes.Repeat([]byte("0123456789a"), size/11+1)[:size-HeaderSize]
		file := writeTestFile(func(writer *FileWriter) { writer.write(content) })
		if len(file.parts) != GetPartCount(file.description) {
			t.Fatalf("size %d: %d parts were written, expected %d",
				size, len(file.parts), GetPartCount(file.description))
		}
		for partIndex, part := range file.parts {
			if expected := GetPartSize(file.description, partIndex); int64(len(part)) != expected {
				t.Fatalf("size %d: part %d has %d bytes, expected %d", size, partIndex, len(part), expected)
			}
		}
		actual := make([]byte, len(content))
		if err := file.newReader().ReadContent(actual, HeaderSize); err != nil || !bytes.Equal(actual, content) {
			t.Fatalf("size %d: the content differs, error %v", size, err)
		}
	}
}

func TestValidPageInAnotherPositionIsRejected(t *testing.T) {
	file := writeTestFile(func(writer *FileWriter) { writer.write(make([]byte, 4*PageSize)) })
	id, page := GetFileID(file.description), file.parts[0][PageSize:2*PageSize]
	if VerifyPages(id, 1, page) != nil || VerifyPages(id, 2, page) == nil ||
		VerifyPages(ObjectID{Sequence: 8}, 1, page) == nil {
		t.Fatal("a page is not bound to its file and index")
	}
}

func drawEntries(t *rapid.T) map[string]string {
	padding := strings.Repeat("k", rapid.SampledFrom([]int{0, 30, 1018}).Draw(t, "key padding"))
	entries := map[string]string{}
	for number, size := range rapid.MapOfN(rapid.IntRange(0, 999), rapid.SampledFrom([]int{0, 20, 20, 5000}),
		rapid.IntRange(0, 200).Draw(t, "minimum count"), 400).Draw(t, "entries") {
		entries[fmt.Sprint(padding, number)] = strings.Repeat(string(rune('a'+number%26)), size)
	}
	return entries
}

func TestTableMatchesASortedMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		entries := drawEntries(t)
		file, table := writeTestTable(entries, 0)
		err := errors.Join(validateTable(file.description, table),
			VerifyTable(file.newReader(), file.description, table, hashEntryKey))
		if err != nil {
			t.Fatal(err)
		}
		var cursor Cursor
		cursor.Reset(file.newReader(), file.description, table)
		keys := slices.Sorted(maps.Keys(entries))
		for index, key := range keys {
			if !cursor.Find([]byte(key), xxhash.Sum64String(key)) || string(cursor.Value) != entries[key] {
				t.Fatalf("key %q was not found with its value, error %v", key, cursor.Err)
			}
			if hasNext := cursor.Next(); hasNext != (index+1 < len(keys)) ||
				hasNext && string(cursor.Key) != keys[index+1] {
				t.Fatalf("the key after %q is %q", key, cursor.Key)
			}
			if hasNext := cursor.Seek([]byte(key + "!")); hasNext != (index+1 < len(keys)) ||
				hasNext && string(cursor.Key) != keys[index+1] {
				t.Fatalf("a seek between %q and its successor gave %q", key, cursor.Key)
			}
			if cursor.Find([]byte(key+"!"), xxhash.Sum64String(key)) || cursor.Err != nil {
				t.Fatalf("an absent key that passes the filter was found, error %v", cursor.Err)
			}
		}
	})
}

func TestDamagedTableGivesAnErrorOrTheRightValue(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		entries := drawEntries(t)
		file, table := writeTestTable(entries, 0)
		file.parts[0][rapid.IntRange(0, len(file.parts[0])-1).Draw(t, "offset")] ^= rapid.ByteMin(1).Draw(t, "mask")
		if err := VerifyFile(file.newReader(), file.description); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("VerifyFile returned %v", err)
		}
		var cursor Cursor
		cursor.Reset(file.newReader(), file.description, table)
		for key, value := range entries {
			isFound := cursor.Find([]byte(key), xxhash.Sum64String(key))
			if isFound && string(cursor.Value) != value || !isFound && cursor.Err == nil {
				t.Fatalf("key %q is missing or has a wrong value, without an error", key)
			}
		}
	})
}

func TestFilterHasFewFalsePositivesInANarrowHashRange(t *testing.T) {
	const keyCount, prefix = 2 * maxBufferedHashCount, 0xabcdef << 40
	for _, maxKeyCount := range []int64{0, keyCount} {
		builder := filterBuilder{maxKeyCount: maxKeyCount}
		for key := range uint64(keyCount) {
			builder.addHash(prefix | key)
		}
		filter, positiveCount := builder.finishFilter(), 0
		for key := range uint64(2 * keyCount) {
			if probe := NewFilterProbe(prefix | key); probe.TestFilter(filter) {
				positiveCount++
			} else if key < keyCount {
				t.Fatalf("the filter lacks key %d", key)
			}
		}
		if falseCount := positiveCount - keyCount; falseCount > keyCount/500 {
			t.Fatalf("%d of %d absent keys pass the filter, expected at most 0.2%%", falseCount, keyCount)
		}
	}
}

// FuzzTable writes the input with valid page checksums, so that it reaches the decoders.
func FuzzTable(f *testing.F) {
	value := string(AppendSessionEntry(nil, Head{Version: 2, NextIndex: 1}, []Extent{{Length: 10, NextIndex: 1}}))
	file, table := writeTestTable(map[string]string{"a": value, "b": strings.Repeat("x", targetBlockSize), "c": value},
		0)
	f.Add(file.parts[0][HeaderSize:file.description.Size], table.RootOffset, table.RootLength, table.Height)
	f.Fuzz(func(t *testing.T, content []byte, rootOffset, rootLength int64, height uint32) {
		file := writeTestFile(func(writer *FileWriter) {
			writer.write(content)
			writer.write(bytes.Repeat([]byte{0xff}, filterBlockSize))
		})
		table := &formatpb.IndexTable{
			RootOffset: rootOffset, RootLength: rootLength, Height: height, EntryCount: 3,
			FilterOffset: int64(HeaderSize + len(content)), FilterBlockCount: 1,
		}
		if validateTable(file.description, table) != nil {
			return
		}
		var cursor Cursor
		cursor.Reset(file.newReader(), file.description, table)
		cursor.Find([]byte("b"), 0)
		for _, err := range []error{cursor.Err, VerifyTable(file.newReader(), file.description, table, hashEntryKey)} {
			if err != nil && !errors.Is(err, ErrCorrupt) {
				t.Fatalf("error %v does not wrap ErrCorrupt", err)
			}
		}
	})
}
