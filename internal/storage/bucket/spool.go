package bucket

import (
	"errors"
	"fmt"
	"os"

	"github.com/qcommit/qcommit/internal/storage/format"
)

// maxSpoolMemorySize is the part of a session that an export keeps in memory.
const maxSpoolMemorySize = 32 << 20

// sessionSpool holds the extents of one session until all of them are fetched. A running cluster can
// delete the rest of a session at any time, and an export must not emit a part of it.
type sessionSpool struct {
	extents    []spooledExtent
	memorySize int64
	// file is an unlinked temporary file, created on demand.
	file     *os.File
	fileSize int64
}

type spooledExtent struct {
	format.Extent
	key string
	// data is nil if the extent is in the file at fileOffset.
	data       []byte
	fileOffset int64
}

func (s *sessionSpool) addExtent(key string, extent format.Extent, data []byte) (err error) {
	spooled := spooledExtent{Extent: extent, key: key, data: data, fileOffset: s.fileSize}
	if s.memorySize+extent.Length <= maxSpoolMemorySize {
		s.memorySize += extent.Length
	} else if err = s.appendToFile(data); err != nil {
		return fmt.Errorf("buffer a session of more than %d bytes in a temporary file (see TMPDIR): %w",
			maxSpoolMemorySize, err)
	} else {
		spooled.data = nil
	}
	s.extents = append(s.extents, spooled)
	return nil
}

func (s *sessionSpool) appendToFile(data []byte) (err error) {
	if s.file == nil {
		s.file, err = os.CreateTemp("", "qcommit-export-")
		if err != nil {
			return err
		}
		err = os.Remove(s.file.Name())
	}
	count, writeError := s.file.WriteAt(data, s.fileSize)
	s.fileSize += int64(count)
	return errors.Join(err, writeError)
}

// visitExtents passes the extents to visit in order.
func (s *sessionSpool) visitExtents(visit func(spooledExtent) error) error {
	for _, extent := range s.extents {
		if extent.data == nil {
			extent.data = make([]byte, extent.Length)
			if _, err := s.file.ReadAt(extent.data, extent.fileOffset); err != nil {
				return fmt.Errorf("read the temporary file: %w", err)
			}
		}
		if err := visit(extent); err != nil {
			return err
		}
	}
	return nil
}

func (s *sessionSpool) discardExtents() {
	clear(s.extents)
	s.extents, s.memorySize, s.fileSize = s.extents[:0], 0, 0
}

func (s *sessionSpool) close() {
	if s.file != nil {
		_ = s.file.Close() // Its content is no longer needed.
	}
}
