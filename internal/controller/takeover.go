package controller

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// takeoverWait is how long a running cluster gets to notice a takeover request or a new marker.
const takeoverWait = 2 * storePollInterval

var errCompetingInit = grpcstatus.Error(codes.Aborted,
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
	*initialization
	store   objstore.Store
	runtime sched.Runtime
	cluster bucket.ClusterMarker
	// previous is the store's state at the start.
	previous bucket.Ownership
	// predecessors are the clusters that may have running nodes on this store.
	predecessors []*clusterRecord
	// hasAnswer is true if one of them has answered through the store.
	hasAnswer bool
	// isChecked holds the manifests whose objects are known to exist.
	isChecked  map[format.ManifestID]bool
	indexCheck *bucket.IndexCheck
	// warnings describes the old nodes that could not be fenced.
	warnings []string
}

func newRefusal(format string, arguments ...any) error {
	return grpcstatus.Errorf(codes.FailedPrecondition, format, arguments...)
}

// takeOverStore returns the stored plan and the marker of a new cluster.
func (i *initialization) takeOverStore(
	ctx context.Context, previous bucket.Ownership,
) (plan *bootstrapPlan, cluster bucket.ClusterMarker, err error) {
	options := &i.agent.options
	t := &takeover{
		initialization: i, store: options.Store, runtime: options.Runtime, previous: previous,
		cluster: bucket.ClusterMarker{ClusterID: options.Runtime.Uint64() | 1}, isChecked: map[format.ManifestID]bool{},
		indexCheck: bucket.NewIndexCheck(options.Runtime, options.Store),
	}
	// A store on which no cluster has run lacks manifests until qcommit backup restore has finished.
	t.indexCheck.AllowsLostManifests = t.request.AllowMissingData && len(previous.PlannedClusterIDs) > 0
	if err := t.checkContent(ctx); err != nil {
		return nil, cluster, err
	}
	defer func() {
		keys := []string{t.getProbeKey(), takeoverRequestKey, getAnswerKey(t.cluster.ClusterID)}
		if deleteError := t.store.Delete(context.WithoutCancel(ctx), keys); deleteError != nil {
			options.Logger.Warn("cannot delete the temporary objects of init", "error", deleteError)
		}
	}()
	for _, step := range []func(context.Context) error{
		t.checkSharedStore, t.checkStoreIsUnused, t.claimGeneration, t.recordOrigin, t.writeMarker,
		t.waitUntilPredecessorsStop,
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
	for _, prefix := range []string{format.ManifestPrefix, format.ObjectPrefix, "settings/"} {
		objects, _, err := t.store.List(ctx, prefix, "")
		switch {
		case err != nil:
			return fmt.Errorf("list the store: %w", err)
		case t.request.Restore && len(objects) == 0:
			return newRefusal("the store has no manifest, so there is nothing to restore; check the nodes' --store")
		case t.request.Restore:
			return nil
		case len(objects) > 0:
			return newRefusal("the store already holds a cluster (%s); use another bucket or prefix, "+
				"or --restore if all disks of that cluster are lost", objects[0].Key)
		}
	}
	return nil
}

// checkSharedStore makes every node read an object written here. Equal URLs would prove nothing,
// and different URLs can name one bucket.
func (t *takeover) checkSharedStore(ctx context.Context) error {
	if err := t.store.Put(ctx, t.getProbeKey(), []byte(t.agent.options.Address)); err != nil {
		return fmt.Errorf("write to the store: %w", err)
	}
	if err := t.store.Delete(ctx, []string{t.getProbeKey() + "-absent"}); err != nil {
		return fmt.Errorf("delete from the store: %w", err)
	}
	return runConcurrently(t.runtime, initConcurrency, len(t.nodes), func(index int) error {
		_, err := t.callNode(ctx, t.nodes[index].Address, newProbe(t.nodes[index].Id, t.getProbeKey()))
		return err
	})
}

// checkStoreIsUnused searches for a running cluster at the recorded addresses, and through the store
// for one that is unreachable or whose records were deleted.
func (t *takeover) checkStoreIsUnused(ctx context.Context) error {
	if t.request.IsStoreNew && !t.request.Restore && t.previous.GetOwner().ClusterID == 0 {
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
		t.predecessors = append(t.predecessors, record)
	}
	// The check of the objects can take minutes, so a survey both precedes and follows it.
	for _, step := range []func(context.Context) error{
		t.surveyPredecessors, t.checkPublishedState, t.requestTakeover, t.surveyPredecessors, t.checkContent,
	} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

func newRunningClusterError(clusterID uint64, evidence string) error {
	return newRefusal("cluster %016x is running on this store (%s), and nothing was changed; run qcommit flush on it "+
		"and stop its nodes, or pass --force to fence it", clusterID, evidence)
}

func describeUnknownStore(cluster *clusterRecord, found survey) string {
	return fmt.Sprintf("the nodes of cluster %016x at %s cannot read their store and do not report this store's URL",
		cluster.ClusterId, found.describeAddresses(nodeOnUnknownStore))
}

func (t *takeover) surveyPredecessors(ctx context.Context) error {
	var remaining []*clusterRecord
	for _, cluster := range t.predecessors {
		found := t.agent.surveyCluster(ctx, cluster, t.getProbeKey())
		switch {
		case len(found[nodeOnOtherStore]) > 0 && len(found[nodeRunning]) == 0:
			continue
		case t.request.Force:
		case len(found[nodeRunning]) > 0 && cluster.ClusterId == t.previous.GetOwner().ClusterID:
			return newRunningClusterError(cluster.ClusterId, "at "+found.describeAddresses(nodeRunning))
		case len(found[nodeOnUnknownStore]) > 0:
			return newRefusal("%s, and nothing was changed; if this store is a copy of theirs, pass --force, which "+
				"leaves them running; otherwise stop them", describeUnknownStore(cluster, found))
		case len(found[nodeSilent]) > 0:
			return newRefusal("cluster %016x may be running, because %s neither answer nor refuse a connection, "+
				"and nothing was changed; make sure that these machines are off or destroyed, and then pass --force",
				cluster.ClusterId, found.describeAddresses(nodeSilent))
		case len(cluster.Addresses) == 0:
			return newRefusal("the store does not record the addresses of cluster %016x, and nothing was changed; "+
				"make sure that its nodes are stopped, and then pass --force", cluster.ClusterId)
		}
		remaining = append(remaining, cluster)
	}
	t.predecessors = remaining
	return ctx.Err()
}

func (t *takeover) requestTakeover(ctx context.Context) error {
	request := newClusterRecord(t.cluster, t.listNodes())
	if err := t.store.Put(ctx, takeoverRequestKey, clustermap.EncodeRecord(request)); err != nil {
		return fmt.Errorf("write %s: %w", takeoverRequestKey, err)
	}
	if err := sched.Sleep(ctx, t.runtime, takeoverWait); err != nil {
		return err
	}
	stored, requestError := readClusterRecord(ctx, t.store, takeoverRequestKey)
	answer, err := readClusterRecord(ctx, t.store, getAnswerKey(t.cluster.ClusterID))
	switch err = errors.Join(requestError, err); {
	case err != nil:
		return err
	case !proto.Equal(request, stored):
		return errCompetingInit
	case answer == nil:
		return nil
	case !t.request.Force:
		return newRunningClusterError(answer.ClusterId, "it answered through the store")
	}
	isAnswerer := func(cluster *clusterRecord) bool { return cluster.ClusterId == answer.ClusterId }
	t.predecessors, t.hasAnswer = append(slices.DeleteFunc(t.predecessors, isAnswerer), answer), true
	return nil
}

// claimGeneration reserves a generation above every one that has been used or claimed.
func (t *takeover) claimGeneration(ctx context.Context) error {
	ids, err := bucket.ListManifests(ctx, t.store, "")
	if err != nil {
		return fmt.Errorf("list the manifests: %w", err)
	}
	highest := t.previous.Marker.Generation
	for _, id := range ids {
		highest = max(highest, id.Generation)
	}
	for _, claim := range t.previous.Claims {
		highest = max(highest, claim.Generation)
	}
	for _, cluster := range t.predecessors {
		highest = max(highest, cluster.Generation)
		// A cluster of release 73c4f65 has no claim, and a repeated takeover must still find it.
		if err := writeClaim(ctx, t.store, cluster); err != nil {
			return err
		}
	}
	t.cluster.Generation = highest + 1
	if err := writeClaim(ctx, t.store, newClusterRecord(t.cluster, t.listNodes())); err != nil {
		return err
	}
	current, err := bucket.ReadOwnership(ctx, t.store)
	if err != nil {
		return err
	}
	// A cluster whose plan has appeared since the start was not surveyed.
	if current.HasCompetingClaim(t.cluster) || !slices.Equal(current.PlannedClusterIDs, t.previous.PlannedClusterIDs) {
		return errCompetingInit
	}
	return bucket.DeleteAbandonedManifests(ctx, t.store, ids)
}

func (t *takeover) recordOrigin(ctx context.Context) error {
	if !t.request.Restore {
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

// waitUntilPredecessorsStop also covers the nodes that have started since the last survey. A node that
// starts later reads the new marker.
func (t *takeover) waitUntilPredecessorsStop(ctx context.Context) error {
	startTime := t.runtime.Elapsed()
	for _, cluster := range t.predecessors {
		notice := t.agent.options.Guard.newNotice(cluster.ClusterId, t.cluster.ClusterID)
		for {
			for _, address := range cluster.Addresses {
				t.agent.sendFenceNotice(address, notice)
			}
			if err := sched.Sleep(ctx, t.runtime, pollInterval); err != nil {
				return err
			}
			found := t.agent.surveyCluster(ctx, cluster, t.getProbeKey())
			if !t.request.Force {
				found[nodeRunning] = slices.Concat(found[nodeRunning], found[nodeSilent], found[nodeOnUnknownStore])
			}
			if len(found[nodeRunning]) == 0 {
				t.warnAboutUnknownStore(cluster, found)
				break
			}
			if t.runtime.Elapsed()-startTime > t.timeout {
				return fmt.Errorf("cluster %016x is fenced, but %s did not stop within %s; stop these nodes",
					cluster.ClusterId, found.describeAddresses(nodeRunning), t.timeout)
			}
		}
	}
	if !t.hasAnswer {
		return nil
	}
	// The nodes that only the store reaches stop at their next poll.
	return sched.Sleep(ctx, t.runtime, max(0, startTime+takeoverWait-t.runtime.Elapsed()))
}

func (t *takeover) warnAboutUnknownStore(cluster *clusterRecord, found survey) {
	if len(found[nodeOnUnknownStore]) > 0 {
		t.warnings = append(t.warnings, fmt.Sprintf("Some old nodes keep running, because %s. If this is their store, "+
			"stop them: they acknowledge commits until they can read it.", describeUnknownStore(cluster, found)))
	}
}
