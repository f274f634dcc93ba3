package fakestore

import (
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"path"

	"github.com/qcommit/qcommit/internal/platform/disk"
)

// Each object is one file with a random name, buckets/<bucket>/<name>:
//
//	| data, padded to a block | description: JSON, padded with spaces |
//	| version: 4 | size of description: 4 | checksum: 4 |
//
// The checksum is the CRC-32C of everything after the data. A file without a valid trailer is an
// incomplete upload. Files use direct I/O, so that no page cache writeback delays the WAL syncs of
// nodes on the same disk. They are never synced: objects survive a kill, but not a power loss.
const (
	bucketsDirectory   = "buckets"
	fileVersion        = 1
	footerSize         = 12
	maxDescriptionSize = 64 << 10
)

var errInvalidTrailer = errors.New("the object file has no valid trailer")

func roundUpToBlock(size int64) int64 {
	return (size + disk.BlockSize - 1) / disk.BlockSize * disk.BlockSize
}

type fileStorage struct{ directory *disk.Directory }

// openFileStorage returns the stored objects by bucket, and removes incomplete uploads.
func openFileStorage(directoryPath string) (*fileStorage, map[string][]*object, error) {
	directory, err := disk.OpenDirectory(directoryPath)
	if err != nil {
		return nil, nil, err
	}
	s := &fileStorage{directory}
	buckets, err := s.loadBuckets()
	if err != nil {
		s.close()
		return nil, nil, fmt.Errorf("load the fake store in %q: %w", directoryPath, err)
	}
	return s, buckets, nil
}

func (s *fileStorage) loadBuckets() (map[string][]*object, error) {
	if err := s.directory.MakeDirectory(bucketsDirectory); err != nil {
		return nil, err
	}
	bucketNames, err := s.directory.List(bucketsDirectory)
	if err != nil {
		return nil, err
	}
	buckets := map[string][]*object{}
	for _, bucket := range bucketNames {
		names, err := s.directory.List(path.Join(bucketsDirectory, bucket))
		if err != nil {
			return nil, err
		}
		buckets[bucket] = nil
		for _, name := range names {
			stored := &fileContent{directory: s.directory, name: path.Join(bucketsDirectory, bucket, name)}
			loaded, err := stored.readDescription()
			if errors.Is(err, errInvalidTrailer) {
				stored.remove()
				continue
			} else if err != nil {
				return nil, fmt.Errorf("%s: %w", stored.name, err)
			}
			loaded.Bucket, loaded.content = bucket, stored
			buckets[bucket] = append(buckets[bucket], loaded)
		}
	}
	return buckets, nil
}

func (s *fileStorage) createBucket(name string) error {
	return s.directory.MakeDirectory(path.Join(bucketsDirectory, name))
}

func (s *fileStorage) deleteBucket(name string) error {
	return s.directory.Remove(path.Join(bucketsDirectory, name))
}

func (s *fileStorage) close() { s.directory.Close() }

func (s *fileStorage) createContent(bucket string) (content, error) {
	name := path.Join(bucketsDirectory, bucket, rand.Text())
	file, err := s.directory.Open(name, disk.Create|disk.Direct)
	return &fileContent{directory: s.directory, name: name, writer: file}, err
}

type fileContent struct {
	directory   *disk.Directory
	name        string
	writer      disk.File // nil once sealed
	writtenSize int64
}

func (c *fileContent) appendChunk(chunk []byte) error {
	padded := chunk[:roundUpToBlock(int64(len(chunk)))]
	clear(padded[len(chunk):])
	_, err := c.writer.WriteAt(padded, c.writtenSize)
	c.writtenSize += int64(len(padded))
	return err
}

func (c *fileContent) seal(description *object) error {
	trailer, err := encodeTrailer(description)
	if err == nil {
		err = c.appendChunk(trailer)
	}
	err = errors.Join(err, c.writer.Close())
	c.writer = nil
	return err
}

func (c *fileContent) remove() {
	if c.writer != nil {
		c.writer.Close()
	}
	if err := c.directory.Remove(c.name); err != nil {
		slog.Error("the fake store failed to remove an object file", "error", err)
	}
}

func (c *fileContent) open() (openContent, error) {
	file, err := c.directory.Open(c.name, disk.Direct)
	if err != nil {
		return nil, err
	}
	return &openFile{file: file, buffer: chunkBuffers.Get().(*[]byte)}, nil
}

func (c *fileContent) readDescription() (*object, error) {
	file, err := c.directory.Open(c.name, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.GetSize()
	if err != nil {
		return nil, err
	}
	tail := make([]byte, min(size, maxDescriptionSize+footerSize))
	if _, err := file.ReadAt(tail, size-int64(len(tail))); err != nil {
		return nil, err
	}
	return decodeTrailer(tail, size)
}

// encodeTrailer returns a block-aligned buffer.
func encodeTrailer(description *object) ([]byte, error) {
	text, err := json.Marshal(description)
	if err != nil {
		return nil, err
	}
	trailer := disk.NewAlignedBuffer(int(roundUpToBlock(int64(len(text) + footerSize))))
	size := len(trailer) - footerSize
	if size > maxDescriptionSize {
		return nil, fmt.Errorf("object metadata has %d bytes, above the limit of %d", size, maxDescriptionSize)
	}
	for index := copy(trailer, text); index < size; index++ {
		trailer[index] = ' '
	}
	binary.LittleEndian.PutUint32(trailer[size:], fileVersion)
	binary.LittleEndian.PutUint32(trailer[size+4:], uint32(size))
	binary.LittleEndian.PutUint32(trailer[size+8:], crc32.Checksum(trailer[:size+8], castagnoliTable))
	return trailer, nil
}

// decodeTrailer parses tail, the last bytes of a file of fileSize bytes.
func decodeTrailer(tail []byte, fileSize int64) (*object, error) {
	end := len(tail) - footerSize
	if end < 0 {
		return nil, errInvalidTrailer
	}
	start := end - int(binary.LittleEndian.Uint32(tail[end+4:]))
	if start < 0 || crc32.Checksum(tail[start:end+8], castagnoliTable) != binary.LittleEndian.Uint32(tail[end+8:]) {
		return nil, errInvalidTrailer
	}
	if version := binary.LittleEndian.Uint32(tail[end:]); version != fileVersion {
		return nil, fmt.Errorf("object file version is %d, expected %d", version, fileVersion)
	}
	var description object
	if json.Unmarshal(tail[start:end], &description) != nil ||
		roundUpToBlock(description.Size) != fileSize-int64(len(tail)-start) {
		return nil, errInvalidTrailer
	}
	return &description, nil
}

type openFile struct {
	file   disk.File
	buffer *[]byte
}

func (f *openFile) getBytes(offset, end int64) ([]byte, error) {
	start := offset - offset%disk.BlockSize
	end = min(end, start+chunkSize)
	if _, err := f.file.ReadAt((*f.buffer)[:roundUpToBlock(end-start)], start); err != nil {
		return nil, err
	}
	return (*f.buffer)[offset-start : end-start], nil
}

func (f *openFile) Close() error {
	chunkBuffers.Put(f.buffer)
	return f.file.Close()
}
