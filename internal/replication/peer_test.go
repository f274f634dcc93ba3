package replication

import (
	"testing"
	"time"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/platform/sched"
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

// The map has a moved node's old address until the controller has a quorum, which needs that node.
func TestAddressInFramesOverridesOutdatedMap(t *testing.T) {
	h := &Host{peers: map[uint64]*peer{}, nodeID: 1, options: Options{Runtime: sched.NewSystemRuntime()}}
	p := h.getPeer(2, "old")
	for range 2 {
		h.handleFrame(&rpb.Frame{
			ProtocolVersion: protocolVersion, FromNodeId: 2, ToNodeId: 1, FromAddress: "new",
			Position: &rpb.Position{BootId: 7},
		})
		if h.SetAddress(2, "old"); p.address != "new" {
			t.Fatalf("the address is %q during the token exchange, expected that of the frame", p.address)
		}
		h.now += time.Minute
		if h.SetAddress(2, "old"); p.address != "old" {
			t.Fatalf("the address of a silent peer is %q, expected that of the map", p.address)
		}
	}
}

func TestOldReleasePeerCountsUntilItsUpgrade(t *testing.T) {
	h := &Host{peers: map[uint64]*peer{}, nodeID: 1, options: Options{Runtime: sched.NewSystemRuntime()}}
	for _, version := range []uint32{4, 4, MaxEntryVersion, MaxEntryVersion, 0} {
		h.handleFrame(&rpb.Frame{
			ProtocolVersion: protocolVersion, FromNodeId: 2, ToNodeId: 1, MaxEntryVersion: version,
			Position: &rpb.Position{BootId: 7},
		})
		if actual := h.HasOldReleasePeer(); actual != (version < MaxEntryVersion) {
			t.Errorf("HasOldReleasePeer() = %t after a frame with entry version %d", actual, version)
		}
	}
}
