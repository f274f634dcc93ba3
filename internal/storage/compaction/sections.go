package compaction

import (
	"context"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/api/clustersettings"
	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// maxSectionDelay is how long a commit ID that is dated in the future can keep its section beyond the window.
const maxSectionDelay = 10 * time.Minute

// NeedsOwnDedupFile reports whether a deduplication section can live too long to share the index file
// of its run, which has session IDs. An own file costs one more PUT per flush.
func NeedsOwnDedupFile(dedupWindow time.Duration, schedule clustersettings.EraseSchedule) bool {
	return dedupWindow > schedule.CollectionStage-maxSectionDelay
}

// hasDeletedSessionIDs reports whether an erasure may be waiting for the expiry of sections.
func hasDeletedSessionIDs(manifest *format.Manifest) bool {
	mayFollowDelete := func(section *formatpb.DedupSection) bool {
		return section.OldestDeleteTime == nil || *section.OldestDeleteTime != 0
	}
	return slices.ContainsFunc(manifest.DedupSections, mayFollowDelete) || format.HasInheritedSessionIDs(manifest)
}

// findExpiredSections returns the files of the deduplication sections to drop.
func (c *collector) findExpiredSections(manifest *format.Manifest, now time.Duration) (files []*formatpb.IndexFile) {
	// A section with a caller's own commit ID prevents its reuse. Other expired sections without a deleted session's
	// ID only cost space, so an idle partition keeps them, unless its writes wait for space.
	if manifest.FlushedIndex == c.collectedFlushedIndex && !hasDeletedSessionIDs(manifest) &&
		!slices.ContainsFunc(manifest.DedupSections, (*formatpb.DedupSection).GetHasOpaqueCommitIds) &&
		!c.options.isIndexFull() && manifest.SizeVT() < c.options.Trees.GetLayout().ManifestSizeLimit {
		return nil
	}
	// An ID dated in the future would raise the watermark there, and block correct clients until then.
	cutoff := c.partition.GetConfirmedTime().Add(-c.options.DedupWindow).UnixMicro()
	keepsSessionIDs := false
	for _, section := range manifest.DedupSections {
		age := now - c.firstSeenAt[format.GetFileID(section.File)]
		isExpired := age >= c.options.DedupWindow && section.MaxCommitIdTime < cutoff
		// The section of a delete stays as its record for as long as an older file can have the session ID.
		if isExpired && (!keepsSessionIDs || section.GetOldestDeleteTime() == 0) {
			files = append(files, section.File)
		} else if format.HasSessionIDs(section) {
			keepsSessionIDs = true
		}
	}
	return files[:min(len(files), maxExpiredSectionCount)]
}

// isExpiryTooLate reports whether the settings, the age of a delete or a wrong clock leave no time for the expiry
// of sections.
func (m *Maintainer) isExpiryTooLate(manifest *format.Manifest) bool {
	cutoff := m.options.Runtime.Now().Add(-m.options.schedule.GetCollectionStart()).UnixMicro()
	hasLateDelete := func(section *formatpb.DedupSection) bool {
		return section.GetOldestDeleteTime() != 0 && section.GetOldestDeleteTime() < cutoff
	}
	// NeedsOwnDedupFile assumes that no section is dated later than this, whichever clock is the wrong one.
	latestTime := m.options.Runtime.Now().Add(maxSectionDelay).UnixMicro()
	isFutureDated := func(section *formatpb.DedupSection) bool {
		return section.GetOldestDeleteTime() > latestTime ||
			format.HasSessionIDs(section) && section.MaxCommitIdTime > latestTime
	}
	return NeedsOwnDedupFile(m.options.DedupWindow, m.options.schedule) ||
		slices.ContainsFunc(manifest.DedupSections, hasLateDelete) ||
		slices.ContainsFunc(manifest.DedupSections, isFutureDated)
}

// relocateSections copies sections out of the files that an erasure waits for, if they expire too late.
// Such sections were flushed with other settings or by an older binary, or restarts have reset their age.
func (m *Maintainer) relocateSections(ctx context.Context, current *tree.Tree) error {
	manifest := current.Manifest()
	if !m.isExpiryTooLate(manifest) || !hasDeletedSessionIDs(manifest) {
		return nil
	}
	var indexes []int
	for index, section := range manifest.DedupSections {
		if format.HasSessionIDs(section) && len(indexes) < maxRelocationCount {
			indexes = append(indexes, index)
		}
	}
	if len(indexes) == 0 {
		// A flush that overlapped the last relocation has recorded a delete. Any relocation resolves it.
		indexes = []int{len(manifest.DedupSections) - 1}
	}
	job := m.partition.GetKeyAllocator().BeginJob()
	defer job.End()
	edit, err := current.RelocateSections(ctx, job, indexes)
	if err != nil {
		return err
	}
	edit.Replacements = job.GetReplacements()
	return m.partition.CommitEdit(ctx, edit)
}
