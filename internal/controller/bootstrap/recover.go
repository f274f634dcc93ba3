package bootstrap

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/qcommit/qcommit/internal/controller/channel"
	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/controller/ownership"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/partition"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// MaxComparisonCount bounds the replicas that a recovery compares with the bucket at a time.
const MaxComparisonCount = 4

// Cluster is what a Recoverer asks of the node's agent.
type Cluster interface {
	// GetClusterID returns 0 until the node has joined.
	GetClusterID() uint64
	GetMap() *clustermap.Map
	// RequireMap returns a gRPC status if the map is empty.
	RequireMap() (*clustermap.Map, error)
	// QueryAllNodes probes every node, and returns ObserveReports of the answers.
	QueryAllNodes(ctx context.Context, timeout time.Duration) (*clustermap.Map, clustermap.Observations)
	// ObserveReports takes reports by node ID, and returns the map with their splits and memberships.
	ObserveReports(map[uint64]*controllerpb.NodeReport) (*clustermap.Map, clustermap.Observations)
	// StoreSettings writes settings to the bucket, unless that has them or a higher revision.
	StoreSettings(ctx context.Context, settings *pb.ClusterSettings) error
	// CallLeader repeats an idempotent request to the controller leader.
	CallLeader(ctx context.Context, request *channel.Message, timeout time.Duration) (*channel.Message, error)
}

// Recoverer serves qcommit recover.
type Recoverer struct {
	LocalNode
	Cluster   Cluster
	Ownership *ownership.Monitor
}

// recovery is one call of Recover.
type recovery struct {
	*Recoverer
	request       *pb.RecoverRequest
	clusterMap    *clustermap.Map
	observed      clustermap.Observations
	loss          *controllerpb.LostNodes
	response      *pb.RecoverResponse
	probedNodeIDs map[uint64]bool
	recordedNodes
	// lostNodes has the records of loss.NodeIds, and lossRequest is nil until it asks for them.
	lostNodes   []*clustermap.Node
	lossRequest *ownership.LossRequest
	// forcedGroups is the result of the last inspection.
	forcedGroups []*forcedGroup
	// hasChanges is true from the first revocation.
	hasChanges bool
}

// Recover makes the replica with the newest surviving log the only member of each group that cannot elect a leader
// without the named nodes, and then records the loss, after which repair restores three replicas. It needs
// no controller quorum and can be repeated. Its errors are gRPC statuses. Its invariants:
//
//  1. Nothing changes while a named node answers, directly or through the store, while another node that may hold a
//     newer log is silent, or unless every chosen log contains its partition's state in the bucket and the committed
//     entries of the other surviving logs.
//  2. The lost nodes' disks are revoked before any group is changed, so they never form a second quorum.
//  3. A group that may have lost a commit continues in a new generation, also if it keeps a quorum. Nothing that the
//     lost nodes wrote can then replace its state, and none of their versions is reused.
//  4. After an interruption, a group with the forced membership also has the forced entries.
func (c *Recoverer) Recover(ctx context.Context, request *pb.RecoverRequest) (*pb.RecoverResponse, error) {
	if request.AllowMissingData && !request.FromBucket {
		return nil, grpcstatus.Error(codes.InvalidArgument, "--allow-missing-data requires --from-bucket")
	}
	if request.WithoutStore && (request.FromBucket || len(request.LostNodes) > 0) {
		return nil, grpcstatus.Error(codes.InvalidArgument,
			"--without-store cannot be combined with --from-bucket or lost nodes, which need the object store")
	}
	if len(request.LostNodes) == 0 && !request.FromBucket && !request.WithoutStore {
		return nil, grpcstatus.Error(codes.InvalidArgument,
			"lost_nodes is empty, expected the addresses or IDs of the lost nodes")
	}
	if request.FromBucket && c.Cluster.GetClusterID() != 0 {
		return c.abandonCluster(ctx, request)
	}
	if _, err := c.Cluster.RequireMap(); err != nil {
		return nil, err
	}
	r := &recovery{Recoverer: c, request: request, loss: &controllerpb.LostNodes{}, response: &pb.RecoverResponse{}}
	r.clusterMap, r.observed = c.Cluster.QueryAllNodes(ctx, timeouts.LossProbe)
	r.probedNodeIDs = map[uint64]bool{}
	for _, node := range r.clusterMap.Nodes {
		r.probedNodeIDs[node.Id] = true
	}
	steps := []func(context.Context) error{
		r.probeRecordedNodes, r.resolveLostNodes, r.waitForLostNodes, r.inspectGroups, r.inspectWaitingGroups,
	}
	if request.WithoutStore {
		steps = []func(context.Context) error{r.resumeWithoutStore}
	} else if request.Force {
		steps = append(steps, r.revokeLostNodes, r.extendWaitingGroups, r.announceLoss, r.waitForElections,
			r.forceGroups, r.recordLoss)
	}
	defer func() {
		if r.lossRequest != nil {
			r.lossRequest.Delete(context.WithoutCancel(ctx))
		}
	}()
	if err := runRecoverySteps(ctx, steps...); err != nil {
		return nil, err
	}
	return r.response, nil
}

