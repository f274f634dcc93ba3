package bootstrap

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/qcommit/qcommit/internal/controller/channel"
	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/partition"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/replication"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// lossProbeTimeout is how long a node that is declared lost gets to answer.
const lossProbeTimeout = 3 * time.Second

const fromBucketAdvice = "nothing was changed; use recover --from-bucket"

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
	// CallLeader repeats an idempotent request to the controller leader.
	CallLeader(ctx context.Context, request *channel.Message, timeout time.Duration) (*channel.Message, error)
}

// Recoverer serves qcommit recover.
type Recoverer struct {
	LocalNode
	Cluster Cluster
}

// recovery is one call of Recover.
type recovery struct {
	clusterMap *clustermap.Map
	observed   clustermap.Observations
	endpoint   *channel.Endpoint
	loss       *controllerpb.LostNodes
	response   *pb.RecoverResponse
	// survivors lists the nodes that must force a membership.
	survivors []*clustermap.Node
}

// Recover makes the surviving replica the only voter of each group that has lost its quorum with
// the named nodes, and then records the loss, after which repair restores three replicas. It needs
// no controller quorum and can be repeated. Its errors are gRPC statuses. Its invariants:
//
//  1. Nothing changes unless every survivor's log contains its partition's published state.
//  2. The lost nodes' disks are revoked before any group is forced, so they never form a second quorum.
//  3. After an interruption, each group has either its old membership and log, or the forced ones.
func (c *Recoverer) Recover(ctx context.Context, request *pb.RecoverRequest) (*pb.RecoverResponse, error) {
	if request.AllowMissingData && !request.FromBucket {
		return nil, grpcstatus.Error(codes.InvalidArgument, "--allow-missing-data requires --from-bucket")
	}
	if len(request.LostNodes) == 0 && !request.FromBucket {
		return nil, grpcstatus.Error(codes.InvalidArgument,
			"lost_nodes is empty, expected the addresses or IDs of the lost nodes")
	}
	if request.FromBucket && c.Cluster.GetClusterID() != 0 {
		return c.abandonCluster(ctx, request)
	}
	if _, err := c.Cluster.RequireMap(); err != nil {
		return nil, err
	}
	r := &recovery{endpoint: c.Endpoint, loss: &controllerpb.LostNodes{}, response: &pb.RecoverResponse{}}
	r.clusterMap, r.observed = c.Cluster.QueryAllNodes(ctx, lossProbeTimeout)
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if err := r.resolveLostNodes(request.LostNodes); err != nil {
		return nil, err
	}
	for _, group := range r.clusterMap.Groups {
		if err := r.inspectGroup(ctx, group); err != nil {
			return nil, err
		}
	}
	if !request.Force {
		return r.response, nil
	}
	for _, id := range r.loss.NodeIds {
		if err := replication.RevokeWitness(ctx, c.Guard, id); err != nil {
			return nil, grpcstatus.Errorf(codes.Unavailable,
				"revoke the disk of node %016x: %v; recover can be repeated", id, err)
		}
	}
	for _, node := range r.survivors {
		loss := r.loss.CloneVT()
		for _, report := range r.observed.GetNodeReport(node.Id).Groups {
			if group := r.clusterMap.GetGroup(report.FirstHash); group != nil {
				loss.Groups = append(loss.Groups, group)
			}
		}
		force := &channel.Message{
			ToNodeId: node.Id, Content: &controllerpb.ControlMessage_ForceMembership{ForceMembership: loss},
		}
		if _, err := c.Endpoint.Call(ctx, node.Address, force, timeouts.OperatorRequest); err != nil {
			return nil, grpcstatus.Errorf(codes.Unavailable,
				"force the memberships on node %s: %v; recover can be repeated", node.Address, err)
		}
	}
	if _, err := c.Cluster.CallLeader(ctx, &channel.Message{
		Content: &controllerpb.ControlMessage_RecordLoss{RecordLoss: r.loss},
	}, timeouts.OperatorRequest); err != nil {
		return nil, err
	}
	return r.response, nil
}

// resolveLostNodes finds the named nodes. An address means every silent node that has had it, so
// an empty node may already run there.
func (r *recovery) resolveLostNodes(names []string) error {
	for _, name := range names {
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

// inspectGroup adds the group to the response if the lost nodes leave it without a quorum. It
// chooses the survivor as replication.Host.ForceMembership does.
func (r *recovery) inspectGroup(ctx context.Context, group *clustermap.Group) error {
	voters := clustermap.GetVoterNodeIDs(group.Membership)
	survivors := slices.DeleteFunc(slices.Clone(voters), func(id uint64) bool {
		return slices.Contains(r.loss.NodeIds, id)
	})
	if len(survivors) > len(voters)/2 {
		return nil
	}
	recovered := &pb.RecoveredGroup{Name: clustermap.FormatGroupID(group.FirstHash)}
	r.response.Groups = append(r.response.Groups, recovered)
	if len(survivors) == 0 {
		return nil
	}
	node, report := r.clusterMap.GetNode(survivors[0]), r.observed.GetNodeReport(survivors[0])
	if report == nil {
		return grpcstatus.Errorf(codes.FailedPrecondition,
			"node %016x at %q holds the surviving replica of group %s and does not answer; start it, "+
				"or name it as lost",
			survivors[0], node.GetAddress(), recovered.Name)
	}
	replica := findReplicaReport(report, group)
	if replica == nil {
		return channel.NewRefusal("node %s has no replica of group %s; %s",
			node.Address, recovered.Name, fromBucketAdvice)
	}
	if err := r.compareWithBucket(ctx, node, group, replica); err != nil {
		return err
	}
	recovered.SurvivorAddress, recovered.LastIndex = node.Address, replica.LastIndex
	if !slices.Contains(r.survivors, node) {
		r.survivors = append(r.survivors, node)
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
		_, err = r.endpoint.Call(ctx, node.Address, request, timeouts.OperatorRequest)
	}
	switch cause := grpcstatus.Convert(err); cause.Code() {
	case codes.OK:
		return nil
	case codes.FailedPrecondition:
		return channel.NewRefusal("partition %016x on node %s: %s; %s",
			group.FirstHash, node.Address, cause.Message(), fromBucketAdvice)
	default:
		return grpcstatus.Errorf(codes.Unavailable, "compare partition %016x on node %s with the bucket: %s",
			group.FirstHash, node.Address, cause.Message())
	}
}
