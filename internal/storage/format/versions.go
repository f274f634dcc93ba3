package format

import (
	"slices"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
)

// ExtendVersionInterval makes the interval (CompleteAfterVersion, LastVersion] of merged end with that of the
// following run. It discards the part before a gap, which a dropped tombstone, a run that has become empty, or a
// run of an earlier release leaves.
func ExtendVersionInterval(merged, following *formatpb.Run) {
	if following.CompleteAfterVersion > merged.LastVersion {
		merged.CompleteAfterVersion = following.CompleteAfterVersion
	}
	// 0 means unknown. A run without versions has the last version from the start of its upload, which can be outdated.
	if following.LastVersion == 0 || following.LastVersion > merged.LastVersion {
		merged.LastVersion = following.LastVersion
	}
}

// HasAllChangesAfter reports whether manifest has an entry for each session that was changed or deleted after version.
func HasAllChangesAfter(manifest *Manifest, version uint64) bool {
	merged := &formatpb.Run{}
	for _, run := range manifest.Runs {
		ExtendVersionInterval(merged, run)
	}
	return version >= manifest.LastVersion ||
		merged.CompleteAfterVersion <= version && merged.LastVersion >= manifest.LastVersion
}

// CountRunsUpTo returns the number of oldest runs that are known to have no version above version. Only the start
// of a later run's interval shows that, because a merge with a run without versions can leave LastVersion too low.
func CountRunsUpTo(runs []*formatpb.Run, version uint64) int {
	for index, run := range slices.Backward(runs) {
		if run.CompleteAfterVersion <= version && run.CompleteAfterVersion < run.LastVersion {
			return index
		}
	}
	return 0
}