// runRecoverySteps returns the first error as a gRPC status.
func runRecoverySteps(ctx context.Context, steps ...func(context.Context) error) error {
	for _, step := range steps {
		if err := step(ctx); err != nil {
			if _, isStatus := grpcstatus.FromError(err); !isStatus {
				err = grpcstatus.Errorf(codes.Unavailable, "%v; recover can be repeated", err)
			}
			return err
		}
	}
	return nil
}

// waitForLostNodes needs force, because it writes a request to the bucket.
func (r *recovery) waitForLostNodes(ctx context.Context) error {
	if !r.request.Force {
		return nil
	}
	r.lossRequest = r.Ownership.NewLossRequest(r.lostNodes)
	return r.lossRequest.WaitForAnswer(ctx, len(r.claim.Addresses))
}

func (r *recovery) hasControllerLeader() bool {
	return r.observed.GetLeaderReport(r.clusterMap.GetGroup(clustermap.ControllerID)) != nil
}

func (r *recovery) listAnsweringNodes() []*clustermap.Node {
	return slices.DeleteFunc(slices.Clone(r.clusterMap.Nodes), func(node *clustermap.Node) bool {
		return r.isLost(node.Id) || r.observed.GetNodeReport(node.Id) == nil
	})
}

// inspectGroups sets forcedGroups, and adds the groups that cannot elect a leader to the response.
func (r *recovery) inspectGroups(ctx context.Context) error {
	groups := slices.DeleteFunc(r.collectGroups(), func(group *survivingGroup) bool { return !r.needsForcing(group) })
	recovered, forced := make([]*pb.RecoveredGroup, len(groups)), make([]*forcedGroup, len(groups))
	errs := make([]error, len(groups))
	// The error of the first group does not depend on the timing.
	_ = sched.RunConcurrently(r.Runtime, MaxComparisonCount, len(groups), func(index int) error {
		recovered[index], forced[index], errs[index] = r.chooseSurvivor(ctx, groups[index])
		return errs[index]
	})
	if err := cmp.Or(errs...); err != nil {
		return err
	}
	for _, group := range recovered {
		hasSameName := func(listed *pb.RecoveredGroup) bool { return listed.Name == group.Name }
		r.response.Groups = append(slices.DeleteFunc(r.response.Groups, hasSameName), group)
	}
	r.forcedGroups = slices.DeleteFunc(forced, func(group *forcedGroup) bool { return group == nil })
	return nil
}

func (r *recovery) getFromBucketAdvice() string {
	if r.hasChanges {
		return "use recover --from-bucket"
	}
	return "nothing was changed; use recover --from-bucket"
}

func findReplicaReport(report *controllerpb.NodeReport, group *clustermap.Group) *controllerpb.GroupReport {
	for _, replica := range report.GetGroups() {
		if replica.FirstHash == group.FirstHash {
			return replica
		}
	}
	return nil
}

// compareWithBucket refuses a replica that lacks a split, or a part of the bucket's state.
func (r *recovery) compareWithBucket(
	ctx context.Context, node *clustermap.Node, group *clustermap.Group, replica *controllerpb.GroupReport,
) error {
	if replica.Depth < group.Depth {
		refusal := channel.NewRefusal("%v: it lacks a split", partition.ErrLogBehindBucket)
		return r.describeComparison(node, group, refusal)
	}
	return r.compareLogWithBucket(ctx, node, group)
}

func (r *recovery) compareLogWithBucket(ctx context.Context, node *clustermap.Node, group *clustermap.Group) error {
	if group.FirstHash == clustermap.ControllerID {
		return nil
	}
	request := &channel.Message{ToNodeId: node.Id, Content: &controllerpb.ControlMessage_CompareLog{CompareLog: group}}
	_, err := r.Endpoint.Call(ctx, node.Address, request, timeouts.OperatorRequest)
	return r.describeComparison(node, group, err)
}

// describeComparison adds the replica and the next action to the result of a comparison.
func (r *recovery) describeComparison(node *clustermap.Node, group *clustermap.Group, err error) error {
	switch cause := grpcstatus.Convert(err); cause.Code() {
	case codes.OK:
		return nil
	case codes.FailedPrecondition:
		return channel.NewRefusal("partition %016x on node %s: %s; %s",
			group.FirstHash, node.Address, cause.Message(), r.getFromBucketAdvice())
	default:
		return grpcstatus.Errorf(codes.Unavailable, "compare partition %016x on node %s with the bucket: %s",
			group.FirstHash, node.Address, cause.Message())
	}
}
