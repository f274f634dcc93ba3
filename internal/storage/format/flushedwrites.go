package format

import (
	"cmp"
	"slices"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
)

// An erased session leaves no trace in the runs. Only the intervals of flushed versions tell a write in an old log that
// was flushed and then removed from one that never reached the bucket.

const maxEarlierHistoryCount = 16

// listHistories returns a new slice that ends with the current history.
func listHistories(manifest *Manifest) []*formatpb.History {
	return append(slices.Clone(manifest.EarlierHistories), &formatpb.History{
		HistoryVersion: manifest.HistoryVersion, LastVersion: manifest.LastVersion,
		LastCommitTime: manifest.LastCommitTime,
	})
}

// StartHistory ends the current history of manifest, which must not be shared yet.
func StartHistory(manifest *Manifest, historyVersion uint64) {
	histories := listHistories(manifest)
	manifest.EarlierHistories = histories[max(0, len(histories)-maxEarlierHistoryCount):]
	manifest.HistoryVersion = historyVersion
}

// recordFlushedWrites extends the previous history if flush has the writes that the survivor of a recovery had kept.
func recordFlushedWrites(manifest *Manifest, flush *formatpb.FlushEdit) {
	// A run that has only remembered requests has no time.
	manifest.LastCommitTime = cmp.Or(flush.LastCommitTime, manifest.LastCommitTime)
	if lastIndex := len(manifest.EarlierHistories) - 1; lastIndex >= 0 && flush.LastVersion < manifest.HistoryVersion {
		previous := manifest.EarlierHistories[lastIndex].CloneVT()
		previous.LastVersion, previous.LastCommitTime = flush.LastVersion, manifest.LastCommitTime
		manifest.EarlierHistories = append(slices.Clone(manifest.EarlierHistories[:lastIndex]), previous)
	}
}

func findHistory(manifest *Manifest, version uint64) *formatpb.History {
	for _, history := range listHistories(manifest) {
		if history.HistoryVersion < version && version <= history.LastVersion {
			return history
		}
	}
	return nil
}

// IsFlushedWrite reports whether manifest is known to include the effect of a write. It needs commitTime, because
// replicas that start from old disks use flushed versions again.
func IsFlushedWrite(manifest *Manifest, version uint64, commitTime int64) bool {
	history := findHistory(manifest, version)
	return history != nil && commitTime <= history.LastCommitTime
}

// IsDroppedVersion reports whether a restore or recovery is known to have continued without version.
func IsDroppedVersion(manifest *Manifest, version uint64) bool {
	return listHistories(manifest)[0].HistoryVersion < version && version < manifest.HistoryVersion &&
		findHistory(manifest, version) == nil
}

// FindLastFlushedVersion returns the last version that manifest has of the history that starts at historyVersion.
func FindLastFlushedVersion(manifest *Manifest, historyVersion uint64) (version uint64, isFound bool) {
	for _, history := range listHistories(manifest) {
		if history.HistoryVersion == historyVersion {
			return history.LastVersion, true
		}
	}
	return 0, false
}

// IncludesWritesOf reports whether manifest has all versions that earlier has flushed. A restored backup can lack some.
func IncludesWritesOf(manifest, earlier *Manifest) bool {
	for _, history := range slices.Backward(listHistories(earlier)) {
		if history.LastVersion > history.HistoryVersion {
			version, _ := FindLastFlushedVersion(manifest, history.HistoryVersion)
			return version >= history.LastVersion
		}
	}
	return true
}
