package ownership

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/qcommit/qcommit/internal/controller/channel"
	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/controller/placement"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	copyAdvice        = "if it is a copy, repeat the copy while the source cluster is stopped"
	missingDataAdvice = copyAdvice + ", or use init --restore --last-complete if only the last hour is incomplete; " +
		"otherwise pass --allow-missing-data to restore everything else"
	// maxOutdatedSessionCount IDs fit into a response of 4 MiB, even if each byte needs an escape sequence.
	maxOutdatedSessionCount = 500
)

func (t *takeover) checkPublishedState(ctx context.Context) error {
	if !t.Request.Restore {
		return nil
	}
	if err := cmp.Or(t.checkBackupRestoreIsFinished(ctx), t.checkSettings(ctx)); err != nil {
		return err
	}
	manifests, err := t.loadCompleteManifests(ctx)
	if err != nil {
		return err
	}
	return t.checkUnpublishedChanges(ctx, manifests)
}

// checkUnpublishedChanges lets the operator copy a lost manifest back before the new cluster deletes its objects. An
// interrupted flush leaves the same bucket, so the flag that continues is separate from --allow-missing-data, which
// would then be passed routinely.
func (t *takeover) checkUnpublishedChanges(ctx context.Context, manifests []*format.Manifest) error {
	if t.Request.AllowMissingData || t.Request.LastComplete {
		return nil
	}
	_, unpublished, err := t.indexCheck.AdoptFlushes(ctx, manifests)
	if len(unpublished) > 0 { // A running cluster may have published and merged them since.
		manifests, err = bucket.LoadManifests(ctx, t.store, keyspace.AllHashes)
		isPublished := func(changes bucket.UnpublishedChanges) bool { return changes.AreContainedIn(manifests) }
		unpublished = slices.DeleteFunc(unpublished, isPublished)
	}
	if err != nil || len(unpublished) == 0 {
		return err
	}
	for _, changes := range unpublished {
		if changes.IncludesLostPublication(manifests) {
			return channel.NewRefusal(
				"the store is incomplete: partition %v has lost its newest manifest, and objects "+
					"that its copy under latest/ names; %s", changes.Range, missingDataAdvice)
		}
	}
	if t.Request.DiscardUnpublished {
		return nil
	}
	return channel.NewRefusal("%d partitions have unpublished changes, and nothing was changed (%v); "+
		"qcommit verify names the sessions; if the store has lost manifests, copy them back; if the old cluster "+
		"stopped during a flush, pass --discard-unpublished", len(unpublished), unpublished[0])
}

// loadCompleteManifests returns the published state, if its index files are intact and its data objects
// exist, or if the request allows missing data.
func (t *takeover) loadCompleteManifests(ctx context.Context) ([]*format.Manifest, error) {
	manifests, err := t.indexCheck.LoadManifests(ctx)
	if errors.Is(err, objstore.ErrNotFound) || errors.Is(err, format.ErrCorrupt) {
		return nil, channel.NewRefusal(
			"the store is incomplete: %v; %s; if it comes from a backup, repeat qcommit backup "+
				"restore; otherwise --allow-missing-data restores that partition from its copy under latest/, "+
				"or starts it empty if the copy is unusable, and restores the others", err, copyAdvice)
	} else if err != nil {
		return nil, fmt.Errorf("read the manifests: %w", err)
	}
	if t.Request.LastComplete {
		if manifests, err = t.indexCheck.SelectCompleteManifests(ctx, manifests); err != nil {
			return nil, fmt.Errorf("search for complete manifests: %w", err)
		}
	}
	if t.Request.AllowMissingData {
		return manifests, nil
	}
	if damage := t.indexCheck.ListDamage(manifests...); len(damage) > 0 {
		return nil, channel.NewRefusal("the store is incomplete: %d index files are missing or damaged (%v); %s",
			len(damage), damage[0], missingDataAdvice)
	}
	var unchecked []*format.Manifest
	for _, manifest := range manifests {
		if id := format.GetManifestID(manifest); !t.isChecked[id] {
			unchecked = append(unchecked, manifest)
			t.isChecked[id] = true
		}
	}
	missing, err := describeMissingObjects(bucket.FindLostObjects(ctx, t.runtime, t.store, unchecked))
	if missing != "" {
		return nil, channel.NewRefusal("the store is incomplete: %s; %s", missing, missingDataAdvice)
	}
	return manifests, err
}

// describeMissingObjects takes the result of a check, and returns "" if no data object is missing.
func describeMissingObjects(missing bucket.MissingObjects, err error) (string, error) {
	examples := strings.Join(missing.Examples, "; ")
	switch {
	case err != nil:
		return "", fmt.Errorf("check the referenced objects: %w", err)
	case missing.DataObjectCount > 0:
		return fmt.Sprintf("%d data objects are missing (%s)", missing.DataObjectCount, examples), nil
	}
	return "", nil
}

// describeQuarantine returns a warning for each manifest with damage that the old cluster had already found.
func describeQuarantine(manifests []*format.Manifest) (warnings []string) {
	for _, manifest := range manifests {
		if objects := format.GetQuarantinedObjects(manifest.Runs...); len(objects) > 0 {
			warnings = append(warnings, fmt.Sprintf("Partition %v already had %d missing or damaged data objects, "+
				"such as %s. Reads of their messages fail with data_loss.",
				keyspace.GetRange(manifest), len(objects), objects[0].Key))
		}
	}
	return warnings
}

