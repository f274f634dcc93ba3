package controller

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/qcommit/qcommit/internal/api/clusterformat"
	"github.com/qcommit/qcommit/internal/api/clustersettings"
	"github.com/qcommit/qcommit/internal/controller/bootstrap"
	"github.com/qcommit/qcommit/internal/controller/channel"
	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/controller/ownership"
	"github.com/qcommit/qcommit/internal/controller/status"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// GetSettledStatus is the status for operators. The reports show no leader for a moment after an init and
// after each planned change of a leader, so it repeats GetStatus until they have caught up.
func (a *Agent) GetSettledStatus(ctx context.Context) (*pb.ClusterStatus, error) {
	runtime := a.options.Runtime
	deadline := runtime.Elapsed() + 2*timeouts.ControllerCall
	for {
		result, err := a.GetStatus(ctx)
		if err != nil || !status.IsSettling(result) || runtime.Elapsed() >= deadline {
			return result, err
		}
		if err := sched.Sleep(ctx, runtime, timeouts.AgentPollInterval); err != nil {
			return nil, err
		}
	}
}

// GetStatus asks the controller leader. Without an answer it asks every node in its own map.
func (a *Agent) GetStatus(ctx context.Context) (*pb.ClusterStatus, error) {
	return a.status.collectStatus(ctx)
}

// statusCollector builds the cluster's status from the best source that answers. It is safe for concurrent use.
type statusCollector struct {
	runtime           sched.Runtime
	address, version  string
	flushInterval     time.Duration
	settings          *clustersettings.Current
	formats           *clusterformat.Gate
	guard             *ownership.Guard
	joiner            *bootstrap.Joiner
	endpoint          *channel.Endpoint
	views             *viewStore
	getClusterID      func() uint64
	refusesConnection func(ctx context.Context, address string) bool
	agent             interface {
		agentIntervals
		HasMap() bool
		describeNode() *clustermap.Node
		queryAllNodes(ctx context.Context, timeout time.Duration) (*clustermap.Map, *observations)
	}
}

func (c *statusCollector) collectStatus(ctx context.Context) (*pb.ClusterStatus, error) {
	if c.getClusterID() == 0 {
		return status.BuildNodeStatus(c.agent.describeNode(), c.version, &pb.Problem{
			Code: "not_initialized", Message: "Node " + c.address + " does not belong to a cluster.",
			Action: c.joiner.GetInitializationAction(),
		}), nil
	}
	knownAddress := c.views.view.Load().controllerAddress
	if result := c.requestStatus(ctx, knownAddress); result != nil {
		return result, nil
	}
	if !c.agent.HasMap() {
		return status.BuildNodeStatus(c.agent.describeNode(), c.version, &pb.Problem{
			Code: "no_cluster_map", Message: "Node " + c.address + " has not received the cluster map.",
			Action: "Ask another node, and check that this one reaches its --join seeds.",
		}), nil
	}
	clusterMap, observed := c.agent.queryAllNodes(ctx, timeouts.ControllerCall)
	leaderID := observed.GetLeaderReport(clusterMap.GetGroup(GroupID)).GetLeaderNodeId()
	if address := clusterMap.GetNode(leaderID).GetAddress(); address != knownAddress {
		if result := c.requestStatus(ctx, address); result != nil {
			return result, nil
		}
	}
	observed.trackReplicaLag(clusterMap, c.runtime.Elapsed(), getLagTimeout(c.agent))
	input := c.newStatusInput(clusterMap, observed)
	if c.isIsolated(ctx, clusterMap, observed) {
		input.IsolatedNode = c.agent.describeNode()
	}
	result := c.buildStatus(input)
	if result.Total.OldestPendingErasureAgeMs == 0 && observed.hasNewerMap(clusterMap) {
		result.Total.OldestPendingErasureAgeMs = 1 // Only that map may record an erasure that waits for this node.
	}
	return result, ctx.Err()
}

// requestStatus returns nil unless the controller's leader is at address, answers and reaches most nodes. Two of
// its three replicas can be isolated together with this node.
func (c *statusCollector) requestStatus(ctx context.Context, address string) *pb.ClusterStatus {
	if address == "" {
		return nil
	}
	request := &message{Content: &controllerpb.ControlMessage_GetStatus{GetStatus: &pb.GetStatusRequest{}}}
	response, _ := c.endpoint.Call(ctx, address, request, timeouts.ControllerCall) // Silence is a result.
	result, unreachableCount := response.GetClusterStatus(), 0
	for _, node := range result.GetNodes() {
		if node.State == status.NodeUnreachable {
			unreachableCount++
		}
	}
	if unreachableCount > len(result.GetNodes())/2 {
		return nil
	}
	return result
}

func (c *statusCollector) buildStatus(input status.Input) *pb.ClusterStatus {
	return c.addOwnershipProblem(status.BuildStatus(input))
}

func (c *statusCollector) newStatusInput(clusterMap *clustermap.Map, observed *observations) status.Input {
	return status.Input{
		ClusterID: c.getClusterID(), Map: clusterMap, Observations: observed,
		Now:           observed.getClusterTime(c.runtime.Now(), c.agent.getUnreachableTimeout()),
		FlushInterval: c.flushInterval, EraseDeadline: c.settings.Get().EraseDeadline,
		Settings: c.settings.GetRecord(), LaggingReplicas: observed.laggingReplicas,
		OverdueNodes: observed.overdueNodes, RefusedPeers: c.formats.ListRefusals(),
	}
}

// isIsolated reports whether the state of most nodes is unknown, so that they may be serving without this
// one. A silent node is known to be stopped only if its host refuses the connection.
func (c *statusCollector) isIsolated(ctx context.Context, clusterMap *clustermap.Map, observed *observations) bool {
	nodes := slices.DeleteFunc(slices.Clone(clusterMap.Nodes), func(node *clustermap.Node) bool {
		return !clustermap.OccupiesAddress(node) || node.State == controllerpb.NodeState_DEAD
	})
	var unknownCount atomic.Int64
	_ = sched.RunConcurrently(c.runtime, 0, len(nodes), func(index int) error {
		if observed.GetNodeReport(nodes[index].Id) == nil && !c.refusesConnection(ctx, nodes[index].Address) {
			unknownCount.Add(1)
		}
		return nil
	})
	return int(unknownCount.Load()) > len(nodes)/2
}

func (a *Agent) describeProcess() *controllerpb.ProcessReport {
	if a.options.DescribeProcess == nil {
		return nil
	}
	return a.options.DescribeProcess()
}

// addOwnershipProblem reports a store that has lost its content or its bucket while the cluster runs.
func (c *statusCollector) addOwnershipProblem(status *pb.ClusterStatus) *pb.ClusterStatus {
	if refusal := c.guard.GetRefusal(); refusal != nil {
		status.IsHealthy = false
		status.Problems = slices.Insert(status.Problems, 0, &pb.Problem{
			Code: "wrong_store", Message: fmt.Sprintf("Nothing is flushed, because %v.", refusal),
			Action: "Put the bucket's content back. Commits continue until the buffer is full.",
		})
	}
	return status
}
