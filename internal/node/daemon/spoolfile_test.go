package daemon

import (
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"
)

func TestRemoveSpoolFilesDeletesOnlyEmptySpoolFiles(t *testing.T) {
	directory := t.TempDir()
	files := fstest.MapFS{"spool-1": {}, "spool-2": {Data: []byte("x")}, "spool-notes": {}, "spool-3/1": {}}
	if err := os.CopyFS(directory, files); err != nil {
		t.Fatal(err)
	}
	removeSpoolFiles(directory)
	for name := range files {
		if _, err := os.Stat(filepath.Join(directory, name)); (err != nil) != (name == "spool-1") {
			t.Errorf("Stat(%q) = %v; expected only spool-1 to be missing", name, err)
		}
	}
}
