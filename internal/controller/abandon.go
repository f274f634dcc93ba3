package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/controller/placement"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	// suspensionTimeout is how long a node refuses writes after each SUSPEND_WRITES.
	suspensionTimeout = 10 * time.Second
	// finalFlushTimeout bounds the flush of all partitions.
	finalFlushTimeout = 2 * time.Minute
	// abandonmentDelay lets a node send its response, and its followers release their flushed entries.
	abandonmentDelay = time.Second
)

// abandonment ends a cluster so that a restore can continue from its bucket on the same nodes.
//
// Until the first node sets its log aside, an interruption leaves the old cluster, whose writes resume
// by themselves. By then the bucket has every commit that any leader could flush, and a repetition
// finishes the work. No log with unflushed commits is deleted.
type abandonment struct {
	agent   *Agent
	request *pb.RecoverRequest
	// members lists the answering nodes that still belong to the cluster.
	members  []*clustermap.Node
	response *pb.RecoverResponse
}

func (a *Agent) abandonCluster(ctx context.Context, request *pb.RecoverRequest) (*pb.RecoverResponse, error) {
	b := &abandonment{agent: a, request: request, response: &pb.RecoverResponse{}}
	for _, step := range []func(context.Context) error{b.findNodes, b.checkBucket, b.flushPartitions, b.abandonLogs} {
		if err := step(ctx); err != nil {
			if _, isStatus := grpcstatus.FromError(err); !isStatus {
				err = grpcstatus.Errorf(codes.Unavailable, "%v; recover can be repeated", err)
			}
			return nil, err
		}
	}
	return b.response, nil
}

// listAddresses includes the addresses in the bucket, because a map from an old disk lacks later nodes.
func (b *abandonment) listAddresses(ctx context.Context) ([]string, error) {
	options := &b.agent.options
	owner, err := options.Guard.confirmOwner(ctx, b.agent.clusterID.Load())
	if err != nil {
		return nil, err
	}
	record, err := loadClusterRecord(ctx, options.Guard, owner)
	if err != nil {
		return nil, err
	}
	addresses := append([]string{options.Address}, record.Addresses...)
	for _, node := range b.agent.getMap().Nodes {
		if clustermap.OccupiesAddress(node) {
			addresses = append(addresses, node.Address)
		}
	}
	slices.Sort(addresses)
	return slices.Compact(addresses), nil
}

func (b *abandonment) findNodes(ctx context.Context) error {
	addresses, err := b.listAddresses(ctx)
	if err != nil {
		return err
	}
	for index, response := range b.probeAddresses(ctx, addresses) {
		address := addresses[index]
		isLost := slices.ContainsFunc(b.request.LostNodes, func(name string) bool {
			return name == address || b.agent.getMap().FindNode(name).GetAddress() == address
		})
		if response == nil && !isLost {
			return newRefusal("node %s does not answer, and nothing was changed; start it, or name it as lost", address)
		}
		if response != nil {
			b.response.Addresses = append(b.response.Addresses, address)
		}
		if response.GetClusterId() != 0 {
			b.members = append(b.members, response.GetReport().GetNode())
		}
	}
	if count := len(b.response.Addresses); count < placement.ReplicaCount {
		return newRefusal("%d nodes answer, expected at least %d, and nothing was changed; start empty nodes at the "+
			"addresses of the lost ones", count, placement.ReplicaCount)
	}
	return nil
}

// probeAddresses returns the response from each address, or nil.
func (b *abandonment) probeAddresses(ctx context.Context, addresses []string) []*message {
	responses := make([]*message, len(addresses))
	_ = runConcurrently(b.agent.options.Runtime, 0, len(addresses), func(index int) error {
		// Silence is a result.
		responses[index], _ = b.agent.endpoint.call(ctx, addresses[index], newProbe(0, ""), lossProbeTimeout)
		return nil
	})
	return responses
}

