package controller

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/qcommit/qcommit/internal/controller/channel"
	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/controller/placement"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	maxPendingRequestCount = 256
)

// pendingRequest is an operator's request whose effect is not in the committed map yet.
type pendingRequest struct {
	*message
	expiration time.Duration
}

func newNotLeaderResponse(address string) *message {
	return channel.NewErrorResponse(codes.Unavailable, "node %s does not lead the controller", address)
}

func (a *Agent) handleLeaderRequest(request *message) {
	l, now := a.leader, a.options.Runtime.Elapsed()
	switch {
	case l == nil:
		a.endpoint.Respond(request, newNotLeaderResponse(a.options.Address))
	case request.GetGetSettings() != nil:
		l.serveSettings(request)
	case request.GetGetStatus() != nil:
		l.respondWithStatus(request, l.serveStatus(now))
	case len(l.requests) < maxPendingRequestCount:
		l.requests = slices.DeleteFunc(l.requests, func(other pendingRequest) bool {
			return other.RequestId == request.RequestId
		})
		l.requests = append(l.requests, pendingRequest{
			message: request, expiration: now + timeouts.ControlRequestLifetime,
		})
	}
}

// serveRequests answers the requests that the committed map satisfies, and edits draft for the others.
func (l *leader) serveRequests(draft *clustermap.Draft, now time.Duration) {
	l.requests = slices.DeleteFunc(l.requests, func(request pendingRequest) bool {
		var response *message
		switch content := request.Content.(type) {
		case *controllerpb.ControlMessage_Decommission:
			response = l.serveDecommission(draft, content.Decommission)
		case *controllerpb.ControlMessage_ChangeSettings:
			response = l.serveSettingsChange(draft, content.ChangeSettings)
		case *controllerpb.ControlMessage_Split:
			response = l.serveSplit(draft, content.Split)
		case *controllerpb.ControlMessage_RecordLoss:
			response = l.serveLoss(draft, content.RecordLoss)
		case *controllerpb.ControlMessage_FinalizeUpgrade:
			response = l.serveFinalization(draft, content.FinalizeUpgrade)
		default:
			response = channel.NewErrorResponse(codes.Unimplemented, "node %s does not support this request", l.address)
		}
		if response != nil {
			l.endpoint.Respond(request.message, response)
		}
		return response != nil || now > request.expiration
	})
}

func (l *leader) serveStatus(now time.Duration) *message {
	status := l.status.buildStatus(l.status.newStatusInput(l.observations.correctMap(l.clusterMap), l.observations))
	if !status.IsHealthy && now-l.startTime < l.agent.getUnreachableTimeout() {
		return channel.NewErrorResponse(codes.Unavailable, "the controller leader has no report from some nodes yet")
	}
	return &message{Content: &controllerpb.ControlMessage_ClusterStatus{ClusterStatus: status}}
}

func (l *leader) serveDecommission(draft *clustermap.Draft, request *pb.DecommissionRequest) *message {
	addressOrID := request.GetNode()
	node := l.clusterMap.FindNode(addressOrID)
	if node == nil {
		return channel.NewErrorResponse(codes.NotFound,
			"no node has the address or ID %q; qcommit status lists the nodes", addressOrID)
	}
	if err := l.checkDecommissionTarget(node, request); err != nil {
		return channel.NewErrorResponse(codes.FailedPrecondition, "%v", err)
	}
	if node.HasUnerasedDisk && request.IsDiskDestroyed {
		forgetDisk(draft, draft.GetNode(node.Id))
		return nil
	}
	if !clustermap.OccupiesAddress(node) || node.State == controllerpb.NodeState_DECOMMISSIONING {
		progress := &pb.DecommissionResponse{
			NodeId: clustermap.FormatID(node.Id), Address: node.Address, HasUnerasedDisk: node.HasUnerasedDisk,
			RemainingReplicaCount: uint32(l.clusterMap.CountReplicas()[node.Id]), IsComplete: clustermap.HasLeft(node),
		}
		content := &controllerpb.ControlMessage_DecommissionProgress{DecommissionProgress: progress}
		return &message{Content: content}
	}
	remainingCount := 0
	for _, other := range draft.Nodes {
		if other.Id != node.Id && other.State == controllerpb.NodeState_ACTIVE &&
			l.observations.reports[other.Id] != nil {
			remainingCount++
		}
	}
	if remainingCount >= placement.ReplicaCount {
		if current := draft.GetNode(node.Id); clustermap.OccupiesAddress(current) {
			draft.EditNode(current).State = controllerpb.NodeState_DECOMMISSIONING
		}
	} else if l.lastStep-l.startTime > l.agent.getUnreachableTimeout() {
		return channel.NewErrorResponse(codes.FailedPrecondition,
			"decommissioning %s would leave %d live nodes, and a cluster needs %d; add a node first",
			node.Address, remainingCount, placement.ReplicaCount)
	}
	return nil
}

