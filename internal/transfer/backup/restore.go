package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/bucket"
)

// restoreKey holds the backup's ID in the target of an unfinished restore.
const restoreKey = "restore.json"

// RestoreCluster copies a backup to the empty store target, for qcommit init --restore. It only reads repository.
// It writes no cluster marker or claim, so the new cluster neither contacts nor fences the original one.
func RestoreCluster(
	ctx context.Context, repository, target objstore.Store, id string, allowsDamage bool, progress *Progress,
) (Summary, error) {
	stored, err := readRecord(ctx, repository, id)
	if err != nil {
		return Summary{}, err
	}
	source, err := stored.openView(ctx, repository)
	if err != nil {
		return Summary{}, err
	}
	if err := claimRestoreTarget(ctx, target, stored.ID); err != nil {
		return Summary{}, err
	}
	copied, err := copyCluster(ctx, source, target, &record{}, progress)
	if err != nil {
		return Summary{}, fmt.Errorf("%w; the restore is incomplete, and --backup %s resumes it", err, stored.ID)
	}
	stored.Problems, stored.OtherProblems, stored.RepairedKeys = copied.problems, nil, nil
	if len(stored.Problems) > 0 && !allowsDamage {
		return Summary{}, fmt.Errorf("backup %s has %d damaged objects, such as %s; pass --allow-missing-data "+
			"to restore the other sessions", stored.ID, len(stored.Problems), stored.Problems[0])
	}
	if err := bucket.WriteOriginID(ctx, target, cmp.Or(stored.OriginID, stored.Cluster.ClusterID)); err != nil {
		return Summary{}, err
	}
	// The ranges are disjoint, so init refuses the target until the last manifest exists.
	if err := stored.publishState(ctx, target); err != nil {
		return Summary{}, err
	}
	return stored.Summary, target.Delete(ctx, []string{restoreKey})
}

func claimRestoreTarget(ctx context.Context, target objstore.Store, id string) error {
	const advice = "a restore needs a new bucket or prefix in --to"
	var unfinishedID string
	switch err := readJSON(ctx, target, restoreKey, &unfinishedID); {
	case err == nil && unfinishedID == id:
		return requireNoKeys(ctx, target, bucket.InitPrefix+"claim-", advice)
	case err == nil:
		return fmt.Errorf("the target has an unfinished restore of backup %s; pass that ID or another --to",
			unfinishedID)
	case !errors.Is(err, objstore.ErrNotFound):
		return fmt.Errorf("target: %w", err)
	}
	if err := requireNoKeys(ctx, target, "", advice); err != nil {
		return err
	}
	return writeJSON(ctx, target, restoreKey, id)
}
