package ownership

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/qcommit/qcommit/internal/controller/channel"
	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// TakeoverOptions describe the new cluster of a takeover.
type TakeoverOptions struct {
	Request *pb.InitializeRequest
	Nodes   []*clustermap.Node
	// Timeout bounds the wait for each new node to answer, and for the old nodes to stop.
	Timeout time.Duration
	// CompleteMap adds the settings and the format version to the initial map.
	CompleteMap func(context.Context, *clustermap.Map, []*format.Manifest) error
}

// ErrCompetingInit is the error of TakeOverStore if another takeover has started on the same store.
var ErrCompetingInit = grpcstatus.Error(codes.Aborted,
	"another init has started on this store; if none is running any more, repeat this one")

// takeover gives a store to a new cluster. Its invariants:
//
//  1. The PUT of the marker is the only commit point. Before it, nothing is written that a reader or
//     the old cluster depends on. After it, the old cluster is fenced, and readers see its last
//     published state until the new manifests, which have the same content, replace that.
//  2. The manifests are read after the marker is written, so they include whatever the old cluster
//     counted as flushed (Guard.Put).
//  3. The plan, without which no node starts, is written only when no old node is running.
//  4. A generation has at most one cluster. Each attempt writes a claim and then lists the claims, so
//     of two attempts at least one sees the other. No key but the marker is written by both.
type takeover struct {
	TakeoverOptions
	monitor *Monitor
	store   objstore.Store
	runtime sched.Runtime
	cluster bucket.ClusterMarker
	// previous is the store's state at the start.
	previous bucket.Ownership
	// oldClusters are the clusters that may have running nodes on this store.
	oldClusters []*clusterRecord
	// hasAnswer is true if one of them has answered through the store.
	hasAnswer bool
	// pollDuration is the time in which each of their nodes reads the store.
	pollDuration time.Duration
	// isChecked holds the manifests whose objects are known to exist.
	isChecked  map[format.ManifestID]bool
	indexCheck *bucket.IndexCheck
	// warnings describes the old nodes that could not be fenced.
	warnings []string
}

// TakeOverStore returns the stored plan and the marker of a new cluster.
func (m *Monitor) TakeOverStore(
	ctx context.Context, options TakeoverOptions, previous bucket.Ownership,
) (plan *Plan, cluster bucket.ClusterMarker, err error) {
	t := &takeover{
		TakeoverOptions: options, monitor: m, store: m.store, runtime: m.runtime, previous: previous,
		cluster: bucket.ClusterMarker{ClusterID: m.runtime.Uint64() | 1}, isChecked: map[format.ManifestID]bool{},
		indexCheck: bucket.NewIndexCheck(m.runtime, m.store),
	}
	t.indexCheck.AllowsLostManifests = t.Request.AllowMissingData
	if err := t.checkContent(ctx); err != nil {
		return nil, cluster, err
	}
	defer func() {
		keys := []string{t.getProbeKey(), takeoverRequestKey, getAnswerKey(t.cluster.ClusterID)}
		if deleteError := t.store.Delete(context.WithoutCancel(ctx), keys); deleteError != nil {
			m.logger.Warn("cannot delete the temporary objects of init", "error", deleteError)
		}
	}()
	for _, step := range []func(context.Context) error{
		t.checkSharedStore, t.checkStoreIsUnused, t.claimGeneration, t.recordOrigin, t.writeMarker,
		t.waitUntilOldClustersStop,
	} {
		if err := step(ctx); err != nil {
			return nil, cluster, err
		}
	}
	plan, err = t.writePlan(ctx)
	return plan, t.cluster, err
}

func (t *takeover) getProbeKey() string {
	return bucket.InitPrefix + "probe-" + clustermap.FormatID(t.cluster.ClusterID)
}

// checkContent requires data for a restore, and none otherwise.
func (t *takeover) checkContent(ctx context.Context) error {
	prefixes := []string{format.ManifestPrefix, format.ObjectPrefix, "settings/"}
	if t.Request.Restore {
		prefixes = []string{format.ManifestPrefix, bucket.ManifestCopyPrefix}
	}
	for _, prefix := range prefixes {
		objects, _, err := t.store.List(ctx, prefix, "")
		switch {
		case err != nil:
			return fmt.Errorf("list the store: %w", err)
		case len(objects) > 0 && t.Request.Restore:
			return nil
		case len(objects) > 0:
			return channel.NewRefusal("the store already holds a cluster (%s); use another bucket or prefix, "+
				"or --restore if all disks of that cluster are lost", objects[0].Key)
		}
	}
	if t.Request.Restore {
		return channel.NewRefusal("the store has no manifest, so there is nothing to restore; check the nodes' --store")
	}
	return nil
}

