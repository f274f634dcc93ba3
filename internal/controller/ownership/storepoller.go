package ownership

import (
	"context"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

const (
	// maxPollingNodeCount bounds the polls per timeouts.StorePollInterval of a cluster without a controller leader.
	maxPollingNodeCount = 50
)

// storePoller makes a running cluster visible through its store. It writes only after a change.
type storePoller struct {
	monitor             *Monitor
	answeredRequesterID uint64
	storedClaim         *clusterRecord
}

// RunStorePoller polls on the controller leader, and on the nodes that have no contact with one.
func (m *Monitor) RunStorePoller(ctx context.Context) error {
	poller, runtime := &storePoller{monitor: m}, m.runtime
	for round := m.options.NodeID; sched.Sleep(ctx, runtime, timeouts.StorePollInterval) == nil; round++ {
		roundsPerPoll := m.getRoundsPerPoll()
		isDue := m.options.IsControllerLeader() || !m.options.HasControllerContact() && round%roundsPerPoll == 0
		if !isDue || m.options.GetClusterID() == 0 {
			continue
		}
		if err := sched.RunWithTimeout(ctx, runtime, timeouts.OwnershipRead, poller.pollStore); err != nil {
			m.logger.Debug("cannot poll the owner of the store", "error", err)
		}
	}
	return ctx.Err()
}

func (m *Monitor) getRoundsPerPoll() uint64 {
	return uint64(1 + len(m.options.GetMap().Nodes)/maxPollingNodeCount)
}

func (p *storePoller) pollStore(ctx context.Context) error {
	guard := p.monitor.guard
	err := guard.verifyMarker(ctx)
	owner := guard.owner.Load()
	if owner == nil {
		return err
	}
	record := newClusterRecord(*owner, p.monitor.options.GetMap().Nodes)
	if err := errors.Join(err, p.answerTakeoverRequest(ctx, record)); err != nil {
		return err
	}
	if !p.monitor.options.IsControllerLeader() || proto.Equal(record, p.storedClaim) {
		return nil
	}
	if err = writeClaim(ctx, guard, record); err == nil {
		p.storedClaim = record
	}
	return err
}

// findRunningNodes returns those of nodeIDs for which this node answers. The controller leader also answers for the
// nodes that it reaches, because they do not poll.
func (p *storePoller) findRunningNodes(ctx context.Context, nodeIDs []uint64) (runningIDs []uint64) {
	options := &p.monitor.options
	if slices.Contains(nodeIDs, options.NodeID) {
		return []uint64{options.NodeID}
	}
	nodes := slices.DeleteFunc(slices.Clone(options.GetMap().Nodes), func(node *clustermap.Node) bool {
		return !options.IsControllerLeader() || !slices.Contains(nodeIDs, node.Id)
	})
	for index, report := range p.monitor.endpoint.ProbeNodes(ctx, nodes, timeouts.ControlResendInterval) {
		if report != nil {
			runningIDs = append(runningIDs, nodes[index].Id)
		}
	}
	return runningIDs
}

// answerTakeoverRequest bypasses the guard, because an emptied bucket needs the answer most.
func (p *storePoller) answerTakeoverRequest(ctx context.Context, record *clusterRecord) error {
	store := p.monitor.store
	request, err := readClusterRecord(ctx, store, takeoverRequestKey)
	if request == nil || request.ClusterId == record.ClusterId || request.ClusterId == p.answeredRequesterID {
		return err
	}
	if len(request.LostNodeIds) > 0 {
		record = record.CloneVT()
		if record.LostNodeIds = p.findRunningNodes(ctx, request.LostNodeIds); len(record.LostNodeIds) == 0 {
			return nil
		}
	}
	p.monitor.logger.Warn("qcommit init, recover or a node at a new address asks whether this cluster runs",
		"nodes", request.Addresses)
	if err = store.Put(ctx, getAnswerKey(request.ClusterId), clustermap.EncodeRecord(record)); err == nil {
		p.answeredRequesterID = request.ClusterId
	}
	return err
}
