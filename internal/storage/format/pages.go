package format

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
)

// An index file is a byte stream cut into pages, so that any part of it can be verified and cached
// without knowing its structure. Each page ends with a CRC-32C that is seeded with the file ID and
// the page index, which also detects a valid page in the wrong position. The last page can be short.
const (
	// PageSize is the stored size of a page.
	PageSize = 4096
	// PageContentSize is the size of a page without its checksum.
	PageContentSize = PageSize - crc32.Size
	// PartPageCount is the number of pages in each object of an index file, except the last.
	PartPageCount = 2048
	// PartSize is the size of each object of an index file, except the last.
	PartSize = PartPageCount * PageSize

	smallFileSize = 4 * PageSize
	maxFileSize   = 1 << 38
	indexMagic    = "QCINDEX"
)

// GetFileStoredSize returns the size of file with its page checksums.
func GetFileStoredSize(file *formatpb.IndexFile) int64 {
	return file.Size + (file.Size+PageContentSize-1)/PageContentSize*crc32.Size
}

// GetContentSize returns the size of storedSize bytes of pages without their checksums.
func GetContentSize(storedSize int64) int64 {
	return storedSize - (storedSize+PageSize-1)/PageSize*crc32.Size
}

// NewIndexFile describes the file id with size bytes of content.
func NewIndexFile(id ObjectID, size int64) *formatpb.IndexFile {
	return &formatpb.IndexFile{
		FirstHash: id.Range.First, LastHash: id.Range.Last,
		Generation: id.Generation, Term: id.Term, Sequence: id.Sequence, Size: size,
	}
}

// GetPartCount returns the number of objects of file.
func GetPartCount(file *formatpb.IndexFile) int {
	return int((GetFileStoredSize(file) + PartSize - 1) / PartSize)
}

// GetPartSize returns the size of one object of file.
func GetPartSize(file *formatpb.IndexFile, partIndex int) int64 {
	return min(PartSize, GetFileStoredSize(file)-int64(partIndex)*PartSize)
}

func computePageChecksum(id ObjectID, pageIndex int64, content []byte) uint32 {
	var seed uint64
	for _, field := range [...]uint64{
		id.Range.First, id.Range.Last, id.Generation, id.Term, id.Sequence, uint64(pageIndex),
	} {
		seed = mixBits(seed + field + 1)
	}
	return crc32.Update(uint32(seed), castagnoliTable, content)
}

// VerifyPages checks consecutive stored pages of the file id.
func VerifyPages(id ObjectID, firstPageIndex int64, pages []byte) error {
	for pageIndex := firstPageIndex; len(pages) > 0; pageIndex++ {
		page := pages[:min(PageSize, len(pages))]
		size := len(page) - crc32.Size
		if size <= 0 || computePageChecksum(id, pageIndex, page[:size]) != binary.LittleEndian.Uint32(page[size:]) {
			return newCorruptionError("page %d of %s has an invalid checksum",
				pageIndex%PartPageCount, id.GetIndexKey(int(pageIndex/PartPageCount)))
		}
		if pageIndex == 0 {
			if err := validateHeader(page, indexMagic); err != nil {
				return err
			}
		}
		pages = pages[len(page):]
	}
	return nil
}

// FileWriter builds an index file and holds one part of it in memory.
type FileWriter struct {
	id            ObjectID
	acquireBuffer func() []byte
	storePart     func(partIndex int, data []byte)
	part          []byte
	size          int64
}

// NewFileWriter returns a writer that passes each finished part, and its ownership, to storePart.
// It calls acquireBuffer, which returns PartSize bytes, once for each part, unless the file is small.
func NewFileWriter(
	id ObjectID, version byte, acquireBuffer func() []byte, storePart func(partIndex int, data []byte),
) *FileWriter {
	writer := &FileWriter{id: id, acquireBuffer: acquireBuffer, storePart: storePart}
	writer.part = make([]byte, 0, smallFileSize)
	writer.write(appendHeader(nil, indexMagic, version))
	return writer
}

// GetSize returns the size of the content so far.
func (w *FileWriter) GetSize() int64 { return w.size }

