package shard

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/qcommit/qcommit/internal/api/clusterformat"
	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/network/transport"
	"github.com/qcommit/qcommit/internal/node/buffer"
	"github.com/qcommit/qcommit/internal/node/identity"
	"github.com/qcommit/qcommit/internal/node/peers"
	"github.com/qcommit/qcommit/internal/platform/memdisk"
	"github.com/qcommit/qcommit/internal/platform/pacing"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
	"github.com/qcommit/qcommit/internal/replication"
)

const peerNodeID, peerBootID = 2, 7

// testNode is a Set of two shards and one peer, with fakes around it. A test may run the iterations itself.
type testNode struct {
	*Set
	t            *testing.T
	dispatcher   *dispatcher
	applications []*testApplication
	hasCaughtUp  atomic.Bool
	// nonce is the one that the node has issued to the peer.
	nonce uint64

	mutex      sync.Mutex // guards sentFrames
	sentFrames []*rpb.Frame
}

type testApplication struct {
	hasUnflushedWrites bool
	// iterationCount has no lock, so that the race detector reports a loop that is not paused.
	iterationCount int
	onFinish       func()
}

// testMachine can create the 99 groups after its own.
type testMachine struct {
	replication.SmallState
	groupID uint64
}

func (testMachine) Restore(uint64, []byte) error { return nil }
func (testMachine) Apply(uint64, []byte) error   { return nil }
func (testMachine) SetLeading(bool)              {}
func (testMachine) Process()                     {}
func (testMachine) IsReady() bool                { return true }
func (testMachine) Close()                       {}
func (m testMachine) GetLastChildID() uint64     { return m.groupID + 99 }

func (*testApplication) NewStateMachine(group *replication.Group) replication.StateMachine {
	return testMachine{groupID: group.ID()}
}
func (*testApplication) GetBufferUsage() buffer.Usage { return buffer.Usage{} }
func (a *testApplication) HasUnflushedWrites() bool   { return a.hasUnflushedWrites }
func (a *testApplication) StartIteration()            { a.iterationCount++ }

func (a *testApplication) FinishIteration() {
	if a.onFinish != nil {
		a.onFinish()
	}
}

func (*testNode) GetState(time.Duration) replication.DiskState    { return replication.DiskState{} }
func (*testNode) RequestWrite()                                   {}
func (*testNode) NoteCheckpoint(time.Duration)                    {}
func (n *testNode) NoteCaughtUp()                                 { n.hasCaughtUp.Store(true) }
func (*testNode) SetHandler(transport.Channel, transport.Handler) {}

func (n *testNode) Send(_ transport.Channel, _ string, message transport.Message) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.sentFrames = append(n.sentFrames, message.(*rpb.Frame).CloneVT())
}

func newTestNode(t *testing.T) *testNode {
	runtime, logger := sched.NewSystemRuntime(), slog.New(slog.DiscardHandler)
	log, err := logstore.Open(logstore.Options{
		FS: memdisk.New(memdisk.Options{}).Mount(), Runtime: runtime, SegmentSize: 128 << 10,
	})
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
	n := &testNode{t: t, applications: []*testApplication{{}, {}}}
	n.Set = NewSet(Options{
		Runtime: runtime, Log: log, Identity: loaded, NodeState: &peers.NodeState{}, Formats: formats, Logger: logger,
		Verifier: n, Network: n, Scheduler: pacing.NewScheduler(runtime),
		Signals: []sched.Signal{runtime.NewSignal(), runtime.NewSignal()},
	})
	n.dispatcher = &dispatcher{set: n.Set}
	return n
}

// newConnectedNode has the groups 0 and 1000 on its two shards, and has exchanged nonces with its peer.
func newConnectedNode(t *testing.T) *testNode {
	n := newTestNode(t)
	for index, l := range n.loops {
		l.loadGroups(n.applications[index], nil)
	}
	members := []*rpb.Member{{ReplicaId: 1, NodeId: n.NodeID()}, {ReplicaId: 2, NodeId: peerNodeID}}
	n.table.AssignShards([]uint64{0, 1000})
	for index, groupID := range []uint64{0, 1000} {
		if err := n.loops[index].groups.CreateGroup(groupID, members, nil); err != nil {
			t.Fatal(err)
		}
	}
	n.receiveFrame(&rpb.Frame{})
	n.nonce = n.runIterations(1, 0)[0].Nonce
	n.receiveFrame(&rpb.Frame{})
	n.runIterations(0, 1)
	return n
}

func (n *testNode) run(ctx context.Context) error {
	return n.Run(ctx, []Application{n.applications[0], n.applications[1]})
}

// runIterations runs one iteration on each of the shards, and returns the frames that they have sent.
func (n *testNode) runIterations(shardIndexes ...int) []*rpb.Frame {
	n.sentFrames = nil
	for _, index := range shardIndexes {
		n.loops[index].lockIteration()
		n.loops[index].runIteration()
		n.loops[index].unlockIteration()
	}
	return n.sentFrames
}

