package ownership

import (
	"context"
	"errors"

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
		roundsPerPoll := uint64(1 + len(m.options.GetMap().Nodes)/maxPollingNodeCount)
		isDue := m.options.IsControllerLeader() || !m.options.HasControllerContact() && round%roundsPerPoll == 0
		if !isDue || m.options.GetClusterID() == 0 {
			continue
		}
		if err := sched.RunWithTimeout(ctx, runtime, ownershipTimeout, poller.pollStore); err != nil {
			m.logger.Debug("cannot poll the owner of the store", "error", err)
		}
	}
	return ctx.Err()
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

// answerTakeoverRequest bypasses the guard, because an emptied bucket needs the answer most.
func (p *storePoller) answerTakeoverRequest(ctx context.Context, record *clusterRecord) error {
	store := p.monitor.store
	request, err := readClusterRecord(ctx, store, takeoverRequestKey)
	if request == nil || request.ClusterId == record.ClusterId || request.ClusterId == p.answeredRequesterID {
		return err
	}
	p.monitor.logger.Warn("qcommit init or a node at a new address asks whether this cluster runs",
		"nodes", request.Addresses)
	if err = store.Put(ctx, getAnswerKey(request.ClusterId), clustermap.EncodeRecord(record)); err == nil {
		p.answeredRequesterID = request.ClusterId
	}
	return err
}