// checkBucket makes the check by which the restore could refuse the bucket.
func (b *abandonment) checkBucket(ctx context.Context) error {
	options := &b.agent.options
	restore := &takeover{
		initialization: &initialization{request: &pb.InitializeRequest{AllowMissingData: b.request.AllowMissingData}},
		store:          options.Guard, runtime: options.Runtime, isChecked: map[format.ManifestID]bool{},
		indexCheck: bucket.NewIndexCheck(options.Runtime, options.Guard),
	}
	_, err := restore.loadCompleteManifests(ctx)
	return err
}

// flushPartitions returns when writes are suspended and every partition that can flush has no backlog.
func (b *abandonment) flushPartitions(ctx context.Context) error {
	if !b.request.Force {
		b.findBacklog(b.agent.queryAllNodes(ctx, lossProbeTimeout))
		return nil
	}
	runtime := b.agent.options.Runtime
	deadline := runtime.Elapsed() + finalFlushTimeout
	// Writes that were proposed before the suspension appear in the second round.
	for emptyRoundCount := 0; emptyRoundCount < 2; {
		observed, err := b.runStep(ctx, b.members, controllerpb.AbandonmentStep_SUSPEND_WRITES)
		if err != nil {
			return err
		}
		switch group := b.findBacklog(observed.correctMap(b.agent.getMap()), observed); {
		case group == nil:
			emptyRoundCount++
		case runtime.Elapsed() > deadline && observed.GetLeaderReport(group) != nil:
			return fmt.Errorf("partition %016x did not flush within %s, and nothing was changed",
				group.FirstHash, finalFlushTimeout)
		case runtime.Elapsed() > deadline:
			return nil
		default:
			emptyRoundCount = 0
		}
		if err := sched.Sleep(ctx, runtime, 2*pollInterval); err != nil {
			return err
		}
	}
	return nil
}

// findBacklog lists the partitions that cannot flush in the response. It returns a partition that is
// flushing, or else one that may yet elect a leader, or nil.
func (b *abandonment) findBacklog(clusterMap *clustermap.Map, observed *observations) *clustermap.Group {
	var flushing, electing *clustermap.Group
	b.response.Groups = nil
	for _, group := range clusterMap.GetPartitions() {
		leader := observed.GetLeaderReport(group)
		cause := cmp.Or(leader.GetDivergence(), leader.GetBucketGap())
		if leader == nil {
			cause = "it has no leader"
		}
		if cause != "" {
			name := clustermap.FormatGroupID(group.FirstHash)
			b.response.Groups = append(b.response.Groups, &pb.RecoveredGroup{Name: name, Cause: cause})
		}
		if leader == nil && hasReportingQuorum(group, observed) {
			electing = group
		} else if cause == "" && leader.GetUsage().GetBufferedBytes() > 0 {
			flushing = group
		}
	}
	return cmp.Or(flushing, electing)
}

func hasReportingQuorum(group *clustermap.Group, observed *observations) bool {
	voterIDs, replicaCount := clustermap.GetVoterNodeIDs(group.Membership), 0
	for _, id := range voterIDs {
		if findReplicaReport(observed.reports[id], group) != nil {
			replicaCount++
		}
	}
	return replicaCount > len(voterIDs)/2
}

// runStep returns the reports with which nodes answer step.
func (b *abandonment) runStep(
	ctx context.Context, nodes []*clustermap.Node, step controllerpb.AbandonmentStep,
) (*observations, error) {
	responses := make([]*message, len(nodes))
	content := &controllerpb.ControlMessage_AbandonmentStep{AbandonmentStep: step}
	err := runConcurrently(b.agent.options.Runtime, 0, len(nodes), func(index int) (err error) {
		request := &message{ToNodeId: nodes[index].Id, Content: content}
		if responses[index], err = b.agent.endpoint.call(ctx, nodes[index].Address, request, lossProbeTimeout); err != nil {
			return fmt.Errorf("step %s on node %s: %w", step, nodes[index].Address, err)
		}
		return nil
	})
	observed := newObservations()
	for index, response := range responses {
		observed.reports[nodes[index].Id] = response.GetReport()
	}
	return observed, err
}

