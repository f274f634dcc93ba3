package compaction

import (
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

const (
	// indexPassCount is the pace that an erasure allows for an index, in multiples of its weight.
	indexPassCount = 4
	// deadlinePerRun is the part of the erase deadline that the store calls for one run's jobs need.
	deadlinePerRun = 2500 * time.Millisecond
)

// erasureTriggers say which work of an erasure has waited long enough.
type erasureTriggers struct {
	isRemovalDue     func(removalTime int64) bool
	isInheritanceDue bool
}

func hasRemoval(run *formatpb.Run) bool { return run.OldestRemovalTime != 0 }

func (t erasureTriggers) hasDueRemoval(run *formatpb.Run) bool {
	return hasRemoval(run) && t.isRemovalDue(run.OldestRemovalTime)
}

// planErasure returns the next job of an erasure. If the deadline is too short for the store calls of one job
// per run, it merges the runs, provided that they fit into one job of the default layout.
func (p planner) planErasure(manifest *format.Manifest, triggers erasureTriggers) (plan, bool) {
	whole, isDue := planWholeErasure(manifest, triggers)
	if !slices.ContainsFunc(manifest.Runs, p.isFull) && sumWeights(manifest.Runs)/maxJobRunCount < p.fullRunWeight {
		return whole, isDue
	}
	selected, ok := p.planInheritance(manifest)
	runCount := len(manifest.Runs) - (selected.end - selected.start)
	if !ok || !triggers.isInheritanceDue {
		selected, ok = p.planRemovals(manifest.Runs, triggers)
		runCount = max(selected.start, findPurgeEnd(manifest.Runs)-1)
	}
	fitsOneJob := sumWeights(manifest.Runs[:whole.end]) < maxJobRunCount*tree.DefaultFullRunWeight
	if ok && fitsOneJob && time.Duration(runCount)*deadlinePerRun > p.eraseDeadline {
		return whole, isDue
	}
	return selected, ok
}

// planWholeErasure merges from the oldest run to the newest one with a removal or inherited data. That
// finds the objects with garbage. Further jobs on the resulting run rewrite those that are left.
func planWholeErasure(manifest *format.Manifest, triggers erasureTriggers) (plan, bool) {
	end, isDue := 0, false
	for index, run := range manifest.Runs {
		if isInherited := format.IsInherited(manifest, run); isInherited || hasRemoval(run) {
			end = index + 1
			isDue = isDue || triggers.hasDueRemoval(run) || isInherited && triggers.isInheritanceDue
		}
		if index == 0 && isDue && run.IsErasureIncomplete {
			break
		}
	}
	return plan{end: end, isErasure: true}, isDue
}

// planInheritance selects the oldest inherited runs.
func (p planner) planInheritance(manifest *format.Manifest) (plan, bool) {
	runs := manifest.Runs
	isInherited := func(run *formatpb.Run) bool { return format.IsInherited(manifest, run) }
	start := slices.IndexFunc(runs, isInherited)
	if start < 0 {
		return plan{}, false
	}
	end := start + 1
	for start >= findPurgeEnd(runs) && end < len(runs) && isInherited(runs[end]) && p.canMerge(runs[start:end+1]) {
		end++
	}
	return plan{start: start, end: end, isErasure: true}, true
}

// planRemovals selects the run that marks the end of an unfinished erasure, or else the newest runs with
// removals. resolvePurges makes that a job.
func (p planner) planRemovals(runs []*formatpb.Run, triggers erasureTriggers) (plan, bool) {
	isMarked := func(run *formatpb.Run) bool { return run.IsErasureIncomplete && hasRemoval(run) }
	if index := slices.IndexFunc(runs, isMarked); index >= 0 {
		return plan{start: index, end: index + 1, isErasure: true, needsPurges: true}, true
	}
	if !slices.ContainsFunc(runs, triggers.hasDueRemoval) {
		return plan{}, false
	}
	end := len(runs)
	for !hasRemoval(runs[end-1]) {
		end--
	}
	start := end - 1
	for start > slices.IndexFunc(runs, hasRemoval) && p.canMerge(runs[start-1:end]) {
		start--
	}
	return plan{start: start, end: end, isErasure: true, needsPurges: true}, true
}

// findPurgeEnd returns the end of the runs of which an erasure may have purged only some. The entries of
// a session in those runs can contradict each other, so no two of them may be merged.
func findPurgeEnd(runs []*formatpb.Run) int {
	for index := len(runs) - 1; index > 0; index-- {
		if runs[index].IsErasureIncomplete {
			return index + 1
		}
	}
	return 0
}

// purgeProgress holds the runs that need no purge in the erasure that ends at the run with the file marked.
type purgeProgress struct {
	marked   format.ObjectID
	isPurged map[format.ObjectID]bool
}

// resolvePurges returns the next job for the removals up to the selected runs:
//
//  1. The selected runs are merged and marked, so that later removals cannot prolong this erasure.
//  2. Each older run that has removals, or that they concern, is purged. The oldest comes first.
//  3. The marked run is rewritten without its tombstones.
//
// The runs alone determine the step, so another leader continues where this one ends.
func (m *Maintainer) resolvePurges(current *tree.Tree, selected plan, pace tree.PaceFunc) (_ plan, err error) {
	runs := current.Manifest().Runs[:selected.end]
	isMarked := runs[selected.start].IsErasureIncomplete
	if marked := format.GetFileID(runs[selected.start].File); !isMarked || marked != m.purges.marked {
		m.purges = purgeProgress{marked, map[format.ObjectID]bool{}}
	}
	for index, run := range runs[:selected.start] {
		if m.purges.isPurged[format.GetFileID(run.File)] {
			continue
		}
		newerRuns := current.GetRuns()[index+1+slices.IndexFunc(runs[index+1:], hasRemoval) : selected.end]
		needsPurge := hasRemoval(run)
		if !needsPurge {
			hashRange := keyspace.GetRange(current.Manifest())
			needsPurge, err = tree.NeedsPurge(current.OpenRun(index), newerRuns, hashRange, pace)
		}
		switch {
		case err != nil:
			return plan{}, err
		case needsPurge && !isMarked:
			return selected, nil
		case needsPurge:
			selected.start, selected.end, selected.newerRuns = index, index+1, newerRuns
			return selected.withPurgedOlderRuns(), nil
		}
		m.purges.isPurged[format.GetFileID(run.File)] = true
	}
	return selected.withPurgedOlderRuns(), nil
}

// getErasureRate returns the bytes per second at which an erasure takes its scheduled JobDuration. It
// expects to rewrite the index and the unencrypted objects or, once it is late, everything.
func (m *Maintainer) getErasureRate(manifest *format.Manifest) float64 {
	duration := m.options.schedule.JobDuration
	plannedAge := m.options.schedule.BatchStage + duration
	removalTime := format.GetOldestPendingErasure(manifest)
	isLate := removalTime != 0 && m.options.Runtime.Now().Sub(time.UnixMicro(removalTime)) > plannedAge
	var size int64
	for _, run := range manifest.Runs {
		size += indexPassCount*tree.GetRunWeight(run) + run.ReclaimableBytes
		if isLate || len(run.DataRanges) > 0 {
			size += run.LiveBytes
		}
	}
	return float64(size) / duration.Seconds()
}
