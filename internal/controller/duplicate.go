package controller

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/bucket"
)

// isolationInterval separates the requests of a node whose cluster answers only through the store.
const isolationInterval = 30 * time.Second

// ErrDuplicateNode is wrapped by the error of a node whose identity another process has.
var ErrDuplicateNode = errors.New("--data-dir is a copy of the data directory of a running node")

// CheckPreviousAddress distinguishes a node that has moved from a copy of its disk. It precedes Run and
// the event loop: one frame or witness record of a copy would make the original's disk look rolled back,
// and copies in another network would form a second cluster on the same store.
func (a *Agent) CheckPreviousAddress(ctx context.Context) error {
	address := a.getMap().GetNode(a.nodeID).GetAddress()
	if address == "" || address == a.options.Address {
		return nil
	}
	for {
		hasContact := a.waitForContact(ctx, 0)
		if err := a.checkAddressIsVacant(ctx, address); err != nil || hasContact {
			return err
		}
		// An unreachable store delays no start. The comparison of each log with the bucket follows.
		if mayBeRunning, err := a.askThroughStore(ctx); err != nil || !mayBeRunning {
			return nil
		}
	}
}

func (a *Agent) checkAddressIsVacant(ctx context.Context, address string) error {
	if a.options.RefusesConnection(ctx, address) {
		return nil
	}
	if _, err := a.endpoint.call(ctx, address, newProbe(a.nodeID, ""), surveyTimeout); err == nil {
		return fmt.Errorf("%w: node %016x answers at %s; start a new node with an empty directory, and copy a "+
			"cluster with init --restore on a copy of its bucket", ErrDuplicateNode, a.nodeID, address)
	}
	return nil
}

// waitForContact reports whether a running node of the cluster answers or calls. It tries at least once.
func (a *Agent) waitForContact(ctx context.Context, timeout time.Duration) bool {
	addresses := slices.Clone(a.options.Seeds[:min(len(a.options.Seeds), maxSeedProbeCount)])
	if clusterMap := a.getMap(); clusterMap.GetGroup(GroupID) != nil {
		addresses = append(addresses, clusterMap.GetRoute(clusterMap.GetGroup(GroupID), 0).Addresses...)
	}
	runtime := a.options.Runtime
	deadline, contact := runtime.Elapsed()+timeout, sched.NewFuture[struct{}](runtime)
	for {
		for _, address := range addresses {
			runtime.Go(func() {
				response, _ := a.endpoint.call(ctx, address, newProbe(0, ""), resendInterval) // Silence is a result.
				if response.GetClusterId() == a.clusterID.Load() {
					contact.Set(struct{}{}, nil)
				}
			})
		}
		if _, err := contact.Wait(ctx, resendInterval); err == nil || a.endpoint.hasQueuedReport() {
			return true
		}
		if runtime.Elapsed() >= deadline || ctx.Err() != nil {
			return false
		}
	}
}

// askThroughStore returns false if no node answers a request in the store, as they do for init. Nodes
// that start together share the newest request.
func (a *Agent) askThroughStore(ctx context.Context) (mayBeRunning bool, err error) {
	store, runtime := a.options.Guard, a.options.Runtime
	if !store.isVerified() {
		return false, nil
	}
	requester := bucket.ClusterMarker{ClusterID: runtime.Uint64() | 1}
	request := newClusterRecord(requester, []*clustermap.Node{a.describeNode()})
	if err := store.Put(ctx, takeoverRequestKey, clustermap.EncodeRecord(request)); err != nil {
		return false, err
	}
	defer a.deleteTemporaryObjects(ctx, takeoverRequestKey, getAnswerKey(requester.ClusterID))
	for request != nil && !a.waitForContact(ctx, takeoverWait) {
		answer, err := readClusterRecord(ctx, store, getAnswerKey(request.ClusterId))
		if answer != nil {
			a.options.Logger.Error("the cluster runs on this store but is unreachable, so this node waits; "+
				"stop it if --data-dir is a copy", "addresses", answer.Addresses)
			a.waitForContact(ctx, isolationInterval)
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
