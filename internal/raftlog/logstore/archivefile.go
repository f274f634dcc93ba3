package logstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"sort"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/qcommit/qcommit/internal/gen/logstorepb"
	"github.com/qcommit/qcommit/internal/platform/disk"
	"github.com/qcommit/qcommit/internal/platform/mempool"
)

// An archive file holds consecutive committed entries of one group. Integers are little-endian.
//
//	records  for each entry: a CRC-32C (4 bytes), the entry type (1 byte) and the data
//	offsets  the start of each record and the end of the last one (8 bytes each)
//	footer   a logstorepb.ArchiveFooter, written by disk.StreamWriter
//
// A record's checksum is seeded with the incarnation and the index, so it also detects a wrong offset.
const (
	archiveFormatVersion    = 1
	archiveDirectory        = "wal"
	archiveSuffix           = ".archive"
	archivePathFormat       = archiveDirectory + "/%016x-%d-%d" + archiveSuffix
	archiveRecordHeaderSize = crc32.Size + 1
	archiveOffsetSize       = 8
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// archiveID names the file with the entries [firstIndex, lastIndex] of a group's incarnation.
type archiveID struct{ incarnation, firstIndex, lastIndex uint64 }

func (id archiveID) getPath() string {
	return fmt.Sprintf(archivePathFormat, id.incarnation, id.firstIndex, id.lastIndex)
}

func parseArchivePath(path string) (id archiveID, isValid bool) {
	_, err := fmt.Sscanf(path, archivePathFormat, &id.incarnation, &id.firstIndex, &id.lastIndex)
	return id, err == nil && id.getPath() == path
}

func (id archiveID) computeChecksum(index uint64, entryType byte, data []byte) uint32 {
	seed := uint32(id.incarnation+index) ^ uint32(entryType)<<24
	return crc32.Update(seed, castagnoliTable, data)
}

// archive is a complete archive file. Only garbage changes.
type archive struct {
	archiveID
	// footer is all that stays in memory. Its spans let MemoryStorage bound a message without reading the disk.
	footer *logstorepb.ArchiveFooter
	garbage
}

// findSpan returns the position of the span that holds index.
func (a *archive) findSpan(index uint64) int {
	ends := a.footer.SpanEnds
	return sort.Search(len(ends), func(span int) bool { return uint64(ends[span]) > index-a.firstIndex })
}

func openArchive(filesystem disk.FS, id archiveID) (*archive, error) {
	data, err := disk.ReadFooter(filesystem, id.getPath())
	if errors.Is(err, disk.ErrInvalidFooter) {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	} else if err != nil {
		return nil, err
	}
	footer := &logstorepb.ArchiveFooter{}
	if err := footer.UnmarshalVT(data); err != nil {
		return nil, fmt.Errorf("%w: footer of %s: %w", ErrCorrupt, id.getPath(), err)
	}
	if footer.FormatVersion != archiveFormatVersion {
		return nil, fmt.Errorf("%s has format version %d, expected %d",
			id.getPath(), footer.FormatVersion, archiveFormatVersion)
	}
	return &archive{archiveID: id, footer: footer}, nil
}

// readEntries sets the type and the data of entries, which are consecutive and lie in the file. The file is
// opened for each call, because a node can have more archives than file descriptors.
func (a *archive) readEntries(filesystem disk.FS, arena *mempool.Arena, entries []*raftpb.Entry) error {
	file, err := filesystem.Open(a.getPath(), 0)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	} else if err != nil {
		return err
	}
	defer file.Close()
	offsets, err := a.readOffsets(file, entries[0].GetIndex(), len(entries))
	if err != nil {
		return err
	}
	records := arena.AllocateBytes(int(offsets[len(entries)] - offsets[0]))
	if err := a.readBytes(file, records, offsets[0]); err != nil {
		return err
	}
	for position, entry := range entries {
		size := offsets[position+1] - offsets[position]
		entryType, data := records[crc32.Size], records[archiveRecordHeaderSize:size:size]
		if binary.LittleEndian.Uint32(records) != a.computeChecksum(entry.GetIndex(), entryType, data) {
			return fmt.Errorf("%w: checksum mismatch of entry %d in %s", ErrCorrupt, entry.GetIndex(), a.getPath())
		}
		*entry.Type, entry.Data = raftpb.EntryType(entryType), nil
		if len(data) > 0 {
			entry.Data = data
		}
		records = records[size:]
	}
	return nil
}

