package channel

import (
	"context"
	"errors"
	"fmt"
	"time"

	grpcstatus "google.golang.org/grpc/status"

	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/platform/sched"
)

const (
	// MaxSeedProbeCount bounds the seeds that a node probes in one round.
	MaxSeedProbeCount = 3
	// MaxCallConcurrency bounds the nodes that init contacts at a time.
	MaxCallConcurrency = 128
)

// NewProbe returns a probe for the node with nodeID, or for any node if that is 0.
func NewProbe(nodeID uint64, storeKey string) *Message {
	return &Message{
		ToNodeId: nodeID, Content: &controllerpb.ControlMessage_Probe{
			Probe: &controllerpb.ProbeRequest{StoreKey: storeKey},
		},
	}
}

// NewJoinRequest returns a message that asks the node with nodeID, or any node if that is 0, to join clusterID.
func NewJoinRequest(nodeID, clusterID uint64) *Message {
	return &Message{
		ToNodeId: nodeID,
		Content: &controllerpb.ControlMessage_JoinRequest{
			JoinRequest: &controllerpb.JoinRequest{ClusterId: clusterID},
		},
	}
}

// ProbeNodes returns the report of each node, or nil for one that is silent.
func (e *Endpoint) ProbeNodes(
	ctx context.Context, nodes []*clustermap.Node, timeout time.Duration,
) []*controllerpb.NodeReport {
	reports := make([]*controllerpb.NodeReport, len(nodes))
	_ = sched.RunConcurrently(e.options.Runtime, 0, len(nodes), func(index int) error {
		response, _ := e.Call(ctx, nodes[index].Address, NewProbe(nodes[index].Id, ""), timeout) // Silence is a result.
		reports[index] = response.GetReport()
		return nil
	})
	return reports
}

// CallNode is Call for a request that a report answers. It refuses an outdated release, and its errors name the node.
func (e *Endpoint) CallNode(
	ctx context.Context, address string, request *Message, timeout time.Duration,
) (*Message, error) {
	response, err := e.Call(ctx, address, request, timeout)
	switch {
	case errors.Is(err, sched.ErrTimeout):
		return nil, fmt.Errorf("node %s did not answer node %s within %s", address, e.options.Address, timeout)
	case err != nil:
		return nil, grpcstatus.Errorf(grpcstatus.Code(err), "node %s: %s", address, grpcstatus.Convert(err).Message())
	case response.GetReport().GetNode().GetId() == 0:
		return nil, fmt.Errorf("node %s answered without its ID", address)
	}
	if err := e.AdmitSender(response); err != nil {
		return nil, NewRefusal("%v", err)
	}
	return response, nil
}
