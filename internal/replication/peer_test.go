package replication

import (
	"log/slog"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/api/clusterformat"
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
	}, rejoinCheck: RejoinCheck{contact: former}}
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
	h := newFrameRecipient()
	p := h.getPeer(2, "old")
	for range 2 {
		h.handleFrame(&rpb.Frame{
			ProtocolVersion: protocolVersion, FromNodeId: 2, ToNodeId: 1, FromAddress: "new",
			Position: &rpb.Position{BootId: 7}, FormatVersionLimit: 5,
		})
		if h.SetAddress(2, "old"); p.address != "new" {
			t.Fatalf("the address is %q during the nonce exchange, expected that of the frame", p.address)
		}
		h.now += time.Minute
		if h.SetAddress(2, "old"); p.address != "old" {
			t.Fatalf("the address of a silent peer is %q, expected that of the map", p.address)
		}
	}
}

func newFrameRecipient() *Host {
	runtime := sched.NewSystemRuntime()
	formats := clusterformat.NewGate(clusterformat.Newest, runtime.Elapsed, slog.New(slog.DiscardHandler))
	return &Host{peers: map[uint64]*peer{}, nodeID: 1, options: Options{Runtime: runtime, Formats: formats}}
}

// The releases 0.1 to 0.4.0 announce the limits 2 to 5.
func TestFrameOfUnsupportedReleaseIsRefused(t *testing.T) {
	for active, lowestAcceptedLimit := range map[clusterformat.Version]uint32{4: 5, 5: 6} {
		for limit := range uint32(8) {
			h := newFrameRecipient()
			h.options.Formats.RaiseVersions(0, active)
			h.handleFrame(&rpb.Frame{
				ProtocolVersion: protocolVersion, FromNodeId: 2, ToNodeId: 1, FormatVersionLimit: limit,
				Position: &rpb.Position{BootId: 7},
			})
			if isAccepted := h.peers[2] != nil; isAccepted != (limit >= lowestAcceptedLimit) {
				t.Errorf("isAccepted is %t for the limit %d at format version %d", isAccepted, limit, active)
			}
		}
	}
}
