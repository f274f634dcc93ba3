package compaction

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// confirmationTimeout bounds the repetitions of one store call of a confirmation. If each failure restarted all calls,
// a long delete list would rarely be confirmed on a store that fails often.
const confirmationTimeout = 3 * time.Second

// confirmReplacements returns nil if the bucket has everything that current needs of its unconfirmed replacements. It
// rebuilds damaged ones. Until then the partition deletes no object, even for an erasure, because any replaced one may
// hold the last copy of a live message, or its encryption key.
func (c *collector) confirmReplacements(ctx context.Context, current *tree.Tree) error {
	store := &bucket.RetryingStore{
		Store: c.options.Store, Runtime: c.options.Runtime, Timeout: confirmationTimeout, OnOutage: func(error) {},
	}
	manifest := current.Manifest()
	damaged, err := bucket.FindDamagedReplacements(ctx, c.options.Runtime, store, manifest, current)
	if err == nil && len(damaged) > 0 {
		damaged, err = selectNeededReplacements(current, damaged)
	}
	if err != nil {
		return err
	}
	var ids []format.ObjectID
	var cause error
	for _, replacement := range damaged {
		if replacement.IsData {
			ids = append(ids, replacement.ID)
		} else {
			c.options.Trees.ReportSuspectIndexKey(replacement.Key)
		}
		// The scrub repairs an index file. A released object will be deleted, so a merge must first copy it.
		if !replacement.IsData || replacement.IsQuarantined && !format.IsKeptInQuarantine(manifest, replacement.Key) {
			cause = newRetentionError(replacement.Key, errAwaitsRepair)
		}
	}
	if len(ids) == 0 {
		return cause
	}
	if err := bucket.RebuildReplacements(ctx, c.options.Runtime, store, manifest, ids); err != nil {
		return newRetentionError(ids[0].GetDataKey(), err)
	}
	c.options.Logger.Warn("rebuilt damaged data objects from the objects that they replace",
		"count", len(ids), "first_key", ids[0].GetDataKey())
	return cause
}

var errAwaitsRepair = errors.New("it is missing or damaged, and awaits its repair")

func newRetentionError(key string, cause error) error {
	return fmt.Errorf("replaced objects are kept until their replacement %s is readable: %w", key, cause)
}

// selectNeededReplacements omits from damaged the data objects in which current has no live message.
func selectNeededReplacements(current *tree.Tree, damaged []bucket.Replacement) ([]bucket.Replacement, error) {
	type position struct {
		runIndex    int
		objectIndex int64
	}
	isUnused, idsByPosition := map[format.ObjectID]bool{}, map[position]format.ObjectID{}
	for _, replacement := range damaged {
		isUnused[replacement.ID] = replacement.IsData
	}
	for runIndex := range current.Manifest().Runs {
		err := current.OpenRun(runIndex).VisitObjects(func(objectIndex int64, object format.Object) {
			if isUnused[object.ID] {
				idsByPosition[position{runIndex, objectIndex}] = object.ID
			}
		})
		if err != nil {
			return nil, err
		}
	}
	sessions := tree.NewSessionIterator(current.GetRuns(), keyspace.GetRange(current.Manifest()), "")
	for len(idsByPosition) > 0 && sessions.Next() {
		for _, extent := range sessions.Extents {
			used := position{extent.RunIndex, extent.ObjectIndex}
			delete(isUnused, idsByPosition[used])
			delete(idsByPosition, used)
		}
	}
	return slices.DeleteFunc(damaged, func(r bucket.Replacement) bool { return isUnused[r.ID] }), sessions.Err
}

// delayRetry returns cause, after a collection interval if a replacement cannot be rebuilt.
func (c *collector) delayRetry(ctx context.Context, cause error) error {
	if tree.IsDamage(cause) {
		delay := min(collectionInterval, c.options.schedule.CheckInterval)
		return errors.Join(cause, sched.Sleep(ctx, c.options.Runtime, delay))
	}
	return cause
}
