package shard

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/api/clusterformat"
	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/network/transport"
	"github.com/qcommit/qcommit/internal/node/buffer"
	"github.com/qcommit/qcommit/internal/node/identity"
	"github.com/qcommit/qcommit/internal/node/peers"
	"github.com/qcommit/qcommit/internal/platform/memdisk"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
	"github.com/qcommit/qcommit/internal/replication"
)

func newConnections(t *testing.T) *Connections {
	runtime, logger := sched.NewSystemRuntime(), slog.New(slog.DiscardHandler)
	log, err := logstore.Open(logstore.Options{FS: memdisk.New(memdisk.Options{}).Mount(), Runtime: runtime})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = log.Close() })
	formats := clusterformat.NewGate(clusterformat.Newest, runtime.Elapsed, logger)
	loaded, err := identity.Load(identity.Options{
		Runtime: runtime, Log: log, Formats: formats, OnClusterChange: func() {},
	})
	if err != nil {
		t.Fatal(err)
	}
	loop := NewSet(Options{
		Runtime: runtime, Log: log, Identity: loaded, NodeState: &peers.NodeState{}, Formats: formats, Logger: logger,
		Signals: []sched.Signal{runtime.NewSignal()},
	}).loops[0]
	loop.application = emptyApplication{}
	loop.groups.LoadGroups(loop.application, nil)
	return loop.Connections()
}

// receiveFrame passes frame through the dispatcher, and lets the loop of c handle it.
func receiveFrame(t *testing.T, c *Connections, frame *rpb.Frame) {
	data, err := frame.MarshalVT()
	if err != nil {
		t.Fatal(err)
	}
	(&dispatcher{set: c.loop.set}).HandleMessage(data)
	for _, queue := range c.loop.inbox.takeBatch() {
		queue.handleNextValue()
	}
}

type emptyMachine struct{ replication.StateMachine }

func (emptyMachine) Restore(uint64, []byte) error { return nil }
func (emptyMachine) GetLastChildID() uint64       { return 0 }
func (emptyMachine) SkipReplay() (uint64, error)  { return 0, nil }

func (emptyApplication) NewStateMachine(*replication.Group) replication.StateMachine {
	return emptyMachine{}
}

func TestOnlyPeersWithoutTrafficOrCommonGroupExpire(t *testing.T) {
	c := newConnections(t)
	members := []*rpb.Member{{ReplicaId: 1, NodeId: c.loop.NodeID()}, {ReplicaId: 2, NodeId: 2}}
	c.loop.set.table.AssignShards([]uint64{0})
	if err := c.loop.groups.CreateGroup(0, members, nil); err != nil {
		t.Fatal(err)
	}
	member, caller, former := c.getPeer(2, ""), c.getPeer(4, ""), c.getPeer(6, "")
	c.loop.now = 2 * timeouts.PeerExpiry
	caller.LiveUntil = c.loop.now
	member.Contact.IsChecked.Store(true)
	c.tickPeers()
	if len(c.peers) != 2 || len(c.sortedPeers) != 2 || c.peers[former.NodeID] != nil {
		t.Errorf("peers are %v, expected nodes 2 and 4", c.peers)
	}
}

// The map has a moved node's old address until the controller has a quorum, which needs that node.
func TestAddressInFramesOverridesOutdatedMap(t *testing.T) {
	c := newConnections(t)
	p := c.getPeer(2, "old")
	for range 2 {
		receiveFrame(t, c, &rpb.Frame{
			ProtocolVersion: protocolVersion, FromNodeId: 2, ToNodeId: c.loop.NodeID(), FromAddress: "new",
			Position: &rpb.Position{BootId: 7}, FormatVersionLimit: 5,
		})
		if c.setAddress(2, "old"); p.Address != "new" {
			t.Fatalf("the address is %q during the nonce exchange, expected that of the frame", p.Address)
		}
		c.loop.now += time.Minute
		if c.setAddress(2, "old"); p.Address != "old" {
			t.Fatalf("the address of a silent peer is %q, expected that of the map", p.Address)
		}
	}
}

