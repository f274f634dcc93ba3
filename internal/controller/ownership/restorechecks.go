package ownership

import (
	"context"
	"errors"
	"fmt"

	"github.com/qcommit/qcommit/internal/controller/channel"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// checkSettings refuses corrupt settings, or warns of them if the request allows missing data.
func (t *takeover) checkSettings(ctx context.Context) error {
	_, err := bucket.ReadSettings(ctx, t.runtime, t.store)
	if !errors.Is(err, format.ErrCorrupt) {
		return err
	}
	if !t.Request.AllowMissingData {
		return channel.NewRefusal("the store is incomplete: %v; copy it back, or pass --allow-missing-data to "+
			"restore with the default settings", err)
	}
	t.warnings = append(t.warnings, fmt.Sprintf("The cluster has the default settings (%v). Check them with "+
		"qcommit settings.", err))
	return nil
}

// checkBackupRestoreIsFinished has no override, because the partitions that the store lacks are not lost.
func (t *takeover) checkBackupRestoreIsFinished(ctx context.Context) error {
	// An earlier init has passed this check, and no restore writes to a claimed store, so the key is a late duplicate.
	if t.previous.GetOwner().ClusterID != 0 || len(t.previous.Claims) > 0 {
		return nil
	}
	_, err := t.store.Get(ctx, bucket.UnfinishedRestoreKey, 0, objstore.WholeObject)
	if errors.Is(err, objstore.ErrNotFound) {
		return nil
	} else if err != nil {
		return fmt.Errorf("read %s: %w", bucket.UnfinishedRestoreKey, err)
	}
	return channel.NewRefusal("the store is incomplete: it has %s; repeat qcommit backup restore",
		bucket.UnfinishedRestoreKey)
}
