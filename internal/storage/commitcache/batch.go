package commitcache

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"iter"

	"github.com/cespare/xxhash/v2"

	"github.com/qcommit/qcommit/internal/platform/disk"
)

// A file is named by its sequence number, and holds consecutive batches. Integers are little-endian.
//
//	batch:     header | directory | zeros to a block boundary | records | zeros to a block boundary
//	header:    "QCCACHE" | version (1 byte) | node ID | position | oldest time (8 bytes each) |
//	           directory size | size of the records | CRC-32C of the header and the directory (4 bytes each)
//	directory: for each record, the session key (16 bytes) and the uvarints of a directoryEntry
//	record:    an extent as in a data object, whose checksum is seeded by getChecksumSeed
//
// A position is the file's sequence number followed by the offset in the file. It ends the scan of a reused file
// at the first batch of its previous use. The oldest time, in Unix microseconds, is that of the oldest byte that
// the file can hold. The last batch has the valid one.
const (
	batchMagic     = "QCCACHE"
	formatVersion  = 1
	checksumOffset = 40
	headerSize     = checksumOffset + crc32.Size
)

var (
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
	errInvalidBatch = errors.New("invalid batch")
)

type batchHeader struct {
	nodeID, position           uint64
	oldestTime                 int64
	directorySize, recordsSize int64
}

func (h batchHeader) getRecordsOffset() int64 { return roundUpToBlock(headerSize + h.directorySize) }

func (h batchHeader) getBatchSize() int64 {
	return h.getRecordsOffset() + roundUpToBlock(h.recordsSize)
}

func roundUpToBlock(size int64) int64 {
	return (size + disk.BlockSize - 1) / disk.BlockSize * disk.BlockSize
}

func computeHeaderChecksum(header, directory []byte) uint32 {
	return crc32.Update(crc32.Checksum(header[:checksumOffset], castagnoliTable), castagnoliTable, directory)
}

// encodeHeader returns the aligned blocks that precede the records.
func encodeHeader(h batchHeader, directory []byte) []byte {
	blocks := disk.NewAlignedBuffer(int(h.getRecordsOffset()))
	data := append(append(blocks[:0], batchMagic...), formatVersion)
	for _, value := range []uint64{h.nodeID, h.position, uint64(h.oldestTime)} {
		data = binary.LittleEndian.AppendUint64(data, value)
	}
	data = binary.LittleEndian.AppendUint32(data, uint32(h.directorySize))
	data = binary.LittleEndian.AppendUint32(data, uint32(h.recordsSize))
	binary.LittleEndian.PutUint32(blocks[checksumOffset:], computeHeaderChecksum(data, directory))
	copy(blocks[headerSize:], directory)
	return blocks
}

// readHeader returns the verified header and directory of the batch at offset.
func (c *Cache) readHeader(source *file, offset int64) (batchHeader, []byte, error) {
	data, err := source.readRange(offset, headerSize)
	if err != nil {
		return batchHeader{}, nil, err
	}
	order := binary.LittleEndian
	h := batchHeader{
		nodeID: order.Uint64(data[8:]), position: order.Uint64(data[16:]), oldestTime: int64(order.Uint64(data[24:])),
		directorySize: int64(order.Uint32(data[32:])), recordsSize: int64(order.Uint32(data[36:])),
	}
	hasKnownFormat := string(data[:len(batchMagic)]) == batchMagic && data[len(batchMagic)] == formatVersion
	if !hasKnownFormat || h.nodeID != c.options.NodeID || h.position != source.getPosition(offset) ||
		offset+h.getBatchSize() > 1<<offsetBitCount {
		return h, nil, fmt.Errorf("%w at offset %d: unexpected header", errInvalidBatch, offset)
	}
	directory, err := source.readRange(offset+headerSize, h.directorySize)
	if err == nil && computeHeaderChecksum(data, directory) != order.Uint32(data[checksumOffset:]) {
		err = fmt.Errorf("%w at offset %d: the checksum differs", errInvalidBatch, offset)
	}
	return h, directory, err
}

// directoryEntry describes one record. A length of 0 records only the change of the rewrite version.
type directoryEntry struct {
	key sessionKey
	Rewrite
	firstIndex, messageCount, length uint64
}

func (e *directoryEntry) getFields() [6]*uint64 {
	return [...]*uint64{&e.Version, &e.PreviousVersion, &e.KeptIndex, &e.firstIndex, &e.messageCount, &e.length}
}

func appendDirectoryEntry(directory []byte, entry directoryEntry) []byte {
	directory = append(directory, entry.key[:]...)
	for _, field := range entry.getFields() {
		directory = binary.AppendUvarint(directory, *field)
	}
	return directory
}

// iterateDirectory yields each entry of a verified directory, after the offset of its record among the records.
func iterateDirectory(directory []byte) iter.Seq2[uint64, directoryEntry] {
	return func(yield func(uint64, directoryEntry) bool) {
		var entry directoryEntry
		for offset, rest := uint64(0), directory; len(rest) > len(entry.key); offset += entry.length {
			entry.key, rest = sessionKey(rest), rest[len(entry.key):]
			for _, field := range entry.getFields() {
				*field, rest = readUvarint(rest)
			}
			if !yield(offset, entry) {
				return
			}
		}
	}
}

func readUvarint(data []byte) (value uint64, rest []byte) {
	value, size := binary.Uvarint(data)
	return value, data[size:]
}

// getChecksumSeed ties a record to its session and its position.
func getChecksumSeed(key sessionKey, position uint64) uint64 {
	var data [len(key) + 8]byte
	copy(data[:], key[:])
	binary.LittleEndian.PutUint64(data[len(key):], position)
	return xxhash.Sum64(data[:])
}
