package controller

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/qcommit/qcommit/internal/controller/bootstrap"
	"github.com/qcommit/qcommit/internal/controller/channel"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/partition"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/replication"
	"github.com/qcommit/qcommit/internal/shard"
	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// handleCompareLog answers from another task. The caller repeats a request that is dropped.
func (a *Agent) handleCompareLog(ctx context.Context, tasks *sched.Group, request *message) {
	if a.storeProbeCount.Load() >= maxStoreProbeCount {
		return
	}
	a.storeProbeCount.Add(1)
	tasks.Go(func() error {
		defer a.storeProbeCount.Add(-1)
		response := &message{}
		err := a.options.Partitions.CompareLogWithBucket(ctx, request.GetCompareLog().GetFirstHash())
		if errors.Is(err, partition.ErrLogBehindBucket) {
			response = channel.NewErrorResponse(codes.FailedPrecondition, "%v", err)
		} else if err != nil {
			response = channel.NewErrorResponse(codes.Unavailable, "%v", err)
		}
		a.endpoint.Respond(request, response)
		return nil
	})
}

// recoveryExecutor applies the steps of recover to the node's replicas. It belongs to the agent's task.
type recoveryExecutor struct {
	runtime    sched.Runtime
	host       *shard.Set
	partitions Partitions
	endpoint   *channel.Endpoint
	agent      interface {
		exchangeWithGroups(ctx context.Context) error
		newReportMessage() *message
	}
	publication manifestPublication
}

// handleForceGroups answers once the forced memberships and the extended logs are durable.
func (r *recoveryExecutor) handleForceGroups(request *message) {
	host, loss := r.host, request.GetForceGroups()
	host.Post(func() {
		for _, nodeID := range loss.NodeIds {
			host.NodeState().MarkNodeRemoved(nodeID)
		}
		for _, groupID := range loss.GroupsWithoutStore {
			if group := host.GetGroup(groupID); group != nil {
				group.RejoinCheck().MarkLogVerified()
			}
		}
		for _, group := range loss.ForcedGroups {
			forced := replication.ForcedLog{
				HighestTerm: group.HighestTerm, HighestIndex: group.HighestIndex, LostNodeIDs: loss.NodeIds,
				Generation: loss.Generation,
			}
			if group.FirstHash == GroupID {
				host.FindLoop(GroupID).GroupSet().ForceMembership(GroupID, forced)
			} else {
				r.partitions.ForcePartition(group.FirstHash, forced)
			}
		}
		for _, group := range loss.ExtendedGroups {
			forced := replication.ForcedLog{HighestTerm: group.HighestTerm, Generation: loss.Generation}
			r.partitions.ExtendPartition(group.FirstHash, forced)
		}
		host.AfterSync(func() { r.endpoint.Respond(request, &message{}) })
	})
}

func (c recoveredCluster) StoreSettings(ctx context.Context, settings *pb.ClusterSettings) error {
	uploader := &c.agent.settingsUploader
	known, err := uploader.readBucketSettings(ctx, uploader.store)
	if err == nil {
		_, err = uploader.writeIfMissing(ctx, settings, known)
	}
	return err
}

func (r *recoveryExecutor) handleAbandonmentStep(ctx context.Context, tasks *sched.Group, request *message) {
	host, partitions := r.host, r.partitions
	host.Post(func() { partitions.SuspendWrites(timeouts.WriteSuspension) })
	if r.agent.exchangeWithGroups(ctx) != nil {
		return
	}
	if request.GetAbandonmentStep() != controllerpb.AbandonmentStep_ABANDON_LOG {
		r.confirmSuspension(ctx, tasks, request)
		return
	}
	r.endpoint.Respond(request, r.agent.newReportMessage())
	tasks.Go(func() error {
		if sched.Sleep(ctx, r.runtime, timeouts.AbandonmentDelay) == nil {
			host.Post(func() {
				host.Fail(&bootstrap.AbandonedError{HasUnflushedWrites: partitions.HasUnflushedWrites()})
			})
		}
		return nil
	})
}

// confirmSuspension first publishes the manifests of the unpublished snapshots that release 0.4.0 has left. Each has
// replaced the entries of acknowledged writes, and a restore finds their flush only through its manifest.
func (r *recoveryExecutor) confirmSuspension(ctx context.Context, tasks *sched.Group, request *message) {
	manifests, err := runOnLoop(ctx, r.host, r.partitions.ListPendingManifests)
	if err != nil {
		return
	}
	response := r.agent.newReportMessage()
	if len(manifests) == 0 {
		r.endpoint.Respond(request, response)
		return
	}
	response = response.CloneVT() // The report shares memory with the agent's task.
	r.startPublication(ctx, tasks, manifests)
	result, hasAllManifests := r.publication.result, r.publication.containsAll(manifests)
	tasks.Go(func() error {
		publicationErr, waitErr := result.Wait(ctx, bootstrap.PublicationWaitTimeout)
		if publicationErr != nil {
			response = channel.NewErrorResponse(codes.Unavailable,
				"publish the manifest of a snapshot: %v", publicationErr)
		} else if waitErr != nil || !hasAllManifests {
			response = channel.NewErrorResponse(bootstrap.PublicationPendingCode,
				"the manifests of %d snapshots are still being published", len(manifests))
		}
		r.endpoint.Respond(request, response)
		return nil
	})
}

// manifestPublication is a call of PublishPendingManifests, which the steps of one suspension share.
type manifestPublication struct {
	manifests []*format.Manifest
	// result has the error of the call as its value, which a timeout of Wait cannot be confused with.
	result          *sched.Future[error]
	lastRequestTime time.Duration
}

func (p *manifestPublication) containsAll(manifests []*format.Manifest) bool {
	return !slices.ContainsFunc(manifests, func(m *format.Manifest) bool { return !slices.Contains(p.manifests, m) })
}

// startPublication does nothing while a publication runs, or if this suspension has already published manifests.
// A later suspension repeats it, because the bucket may have changed.
func (r *recoveryExecutor) startPublication(ctx context.Context, tasks *sched.Group, manifests []*format.Manifest) {
	p, runtime := &r.publication, r.runtime
	isSameSuspension := runtime.Elapsed()-p.lastRequestTime < timeouts.WriteSuspension
	p.lastRequestTime = runtime.Elapsed()
	if p.result != nil {
		publicationErr, waitErr := p.result.Wait(ctx, 0)
		if waitErr != nil || publicationErr == nil && isSameSuspension && p.containsAll(manifests) {
			return
		}
	}
	host, synced, result := r.host, sched.NewFuture[struct{}](runtime), sched.NewFuture[error](runtime)
	p.manifests, p.result = manifests, result
	// Such a snapshot may be committed only once this node has synced it.
	host.Post(func() { host.AfterSync(func() { synced.Set(struct{}{}, nil) }) })
	tasks.Go(func() error {
		_, err := synced.Wait(ctx, timeouts.WriteSuspension)
		if err == nil {
			err = r.partitions.PublishPendingManifests(ctx, manifests)
		}
		result.Set(err, nil)
		return nil
	})
}
