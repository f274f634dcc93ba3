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

// errOldReleaseAnswers is the refusal after an answer that names no node. Release 0.3.0 answers every request so.
var errOldReleaseAnswers = channel.NewRefusal("a node of an older release answers through the store, and may be " +
	"one of the named nodes; no group was changed; stop the named nodes and upgrade the others")

// LossRequest asks through the store whether the nodes that a recovery declares lost are running, as they can be behind
// a network partition. While it is stored, none of them that starts or resumes with the store takes part in a group.
type LossRequest struct {
	monitor *Monitor
	nodes   []*clustermap.Node
	request storeRequest
	// isWritten is true from the first PUT of the request until Delete, and isReplaced once another one was read.
	isWritten, isReplaced bool
}

// NewLossRequest returns a request for nodes. The caller must call Delete.
func (m *Monitor) NewLossRequest(nodes []*clustermap.Node) *LossRequest {
	requester := bucket.ClusterMarker{ClusterID: m.runtime.Uint64() | 1}
	record := newClusterRecord(requester, []*clustermap.Node{{Address: m.options.Address}})
	for _, node := range nodes {
		record.LostNodeIds = append(record.LostNodeIds, node.Id)
	}
	request := storeRequest{runtime: m.runtime, store: m.guard, record: record}
	return &LossRequest{monitor: m, nodes: nodes, request: request}
}

// WaitForAnswer stores the request, and returns a refusal if one of its nodes answers. The claim has nodeCount nodes.
func (r *LossRequest) WaitForAnswer(ctx context.Context, nodeCount int) error {
	if len(r.nodes) == 0 {
		return nil
	}
	// The pollers of release 0.5.0 also count the nodes that have left.
	nodeCount = max(nodeCount, len(r.monitor.options.GetMap().Nodes))
	if err := r.monitor.waitForOtherRequest(ctx, 2*r.request.getAnswerTimeout(nodeCount)); err != nil {
		return err
	}
	r.isWritten = true
	return r.checkAnswer(r.request.exchangeRecords(ctx, nodeCount))
}

// CheckNodesAreStopped returns a refusal if a node has answered since WaitForAnswer, or answers a probe.
func (r *LossRequest) CheckNodesAreStopped(ctx context.Context) error {
	if len(r.nodes) == 0 {
		return nil
	}
	for index, report := range r.monitor.endpoint.ProbeNodes(ctx, r.nodes, timeouts.ControlResendInterval) {
		if report != nil {
			return channel.NewRefusal("node %s answers, so it is not lost; nothing was changed", r.nodes[index].Address)
		}
	}
	return r.checkAnswer(r.request.readAnswer(ctx))
}

// VerifyRecord returns an error unless the request is still stored. A named node deletes it when it ends its wait.
func (r *LossRequest) VerifyRecord(ctx context.Context) error {
	return r.checkAnswer(nil, r.request.verifyRecord(ctx))
}

func (r *LossRequest) checkAnswer(answer *clusterRecord, err error) error {
	r.isReplaced = errors.Is(err, errRequestReplaced)
	if answer == nil {
		return err
	}
	for _, node := range r.nodes {
		if slices.Contains(answer.LostNodeIds, node.Id) {
			return channel.NewRefusal("node %016x at %s answers through the store, so it is unreachable but not lost; "+
				"nothing was changed; repair the network, or stop that node", node.Id, node.Address)
		}
	}
	return errOldReleaseAnswers
}

// Delete removes the request and its answer from the store. It can be repeated.
func (r *LossRequest) Delete(ctx context.Context) {
	if !r.isWritten {
		return
	}
	keys := []string{getAnswerKey(r.request.record.ClusterId)}
	if !r.isReplaced {
		keys = append(keys, takeoverRequestKey)
	}
	r.isWritten = false
	r.monitor.deleteTemporaryObjects(ctx, keys...)
}

// IsNamedByRecovery reports whether it has read a LossRequest that names this node.
func (m *Monitor) IsNamedByRecovery(ctx context.Context) bool {
	request, _ := readClusterRecord(ctx, m.store, takeoverRequestKey) // An unreachable store delays no node.
	return slices.Contains(request.GetLostNodeIds(), m.options.NodeID)
}

// WaitForRecoveryDecision delays a node that starts or resumes while a stored LossRequest names it. The recovery either
// reads this node's answer and stops, or has revoked the node by the time that it deletes the request.
func (m *Monitor) WaitForRecoveryDecision(ctx context.Context) {
	owner := m.guard.owner.Load()
	if owner == nil {
		return // An unreachable store delays no start.
	}
	var request *clusterRecord
	_ = sched.RunWithTimeout(ctx, m.runtime, timeouts.UnverifiedStart, func(ctx context.Context) (err error) {
		request, err = readClusterRecord(ctx, m.store, takeoverRequestKey)
		return err
	})
	if !slices.Contains(request.GetLostNodeIds(), m.options.NodeID) {
		return
	}
	poller := &storePoller{monitor: m}
	err := sched.RunWithTimeout(ctx, m.runtime, timeouts.RecoveryDecision, func(ctx context.Context) error {
		for {
			// The next round repeats a call that fails.
			_ = poller.answerRequest(ctx, request, newClusterRecord(*owner, nil))
			stored, err := readClusterRecord(ctx, m.store, takeoverRequestKey)
			if err == nil && !proto.Equal(request, stored) {
				return nil
			}
			if err := sched.Sleep(ctx, m.runtime, timeouts.StopPollInterval); err != nil {
				return err
			}
		}
	})
	keys := []string{getAnswerKey(request.ClusterId)}
	if err != nil {
		keys = []string{takeoverRequestKey, keys[0]} // The recovery was interrupted, or fails without its request.
	}
	_ = sched.RunWithTimeout(ctx, m.runtime, timeouts.UnverifiedStart, func(ctx context.Context) error {
		m.deleteTemporaryObjects(ctx, keys...)
		return nil
	})
}

// waitForOtherRequest keeps concurrent calls from replacing each other's request in every repetition. A request
// that outlasts timeout is that of an interrupted call.
func (m *Monitor) waitForOtherRequest(ctx context.Context, timeout time.Duration) error {
	for deadline := m.runtime.Elapsed() + timeout; m.runtime.Elapsed() < deadline; {
		if other, err := readClusterRecord(ctx, m.guard, takeoverRequestKey); other == nil {
			return err
		}
		if err := sched.Sleep(ctx, m.runtime, timeouts.StopPollInterval); err != nil {
			return err
		}
	}
	return nil
}

// ReserveGeneration returns a generation above all that have been used or claimed, for a recovery.
func (m *Monitor) ReserveGeneration(ctx context.Context) (uint64, error) {
	records, err := bucket.ReadOwnership(ctx, m.guard)
	if err != nil {
		return 0, err
	}
	ids, err := bucket.ListManifests(ctx, m.guard, "")
	if err != nil {
		return 0, fmt.Errorf("list the manifests: %w", err)
	}
	generation := records.GetHighestGeneration(ids) + 1
	if err := m.guard.Put(ctx, bucket.GetRecoveryKey(generation), nil); err != nil {
		return 0, fmt.Errorf("reserve generation %d: %w", generation, err)
	}
	// A concurrent restore has either written its marker by now, or will find the reservation.
	return generation, m.guard.verifyMarker(ctx)
}