// receiveFrame completes the header of frame, and passes it to the dispatcher.
func (n *testNode) receiveFrame(frame *rpb.Frame) {
	frame.ProtocolVersion, frame.FromNodeId, frame.ToNodeId = protocolVersion, peerNodeID, n.NodeID()
	frame.FormatVersionLimit, frame.Nonce, frame.EchoedNonce = uint32(clusterformat.Newest)+1, 1, n.nonce
	if frame.Position == nil {
		frame.Position = &rpb.Position{BootId: peerBootID}
	}
	data, err := frame.MarshalVT()
	if err != nil {
		n.t.Fatal(err)
	}
	n.dispatcher.HandleMessage(data)
}

func newQuery(groupIDs ...uint64) *rpb.Frame {
	frame := &rpb.Frame{}
	for _, groupID := range groupIDs {
		frame.Queries = append(frame.Queries, &rpb.ReplicaQuery{GroupId: groupID})
	}
	return frame
}

func newLearnerMessage(groupID uint64) *rpb.Frame {
	return &rpb.Frame{Messages: []*rpb.RaftMessage{
		{GroupId: groupID, Type: uint32(raftpb.MsgHeartbeat), To: 9, From: 2, Term: 2, LearnerMembershipIndex: 5},
	}}
}

func listReports(frames []*rpb.Frame) (reports []*rpb.ReplicaReport) {
	for _, frame := range frames {
		reports = append(reports, frame.Reports...)
	}
	return reports
}

func TestEachShardGetsTheMessagesOfItsGroups(t *testing.T) {
	n := newConnectedNode(t)
	n.receiveFrame(newQuery(1000, 0))
	for index, groupID := range []uint64{0, 1000} {
		reports := listReports(n.runIterations(index))
		if len(reports) != 1 || reports[0].GroupId != groupID || reports[0].ReplicaId != 1 {
			t.Errorf("shard %d sent the reports %v, expected one of its replica of group %d", index, reports, groupID)
		}
	}
}

func TestFrameForOneShardKeepsThePeerLiveOnAll(t *testing.T) {
	n := newConnectedNode(t)
	n.dispatcher.HandleDisconnect("")
	n.runIterations(0, 1)
	n.receiveFrame(newQuery(0))
	if n.loops[1].connections.FindPeer(peerNodeID).IsConnected {
		t.Fatal("the peer is connected after its disconnect")
	}
	if n.runIterations(1); !n.loops[1].connections.FindPeer(peerNodeID).IsConnected {
		t.Error("the second shard has not seen the frame for the first")
	}
}

// The first shard may already have counted the acknowledgment in that frame.
func TestReportHasThePositionOfAFrameForAnotherShard(t *testing.T) {
	n, frame := newConnectedNode(t), newQuery(0)
	n.receiveFrame(newQuery(1000))
	frame.Position = &rpb.Position{BootId: peerBootID, Sequence: 42}
	isNewest := func(position *rpb.Position) bool { return position.Sequence == 42 }
	n.receiveFrame(frame)
	reports := listReports(n.runIterations(1))
	if len(reports) != 1 || !slices.ContainsFunc(reports[0].ObservedPositions, isNewest) {
		t.Errorf("the reports are %v, expected one with the position %v", reports, frame.Position)
	}
}

// A rejoin check of the later boot would take the report for current.
func TestLaggingShardAnswersAnEarlierBootWithItsNonce(t *testing.T) {
	n := newConnectedNode(t)
	n.receiveFrame(newQuery(1000))
	for _, queue := range n.loops[1].inbox.takeBatch() {
		queue.handleNextValue()
	}
	n.dispatcher.HandleDisconnect("")
	n.receiveFrame(&rpb.Frame{Position: &rpb.Position{BootId: peerBootID + 2}})
	laterNonce := n.runIterations(0)[0].Nonce
	n.sentFrames = nil
	n.loops[1].connections.sendFrames()
	if frame := n.sentFrames[0]; len(frame.Reports) != 1 || frame.Nonce != n.nonce || laterNonce == n.nonce {
		t.Errorf("the frame is %v, expected a report with the nonce %d instead of %d", frame, n.nonce, laterNonce)
	}
}

func TestQueuedFrameOfARemovedNodeIsDropped(t *testing.T) {
	n := newConnectedNode(t)
	n.receiveFrame(newQuery(1000))
	n.NodeState().MarkNodeRemoved(peerNodeID)
	if reports := listReports(n.runIterations(1)); len(reports) > 0 {
		t.Errorf("the removed node got the reports %v", reports)
	}
}

// The frames were dispatched to the first shard before the second created the replica.
func TestShardNeitherDuplicatesNorDeniesTheReplicaOfAnother(t *testing.T) {
	n := newConnectedNode(t)
	first := n.loops[0]
	for _, frame := range []*rpb.Frame{newLearnerMessage(1000), newQuery(1000)} {
		first.groups.HandleFrame(first.connections.FindPeer(peerNodeID), frame)
	}
	if reports := listReports(n.runIterations(0)); len(reports) > 0 || first.GetGroup(1000) != nil {
		t.Errorf("the first shard has sent the reports %v and has %d groups, expected none and 1",
			reports, len(first.Groups()))
	}
}

