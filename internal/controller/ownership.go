package controller

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	// storePollInterval is the period at which a cluster reads the takeover request and the marker.
	storePollInterval = 2 * time.Second
	// maxPollingNodeCount bounds the polls per storePollInterval of a cluster without a controller leader.
	maxPollingNodeCount = 50
	// The controller leader notifies up to maxNoticeCount addresses of replaced clusters in each
	// noticeInterval, until noticeLifetime after the restore.
	noticeInterval = 500 * time.Millisecond
	maxNoticeCount = 16
	noticeLifetime = 30 * 24 * time.Hour

	// takeoverRequestKey holds the ClusterRecord of a cluster that is about to take the store.
	takeoverRequestKey = bucket.InitPrefix + "takeover"
)

type clusterRecord = controllerpb.ClusterRecord

// getAnswerKey returns the key at which a running cluster answers the takeover request of requesterID.
func getAnswerKey(requesterID uint64) string {
	return bucket.InitPrefix + "answer-" + clustermap.FormatID(requesterID)
}

func newClusterRecord(cluster bucket.ClusterMarker, nodes []*clustermap.Node) *clusterRecord {
	return &clusterRecord{
		FormatVersion: fenceFormatVersion, ClusterId: cluster.ClusterID, Generation: cluster.Generation,
		Addresses: listAddresses(nodes),
	}
}

