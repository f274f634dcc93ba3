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

// lastBatchName is the file with the feed's ID and its last batch, which outlives the batch files that a consumer
// deletes. The session set of an older cursor lacks the IDs of later batches, and so would omit their deletes.
const (
	lastBatchName   = ".last-batch"
	lastBatchLayout = "%s %d\n"
)

// batchOutput is the destination of a Feed.
type batchOutput interface {
	startBatch(number int64) (io.Writer, error)
	// finishBatch makes the batch durable.
	finishBatch() error
	io.Closer
}

type batchStream struct{ writer io.Writer }

func (s batchStream) startBatch(int64) (io.Writer, error) { return s.writer, nil }

// finishBatch syncs a regular file. A pipe or a terminal cannot be synced.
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

func (batchStream) Close() error { return nil }

// batchDirectory gives each batch a file, which has its name only once it is complete.
type batchDirectory struct {
	path      string
	format    Format
	directory *disk.Directory
	// file is nil between batches.
	file   *os.File
	name   string
	feedID string
	number int64
}

// checkLastBatch refuses a directory that has received a later batch of the same feed than state has.
func checkLastBatch(path string, state sessionSetState) error {
	content, err := os.ReadFile(filepath.Join(path, lastBatchName))
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var feedID string
	var number int64
	if _, err := fmt.Sscanf(string(content), lastBatchLayout, &feedID, &number); err != nil {
		return fmt.Errorf("%q is damaged; delete it if the cursor is current", filepath.Join(path, lastBatchName))
	}
	if feedID == state.FeedID && number > state.LastBatch {
		return fmt.Errorf("output directory %q has received batch %d, but the last batch of this cursor is %d, so it "+
			"would miss deletes; restore the destination to the cursor's time and use another directory, or start "+
			"again with a new cursor file and an empty destination", path, number, state.LastBatch)
	}
	return nil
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
	if err == nil {
		err = checkLastBatch(path, state)
	}
	if err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	return &batchDirectory{path: path, format: format, directory: directory, feedID: state.FeedID}, nil
}

func (d *batchDirectory) startBatch(number int64) (_ io.Writer, err error) {
	d.number, d.name = number, fmt.Sprintf("%012d.%s", number, d.format)
	d.file, err = os.OpenFile(filepath.Join(d.path, partialBatchName), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	return d.file, err
}

func (d *batchDirectory) finishBatch() error {
	if err := errors.Join(d.file.Sync(), d.closeFile()); err != nil {
		return err
	}
	lastBatch := fmt.Appendf(nil, lastBatchLayout, d.feedID, d.number)
	if err := disk.WriteFileAtomically(disk.NewUnlockedFS(d.path), lastBatchName, lastBatch); err != nil {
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
