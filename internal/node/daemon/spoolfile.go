package daemon

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"

	"github.com/qcommit/qcommit/internal/frontend/capacity"
	"github.com/qcommit/qcommit/internal/platform/disk"
)

var spoolFilePattern = regexp.MustCompile(`^spool-[0-9]+$`)

// createSpoolFile implements server.Options.CreateSpoolFile in the data directory at path. Spool files take at most
// half of the free space.
func createSpoolFile(directory disk.FS, path string) (*os.File, error) {
	const minFreeBytes = 2 * capacity.SpoolCapacity
	freeBytes, err := directory.GetFreeBytes()
	if err != nil {
		return nil, err
	}
	if freeBytes < minFreeBytes {
		return nil, fmt.Errorf("the disk has %d free bytes; expected at least %d", freeBytes, minFreeBytes)
	}
	file, err := os.CreateTemp(path, "spool-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// removeSpoolFiles deletes the empty files that a kill within createSpoolFile leaves in the data directory at path.
// It ignores errors, because such a file takes no space.
func removeSpoolFiles(path string) {
	entries, _ := os.ReadDir(path)
	for _, entry := range entries {
		info, err := entry.Info()
		if err == nil && spoolFilePattern.MatchString(entry.Name()) && info.Mode().IsRegular() && info.Size() == 0 {
			_ = os.Remove(filepath.Join(path, entry.Name()))
		}
	}
}