// listAddresses returns the distinct addresses of the nodes that have not left, sorted.
func listAddresses(nodes []*clustermap.Node) (addresses []string) {
	for _, node := range nodes {
		if !clustermap.HasLeft(node) && node.Address != "" {
			addresses = append(addresses, node.Address)
		}
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

// readClusterRecord returns nil if the object is missing or damaged.
func readClusterRecord(ctx context.Context, store objstore.Store, key string) (*clusterRecord, error) {
	record := &clusterRecord{}
	data, err := store.Get(ctx, key, 0, objstore.WholeObject)
	if err != nil && !errors.Is(err, objstore.ErrNotFound) {
		return nil, fmt.Errorf("read %s: %w", key, err)
	}
	if isValid := clustermap.DecodeRecord(data, record) == nil; !isValid {
		return nil, nil
	}
	if record.FormatVersion != fenceFormatVersion {
		return nil, fmt.Errorf("%s has format version %d, expected %d", key, record.FormatVersion, fenceFormatVersion)
	}
	return record, nil
}

// loadClusterRecord takes the addresses from the claim of cluster, or else from its plan, or has none.
func loadClusterRecord(
	ctx context.Context, store objstore.Store, cluster bucket.ClusterMarker,
) (*clusterRecord, error) {
	if record, err := readClusterRecord(ctx, store, bucket.GetClaimKey(cluster)); record != nil || err != nil {
		return record, err
	}
	plan, err := loadOptionalPlan(ctx, store, cluster.ClusterID)
	if errors.Is(err, format.ErrCorrupt) {
		return newClusterRecord(cluster, nil), nil
	} else if err != nil {
		return nil, err
	}
	return newClusterRecord(cluster, plan.clusterMap.Nodes), nil
}

func writeClaim(ctx context.Context, store objstore.Store, record *clusterRecord) error {
	key := bucket.GetClaimKey(bucket.ClusterMarker{ClusterID: record.ClusterId, Generation: record.Generation})
	if stored, err := readClusterRecord(ctx, store, key); err != nil || proto.Equal(record, stored) {
		return err
	}
	if err := store.Put(ctx, key, clustermap.EncodeRecord(record)); err != nil {
		return fmt.Errorf("write %s: %w", key, err)
	}
	return nil
}

func (a *Agent) isControllerLeader() bool {
	state := a.machineState.Load()
	return state != nil && state.leaderTerm != 0
}

// storePoller makes a running cluster visible through its store. It writes only after a change.
type storePoller struct {
	agent               *Agent
	answeredRequesterID uint64
	storedClaim         *clusterRecord
}

// runStorePoller polls on the controller leader, and on the nodes that have no contact with one.
func (a *Agent) runStorePoller(ctx context.Context) error {
	poller, runtime := &storePoller{agent: a}, a.options.Runtime
	for round := a.nodeID; sched.Sleep(ctx, runtime, storePollInterval) == nil; round++ {
		roundsPerPoll := uint64(1 + len(a.getMap().Nodes)/maxPollingNodeCount)
		isDue := a.isControllerLeader() || a.view.Load().controllerAddress == "" && round%roundsPerPoll == 0
		if !isDue || a.clusterID.Load() == 0 {
			continue
		}
		if err := runWithTimeout(ctx, runtime, ownershipTimeout, poller.pollStore); err != nil {
			a.options.Logger.Debug("cannot poll the owner of the store", "error", err)
		}
	}
	return ctx.Err()
}

func (p *storePoller) pollStore(ctx context.Context) error {
	guard := p.agent.options.Guard
	err := guard.verifyMarker(ctx)
	owner := guard.owner.Load()
	if owner == nil {
		return err
	}
	record := newClusterRecord(*owner, p.agent.getMap().Nodes)
	if err := errors.Join(err, p.answerTakeoverRequest(ctx, record)); err != nil {
		return err
	}
	if !p.agent.isControllerLeader() || proto.Equal(record, p.storedClaim) {
		return nil
	}
	if err = writeClaim(ctx, guard, record); err == nil {
		p.storedClaim = record
	}
	return err
}

// answerTakeoverRequest bypasses the guard, because an emptied bucket needs the answer most.
func (p *storePoller) answerTakeoverRequest(ctx context.Context, record *clusterRecord) error {
	store := p.agent.options.Store
	request, err := readClusterRecord(ctx, store, takeoverRequestKey)
	if request == nil || request.ClusterId == record.ClusterId || request.ClusterId == p.answeredRequesterID {
		return err
	}
	p.agent.options.Logger.Warn("qcommit init or a node at a new address asks whether this cluster runs",
		"nodes", request.Addresses)
	if err = store.Put(ctx, getAnswerKey(request.ClusterId), clustermap.EncodeRecord(record)); err == nil {
		p.answeredRequesterID = request.ClusterId
	}
	return err
}

// addOwnershipProblem reports a store that has lost its content or its bucket while the cluster runs.
func (a *Agent) addOwnershipProblem(status *pb.ClusterStatus) *pb.ClusterStatus {
	if refusal := a.options.Guard.refusal.Load(); refusal != nil {
		status.IsHealthy = false
		status.Problems = slices.Insert(status.Problems, 0, &pb.Problem{
			Code: "wrong_store", Message: fmt.Sprintf("Nothing is flushed, because %v.", *refusal),
			Action: "Put the bucket's content back. Commits continue until the buffer is full.",
		})
	}
	return status
}

func (a *Agent) sendFenceNotice(address string, notice *controllerpb.FenceNotice) {
	if address != a.options.Address {
		a.endpoint.send(address, &message{Content: &controllerpb.ControlMessage_FenceNotice{FenceNotice: notice}})
	}
}

func (a *Agent) notifyPeers(notice *controllerpb.FenceNotice) {
	for _, address := range listAddresses(a.getMap().Nodes) {
		a.sendFenceNotice(address, notice)
	}
}

// notifyIfReplaced answers a message from a replaced cluster with a fence notice.
func (a *Agent) notifyIfReplaced(address string, clusterID uint64) {
	hasID := func(record *clusterRecord) bool { return record.ClusterId == clusterID }
	if slices.ContainsFunc(a.options.Guard.getState().Predecessors, hasID) {
		a.sendFenceNotice(address, a.options.Guard.newNotice(clusterID, a.clusterID.Load()))
	}
}

func needsNotices(replaced *clusterRecord, now time.Time) bool {
	return now.Sub(time.UnixMicro(replaced.ReplacementTime)) < noticeLifetime
}

// notifyReplacedClusters fences their nodes if they start while they cannot read the store.
func (a *Agent) notifyReplacedClusters(ctx context.Context) {
	type recipient struct {
		address string
		cluster *clusterRecord
	}
	var recipients []recipient
	for _, cluster := range a.options.Guard.getState().Predecessors {
		for _, address := range cluster.Addresses {
			recipients = append(recipients, recipient{address, cluster})
		}
	}
	runtime := a.options.Runtime
	for offset := 0; len(recipients) > 0 && sched.Sleep(ctx, runtime, noticeInterval) == nil; offset += maxNoticeCount {
		for index := 0; index < min(len(recipients), maxNoticeCount) && a.isControllerLeader(); index++ {
			next := recipients[(offset+index)%len(recipients)]
			if needsNotices(next.cluster, runtime.Now()) {
				a.notifyIfReplaced(next.address, next.cluster.ClusterId)
			}
		}
	}
}
