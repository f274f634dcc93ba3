package logentry

import "github.com/qcommit/qcommit/internal/storage/format"

// PrecedesPublication reports whether a snapshot at index includes the edit that produced its manifest. Only release
// 0.4.0 has created such snapshots, to flush beside a full voter, and later checkpoints repeat them until the next
// flush. Only a later Published entry then shows that the bucket has manifest.
func PrecedesPublication(manifest *format.Manifest, index uint64) bool {
	return manifest.LogIndex != 0 && manifest.LogIndex <= index
}
