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
	// maxPollingNodeCount bounds the polls of a cluster per timeouts.StorePollInterval.
	maxPollingNodeCount = 50
	// roundsPerClaimCheck is the number of polls after which the leader reads its claim, which a late PUT can replace.
	roundsPerClaimCheck = 30
)

// storePoller makes a running cluster visible through its store. It writes only after a change.
type storePoller struct {
	monitor             *Monitor
	answeredRequesterID uint64
	storedClaim         *clusterRecord
}

// RunStorePoller polls on every node, because no node can rely on the controller leader's link to the store.
func (m *Monitor) RunStorePoller(ctx context.Context) error {
	poller, runtime := &storePoller{monitor: m}, m.runtime
	for round := m.options.NodeID; sched.Sleep(ctx, runtime, timeouts.StorePollInterval) == nil; round++ {
		if round%roundsPerClaimCheck == 0 {
			poller.storedClaim = nil
		}
		roundsPerPoll := getRoundsPerPoll(len(listAddresses(m.options.GetMap().Nodes)))
		isDue := m.options.IsControllerLeader() || round%roundsPerPoll == 0
		if !isDue || m.options.GetClusterID() == 0 {
			continue
		}
		if err := poller.pollStore(ctx); err != nil {
			m.logger.Debug("cannot poll the owner of the store", "error", err)
		}
	}
	return ctx.Err()
}

func getRoundsPerPoll(nodeCount int) uint64 { return uint64(1 + nodeCount/maxPollingNodeCount) }

// runStoreCall gives each step of a poll its own timeout, so that a slow store only delays an answer.
func (p *storePoller) runStoreCall(ctx context.Context, call func(context.Context) error) error {
	return sched.RunWithTimeout(ctx, p.monitor.runtime, timeouts.OwnershipRead, call)
}

// pollStore reads the request without the guard, because an emptied bucket needs the answer most.
func (p *storePoller) pollStore(ctx context.Context) error {
	guard, options := p.monitor.guard, &p.monitor.options
	var request *clusterRecord
	err := p.runStoreCall(ctx, func(ctx context.Context) (err error) {
		request, err = readClusterRecord(ctx, p.monitor.store, takeoverRequestKey)
		return err
	})
	if guard.IsStoreConfirmed() && request == nil && options.HasControllerContact() && !options.IsControllerLeader() {
		return err // The leader reads the marker, and notifies this node of a change.
	}
	err = errors.Join(err, p.runStoreCall(ctx, guard.verifyMarker))
	owner := guard.owner.Load()
	if owner != nil && request != nil {
		err = errors.Join(err, p.answerRequest(ctx, request, newClusterRecord(*owner, options.GetMap().Nodes)))
	}
	if err != nil || owner == nil || !options.IsControllerLeader() {
		return err
	}
	return p.updateClaim(ctx, newClaim(*owner, options.GetMap().Nodes))
}

func (p *storePoller) updateClaim(ctx context.Context, record *clusterRecord) error {
	if proto.Equal(record, p.storedClaim) {
		return nil
	}
	err := sched.RunWithTimeout(ctx, p.monitor.runtime, 2*timeouts.OwnershipRead, func(ctx context.Context) error {
		return writeClaim(ctx, p.monitor.guard, record)
	})
	if err == nil {
		p.storedClaim = record
	}
	return err
}

// findRunningNodes returns those of nodeIDs for which this node answers. The controller leader also answers for the
// nodes that it reaches, because they may be unable to read the store.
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

// answerRequest stores record, unless request concerns only other nodes or has this node's answer.
func (p *storePoller) answerRequest(ctx context.Context, request, record *clusterRecord) error {
	if request.ClusterId == record.ClusterId || request.ClusterId == p.answeredRequesterID {
		return nil
	}
	if len(request.LostNodeIds) > 0 {
		if record.LostNodeIds = p.findRunningNodes(ctx, request.LostNodeIds); len(record.LostNodeIds) == 0 {
			return nil
		}
	}
	p.monitor.logger.Warn("qcommit init, recover or a node at a new address asks whether this cluster runs",
		"nodes", request.Addresses)
	err := p.runStoreCall(ctx, func(ctx context.Context) error {
		return p.monitor.store.Put(ctx, getAnswerKey(request.ClusterId), clustermap.EncodeRecord(record))
	})
	if err == nil {
		p.answeredRequesterID = request.ClusterId
	}
	return err
}