// write appends data and returns its offset.
func (w *FileWriter) write(data []byte) (offset int64) {
	offset = w.size
	for len(data) > 0 {
		if w.size%PageContentSize == 0 && len(w.part) == cap(w.part) {
			w.part = append(w.acquireBuffer()[:0], w.part...)
		}
		length := min(len(data), int(PageContentSize-w.size%PageContentSize))
		w.part = append(w.part, data[:length]...)
		w.size += int64(length)
		data = data[length:]
		if w.size%PageContentSize == 0 {
			w.finishPage()
			if len(w.part) == PartSize {
				w.finishPart()
			}
		}
	}
	return offset
}

func (w *FileWriter) finishPage() {
	content := w.part[(len(w.part)-1)/PageSize*PageSize:]
	w.part = binary.LittleEndian.AppendUint32(w.part, computePageChecksum(w.id, (w.size-1)/PageContentSize, content))
}

func (w *FileWriter) finishPart() {
	w.storePart(int((w.size-1)/PageContentSize/PartPageCount), w.part)
	w.part = nil
}

// Finish stores the last part and returns the description of the file.
func (w *FileWriter) Finish() *formatpb.IndexFile {
	if w.size%PageContentSize != 0 {
		w.finishPage()
	}
	if len(w.part) > 0 {
		w.finishPart()
	}
	return NewIndexFile(w.id, w.size)
}

// ContentReader reads the verified content of an index file.
type ContentReader interface {
	// ReadContent fills destination from offset. The caller has checked the range against the file size.
	ReadContent(destination []byte, offset int64) error
}

// PartReadFunc returns exactly length stored bytes of one part. It may return them in buffer.
type PartReadFunc func(partIndex int, offset, length int64, buffer []byte) ([]byte, error)

// ChunkReader is a ContentReader for scans by one task. It keeps a few recently used chunks.
type ChunkReader struct {
	file           *formatpb.IndexFile
	readPart       PartReadFunc
	chunkPageCount int64
	chunks         [4]chunk // most recently used first
}

type chunk struct {
	index int64
	pages []byte
}

// NewChunkReader returns a reader that fetches chunkPageCount pages at once, a divisor of PartPageCount.
func NewChunkReader(file *formatpb.IndexFile, chunkPageCount int64, readPart PartReadFunc) *ChunkReader {
	return &ChunkReader{file: file, readPart: readPart, chunkPageCount: chunkPageCount}
}

// ReadContent implements ContentReader.
func (r *ChunkReader) ReadContent(destination []byte, offset int64) error {
	for len(destination) > 0 {
		pageIndex := offset / PageContentSize
		pages, err := r.loadChunk(pageIndex / r.chunkPageCount)
		if err != nil {
			return err
		}
		page := pages[pageIndex%r.chunkPageCount*PageSize:]
		length := copy(destination, page[offset%PageContentSize:min(PageSize, len(page))-crc32.Size])
		destination, offset = destination[length:], offset+int64(length)
	}
	return nil
}

func (r *ChunkReader) loadChunk(chunkIndex int64) ([]byte, error) {
	isRequested := func(candidate chunk) bool { return len(candidate.pages) > 0 && candidate.index == chunkIndex }
	slot := 0
	for slot < len(r.chunks)-1 && !isRequested(r.chunks[slot]) {
		slot++
	}
	selected := r.chunks[slot]
	if !isRequested(selected) {
		r.chunks[slot].pages = nil
		firstPageIndex := chunkIndex * r.chunkPageCount
		length := min(r.chunkPageCount*PageSize, GetFileStoredSize(r.file)-firstPageIndex*PageSize)
		pages, err := r.readPart(int(firstPageIndex/PartPageCount), firstPageIndex%PartPageCount*PageSize, length,
			selected.pages)
		if err == nil {
			err = VerifyPages(GetFileID(r.file), firstPageIndex, pages)
		}
		if err != nil {
			return nil, err
		}
		selected = chunk{chunkIndex, pages}
	}
	copy(r.chunks[1:slot+1], r.chunks[:slot])
	r.chunks[0] = selected
	return selected.pages, nil
}
