package scrub

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

const (
	// readBackInterval is so long that merges have read, and so verified, most of the short-lived objects.
	readBackInterval = time.Hour
	// A node that has not led the partition recently treats the newest runs up to initialReadBackSize as new. That is
	// what the previous leader can have left unread, at 4 MiB/s for two intervals.
	initialReadBackSize = 32 << 30
)

// readBack is the position of the check of new data objects. A pass over a large partition takes years. This check
// reads each object once, soon after its upload, so its cost follows the new data.
//
// A step works on a copy, which a failure discards, so it replaces the maps instead of modifying them.
type readBack struct {
	// nextRoundAt is in the past while a round runs. stepAt is the time of the last step.
	nextRoundAt, roundStartAt, stepAt time.Duration
	// nextSequences is above the sequence of each object of the runs in isSelected, which are indexed by their files.
	nextSequences map[objectSeries]uint64
	isSelected    map[format.ObjectID]bool
	// A round reads objects from the oldest run that is not in isFinished. objects is nil between rounds.
	objects, isFinished map[format.ObjectID]bool

	// These describe that run. isNewRow holds the rows that list objects, and otherObjects the rest of objects.
	fileID         format.ObjectID
	afterSessionID string
	isNewRow       map[int64]bool
	otherObjects   map[format.ObjectID]bool
}

// objectSeries holds the objects of one leader's flushes, or of its merges. Each series is published in the order of
// its sequences, except for concurrent flushes, whose objects a merge soon reads.
type objectSeries struct {
	writer      format.ObjectID
	isEncrypted bool
}

func getSeries(object format.Object) objectSeries {
	object.ID.Sequence = 0
	return objectSeries{object.ID, object.IsEncrypted}
}

// selectNewObjects returns the objects of the first runCount runs that no earlier call has seen. The first call
// returns none.
func (r *readBack) selectNewObjects(current *tree.Tree, runCount int) (map[format.ObjectID]bool, error) {
	objects, isSelected := map[format.ObjectID]bool{}, map[format.ObjectID]bool{}
	nextSequences := map[objectSeries]uint64{}
	maps.Copy(nextSequences, r.nextSequences)
	for runIndex, run := range current.Manifest().Runs[:runCount] {
		isSelected[format.GetFileID(run.File)] = true
		if r.isSelected[format.GetFileID(run.File)] {
			continue
		}
		err := current.OpenRun(runIndex).VisitObjects(func(_ int64, object format.Object) {
			series := getSeries(object)
			nextSequences[series] = max(nextSequences[series], object.ID.Sequence+1)
			if r.nextSequences != nil && object.ID.Sequence >= r.nextSequences[series] {
				objects[object.ID] = true
			}
		})
		if err != nil {
			return nil, err
		}
	}
	r.nextSequences, r.isSelected = nextSequences, isSelected
	return objects, nil
}

// isOutdated reports whether other nodes may have led the partition, and read its objects, since the last step.
func (r *readBack) isOutdated(now time.Duration) bool {
	return r.nextSequences == nil || now-r.stepAt > maxListingInterval
}

// skipOldObjects leaves all but the newest runs to the passes.
func (r *readBack) skipOldObjects(current *tree.Tree, now time.Duration) error {
	*r = readBack{nextRoundAt: now + readBackInterval, stepAt: now}
	oldRunCount, newSize := 0, int64(0)
	for _, run := range slices.Backward(current.Manifest().Runs) {
		newSize += run.LiveBytes
		if newSize > initialReadBackSize {
			oldRunCount++
		}
	}
	_, err := r.selectNewObjects(current, oldRunCount)
	return err
}

// readNewObjects takes one step of the read-back, within one run.
func (s *Scrubber) readNewObjects(
	ctx context.Context, current *tree.Tree, releaseTree func(), r *readBack,
) (err error) {
	runs := current.Manifest().Runs
	r.stepAt = s.options.Runtime.Elapsed()
	if r.objects == nil {
		r.roundStartAt, r.isFinished = r.stepAt, r.isSelected
		r.objects, err = r.selectNewObjects(current, len(runs))
		if err != nil {
			return err
		}
	}
	isPending := func(run *formatpb.Run) bool { return !r.isFinished[format.GetFileID(run.File)] }
	runIndex := slices.IndexFunc(runs, isPending)
	if runIndex < 0 || len(r.objects) == 0 {
		r.objects, r.nextRoundAt = nil, r.roundStartAt+readBackInterval
		return nil
	}
	if fileID := format.GetFileID(runs[runIndex].File); fileID != r.fileID {
		if err := r.startRun(current.OpenRun(runIndex)); err != nil {
			return err
		}
	}
	if len(r.isNewRow) > 0 {
		if hasMore, err := s.readNewExtents(ctx, current, releaseTree, runIndex, r); hasMore || err != nil {
			return err
		}
	}
	r.objects, r.isFinished = r.otherObjects, maps.Clone(r.isFinished)
	r.isFinished[r.fileID] = true
	r.fileID = format.ObjectID{}
	return nil
}

// startRun also starts again with the output of a merge that has replaced the current run.
func (r *readBack) startRun(run tree.RunReader) error {
	r.fileID, r.afterSessionID = format.GetFileID(run.Run.File), ""
	r.isNewRow, r.otherObjects = map[int64]bool{}, maps.Clone(r.objects)
	return run.VisitObjects(func(index int64, object format.Object) {
		if r.objects[object.ID] {
			r.isNewRow[index] = true
			delete(r.otherObjects, object.ID)
		}
	})
}

func (s *Scrubber) readNewExtents(
	ctx context.Context, current *tree.Tree, releaseTree func(), runIndex int, r *readBack,
) (hasMore bool, err error) {
	// pacing.ScanRate is below the rate at which a busy node writes.
	search := s.newSuspectSearch(current, s.inspectionStore)
	search.runs = search.runs[runIndex : runIndex+1]
	sessions := tree.NewSessionIterator(search.runs, keyspace.GetRange(current.Manifest()), r.afterSessionID+"\x00")
	isOld := func(extent tree.RunExtent) bool { return !r.isNewRow[extent.ObjectIndex] }
	for count := 1; !hasMore && sessions.Next(); count++ {
		r.afterSessionID, sessions.Extents = sessions.ID, slices.DeleteFunc(sessions.Extents, isOld)
		if err := search.addSession(sessions); err != nil {
			return false, err
		}
		hasMore = search.isStepComplete(count)
	}
	if sessions.Err != nil {
		return false, sessions.Err
	}
	releaseTree()
	return hasMore, search.checkExtents(ctx)
}