func TestMissingReplicaMayComeFromASplitOnAnyShard(t *testing.T) {
	n := newConnectedNode(t)
	first := n.loops[0]
	for groupID, expected := range map[uint64]bool{99: true, 100: false, 1050: true, 1100: false} {
		first.groups.HandleFrame(first.connections.FindPeer(peerNodeID), newQuery(groupID))
		reports := listReports(n.runIterations(0))
		if len(reports) != 1 || reports[0].ReplicaId != 0 || reports[0].MaySplit != expected {
			t.Errorf("the reports of group %d are %v, expected no replica and MaySplit %t", groupID, reports, expected)
		}
	}
}

func TestLearnersSpreadOverTheShards(t *testing.T) {
	n := newConnectedNode(t)
	for groupID := uint64(2000); groupID < 8000; groupID += 1000 {
		n.receiveFrame(newLearnerMessage(groupID))
		n.runIterations(0, 1)
	}
	if first, second := len(n.loops[0].Groups()), len(n.loops[1].Groups()); first != 4 || second != 4 {
		t.Errorf("the shards have %d and %d groups, expected 4 each", first, second)
	}
}

func TestVerifierWaitsForTheRejoinChecksOfAllShards(t *testing.T) {
	for _, isChecking := range []bool{false, true} {
		n := newConnectedNode(t)
		if isChecking {
			n.receiveFrame(newLearnerMessage(1050))
		}
		n.runIterations(1)
		for _, index := range []int{1, 0} {
			n.hasCaughtUp.Store(false)
			n.loops[index].nextTick = 0
			n.runIterations(index)
		}
		if n.hasCaughtUp.Load() == isChecking {
			t.Errorf("hasCaughtUp and isChecking are both %t", isChecking)
		}
	}
}

// The recipient would otherwise lose its fast failure detection with each frame of a shard that leads nothing.
func TestFramesOfAllShardsAnnounceTheKeepalivesOfOne(t *testing.T) {
	n := newConnectedNode(t)
	leading, other := n.loops[0].connections.FindPeer(peerNodeID), n.loops[1].connections.FindPeer(peerNodeID)
	for _, isSending := range []bool{true, false} {
		var frame rpb.Frame
		leading.Keepalives.IsFollower = isSending
		leading.FillFrame(0, &rpb.Frame{})
		if other.FillFrame(0, &frame); frame.SendsKeepalives != isSending {
			t.Errorf("SendsKeepalives is %t, expected %t", frame.SendsKeepalives, isSending)
		}
	}
}

func TestRevokedNodeReportsTheUnflushedWritesOfAnyShard(t *testing.T) {
	for _, hasUnflushedWrites := range []bool{false, true} {
		n := newTestNode(t)
		n.applications[1].hasUnflushedWrites = hasUnflushedWrites
		n.loops[0].Post(func() { n.loops[0].Fail(replication.ErrRevoked) })
		err := n.run(t.Context())
		if !errors.Is(err, replication.ErrRevoked) ||
			errors.Is(err, replication.ErrUnflushedWrites) != hasUnflushedWrites {
			t.Errorf("Run returned %v with hasUnflushedWrites %t", err, hasUnflushedWrites)
		}
	}
}

func TestChildOfASplitIsLoadedBeforeAPauseAndBeforeTheEnd(t *testing.T) {
	n, loadCount := newTestNode(t), 0
	loadChild := func(*replication.GroupSet) { loadCount++ }
	n.Post(func() {
		// The next callback is in the same iteration, so the first loop does not start another before it.
		n.loops[1].RunOnShard(0, loadChild)
	})
	n.Post(func() {
		if loadCount != 1 {
			t.Errorf("a callback of Post saw %d children, expected 1", loadCount)
		}
		n.loops[1].RunOnShard(0, loadChild)
		n.Fail(replication.ErrRevoked)
	})
	if _ = n.run(t.Context()); loadCount != 2 {
		t.Errorf("Run has loaded %d children, expected 2", loadCount)
	}
}

func TestChildOfASplitIsLoadedAfterTheResultsOfItsParent(t *testing.T) {
	n, isLoaded := newConnectedNode(t), false
	n.loops[0].Post(func() { n.loops[0].RunOnShard(1, func(*replication.GroupSet) { isLoaded = true }) })
	n.applications[0].onFinish = func() {
		if n.runIterations(1); isLoaded {
			t.Error("the child was loaded before the parent's loop published its results")
		}
	}
	if n.runIterations(0, 1); !isLoaded {
		t.Error("the child was not loaded in the next iteration of its loop")
	}
}

func TestPostPausesAllLoops(t *testing.T) {
	n := newTestNode(t)
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { _ = n.run(ctx) })
	for range 20 {
		addedCount, _ := RunOnLoop(ctx, n.Set, sched.NoTimeout, func() (int, error) {
			count := n.applications[1].iterationCount
			n.loops[1].Post(func() {})
			time.Sleep(time.Millisecond)
			return n.applications[1].iterationCount - count, nil
		})
		if addedCount != 0 {
			t.Fatalf("the second loop ran %d iterations during a callback", addedCount)
		}
	}
}
