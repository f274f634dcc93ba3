package ownership

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/qcommit/qcommit/internal/controller/channel"
	"github.com/qcommit/qcommit/internal/controller/clustermap"
	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/storage/bucket"
)

var errStoreIsCopy = errors.New("--store differs from that of the other nodes")

// VerifySharedStore returns an error if the node has started on a copy of its peers' bucket. A copy has
// the cluster's marker, and the cluster would release every commit that the node flushed to it.
func (m *Monitor) VerifySharedStore(ctx context.Context) error {
	for {
		isShared, err := m.compareStores(ctx, m.findAnsweringPeers(ctx))
		if errors.Is(err, errStoreIsCopy) || isShared {
			m.guard.sharedStoreResult.Set(struct{}{}, err)
			return err
		}
		if sched.Sleep(ctx, m.runtime, timeouts.SharedStoreInterval) != nil {
			return nil
		}
	}
}

// waitForSharedStore times out once, because a peer without access to the store must not stop flushes.
func (g *Guard) waitForSharedStore(ctx context.Context) error {
	_, err := g.sharedStoreResult.Wait(ctx, timeouts.SharedStoreCheck)
	if errors.Is(err, sched.ErrTimeout) {
		g.sharedStoreResult.Set(struct{}{}, nil)
		return nil
	}
	return err
}

// HasComparedStores is waitForSharedStore for a caller that polls. Its timeout starts with the first call.
func (g *Guard) HasComparedStores() bool {
	now := g.options.Runtime.Elapsed()
	g.comparisonDeadline.CompareAndSwap(0, int64(now+timeouts.SharedStoreCheck))
	return g.sharedStoreResult.IsSet() || int64(now) >= g.comparisonDeadline.Load()
}

// findAnsweringPeers probes the other members of this node's groups, until one group has an answer.
func (m *Monitor) findAnsweringPeers(ctx context.Context) (answering []*clustermap.Node) {
	clusterMap, isProbed := m.options.GetMap(), map[uint64]bool{m.options.NodeID: true}
	for _, group := range clusterMap.Groups {
		members := group.Membership.GetMembers()
		if !slices.ContainsFunc(members, func(member *rpb.Member) bool { return member.NodeId == m.options.NodeID }) {
			continue
		}
		var peers []*clustermap.Node
		for _, member := range members {
			if peer := clusterMap.GetNode(member.NodeId); peer != nil && !isProbed[peer.Id] {
				peers, isProbed[peer.Id] = append(peers, peer), true
			}
		}
		for index, report := range m.endpoint.ProbeNodes(ctx, peers, timeouts.ControlResendInterval) {
			if report.GetNode().GetId() == peers[index].Id {
				answering = append(answering, peers[index])
			}
		}
		if len(answering) > 0 {
			break
		}
	}
	return answering
}

// compareStores reports whether one of peers can read a new object.
func (m *Monitor) compareStores(ctx context.Context, peers []*clustermap.Node) (isShared bool, err error) {
	if len(peers) == 0 {
		return false, nil
	}
	store, key := m.guard, bucket.InitPrefix+"probe-"+clustermap.FormatID(m.runtime.Uint64())
	if err := store.Put(ctx, key, []byte(m.options.Address)); err != nil {
		return false, err
	}
	defer m.deleteTemporaryObjects(ctx, key)
	var differingAddresses []string
	for _, peer := range peers {
		_, err := m.endpoint.Call(ctx, peer.Address, channel.NewProbe(peer.Id, key), timeouts.TakeoverProbe)
		if err == nil {
			return true, nil
		} else if isProbeKeyMissing(err) {
			differingAddresses = append(differingAddresses, peer.Address)
		}
	}
	if _, err := store.Get(ctx, key, 0, objstore.WholeObject); err != nil || len(differingAddresses) == 0 {
		return false, err
	}
	return false, fmt.Errorf("%w: %s do not find the object %s, so one bucket is a copy of the other",
		errStoreIsCopy, strings.Join(differingAddresses, ", "), key)
}

func (m *Monitor) deleteTemporaryObjects(ctx context.Context, keys ...string) {
	if err := m.guard.Delete(ctx, keys); err != nil {
		m.logger.Warn("cannot delete temporary objects", "keys", keys, "error", err)
	}
}

// isProbeKeyMissing takes the error of a probe with a store key.
func isProbeKeyMissing(err error) bool {
	return err != nil && strings.HasSuffix(err.Error(), objstore.ErrNotFound.Error())
}
