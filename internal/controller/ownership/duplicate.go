package ownership

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/qcommit/qcommit/internal/controller/channel"
	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/storage/bucket"
)

// ErrDuplicateNode is wrapped by the error of a node whose identity another process has.
var ErrDuplicateNode = errors.New("--data-dir is a copy of the data directory of a running node")

// CheckPreviousAddress distinguishes a node that has moved from a copy of its disk. It precedes the agent and
// the event loop: one frame or position record of a copy would make the original's disk look rolled back,
// and copies in another network would form a second cluster on the same store.
func (m *Monitor) CheckPreviousAddress(ctx context.Context) error {
	address := m.options.GetMap().GetNode(m.options.NodeID).GetAddress()
	if address == "" || address == m.options.Address {
		return nil
	}
	for {
		hasContact := m.waitForContact(ctx, 0)
		if err := m.checkAddressIsVacant(ctx, address); err != nil || hasContact {
			return err
		}
		// An unreachable store delays no start. The comparison of each log with the bucket follows.
		if mayBeRunning, err := m.askThroughStore(ctx); err != nil || !mayBeRunning {
			return nil
		}
	}
}

func (m *Monitor) checkAddressIsVacant(ctx context.Context, address string) error {
	if m.options.RefusesConnection(ctx, address) {
		return nil
	}
	probe := channel.NewProbe(m.options.NodeID, "")
	if _, err := m.endpoint.Call(ctx, address, probe, timeouts.TakeoverProbe); err == nil {
		return fmt.Errorf("%w: node %016x answers at %s; start a new node with an empty directory, and copy a "+
			"cluster with init --restore on a copy of its bucket", ErrDuplicateNode, m.options.NodeID, address)
	}
	return nil
}

// waitForContact reports whether a running node of the cluster answers or calls. It tries at least once.
func (m *Monitor) waitForContact(ctx context.Context, timeout time.Duration) bool {
	addresses := slices.Clone(m.options.Seeds[:min(len(m.options.Seeds), channel.MaxSeedProbeCount)])
	if clusterMap := m.options.GetMap(); clusterMap.GetGroup(clustermap.ControllerID) != nil {
		addresses = append(addresses, clusterMap.GetRoute(clusterMap.GetGroup(clustermap.ControllerID), 0).Addresses...)
	}
	runtime := m.runtime
	deadline, contact := runtime.Elapsed()+timeout, sched.NewFuture[struct{}](runtime)
	for {
		for _, address := range addresses {
			runtime.Go(func() {
				// Silence is a result.
				response, _ := m.endpoint.Call(ctx, address, channel.NewProbe(0, ""), timeouts.ControlResendInterval)
				if response.GetClusterId() == m.options.GetClusterID() {
					contact.Set(struct{}{}, nil)
				}
			})
		}
		if _, err := contact.Wait(ctx, timeouts.ControlResendInterval); err == nil || m.endpoint.HasQueuedReport() {
			return true
		}
		if runtime.Elapsed() >= deadline || ctx.Err() != nil {
			return false
		}
	}
}

// askThroughStore returns false if no node answers a request in the store, as they do for init. Nodes
// that start together share the newest request.
func (m *Monitor) askThroughStore(ctx context.Context) (mayBeRunning bool, err error) {
	store, runtime := m.guard, m.runtime
	if !store.isVerified() {
		return false, nil
	}
	requester := bucket.ClusterMarker{ClusterID: runtime.Uint64() | 1}
	request := newClusterRecord(requester, []*clustermap.Node{{Address: m.options.Address}})
	written := &storeRequest{runtime: runtime, store: store, record: request}
	if err := written.writeRecord(ctx); err != nil {
		return false, err
	}
	defer m.deleteTemporaryObjects(ctx, takeoverRequestKey, getAnswerKey(requester.ClusterID))
	for request != nil && !m.waitForContact(ctx, written.getAnswerTimeout(len(m.options.GetMap().Nodes))) {
		answer, err := readClusterRecord(ctx, store, getAnswerKey(request.ClusterId))
		if answer != nil {
			m.logger.Error("the cluster runs on this store but is unreachable, so this node waits; "+
				"stop it if --data-dir is a copy", "addresses", answer.Addresses)
			m.waitForContact(ctx, timeouts.IsolationInterval)
			break
		}
		stored, requestError := readClusterRecord(ctx, store, takeoverRequestKey)
		if err := errors.Join(err, requestError); err != nil || proto.Equal(request, stored) {
			return false, err
		}
		request = stored
	}
	return true, nil
}
