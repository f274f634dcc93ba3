package daemon

import (
	"os"
	"testing"
	"testing/fstest"
)

func TestCheckDataDirectory(t *testing.T) {
	for _, test := range []struct {
		paths     []string
		isRefused bool
	}{
		{nil, false},
		{[]string{"lost+found/1", "node.log"}, false},
		{[]string{"wal/control", "cache/1", "index/1"}, false},
		{[]string{"cluster-map-c096bbe53711ba5b", "index/1"}, false},
		{[]string{"wal/control.tmp"}, false},
		{[]string{"retired-wal-c096bbe53711ba5b-0000000000000000/control", "reserve"}, false},
		{[]string{"backlog/tasks/1.md"}, true},
		{[]string{"wal/2026.archive.gz"}, true},
		{[]string{"reserve"}, true},
		{[]string{"reserve.tmp/notes.txt"}, true},
		{[]string{"flushed-wal-notes"}, true},
		{[]string{"cluster-map-drawing.svg", "index/notes.txt"}, true},
		{[]string{"cache/photos/1.jpg"}, true},
		{[]string{"wal/other-program", "index/notes.txt"}, true},
	} {
		directory, files := t.TempDir(), fstest.MapFS{}
		for _, path := range test.paths {
			files[path] = &fstest.MapFile{}
		}
		if err := os.CopyFS(directory, files); err != nil {
			t.Fatal(err)
		}
		if err := checkDataDirectory(directory); (err != nil) != test.isRefused {
			t.Errorf("checkDataDirectory with %v = %v, expected a refusal: %v", test.paths, err, test.isRefused)
		}
	}
}