// readOffsets returns the count + 1 offsets that delimit the records from firstIndex.
func (a *archive) readOffsets(file disk.File, firstIndex uint64, count int) ([]int64, error) {
	start := a.footer.OffsetsStart + int64(firstIndex-a.firstIndex)*archiveOffsetSize
	encoded := make([]byte, (count+1)*archiveOffsetSize)
	if err := a.readBytes(file, encoded, start); err != nil {
		return nil, err
	}
	offsets := make([]int64, count+1)
	var minimum int64
	for position := range offsets {
		offset := int64(binary.LittleEndian.Uint64(encoded[position*archiveOffsetSize:]))
		if offset < minimum || offset > a.footer.OffsetsStart {
			return nil, fmt.Errorf("%w: %s has the record offset %d, expected one in [%d, %d]",
				ErrCorrupt, a.getPath(), offset, minimum, a.footer.OffsetsStart)
		}
		offsets[position], minimum = offset, offset+archiveRecordHeaderSize
	}
	return offsets, nil
}

func (a *archive) readBytes(file disk.File, data []byte, offset int64) error {
	count, err := file.ReadAt(data, offset)
	switch {
	case count == len(data):
		return nil
	case errors.Is(err, io.EOF):
		return fmt.Errorf("%w: %s ends before offset %d", ErrCorrupt, a.getPath(), offset+int64(len(data)))
	}
	return err
}

// archiveWriter writes one archive file.
type archiveWriter struct {
	id          archiveID
	stream      *disk.StreamWriter
	footer      *logstorepb.ArchiveFooter
	offsets     []byte
	entryCount  uint32
	maxSpanSize int
	// The last span has spanLength entries with spanSize bytes of data.
	spanLength, spanSize int
}

func newArchiveWriter(filesystem disk.FS, id archiveID, maxSpanSize int) *archiveWriter {
	return &archiveWriter{
		id: id, stream: disk.NewStreamWriter(filesystem, id.getPath()), maxSpanSize: maxSpanSize,
		footer: &logstorepb.ArchiveFooter{FormatVersion: archiveFormatVersion},
	}
}

func (w *archiveWriter) addEntry(entryType byte, data []byte) {
	var header [archiveRecordHeaderSize]byte
	index := w.id.firstIndex + uint64(w.entryCount)
	binary.LittleEndian.PutUint32(header[:], w.id.computeChecksum(index, entryType, data))
	header[crc32.Size] = entryType
	w.offsets = binary.LittleEndian.AppendUint64(w.offsets, uint64(w.stream.GetSize()))
	w.stream.AppendBytes(header[:])
	w.stream.AppendBytes(data)
	w.entryCount++
	w.extendSpans(entryType, len(data))
}

func (w *archiveWriter) extendSpans(entryType byte, size int) {
	f := w.footer
	last := len(f.SpanEnds) - 1
	if last < 0 || f.SpanTypes[last] != entryType || w.spanSize+size > w.maxSpanSize {
		f.SpanEnds, f.SpanMeanSizes = append(f.SpanEnds, 0), append(f.SpanMeanSizes, 0)
		f.SpanTypes = append(f.SpanTypes, entryType)
		w.spanLength, w.spanSize = 0, 0
		last++
	}
	w.spanLength++
	w.spanSize += size
	f.SpanEnds[last], f.SpanMeanSizes[last] = w.entryCount, uint32(w.spanSize/w.spanLength)
}

// finishFile makes the file durable under its name.
func (w *archiveWriter) finishFile() (*archive, error) {
	if expected := w.id.lastIndex - w.id.firstIndex + 1; uint64(w.entryCount) != expected {
		return nil, fmt.Errorf("%w: %s has %d entries, expected %d",
			errSourceDiscarded, w.id.getPath(), w.entryCount, expected)
	}
	w.footer.OffsetsStart = w.stream.GetSize()
	w.stream.AppendBytes(binary.LittleEndian.AppendUint64(w.offsets, uint64(w.footer.OffsetsStart)))
	if err := w.stream.FinishFile(encodeMessage(w.footer)); err != nil {
		return nil, err
	}
	return &archive{archiveID: w.id, footer: w.footer.CloneVT()}, nil // The clone has no spare capacity.
}