// checkSharedStore makes every node read an object written here. Equal URLs would prove nothing,
// and different URLs can name one bucket.
func (t *takeover) checkSharedStore(ctx context.Context) error {
	if err := t.store.Put(ctx, t.getProbeKey(), []byte(t.monitor.options.Address)); err != nil {
		return fmt.Errorf("write to the store: %w", err)
	}
	if err := t.store.Delete(ctx, []string{t.getProbeKey() + "-absent"}); err != nil {
		return fmt.Errorf("delete from the store: %w", err)
	}
	return sched.RunConcurrently(t.runtime, channel.MaxCallConcurrency, len(t.Nodes), func(index int) error {
		probe := channel.NewProbe(t.Nodes[index].Id, t.getProbeKey())
		_, err := t.monitor.endpoint.CallNode(ctx, t.Nodes[index].Address, probe, t.Timeout)
		return err
	})
}

// checkStoreIsUnused searches for a running cluster at the recorded addresses, and through the store
// for one that is unreachable or whose records were deleted.
func (t *takeover) checkStoreIsUnused(ctx context.Context) error {
	if t.Request.IsStoreNew && !t.Request.Restore && t.previous.GetOwner().ClusterID == 0 {
		return nil
	}
	recorded := []bucket.ClusterMarker{t.previous.GetNewestPlanned(), t.previous.GetOwner()}
	for _, cluster := range slices.Compact(recorded) {
		if cluster.ClusterID == 0 {
			continue
		}
		record, err := loadClusterRecord(ctx, t.store, cluster)
		if err != nil {
			return err
		}
		t.oldClusters = append(t.oldClusters, record)
	}
	// The check of the objects can take minutes, so probes both precede and follow it.
	for _, step := range []func(context.Context) error{
		t.probeOldClusters, t.checkPublishedState, t.requestTakeover, t.probeOldClusters, t.checkContent,
	} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

func newRunningClusterError(clusterID uint64, evidence string) error {
	return channel.NewRefusal(
		"cluster %016x is running on this store (%s), and nothing was changed; run qcommit flush on it "+
			"and stop its nodes, or pass --force to fence it", clusterID, evidence)
}

func describeUnknownStore(cluster *clusterRecord, found probeResults) string {
	return fmt.Sprintf("the nodes of cluster %016x at %s cannot read their store and do not report this store's URL",
		cluster.ClusterId, found.describeAddresses(nodeOnUnknownStore))
}

// probeOldCluster omits the silent nodes that the operator has declared lost.
func (t *takeover) probeOldCluster(ctx context.Context, cluster *clusterRecord) probeResults {
	found := t.monitor.probeCluster(ctx, cluster, t.getProbeKey())
	found[nodeSilent] = slices.DeleteFunc(found[nodeSilent], func(address string) bool {
		return slices.Contains(t.Request.LostAddresses, address)
	})
	return found
}

func (t *takeover) probeOldClusters(ctx context.Context) error {
	var remaining []*clusterRecord
	for _, cluster := range t.oldClusters {
		found := t.probeOldCluster(ctx, cluster)
		switch {
		case len(found[nodeOnOtherStore]) > 0 && len(found[nodeRunning]) == 0:
			continue
		case len(found[nodeOnUnknownStore]) > 0 && !t.Request.IsStoreCopy:
			return channel.NewRefusal(
				"%s, so they cannot be fenced, and nothing was changed; if this store is a copy of theirs, pass "+
					"--store-is-copy, which leaves them running; otherwise stop them",
				describeUnknownStore(cluster, found))
		case t.Request.Force:
		case len(found[nodeRunning]) > 0 && cluster.ClusterId == t.previous.GetOwner().ClusterID:
			return newRunningClusterError(cluster.ClusterId, "at "+found.describeAddresses(nodeRunning))
		case len(found[nodeSilent]) > 0:
			return channel.NewRefusal(
				"cluster %016x may be running, because %s neither answer nor refuse a connection, "+
					"and nothing was changed; make sure that these machines are off or destroyed, "+
					"and then pass --force",
				cluster.ClusterId, found.describeAddresses(nodeSilent))
		case len(cluster.Addresses) == 0:
			return channel.NewRefusal(
				"the store does not record the addresses of cluster %016x, and nothing was changed; "+
					"make sure that its nodes are stopped, and then pass --force", cluster.ClusterId)
		}
		remaining = append(remaining, cluster)
	}
	t.oldClusters = remaining
	return ctx.Err()
}

func (t *takeover) requestTakeover(ctx context.Context) error {
	nodeCount := 0
	for _, cluster := range t.oldClusters {
		nodeCount = max(nodeCount, len(cluster.Addresses))
	}
	request := &storeRequest{runtime: t.runtime, store: t.store, record: newClusterRecord(t.cluster, t.Nodes)}
	answer, err := request.exchangeRecords(ctx, nodeCount)
	switch {
	case errors.Is(err, errRequestReplaced):
		return ErrCompetingInit
	case err != nil:
		return err
	case answer == nil:
		return nil
	case !t.Request.Force:
		return newRunningClusterError(answer.ClusterId, "it answered through the store")
	}
	isAnswerer := func(cluster *clusterRecord) bool { return cluster.ClusterId == answer.ClusterId }
	t.oldClusters, t.hasAnswer = append(slices.DeleteFunc(t.oldClusters, isAnswerer), answer), true
	t.pollDuration = request.getAnswerTimeout(max(nodeCount, len(answer.Addresses)))
	return nil
}

// claimGeneration reserves a generation above every one that has been used or claimed.
func (t *takeover) claimGeneration(ctx context.Context) error {
	ids, err := bucket.ListManifests(ctx, t.store, "")
	if err != nil {
		return fmt.Errorf("list the manifests: %w", err)
	}
	highest := t.previous.GetHighestGeneration(ids)
	for _, cluster := range t.oldClusters {
		highest = max(highest, cluster.Generation)
		// A cluster of release 73c4f65 has no claim, and a repeated takeover must still find it.
		if err := writeClaim(ctx, t.store, cluster); err != nil {
			return err
		}
		cluster.Nodes = nil // Fence notices need only the addresses.
	}
	t.cluster.Generation = highest + 1
	if err := writeClaim(ctx, t.store, newClaim(t.cluster, t.Nodes)); err != nil {
		return err
	}
	current, err := bucket.ReadOwnership(ctx, t.store)
	if err != nil {
		return err
	}
	// A cluster whose plan has appeared since the start was not probed.
	if current.HasCompetingClaim(t.cluster) || !slices.Equal(current.PlannedClusterIDs, t.previous.PlannedClusterIDs) {
		return ErrCompetingInit
	}
	return bucket.DeleteAbandonedManifests(ctx, t.store, ids)
}

func (t *takeover) recordOrigin(ctx context.Context) error {
	if !t.Request.Restore {
		return t.previous.DeleteOriginID(ctx, t.store)
	}
	return bucket.WriteOriginID(ctx, t.store, t.previous.GetOriginID())
}

func (t *takeover) writeMarker(ctx context.Context) error {
	if err := bucket.WriteClusterMarker(ctx, t.store, t.cluster); err != nil {
		return fmt.Errorf("write the cluster marker: %w", err)
	}
	return nil
}

// waitUntilOldClustersStop also covers the nodes that have started since the last probe. A node that
// starts later reads the new marker.
func (t *takeover) waitUntilOldClustersStop(ctx context.Context) error {
	startTime := t.runtime.Elapsed()
	for _, cluster := range t.oldClusters {
		notice := t.monitor.guard.newNotice(cluster.ClusterId, t.cluster.ClusterID)
		for {
			for _, address := range cluster.Addresses {
				t.monitor.sendFenceNotice(address, notice)
			}
			if err := sched.Sleep(ctx, t.runtime, timeouts.StopPollInterval); err != nil {
				return err
			}
			found := t.probeOldCluster(ctx, cluster)
			if !t.Request.Force {
				found[nodeRunning] = slices.Concat(found[nodeRunning], found[nodeSilent])
			}
			if !t.Request.IsStoreCopy {
				found[nodeRunning] = slices.Concat(found[nodeRunning], found[nodeOnUnknownStore])
			}
			if len(found[nodeRunning]) == 0 {
				t.warnAboutUnknownStore(cluster, found)
				break
			}
			if t.runtime.Elapsed()-startTime > t.Timeout {
				return fmt.Errorf("cluster %016x is fenced, but %s did not stop within %s; stop these nodes",
					cluster.ClusterId, found.describeAddresses(nodeRunning), t.Timeout)
			}
		}
	}
	if !t.hasAnswer {
		return nil
	}
	// The nodes that only the store reaches stop at their next poll.
	return sched.Sleep(ctx, t.runtime, max(0, startTime+t.pollDuration-t.runtime.Elapsed()))
}

func (t *takeover) warnAboutUnknownStore(cluster *clusterRecord, found probeResults) {
	if len(found[nodeOnUnknownStore]) > 0 {
		t.warnings = append(t.warnings, fmt.Sprintf("Some old nodes keep running, because %s. If this is their store, "+
			"stop them: they acknowledge commits until they can read it.", describeUnknownStore(cluster, found)))
	}
}