// checkDecommissionTarget returns an error if node may not be the machine that the operator means.
func (l *leader) checkDecommissionTarget(node *clustermap.Node, request *pb.DecommissionRequest) error {
	isPredecessor := func(other *clustermap.Node) bool { return other != node && other.Address == request.Node }
	switch occupants := l.clusterMap.ListOccupants(node.Address); {
	case request.Node == node.Address && len(occupants) > 1:
		return fmt.Errorf("nodes %016x and %016x both have the address %s; name one by its ID from qcommit status",
			occupants[0].Id, occupants[1].Id, node.Address)
	case request.IsDiskDestroyed && node.State == controllerpb.NodeState_ACTIVE &&
		l.observations.reports[node.Id] != nil:
		return fmt.Errorf("node %016x at %s is running, so its disk is not destroyed", node.Id, node.Address)
	case request.IsDiskDestroyed && node.State == controllerpb.NodeState_ACTIVE &&
		slices.ContainsFunc(l.clusterMap.Nodes, isPredecessor):
		return fmt.Errorf("%s has also been the address of an earlier node; name node %016x by its ID if its disk "+
			"is destroyed", node.Address, node.Id)
	case !request.IsDiskDestroyed && !clustermap.OccupiesAddress(node) && len(occupants) > 0 &&
		node.State != controllerpb.NodeState_DECOMMISSIONED:
		return fmt.Errorf("node %016x has replaced node %016x at %s, so that machine cannot be stopped; "+
			"to remove it, run qcommit decommission %[3]s", occupants[0].Id, node.Id, node.Address)
	}
	return nil
}

// serveSplit answers once the partition is deeper than requested, so a repetition splits nothing more.
func (l *leader) serveSplit(draft *clustermap.Draft, requested *clustermap.Group) *message {
	committed, current := l.clusterMap.GetGroup(requested.GetFirstHash()), draft.GetGroup(requested.GetFirstHash())
	switch {
	case committed == nil:
	case committed.Depth > requested.Depth:
		return &message{}
	case !clustermap.IsSplittable(committed):
		return channel.NewErrorResponse(codes.FailedPrecondition, "partition %016x-%016x is too narrow to split",
			committed.FirstHash, committed.LastHash)
	case current.Depth == requested.Depth && !current.IsSplitRequested:
		draft.EditGroup(current).IsSplitRequested = true
	}
	return nil
}

// serveLoss marks the nodes as lost. It also starts a new epoch, because a forced controller may
// have lost versions that the nodes have seen.
func (l *leader) serveLoss(draft *clustermap.Draft, loss *controllerpb.LostNodes) *message {
	isRecorded := l.clusterMap.Epoch > loss.GetMapEpoch()
	if !isRecorded {
		draft.Epoch, draft.IsChanged = max(draft.Epoch, loss.GetMapEpoch()+1), true
	}
	for _, id := range loss.GetNodeIds() {
		if node := l.clusterMap.GetNode(id); node == nil || !clustermap.IsExcluded(node) {
			isRecorded = false
			node = draft.GetNode(id)
			if node == nil {
				node = &clustermap.Node{Id: id}
			}
			draft.EditNode(node).State = controllerpb.NodeState_LOST
		}
	}
	if !isRecorded {
		return nil
	}
	return &message{}
}
