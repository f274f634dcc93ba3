package bootstrap

import (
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
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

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
	// forcedGroups is the result of the last inspection.
	forcedGroups []*forcedGroup
	// hasChanges is true from the first revocation.
	hasChanges bool
}

// Recover makes the replica with the newest surviving log the only member of each group that cannot elect a leader
// without the named nodes, and then records the loss, after which repair restores three replicas. It needs
// no controller quorum and can be repeated. Its errors are gRPC statuses. Its invariants:
//
//  1. Nothing changes while a named node answers, directly or through the store, or unless every chosen log
//     contains its partition's published state and the committed entries of the other surviving logs.
//  2. The lost nodes' disks are revoked before any group is forced, so they never form a second quorum.
//  3. A forced partition continues in a new generation, so nothing that the lost nodes wrote can replace its state.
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
		r.checkMapHasAllNodes, r.resolveLostNodes, r.checkLostNodes, r.inspectGroups, r.listWaitingGroups,
	}
	if request.WithoutStore {
		steps = []func(context.Context) error{r.resumeWithoutStore}
	} else if request.Force {
		steps = append(steps, r.revokeLostNodes, r.waitForElections, r.forceGroups, r.recordLoss)
	}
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

// checkMapHasAllNodes asks the recorded addresses at which no known node answers. This node may have been
// stopped while others joined and received replicas, and only a controller leader would update its map.
func (r *recovery) checkMapHasAllNodes(ctx context.Context) error {
	if r.hasControllerLeader() {
		return ctx.Err()
	}
	addresses, err := r.Guard.ReadOwnerAddresses(ctx, r.Cluster.GetClusterID())
	if err != nil {
		return err
	}
	answering := r.listAnsweringNodes()
	addresses = slices.DeleteFunc(addresses, func(address string) bool {
		return slices.ContainsFunc(answering, func(node *clustermap.Node) bool { return node.Address == address })
	})
	for _, response := range r.probeAddresses(ctx, addresses, timeouts.ControllerCall) {
		report := response.GetReport()
		isUnknown := response.GetClusterId() != 0 && r.Cluster.GetMap().GetNode(report.GetNode().GetId()) == nil
		if isUnknown && len(report.GetGroups()) > 0 {
			return channel.NewRefusal("node %s holds replicas but is not in the cluster map of node %s, and nothing "+
				"was changed; repeat the command with --endpoints %[1]s, or stop that node if it was removed",
				report.Node.Address, r.Address)
		}
	}
	return ctx.Err()
}

// checkLostNodes needs force, because it writes a request to the bucket.
func (r *recovery) checkLostNodes(ctx context.Context) error {
	if !r.request.Force {
		return nil
	}
	return r.Ownership.CheckNodesAreStopped(ctx, r.loss.NodeIds)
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
	r.forcedGroups = nil
	for _, group := range r.collectGroups() {
		if !r.hasLostQuorum(group) && !r.waitsForLostVoter(group) {
			continue
		}
		recovered, forced, err := r.chooseSurvivor(ctx, group)
		if err != nil {
			return err
		}
		hasSameName := func(listed *pb.RecoveredGroup) bool { return listed.Name == recovered.Name }
		r.response.Groups = append(slices.DeleteFunc(r.response.Groups, hasSameName), recovered)
		if forced != nil {
			r.forcedGroups = append(r.forcedGroups, forced)
		}
	}
	return nil
}

func (r *recovery) getFromBucketAdvice() string {
	if r.hasChanges {
		return "use recover --from-bucket"
	}
	return "nothing was changed; use recover --from-bucket"
}

// resolveLostNodes finds the named nodes. An address means every silent node that has had it, so
// an empty node may already run there.
func (r *recovery) resolveLostNodes(context.Context) error {
	for _, name := range r.request.LostNodes {
		isKnown, isResolved := false, false
		for _, node := range r.clusterMap.Nodes {
			if node.Address != name && clustermap.FormatID(node.Id) != name || clustermap.HasLeft(node) {
				continue
			}
			isKnown = true
			if r.observed.GetNodeReport(node.Id) != nil {
				continue
			}
			isResolved = true
			if !slices.Contains(r.loss.NodeIds, node.Id) {
				r.loss.NodeIds = append(r.loss.NodeIds, node.Id)
				r.response.LostNodeIds = append(r.response.LostNodeIds, clustermap.FormatID(node.Id))
			}
		}
		switch {
		case !isKnown:
			return grpcstatus.Errorf(codes.NotFound,
				"no node of the cluster has the address or ID %q; qcommit status lists the nodes", name)
		case !isResolved:
			return grpcstatus.Errorf(codes.FailedPrecondition,
				"node %s answers, so it is not lost; nothing was changed", name)
		}
	}
	for _, node := range r.clusterMap.Nodes {
		r.loss.MapEpoch = max(r.loss.MapEpoch, r.observed.GetNodeReport(node.Id).GetMapEpoch())
	}
	return nil
}

func findReplicaReport(report *controllerpb.NodeReport, group *clustermap.Group) *controllerpb.GroupReport {
	for _, replica := range report.GetGroups() {
		if replica.FirstHash == group.FirstHash {
			return replica
		}
	}
	return nil
}

// compareWithBucket refuses a replica that lacks a split or a published manifest.
func (r *recovery) compareWithBucket(
	ctx context.Context, node *clustermap.Node, group *clustermap.Group, replica *controllerpb.GroupReport,
) error {
	if group.FirstHash == clustermap.ControllerID {
		return nil
	}
	err := channel.NewRefusal("%v: it lacks a split", partition.ErrLogBehindBucket)
	if replica.Depth >= group.Depth {
		request := &channel.Message{
			ToNodeId: node.Id, Content: &controllerpb.ControlMessage_CompareLog{CompareLog: group},
		}
		_, err = r.Endpoint.Call(ctx, node.Address, request, timeouts.OperatorRequest)
	}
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