// The releases 0.1 to 0.4.0 announce the limits 2 to 5.
func TestFrameOfUnsupportedReleaseIsRefused(t *testing.T) {
	for active, lowestAcceptedLimit := range map[clusterformat.Version]uint32{4: 5, 5: 6} {
		for limit := range uint32(8) {
			c := newConnections(t)
			c.options.Formats.RaiseVersions(0, active)
			receiveFrame(t, c, &rpb.Frame{
				ProtocolVersion: protocolVersion, FromNodeId: 2, ToNodeId: c.loop.NodeID(), FormatVersionLimit: limit,
				Position: &rpb.Position{BootId: 7},
			})
			if isAccepted := c.peers[2] != nil; isAccepted != (limit >= lowestAcceptedLimit) {
				t.Errorf("isAccepted is %t for the limit %d at format version %d", isAccepted, limit, active)
			}
		}
	}
}

type frameSizeRecorder struct {
	transport.Network
	sizes []int
}

func (r *frameSizeRecorder) Send(_ transport.Channel, _ string, message transport.Message) {
	r.sizes = append(r.sizes, message.SizeVT())
}

type emptyApplication struct{ Application }

func (emptyApplication) GetBufferUsage() buffer.Usage { return buffer.Usage{} }

func TestLargestSnapshotsOfSeveralGroupsFitTheTransport(t *testing.T) {
	c, network := newConnections(t), &frameSizeRecorder{}
	c.options.Network = network
	recipient, data := &peers.Peer{Contact: &peers.Contact{}}, make([]byte, replication.MaxStateSize)
	entry := data[:replication.FrameEntryLimit-1]
	for range 10 {
		c.EnqueueMessage(recipient, &rpb.RaftMessage{Entries: []*rpb.Entry{{Data: entry}}}, true)
		c.EnqueueMessage(recipient, &rpb.RaftMessage{Snapshot: data}, true)
		c.EnqueueMessage(recipient, &rpb.RaftMessage{Snapshot: data}, true)
	}
	c.sendFrames()
	if size := slices.Max(network.sizes); size > transport.MaxMessageSize {
		t.Fatalf("a frame has %d bytes, expected at most %d", size, transport.MaxMessageSize)
	}
}

func TestOnlyCopyAtTheAddressOfAMemberShowsThatItHasRetired(t *testing.T) {
	for _, test := range []struct {
		copyAddress, lastAddress string
		expected                 bool
	}{{"first", "first", true}, {"other", "first", false}, {"other", "other", false}, {"first", "other", false}} {
		c := newConnections(t)
		member := &rpb.Member{ReplicaId: 2, NodeId: 2, Address: "first"}
		c.getPeer(member.NodeId, test.lastAddress)
		p := c.getPeer(4, test.copyAddress)
		p.RetiredNodeIDs, p.IsConnected, p.LiveUntil = []uint64{member.NodeId}, true, c.loop.now+time.Second
		if actual := c.HasRetiredAtAddress(member); actual != test.expected {
			t.Errorf("%+v: HasRetiredAtAddress = %t", test, actual)
		}
	}
}

// The retired identity is a member at the node's own address until it is replaced.
func TestFrameToOwnRetiredIdentityCreatesNoPeer(t *testing.T) {
	c := newConnections(t)
	c.loop.set.options.RetiredNodeIDs = []uint64{2}
	receiveFrame(t, c, &rpb.Frame{
		ProtocolVersion: protocolVersion, FromNodeId: c.loop.NodeID(), ToNodeId: 2, Position: &rpb.Position{BootId: 7},
	})
	if c.FindPeer(c.loop.NodeID()) != nil {
		t.Error("the node has a peer for itself")
	}
}
