package layers

import (
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
)

// otherHashUsers are the product's files that apply XXH64 to something other than a session ID.
var otherHashUsers = []string{
	"record.go", "positionrecord.go", "cursorfile.go", "sessionsetcheck.go", "batch.go", // checksums
	"payload.go", "frames.go", "prepare.go", "sessionfields.go", // digests of content
	"gateways.go", "watcher.go", "transfer.go", // addresses and object keys
	"bootclock.go", "marker.go", "manifesttimes.go", "solevoter.go", "cursor.go", // identifiers
}

func TestOnlyKeyspaceComputesSessionHashes(t *testing.T) {
	root, fileCount := os.DirFS("../.."), 0
	for _, directory := range []string{"client", "cmd", "internal", "proto"} {
		err := fs.WalkDir(root, directory, func(name string, _ fs.DirEntry, err error) error {
			if name == "internal/keyspace" || name == "internal/devtools" {
				return fs.SkipDir
			}
			if err != nil || !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go") {
				return err
			}
			fileCount++
			source, err := fs.ReadFile(root, name)
			if strings.Contains(string(source), "keyspace.SessionHash(") {
				t.Errorf("%s converts a value to keyspace.SessionHash; call keyspace.HashSessionID", name)
			}
			if strings.Contains(string(source), "/xxhash") && !slices.Contains(otherHashUsers, path.Base(name)) {
				t.Errorf("%s imports xxhash; call keyspace.HashSessionID for a session ID, "+
					"and add the file to otherHashUsers for any other input", name)
			}
			return err
		})
		if err != nil || fileCount == 0 {
			t.Fatalf("cannot read the source files of %s: %v", directory, err)
		}
	}
}
