package logentry

import "github.com/qcommit/qcommit/internal/storage/format"

// PrecedesPublication reports whether a snapshot of manifest at index is from a blocked leader. Only a later Published
// entry then shows that the bucket has manifest.
func PrecedesPublication(manifest *format.Manifest, index uint64) bool {
	return manifest.LogIndex != 0 && manifest.LogIndex <= index
}
