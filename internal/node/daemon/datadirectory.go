package daemon

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// checkDataDirectory refuses a directory that no node has used and whose "cache" or "index" is not
// empty, because a node deletes the files that it does not know in those two.
func checkDataDirectory(path string) error {
	// Opening the directory creates it if it is missing, and reports any other error.
	entries, _ := os.ReadDir(path)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), "cluster-map-") {
			return nil
		}
	}
	if _, err := os.Stat(filepath.Join(path, "wal", "control")); err == nil {
		return nil
	}
	for _, name := range []string{"cache", "index"} {
		if files, _ := os.ReadDir(filepath.Join(path, name)); len(files) > 0 {
			return fmt.Errorf(
				"%q is not a node's data directory, and a node would delete %q; use a new or empty directory",
				path, filepath.Join(path, name, files[0].Name()))
		}
	}
	return nil
}
