package wal

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/qcommit/qcommit/internal/platform/disk"
	"github.com/qcommit/qcommit/internal/platform/mempool"
)

const (
	maximumReadSize = 4 << 20
	// One read covers two records if at most maximumReadGap bytes lie between them.
	maximumReadGap = 128 << 10
	// A read of at least minimumReusedSize whose results are copied takes its buffer from a pool.
	minimumReusedSize = 128 << 10
)

// Read returns the verified data of the records at locations. Records that are close to each other
// share one read and one buffer. If a segment is released during the call, the result is either the
// correct data or an error.
func (l *Log) Read(locations []Location) ([][]byte, error) { return l.ReadInto(nil, locations) }

// ReadInto is Read with results in arena, which may be nil.
func (l *Log) ReadInto(arena *mempool.Arena, locations []Location) ([][]byte, error) {
	results := make([][]byte, 0, len(locations))
	for len(locations) > 0 {
		count := countAdjacentLocations(locations)
		var err error
		results, err = l.appendRecordData(arena, results, locations[:count])
		if err != nil {
			return nil, fmt.Errorf("read WAL segment %d at offset %d: %w",
				locations[0].SegmentNumber, locations[0].Offset, err)
		}
		locations = locations[count:]
	}
	return results, nil
}

func countAdjacentLocations(locations []Location) int {
	first := locations[0]
	for index, next := range locations[1:] {
		gap := next.Offset - locations[index].GetEndOffset()
		if next.SegmentNumber != first.SegmentNumber || gap < 0 || gap > maximumReadGap ||
			next.GetEndOffset()-first.Offset > maximumReadSize {
			return index + 1
		}
	}
	return len(locations)
}

// checkFileEnd keeps a length from a damaged header, up to 4 GiB, from sizing a buffer.
func checkFileEnd(file disk.File, endOffset int64) error {
	size, err := file.GetSize()
	if err == nil && endOffset > size {
		return fmt.Errorf("%w: the record ends at offset %d, beyond the file size of %d", ErrCorrupt, endOffset, size)
	}
	return err
}

func (l *Log) appendRecordData(arena *mempool.Arena, results [][]byte, locations []Location) ([][]byte, error) {
	l.mutex.Lock()
	source := l.pool.numbered[locations[0].SegmentNumber]
	var path string
	if source != nil {
		path = source.path
	}
	l.mutex.Unlock()
	if source == nil {
		return nil, errors.New("the segment is released")
	}
	start, end := disk.AlignDown(locations[0].Offset), disk.AlignUp(locations[len(locations)-1].GetEndOffset())
	if end-start > maximumReadSize {
		if err := checkFileEnd(source.file, locations[len(locations)-1].GetEndOffset()); err != nil {
			return nil, err
		}
	}
	var dataLength int64
	for _, location := range locations {
		dataLength += int64(location.DataLength)
	}
	// Small results are copied, so that they do not keep a large buffer alive.
	isCopied, bufferArena := 2*dataLength < end-start, arena
	var copies []byte
	if isCopied {
		bufferArena = nil
		if end-start >= minimumReusedSize {
			bufferArena = &mempool.Arena{}
			defer bufferArena.Release()
		}
		if arena != nil {
			copies = arena.AllocateBytes(int(dataLength))[:0]
		}
	}
	buffer := bufferArena.AllocateBytes(int(end - start))
	count, err := source.file.ReadAt(buffer, start)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	clear(buffer[count:])
	for _, location := range locations {
		stored := buffer[location.Offset-start:][:location.GetSize():location.GetSize()]
		header, isValid := decodeHeader(stored, l.salt, location.Offset)
		data := stored[HeaderSize:]
		if !isValid || header.Location != location || header.dataChecksum != crc32.Checksum(data, castagnoliTable) {
			return nil, fmt.Errorf("%w: checksum mismatch in %s at offset %d", ErrCorrupt, path, location.Offset)
		}
		if isCopied {
			copies = append(copies, data...)
			data, copies = slices.Clip(copies), copies[len(copies):]
		}
		results = append(results, data)
	}
	return results, nil
}
