package wal

import (
	"bytes"
	"errors"
	"hash/crc32"
	"io"

	"github.com/qcommit/qcommit/internal/platform/disk"
)

const scanBufferSize = 2 << 20

// scanner reads whole segment files through one buffer, whatever their records claim to hold.
type scanner struct {
	salt         uint64
	buffer       []byte
	file         disk.File
	window       []byte // the part of buffer that holds file content
	windowOffset int64
}

// scanSegment returns the records with the file's highest segment number, and sets the fields of
// scanned that describe its content. After an invalid header it resumes at the next block.
func (s *scanner) scanSegment(scanned *segment) ([]Header, error) {
	if size := min(max(scanned.size, 2*disk.BlockSize), scanBufferSize); int64(len(s.buffer)) < size {
		s.buffer = disk.NewAlignedBuffer(int(size))
	}
	s.file, s.window, s.windowOffset = scanned.file, nil, 0
	var headers []Header
	var epoch uint32
	for offset := int64(0); offset < scanned.size; {
		data, err := s.readWindow(offset, HeaderSize)
		if err != nil {
			return nil, err
		}
		header, isValid := decodeHeader(data, s.salt, offset)
		number := header.Location.SegmentNumber
		if !isValid || number < scanned.number || number == scanned.number && header.epoch < epoch {
			blockEnd := disk.AlignUp(offset + 1)
			if length := min(int64(len(data)), blockEnd-offset); !bytes.Equal(data[:length], getZeroBuffer()[:length]) {
				scanned.staleEnd = blockEnd
			}
			offset = blockEnd
			continue
		}
		if number > scanned.number {
			scanned.number, headers = number, headers[:0]
		}
		header.IsDamaged, err = s.isDataDamaged(&header)
		if err != nil {
			return nil, err
		}
		headers = append(headers, header)
		epoch, offset = header.epoch, header.Location.GetEndOffset()
		scanned.offset = disk.AlignUp(offset)
	}
	return headers, nil
}

func (s *scanner) isDataDamaged(header *Header) (bool, error) {
	var checksum uint32
	for offset, end := header.Location.Offset+HeaderSize, header.Location.GetEndOffset(); offset < end; {
		data, err := s.readWindow(offset, 1)
		if err != nil || len(data) == 0 {
			return true, err
		}
		data = data[:min(int64(len(data)), end-offset)]
		checksum = crc32.Update(checksum, castagnoliTable, data)
		offset += int64(len(data))
	}
	return checksum != header.dataChecksum, nil
}

// readWindow returns the buffered bytes from offset on: at least minimumLength, unless the file ends.
// offset never decreases.
func (s *scanner) readWindow(offset, minimumLength int64) ([]byte, error) {
	if offset+minimumLength > s.windowOffset+int64(len(s.window)) {
		s.windowOffset = disk.AlignDown(offset)
		count, err := s.file.ReadAt(s.buffer, s.windowOffset)
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		}
		s.window = s.buffer[:count]
	}
	return s.window[min(offset-s.windowOffset, int64(len(s.window))):], nil
}