// abandonLogs ends with the called node, so that a repetition can use its map.
func (b *abandonment) abandonLogs(ctx context.Context) error {
	if !b.request.Force {
		return nil
	}
	runtime, self := b.agent.options.Runtime, b.agent.describeNode()
	remaining := slices.DeleteFunc(b.members, func(node *clustermap.Node) bool { return node.Id == self.Id })
	for deadline := runtime.Elapsed() + defaultInitWait; len(remaining) > 0; {
		if runtime.Elapsed() > deadline {
			return fmt.Errorf("node %s did not leave the cluster within %s", remaining[0].Address, defaultInitWait)
		}
		// A node that is already restarting does not answer, so the probe decides.
		_, _ = b.runStep(ctx, remaining, controllerpb.AbandonmentStep_ABANDON_LOG)
		if err := sched.Sleep(ctx, runtime, abandonmentDelay+2*pollInterval); err != nil {
			return err
		}
		var addresses []string
		for _, node := range remaining {
			addresses = append(addresses, node.Address)
		}
		for index, response := range slices.Backward(b.probeAddresses(ctx, addresses)) {
			if response != nil && response.ClusterId == 0 {
				remaining = slices.Delete(remaining, index, index+1)
			}
		}
	}
	_, err := b.runStep(ctx, []*clustermap.Node{self}, controllerpb.AbandonmentStep_ABANDON_LOG)
	return err
}

// AbandonedError stops a node for recover --from-bucket.
type AbandonedError struct{ HasUnflushedWrites bool }

func (*AbandonedError) Error() string { return "recover --from-bucket has ended the cluster" }

var errAbandonedCluster = errors.New("this node has left that cluster; repeat qcommit recover --from-bucket")

func (a *Agent) handleAbandonmentStep(ctx context.Context, tasks *sched.Group, request *message) {
	host, partitions := a.options.Host, a.options.Partitions
	host.Post(func() { partitions.SuspendWrites(suspensionTimeout) })
	if a.exchangeWithGroups(ctx) != nil {
		return
	}
	a.endpoint.respond(request, a.newReportMessage())
	if request.GetAbandonmentStep() != controllerpb.AbandonmentStep_ABANDON_LOG {
		return
	}
	tasks.Go(func() error {
		if sched.Sleep(ctx, a.options.Runtime, abandonmentDelay) == nil {
			host.Post(func() { host.Fail(&AbandonedError{partitions.HasUnflushedWrites()}) })
		}
		return nil
	})
}

// OldLogs describes the logs that earlier identities of the node have set aside.
type OldLogs struct {
	// HasRetiredLog is true if the node has found its disk old or damaged.
	HasRetiredLog bool
	// AbandonedClusterIDs lists the clusters that the node has left for a restore.
	AbandonedClusterIDs []uint64
	// AbandonedNames lists the directories that may hold the only copy of commits of an earlier cluster.
	AbandonedNames []string
}

// SetOldLogs must be called before Run, and after each change.
func (a *Agent) SetOldLogs(logs OldLogs) { a.oldLogs.Store(&logs) }

// getInitializationAction tells the operator of a node without a cluster what to do.
func (a *Agent) getInitializationAction() string {
	if logs := a.oldLogs.Load(); logs.HasRetiredLog || len(logs.AbandonedClusterIDs) > 0 {
		return "The node has set its log aside, because its disk was old or damaged, or for a recovery. " +
			"If no node has a current disk, run qcommit recover --from-bucket with all nodes in --endpoints."
	}
	return "Run qcommit init for a new cluster, or start the node with --join and the address of an initialized node."
}
