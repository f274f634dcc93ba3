package compaction

import (
	"cmp"
	"slices"

	"github.com/qcommit/qcommit/internal/format"
	"github.com/qcommit/qcommit/internal/format/formatpb"
	"github.com/qcommit/qcommit/internal/scrub"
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
	// maxErasedObjectCount bounds the objects that one job of an erasure rewrites.
	maxErasedObjectCount = 1024
)

// plan selects the runs [start, end) of a manifest.
type plan struct {
	// isIndexOnly leaves the store's bandwidth to late flushes. The output keeps the unused credit.
	isIndexOnly bool
	start, end  int
	isErasure   bool
	// objectLimit bounds the rewritten objects. 0 means no limit.
	objectLimit int
	findings    scrub.Findings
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
	isIdleMerge := isIdle && len(runs) >= minIdleRunCount && !slices.ContainsFunc(runs, func(run *formatpb.Run) bool { return getTier(run) > 0 })
	return plan{end: len(runs)}, isIdleMerge
}

// planErasure merges from the oldest run to the newest one with a removal or inherited data. That
// finds the objects with garbage. Further jobs on the resulting run rewrite those that are left.
func planErasure(manifest *format.Manifest, isRemovalDue func(removalTime int64) bool, isInheritanceDue bool) (plan, bool) {
	end, isDue := 0, false
	for index, run := range manifest.Runs {
		hasRemoval, hasInheritance := run.OldestRemovalTime != 0, format.IsInherited(manifest, run)
		if hasRemoval || hasInheritance {
			end = index + 1
			isDue = isDue || hasRemoval && isRemovalDue(run.OldestRemovalTime) || hasInheritance && isInheritanceDue
		}
		if index == 0 && isDue && run.IsErasureIncomplete {
			break
		}
	}
	return plan{end: end, isErasure: true}, isDue
}

// planQuarantine rewrites the oldest run in which the scrub has found a change of a damaged object.
func planQuarantine(manifest *format.Manifest, findings scrub.Findings) (plan, bool) {
	index := slices.IndexFunc(manifest.Runs, func(run *formatpb.Run) bool {
		return len(findings.Rewrites[format.GetFileID(run.File)]) > 0
	})
	return plan{start: index, end: index + 1}, index >= 0
}

// selectRewrittenObjects spends the runs' credit on their smallest objects, which hold the shortest
// extents. An erasure also takes the objects that are known to hold garbage. Every merge tries the
// damaged objects again, outside all limits, so that they never displace others.
func selectRewrittenObjects(manifest *format.Manifest, selected plan, tables [][]format.Object) map[format.ObjectID]bool {
	var credit int64
	rewritten := map[format.ObjectID]bool{}
	for _, run := range manifest.Runs[selected.start:selected.end] {
		credit += max(0, run.RewriteCredit) - format.GetRunIndexSize(run)
		for _, quarantined := range run.QuarantinedObjects {
			id, _, _ := format.ParseObjectKey(quarantined.Key)
			rewritten[id] = true
		}
		for _, id := range selected.findings.Rewrites[format.GetFileID(run.File)] {
			rewritten[id] = true
		}
	}
	isDamaged := func(object format.Object) bool { return rewritten[object.ID] }
	objects := slices.DeleteFunc(slices.Concat(tables...), isDamaged)
	slices.SortStableFunc(objects, func(a, b format.Object) int { return cmp.Compare(a.Size, b.Size) })
	isErased := func(object format.Object) bool {
		return selected.isErasure && (object.HasGarbage || object.ID.Range != format.GetRange(manifest))
	}
	if selected.objectLimit > 0 && len(objects) > selected.objectLimit {
		others := slices.DeleteFunc(slices.Clone(objects), isErased)
		erased := slices.DeleteFunc(objects, func(object format.Object) bool { return !isErased(object) })
		objects = slices.Concat(erased, others)[:selected.objectLimit]
	}
	erasedCount := 0
	for _, object := range objects {
		if isErased(object) && erasedCount < maxErasedObjectCount {
			rewritten[object.ID] = true
			erasedCount++
		} else if len(tables) > 1 && !selected.isIndexOnly && object.Size <= credit {
			rewritten[object.ID] = true
			credit -= object.Size
		}
	}
	return rewritten
}
