package format

import "slices"

// A restore or a recovery can drop acknowledged commits, whose versions clients still hold. It therefore
// starts a new history: the version counter jumps to Manifest.HistoryVersion, and reads report no lower
// rewrite version. No session head is rewritten.
//
// The fixed part of the jump exceeds the versions that a partition can have issued without publishing
// them. The random part separates histories that start from one state and cannot know of each other, such
// as two restores of one backup.

const (
	// epochBaseLimit bounds GetEpochBase.
	epochBaseLimit = 1 << 40
	// versionLimit keeps versions and writer epochs exact as JavaScript numbers.
	versionLimit = 1<<53 - epochBaseLimit
	// historySpan is the number of values from which a history version is drawn.
	historySpan = 1 << 43
	// reservedSpanCount spans below versionLimit are left to recoveries, which cannot be refused.
	reservedSpanCount = 64
	// MaxRestorableVersion is the highest version after which a draw has the whole historySpan.
	MaxRestorableVersion = versionLimit - reservedSpanCount*historySpan
)

// DrawHistoryVersion returns the start of a history after lastVersion. random must be uniformly distributed.
func DrawHistoryVersion(lastVersion, random uint64) uint64 {
	span := max(1, min(historySpan, (versionLimit-lastVersion)/reservedSpanCount))
	return lastVersion + span/8 + random%span
}

// GetVersionCounter returns a version that every commit after manifest exceeds.
func GetVersionCounter(manifest *Manifest) uint64 {
	return max(manifest.LastVersion, manifest.HistoryVersion)
}

// IsUncertainVersion reports whether a head with version is a substitute for one that was lost with an index file. Its
// metadata is that of an older head, and may have been removed since.
func IsUncertainVersion(manifest *Manifest, version uint64) bool {
	return slices.Contains(manifest.UncertainVersions, version)
}

// GetOldestCertainVersion returns the version below which the commits of a session may have been removed by a change
// that was lost with an index file, or 0. head is the stored one.
func GetOldestCertainVersion(manifest *Manifest, head Head) uint64 {
	if IsUncertainVersion(manifest, head.RewriteVersion) {
		return head.RewriteVersion
	}
	return 0
}

// GetCacheVersion returns a version at which each message index of a session has only one content, or 0. A head that
// precedes the history of manifest has none: a truncation that is still unflushed would not raise it.
func GetCacheVersion(manifest *Manifest, head Head) uint64 {
	if head.Version <= manifest.HistoryVersion {
		return 0
	}
	return max(head.RewriteVersion, manifest.HistoryVersion)
}