// repairManifests replaces the damaged index files of restored manifests, and describes all missing data.
func (t *takeover) repairManifests(ctx context.Context, manifests []*format.Manifest) (warnings []string, err error) {
	hasLoss := false
	for _, manifest := range manifests {
		loss, err := t.indexCheck.RepairManifest(ctx, manifest)
		if err != nil {
			return nil, err
		}
		if loss != "" {
			warnings = append(warnings, loss)
			hasLoss = hasLoss || !t.indexCheck.IsRebuilt(manifest)
		}
	}
	missing, err := describeMissingObjects(bucket.FindMissingObjects(ctx, t.runtime, t.store, manifests))
	if missing != "" {
		warnings = append(warnings, missing+".")
	}
	if hasLoss || missing != "" {
		warnings = append(warnings, "Reads of lost messages fail with data_loss. qcommit verify names their sessions.")
	}
	return warnings, err
}

// reportUnpublishedChanges also covers the flushes that the fencing of the old cluster has interrupted.
func reportUnpublishedChanges(unpublished []bucket.UnpublishedChanges, plan *Plan) {
	for _, changes := range unpublished {
		plan.Warnings = append(plan.Warnings, changes.String())
		namedCount := min(len(changes.SessionIDs), maxOutdatedSessionCount-len(plan.OutdatedSessionIDs))
		plan.OutdatedSessionIDs = append(plan.OutdatedSessionIDs, changes.SessionIDs[:namedCount]...)
	}
}

// buildManifests also returns the changes in the bucket that the manifests lack.
func (t *takeover) buildManifests(ctx context.Context) ([]*format.Manifest, []bucket.UnpublishedChanges, error) {
	if !t.Request.Restore {
		partitionCount := cmp.Or(int(t.Request.PartitionCount), placement.GetPartitionCount(len(t.Nodes)))
		return clustermap.NewEmptyManifests(t.cluster.Generation, partitionCount), nil, nil
	}
	manifests, err := t.loadCompleteManifests(ctx)
	if err != nil {
		return nil, nil, err
	}
	manifests, unpublished, err := t.indexCheck.AdoptFlushes(ctx, manifests)
	if err != nil {
		return nil, nil, fmt.Errorf("search for unpublished flushes: %w", err)
	}
	manifests, err = bucket.BuildRestoredManifests(manifests, t.cluster.Generation, t.runtime.Uint64())
	for _, manifest := range manifests {
		if t.previous.GetOwner().ClusterID != 0 {
			// Any session may have a newer commit on the disks of the replaced cluster, which import can still add.
			format.SuspendExpiry(manifest)
		}
	}
	return manifests, unpublished, err
}

// listReplacedClusters returns the old clusters, and the clusters that those were still notifying.
func (t *takeover) listReplacedClusters(ctx context.Context) (replaced []*clusterRecord, err error) {
	now := t.runtime.Now()
	for _, cluster := range t.oldClusters {
		cluster.ReplacementTime = now.UnixMicro()
		replaced = append(replaced, cluster)
		plan, err := LoadOptionalPlan(ctx, t.store, cluster.ClusterId)
		if err == nil {
			replaced = append(replaced, plan.oldClusters...)
		} else if !errors.Is(err, format.ErrCorrupt) {
			return nil, err
		}
	}
	return slices.DeleteFunc(replaced, func(cluster *clusterRecord) bool { return !needsNotices(cluster, now) }), nil
}

func (t *takeover) writePlan(ctx context.Context) (*Plan, error) {
	manifests, unpublished, err := t.buildManifests(ctx)
	if err != nil {
		return nil, err
	}
	plan := &Plan{ClusterMap: clustermap.NewInitialMap(t.Nodes, manifests)}
	if t.Request.Restore {
		plan.originID = t.previous.GetOriginID()
	}
	if err := t.CompleteMap(ctx, plan.ClusterMap, manifests); err != nil {
		return nil, err
	}
	quarantineWarnings := describeQuarantine(manifests)
	if t.Request.AllowMissingData {
		plan.Warnings, err = t.repairManifests(ctx, manifests)
		if err != nil {
			return nil, err
		}
	}
	reportUnpublishedChanges(unpublished, plan)
	plan.Warnings = slices.Concat(t.indexCheck.DescribeRollbacks(), plan.Warnings, quarantineWarnings, t.warnings)
	for _, manifest := range manifests {
		plan.Manifests = append(plan.Manifests, format.EncodeManifest(manifest))
	}
	plan.oldClusters, err = t.listReplacedClusters(ctx)
	if err != nil {
		return nil, err
	}
	data := plan.encode()
	if _, err := decodePlan(data); err != nil {
		return nil, channel.NewRefusal("the manifests in the bucket do not form a cluster: %v", err)
	}
	if err := t.store.Put(ctx, bucket.GetPlanKey(t.cluster.ClusterID), data); err != nil {
		return nil, fmt.Errorf("write the bootstrap plan: %w", err)
	}
	return plan, nil
}

// CheckRestore returns the error with which a restore would refuse the content of the node's store.
func (g *Guard) CheckRestore(ctx context.Context, allowsMissingData bool) error {
	restore := &takeover{
		TakeoverOptions: TakeoverOptions{Request: &pb.InitializeRequest{AllowMissingData: allowsMissingData}},
		store:           g, runtime: g.options.Runtime, isChecked: map[format.ManifestID]bool{},
		indexCheck: bucket.NewIndexCheck(g.options.Runtime, g),
	}
	restore.indexCheck.AllowsLostManifests = allowsMissingData
	restore.Request.DiscardUnpublished = true
	manifests, err := restore.loadCompleteManifests(ctx)
	if err != nil {
		return err
	}
	return restore.checkUnpublishedChanges(ctx, manifests)
}
