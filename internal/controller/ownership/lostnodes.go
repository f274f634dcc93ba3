package ownership

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/qcommit/qcommit/internal/controller/channel"
	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/storage/bucket"
)

var errRequestReplaced = errors.New("another init, recover or starting node has replaced " + takeoverRequestKey)

// errOldReleaseAnswers is the refusal after an answer that names no node. Release 0.3.0 answers every request so.
var errOldReleaseAnswers = channel.NewRefusal("a node of an older release answers through the store, and may be " +
	"one of the named nodes; no group was changed; stop the named nodes and upgrade the others")

// exchangeRecords stores request for the pollers of a running cluster, and returns their answer after delay, or nil.
func (m *Monitor) exchangeRecords(
	ctx context.Context, store objstore.Store, request *clusterRecord, delay time.Duration,
) (*clusterRecord, error) {
	if err := store.Put(ctx, takeoverRequestKey, clustermap.EncodeRecord(request)); err != nil {
		return nil, fmt.Errorf("write %s: %w", takeoverRequestKey, err)
	}
	if err := sched.Sleep(ctx, m.runtime, delay); err != nil {
		return nil, err
	}
	stored, requestError := readClusterRecord(ctx, store, takeoverRequestKey)
	answer, err := readClusterRecord(ctx, store, getAnswerKey(request.ClusterId))
	if err = errors.Join(requestError, err); err == nil && !proto.Equal(request, stored) {
		err = errRequestReplaced
	}
	return answer, err
}

// CheckNodesAreStopped returns a refusal if one of nodeIDs answers through the store, as it does behind a
// network partition.
func (m *Monitor) CheckNodesAreStopped(ctx context.Context, nodeIDs []uint64) error {
	requester := bucket.ClusterMarker{ClusterID: m.runtime.Uint64() | 1}
	request := newClusterRecord(requester, []*clustermap.Node{{Address: m.options.Address}})
	request.LostNodeIds = nodeIDs
	delay := timeouts.Takeover + time.Duration(m.getRoundsPerPoll()-1)*timeouts.StorePollInterval
	if err := m.waitForOtherRequest(ctx, delay+timeouts.StorePollInterval); err != nil {
		return err
	}
	answer, err := m.exchangeRecords(ctx, m.guard, request, delay)
	if errors.Is(err, errRequestReplaced) {
		m.deleteTemporaryObjects(ctx, getAnswerKey(requester.ClusterID))
	} else {
		m.deleteTemporaryObjects(ctx, takeoverRequestKey, getAnswerKey(requester.ClusterID))
	}
	switch {
	case answer == nil:
		return err
	case len(answer.LostNodeIds) == 0:
		return errOldReleaseAnswers
	default:
		nodeID := answer.LostNodeIds[0]
		return channel.NewRefusal("node %016x at %s answers through the store, so it is unreachable but not lost; "+
			"nothing was changed; repair the network, or stop that node",
			nodeID, m.options.GetMap().GetNode(nodeID).GetAddress())
	}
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
