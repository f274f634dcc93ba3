package exporter

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/qcommit/qcommit/internal/platform/disk"
)

// partialBatchName is the file of the open batch. It matches no pattern of the finished ones.
const partialBatchName = ".partial"

// batchOutput is the destination of a Feed.
type batchOutput interface {
	startBatch(number int64) (io.Writer, error)
	// finishBatch makes the batch durable.
	finishBatch() error
	// hasBatch reports whether a finished batch still awaits the consumer.
	hasBatch(number int64) bool
	io.Closer
}

type batchStream struct{ writer io.Writer }

// checkStreamKeepsLines refuses a pipe and a socket. The feed cannot know which of the written lines their reader has
// stored, and has no earlier cursor from which to repeat the others.
func checkStreamKeepsLines(writer io.Writer) error {
	file, isFile := writer.(*os.File)
	if !isFile {
		return nil
	}
	info, err := file.Stat()
	if err == nil && info.Mode()&(os.ModeNamedPipe|os.ModeSocket) != 0 {
		return errors.New("standard output is a pipe or a socket, whose reader would lose changes at a crash; " +
			"pass --output-dir, or redirect the output to a file")
	}
	return err
}

func (s batchStream) startBatch(int64) (io.Writer, error) { return s.writer, nil }

// finishBatch syncs a regular file. A terminal cannot be synced.
func (s batchStream) finishBatch() error {
	file, isFile := s.writer.(*os.File)
	if !isFile {
		return nil
	}
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return err
	}
	return file.Sync()
}

func (batchStream) hasBatch(int64) bool { return false }

func (batchStream) Close() error { return nil }

// batchDirectory gives each batch a file, which has its name only once it is complete.
type batchDirectory struct {
	path      string
	format    Format
	directory *disk.Directory
	// file is nil between batches.
	file *os.File
	name string
}

// openBatchDirectory refuses a directory with a batch after state.LastBatch, which the feed would replace or precede.
func openBatchDirectory(path string, format Format, state sessionSetState) (*batchDirectory, error) {
	directory, err := disk.OpenDirectory(path)
	if err != nil {
		return nil, fmt.Errorf("output directory: %w", err)
	}
	entries, err := os.ReadDir(path)
	for _, entry := range entries {
		var number int64
		if _, parseError := fmt.Sscanf(entry.Name(), "%d.", &number); parseError == nil && number > state.LastBatch {
			err = fmt.Errorf("output directory %q has %q, but the last batch of this cursor is %d; "+
				"use another directory", path, entry.Name(), state.LastBatch)
		}
	}
	if err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	return &batchDirectory{path: path, format: format, directory: directory}, nil
}

func (d *batchDirectory) getBatchName(number int64) string {
	return fmt.Sprintf("%012d.%s", number, d.format)
}

func (d *batchDirectory) hasBatch(number int64) bool {
	_, err := os.Stat(filepath.Join(d.path, d.getBatchName(number)))
	return err == nil
}

func (d *batchDirectory) startBatch(number int64) (_ io.Writer, err error) {
	d.name = d.getBatchName(number)
	d.file, err = os.OpenFile(filepath.Join(d.path, partialBatchName), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	return d.file, err
}

func (d *batchDirectory) finishBatch() error {
	if err := errors.Join(d.file.Sync(), d.closeFile()); err != nil {
		return err
	}
	if err := d.directory.Rename(partialBatchName, d.name); err != nil {
		return err
	}
	return d.directory.SyncDirectory(".")
}

func (d *batchDirectory) closeFile() (err error) {
	if d.file != nil {
		err, d.file = d.file.Close(), nil
	}
	return err
}

func (d *batchDirectory) Close() error { return errors.Join(d.closeFile(), d.directory.Close()) }

type countingWriter struct {
	writer    io.Writer
	byteCount *atomic.Int64
}

func (w countingWriter) Write(data []byte) (int, error) {
	count, err := w.writer.Write(data)
	w.byteCount.Add(int64(count))
	return count, err
}
