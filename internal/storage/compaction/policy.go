package compaction

import (
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/scrub"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

const (
	// The first two tiers merge dataFanIn runs and rewrite their data. Each further tier merges
	// indexFanIn runs, which have no credit left for data.
	dataFanIn  = 16
	indexFanIn = 4
	// recentRunCount flushes stay as they are, because their objects are in the memory cache.
	recentRunCount = 3
	// minIdleRunCount runs of the first two tiers are merged when a partition becomes idle.
	minIdleRunCount = 3
	// A job of its own must free reclamationFactor times the size of the index that it rewrites.
	reclamationFactor = 16
	// An idle partition encrypts flushes above maxUnencryptedSize, which the erasure of one session would copy.
	maxUnencryptedSize = 1 << 20
	// The inputs of a merge weigh less than maxJobRunCount full runs.
	maxJobRunCount = 2
)

// plan selects the runs [start, end) of a manifest.
type plan struct {
	// isIndexOnly leaves the store's bandwidth to late flushes. The output keeps the unused credit.
	isIndexOnly bool
	start, end  int
	isErasure   bool
	// isPartial marks a merge that leaves runs of its tier to further merges.
	isPartial bool
	// isQuarantine marks the rewrite of one run for the scrub's findings.
	isQuarantine bool
	// objectLimit bounds the rewritten objects. 0 means no limit.
	objectLimit int
	findings    scrub.Findings
	// These have the meaning of the fields of tree.MergeInput.
	needsPurges, areOlderRunsPurged, keepsUnusedObjects bool
	newerRuns                                           []tree.RunReader
}

func (p plan) withPurgedOlderRuns() plan {
	p.needsPurges, p.areOlderRunsPurged = false, true
	return p
}

func getTier(run *formatpb.Run) int {
	if run.FlushCount < dataFanIn {
		return 0
	}
	tier := 1
	for count := uint64(dataFanIn * dataFanIn); uint64(run.FlushCount) >= count; count *= indexFanIn {
		tier++
	}
	return tier
}

// planMerge returns the oldest runs of the lowest tier that is full. A lower run between them joins them.
func planMerge(runs []*formatpb.Run, isIdle bool) (plan, bool) {
	end := len(runs)
	for tier := 0; end > 0; tier++ {
		start, tierCount := end, 0
		for ; start > 0 && getTier(runs[start-1]) <= tier; start-- {
			if getTier(runs[start-1]) == tier {
				tierCount++
			}
		}
		switch {
		case tier == 0 && tierCount >= dataFanIn+recentRunCount:
			// A backlog is merged at once, which is cheaper than in steps.
			return plan{start: start, end: min(end-recentRunCount, start+4*dataFanIn)}, true
		case tier == 1 && tierCount >= dataFanIn, tier > 1 && tierCount >= indexFanIn:
			return plan{start: start, end: end}, true
		case tier == 1 && isIdle && len(runs)-start >= minIdleRunCount:
			return plan{start: start, end: len(runs)}, true
		}
		end = start
	}
	isIdleMerge := isIdle && len(runs) >= minIdleRunCount &&
		!slices.ContainsFunc(runs, func(run *formatpb.Run) bool { return getTier(run) > 0 })
	return plan{end: len(runs)}, isIdleMerge
}

// planner chooses the jobs of a partition.
type planner struct {
	fullRunWeight int64
	eraseDeadline time.Duration
	isFlushLate   bool
}

// isFull reports whether run is so large that no job may merge it with another.
func (p planner) isFull(run *formatpb.Run) bool { return tree.GetRunWeight(run) >= p.fullRunWeight }

func sumWeights(runs []*formatpb.Run) (weight int64) {
	for _, run := range runs {
		weight += tree.GetRunWeight(run)
	}
	return weight
}

// canMerge reports whether runs together are less than full.
func (p planner) canMerge(runs []*formatpb.Run) bool { return sumWeights(runs) < p.fullRunWeight }

// limitMerge ends a merge of runs[start:end] with the run that makes its output full. None of them is full,
// so the merge weighs less than maxJobRunCount full runs, however many a split or an erasure has shrunk.
func (p planner) limitMerge(runs []*formatpb.Run, start, end int) plan {
	selected := plan{start: start, end: start}
	for weight := int64(0); selected.end < end && weight < p.fullRunWeight; selected.end++ {
		weight += tree.GetRunWeight(runs[selected.end])
	}
	selected.isPartial = selected.end < end
	return selected
}

// planCompaction applies the tiers to the runs after the last full one. It also joins older runs that
// have shrunk, and frees the space of sparse objects.
func (p planner) planCompaction(runs []*formatpb.Run, isIdle bool) (plan, bool) {
	purgeEnd, tierStart := findPurgeEnd(runs), len(runs)
	for tierStart > purgeEnd && !p.isFull(runs[tierStart-1]) {
		tierStart--
	}
	if selected, ok := planMerge(runs[tierStart:], isIdle); ok {
		return p.limitMerge(runs, tierStart+selected.start, tierStart+selected.end), true
	}
	for start := purgeEnd; start+1 < tierStart; start++ {
		if p.canMerge(runs[start : start+2]) {
			return plan{start: start, end: start + 2}, true
		}
	}
	index := slices.IndexFunc(runs, func(run *formatpb.Run) bool {
		return !p.isFlushLate && run.ReclaimableBytes > reclamationFactor*format.GetRunIndexSize(run)
	})
	return plan{start: index, end: index + 1}, index >= 0
}

// planEncryption merges the last flushes of an idle partition, which are too few for planMerge, if they are large.
func (p planner) planEncryption(runs []*formatpb.Run) (plan, bool) {
	isFlush := func(run *formatpb.Run) bool { return run.FlushCount == 1 && !run.HasSegments && !p.isFull(run) }
	purgeEnd, start, size := findPurgeEnd(runs), len(runs), int64(0)
	for ; start > purgeEnd && isFlush(runs[start-1]); start-- {
		size += runs[start-1].LiveBytes
	}
	return p.limitMerge(runs, start, len(runs)), size > maxUnencryptedSize
}

// planQuarantine rewrites the oldest run in which the scrub has found a change of a damaged object.
func planQuarantine(manifest *format.Manifest, findings scrub.Findings) (plan, bool) {
	index := slices.IndexFunc(manifest.Runs, func(run *formatpb.Run) bool {
		return len(findings.Rewrites[format.GetFileID(run.File)]) > 0
	})
	return plan{start: index, end: index + 1, isQuarantine: true}, index >= 0
}
