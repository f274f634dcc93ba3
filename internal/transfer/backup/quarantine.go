package backup

import (
	"bytes"
	"context"
	"fmt"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// eraseQuarantinedObjects overwrites with zeros the parts of quarantined objects that no kept backup needs.
//
// The cluster erases such an object by deleting it, but its runs keep the key for the extents that it could not copy.
// The repository's copy must stay, because it may be the only intact one. It also has every message that was removed
// since.
func (c *collector) eraseQuarantinedObjects(ctx context.Context) error {
	if c.IsDryRun {
		return nil
	}
	neededExtents := map[format.ObjectID][]bucket.SessionExtent{}
	isSelected := func(object format.Object) bool { return c.isOnlyQuarantined[object.ID] }
	for _, run := range c.neededRuns {
		if len(run.QuarantinedObjects) == 0 || c.unreadableRuns[run] != nil {
			continue
		}
		extents, err := bucket.FindExtents(ctx, sched.NewSystemRuntime(), c.repository, keyspace.AllHashes, run,
			isSelected)
		if tree.IsDamage(err) {
			c.unreadableRuns[run] = err
		} else if err != nil {
			return err
		}
		for _, extent := range extents {
			neededExtents[extent.ObjectID] = append(neededExtents[extent.ObjectID], extent)
		}
	}
	for id := range c.isOnlyQuarantined {
		if c.mayBeInUnreadableRun(id) {
			continue
		}
		if err := c.eraseOutsideExtents(ctx, id.GetDataKey(), neededExtents[id]); err != nil {
			return fmt.Errorf("erase the removed messages of %s: %w", id.GetDataKey(), err)
		}
	}
	return nil
}

func (c *collector) eraseOutsideExtents(ctx context.Context, key string, extents []bucket.SessionExtent) error {
	original, err := c.repository.Get(ctx, key, 0, objstore.WholeObject)
	if err != nil {
		return ignoreDamage(err)
	}
	content, size := make([]byte, len(original)), int64(len(original))
	copy(content, original[:min(format.HeaderSize, size)])
	for _, extent := range extents {
		if extent.HasRemovedMessages {
			err := extent.VerifyChecksum(ctx, sched.NewSystemRuntime(), c.repository)
			if tree.IsDamage(err) {
				continue
			} else if err != nil {
				return err
			}
			c.result.Problems = append(c.result.Problems, fmt.Sprintf("removed messages of session %q stay in %s "+
				"beside the only copy of live ones; copy that object to the cluster's store", extent.SessionID, key))
		}
		start, end := min(extent.Offset, size), min(extent.Offset+extent.Length, size)
		copy(content[start:end], original[start:end])
	}
	if bytes.Equal(content, original) {
		return nil
	}
	// A response that was corrupted in transit must not replace the only copy.
	repeated, err := c.repository.Get(ctx, key, 0, objstore.WholeObject)
	if err != nil {
		return err
	}
	if !bytes.Equal(repeated, original) {
		return fmt.Errorf("two GETs of %s returned different bytes", key)
	}
	return c.lease.runWhileValid(ctx, func(ctx context.Context) error { return c.repository.Put(ctx, key, content) })
}
