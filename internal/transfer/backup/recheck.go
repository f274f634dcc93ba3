package backup

import (
	"maps"
	"slices"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/storage/format"
)

const (
	// A backup reads again defaultRecheckSize bytes of the index files that it shares with the previous one, and one
	// more byte for each recheckDivisor bytes by which the cluster has grown.
	defaultRecheckSize = 256 << 20
	recheckDivisor     = 64
)

// indexRecheck selects the index files of the previous backup that a backup reads in both stores. Successive backups
// select all of them in turn, at a cost that follows the new data.
type indexRecheck struct {
	isSelected map[format.ObjectID]bool
	// lastKey is the key after which the next backup continues.
	lastKey string
}

func selectRecheckedFiles(previous *record, manifests []*format.Manifest, minSize int64) indexRecheck {
	growth, isCurrent := -previous.StoredBytes, map[format.ObjectID]bool{}
	for _, manifest := range manifests {
		growth += format.GetStoredBytes(manifest)
		for _, file := range format.GetIndexFiles(manifest) {
			isCurrent[format.GetFileID(file)] = true
		}
	}
	sharedFiles := map[string]*formatpb.IndexFile{}
	for _, manifest := range previous.manifests {
		for _, file := range format.GetIndexFiles(manifest) {
			if id := format.GetFileID(file); isCurrent[id] {
				sharedFiles[id.GetIndexKey(0)] = file
			}
		}
	}
	keys := slices.Sorted(maps.Keys(sharedFiles))
	start, _ := slices.BinarySearch(keys, previous.LastRecheckedKey+"\x00")
	recheck := indexRecheck{isSelected: map[format.ObjectID]bool{}}
	remainingSize := minSize + max(0, growth)/recheckDivisor
	for _, key := range slices.Concat(keys[start:], keys[:start]) {
		if remainingSize <= 0 {
			break
		}
		remainingSize -= sharedFiles[key].Size
		recheck.isSelected[format.GetFileID(sharedFiles[key])] = true
		recheck.lastKey = key
	}
	return recheck
}
