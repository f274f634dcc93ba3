package replication

import (
	"testing"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
)

func TestOnlyPeersWithoutTrafficOrCommonGroupExpire(t *testing.T) {
	h := &Host{peers: map[uint64]*peer{}, now: 2 * peerExpiry}
	member, caller, former := &peer{nodeID: 1, isChecked: true}, &peer{nodeID: 2, liveUntil: h.now}, &peer{nodeID: 3}
	for _, p := range []*peer{member, caller, former} {
		h.peers[p.nodeID], h.sortedPeers = p, append(h.sortedPeers, p)
	}
	group := &Group{host: h, replicaState: replicaState{
		membership: &rpb.Membership{Members: []*rpb.Member{{NodeId: member.nodeID}}},
	}, rejoinCheck: rejoinCheck{contact: former}}
	group.election.contacts.record(7, former)
	h.sortedGroups = []*Group{group}
	h.tickPeers()
	if len(h.peers) != 2 || len(h.sortedPeers) != 2 || h.peers[former.nodeID] != nil {
		t.Errorf("peers are %v, expected nodes 1 and 2", h.peers)
	}
	if group.rejoinCheck.contact != nil || group.election.contacts.find(7) != nil {
		t.Error("the group still refers to the expired peer")
	}
}
