package format

import (
	"bytes"
	"slices"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
)

// A table is an immutable B-tree. A block is a sequence of length-prefixed keys and values. In an
// interior block the key is the last one of a child, and the value is that child's offset and length.
const (
	targetBlockSize = 1536
	maxTableHeight  = 32
	// maxBlockSize bounds the allocation for a block, which has at least one entry of any size.
	maxBlockSize = 256 << 20
)

// TableWriter builds a table from ascending keys, holding one block per level.
type TableWriter struct {
	file       *FileWriter
	levels     []*blockBuilder
	filter     filterBuilder
	entryCount int64
	lastHash   uint64
}

type blockBuilder struct {
	data, lastKey []byte
	entryCount    int
}

// NewTableWriter returns a writer that appends to file. maxKeyCount is 0 if it is unknown.
func NewTableWriter(file *FileWriter, maxKeyCount int64) *TableWriter {
	return &TableWriter{file: file, levels: []*blockBuilder{{}}, filter: filterBuilder{maxKeyCount: maxKeyCount}}
}

// DoubleFilterSize lowers the filter's false positives to 0.003%. It precedes the first entry.
func (w *TableWriter) DoubleFilterSize() { w.filter.sizeShift = 1 }

// IsEmpty reports whether the table has no entry.
func (w *TableWriter) IsEmpty() bool { return w.entryCount == 0 }

// AddEntry appends a key that is greater than all earlier ones. hash is its key in the filter.
func (w *TableWriter) AddEntry(key, value []byte, hash uint64) {
	if w.IsEmpty() || hash != w.lastHash {
		w.filter.addHash(hash)
	}
	w.entryCount++
	w.lastHash = hash
	w.addToLevel(0, key, value)
}

// AddFilterHash adds a hash to the filter that belongs to no key.
func (w *TableWriter) AddFilterHash(hash uint64) { w.filter.addHash(hash) }

func (w *TableWriter) addToLevel(level int, key, value []byte) {
	if level == len(w.levels) {
		w.levels = append(w.levels, &blockBuilder{})
	}
	block := w.levels[level]
	// Two entries per block keep the height logarithmic with the longest keys. A long session gets a
	// leaf of its own, so that a lookup of its neighbors does not copy its extents.
	if level == 0 && block.entryCount > 0 && len(block.data)+len(value) > targetBlockSize ||
		block.entryCount > 1 && len(block.data) >= targetBlockSize {
		w.finishBlock(level)
	}
	block.data, block.lastKey = appendBytes(appendBytes(block.data, key), value), append(block.lastKey[:0], key...)
	block.entryCount++
}

func (w *TableWriter) finishBlock(level int) {
	block := w.levels[level]
	var location [20]byte
	w.addToLevel(level+1, block.lastKey,
		appendUvarints(location[:0], uint64(w.file.write(block.data)), uint64(len(block.data))))
	block.data, block.entryCount = block.data[:0], 0
}

// Finish writes the remaining blocks and the filter.
func (w *TableWriter) Finish() *formatpb.IndexTable {
	for level := 0; level < len(w.levels)-1; level++ {
		w.finishBlock(level)
	}
	root, filter := w.levels[len(w.levels)-1].data, w.filter.finishFilter()
	table := &formatpb.IndexTable{
		RootLength: int64(len(root)), Height: uint32(len(w.levels) - 1), EntryCount: w.entryCount,
		FilterBlockCount: int64(len(filter) / filterBlockSize),
	}
	table.RootOffset = w.file.write(root)
	table.FilterOffset = w.file.write(filter)
	return table
}

// Cursor reads one table in key order. Its zero value is ready for Reset, which keeps its buffers.
type Cursor struct {
	reader ContentReader
	file   *formatpb.IndexFile
	table  *formatpb.IndexTable
	// levels holds the path from the leaf (0) to the root.
	levels []cursorLevel
	filter [filterBlockSize]byte
	// Key and Value are valid until the next call.
	Key, Value []byte
	// Err is set when a method has returned false because of an error.
	Err error
}

type cursorLevel struct {
	buffer []byte
	rest   decoder
}

// Reset points the cursor at a table of a validated manifest.
func (c *Cursor) Reset(reader ContentReader, file *formatpb.IndexFile, table *formatpb.IndexTable) {
	c.reader, c.file, c.table, c.Err = reader, file, table, nil
}

// Find reports whether the table has key, and positions the cursor on it.
func (c *Cursor) Find(key []byte, hash uint64) bool {
	return c.TestFilter(hash) && c.Seek(key) && bytes.Equal(c.Key, key)
}

// TestFilter reports whether the table may have a key with hash.
func (c *Cursor) TestFilter(hash uint64) bool {
	probe := NewFilterProbe(hash)
	c.Err = c.reader.ReadContent(c.filter[:], c.table.FilterOffset+probe.locateBlock(c.table.FilterBlockCount))
	return c.Err == nil && probe.testBlock(&c.filter)
}

// Seek moves to the first key that is not less than key, and reports whether there is one.
func (c *Cursor) Seek(key []byte) bool {
	height := int(c.table.Height)
	c.levels = slices.Grow(c.levels[:0], height+1)[:height+1]
	return c.loadBlock(height, c.table.RootOffset, c.table.RootLength) && c.descend(height, key)
}

// Next moves to the following key, and reports whether there is one.
func (c *Cursor) Next() bool {
	for level := range c.levels {
		if len(c.levels[level].rest.data) > 0 {
			return c.descend(level, nil)
		}
	}
	return false
}

// descend follows the first remaining entry that is not less than key, from level to a leaf.
func (c *Cursor) descend(level int, key []byte) bool {
	for len(c.levels[level].rest.data) > 0 {
		rest := &c.levels[level].rest
		rest.data = skipLowerEntries(rest.data, key)
		c.Key, c.Value = rest.readBytes(), rest.readBytes()
		c.Err = rest.err
		if c.Err != nil {
			return false
		}
		if bytes.Compare(c.Key, key) < 0 {
			continue
		}
		if level == 0 {
			return true
		}
		location := decoder{data: c.Value}
		offset, length := location.readBounded(maxFileSize), location.readBounded(maxFileSize)
		level--
		c.Err = location.err
		if c.Err != nil || !c.loadBlock(level, offset, length) {
			return false
		}
	}
	if level < int(c.table.Height) {
		c.Err = newCorruptionError("a block of %s lacks the key that its parent names",
			GetFileID(c.file).GetIndexKey(0))
	}
	return false
}

// skipLowerEntries is the fast path of a search in a block. It stops at the last entry, and at one that is invalid
// or has a length above 127.
func skipLowerEntries(block, key []byte) []byte {
	for len(key) > 0 {
		keyEnd := 1 + int(block[0])
		if block[0] >= 0x80 || keyEnd >= len(block) || block[keyEnd] >= 0x80 {
			break
		}
		entryEnd := keyEnd + 1 + int(block[keyEnd])
		if entryEnd >= len(block) || string(block[1:keyEnd]) >= string(key) {
			break
		}
		block = block[entryEnd:]
	}
	return block
}

func (c *Cursor) loadBlock(level int, offset, length int64) bool {
	if length > maxBlockSize || !isSectionValid(c.file, offset, length, 1) {
		c.Err = newCorruptionError("block with offset %d and length %d exceeds its file of %d bytes",
			offset, length, c.file.Size)
		return false
	}
	block := &c.levels[level]
	block.buffer = slices.Grow(block.buffer[:0], int(length))[:length]
	block.rest = decoder{data: block.buffer}
	c.Err = c.reader.ReadContent(block.buffer, offset)
	return c.Err == nil
}
