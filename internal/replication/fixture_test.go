package replication

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/node/peers"
	"github.com/qcommit/qcommit/internal/platform/pacing"
	"github.com/qcommit/qcommit/internal/platform/sched"
)

// fixture is the Group and the Host around one part, and records the part's calls. Replica N is on node N.
type fixture struct {
	replicaState
	SmallState
	now           time.Duration
	peers         map[uint64]*peers.Peer
	removedNodeID uint64
	calls         []string
	scheduler     *pacing.Scheduler
}

// fixtureClock is a sched.Runtime that has only the time of a fixture.
type fixtureClock struct {
	sched.Runtime
	now *time.Duration
}

func (c fixtureClock) Elapsed() time.Duration { return *c.now }

// newFixture returns a replica of the voters 1, 2 and 3, whose log ends at index 10 in the current term 5.
func newFixture(t *testing.T, replicaID uint64) *fixture {
	f := &fixture{now: time.Hour, peers: map[uint64]*peers.Peer{}}
	f.replicaID, f.term, f.appliedIndex = replicaID, 5, 10
	f.scheduler = pacing.NewScheduler(fixtureClock{now: &f.now})
	f.membership = &rpb.Membership{}
	f.knownMembership = f.membership
	for id := range uint64(3) {
		f.addMember(id + 1)
	}
	storage := raft.NewMemoryStorage()
	err := errors.Join(storage.ApplySnapshot(buildSnapshot(10, 5, f.membership, nil)),
		storage.SetHardState(&raftpb.HardState{Term: new(f.term), Commit: new(f.appliedIndex)}))
	if err == nil {
		f.node, err = raft.NewRawNode(&raft.Config{
			ID: replicaID, Storage: storage, ElectionTick: quorumCheckTicks, HeartbeatTick: 1, MaxInflightMsgs: 1,
			CheckQuorum: true, PreVote: true, Logger: raftLogger{slog.New(slog.DiscardHandler)},
		})
	}
	if err != nil {
		t.Fatal(err)
	}
	return f
}

func (f *fixture) addMember(id uint64) *rpb.Member {
	member := &rpb.Member{ReplicaId: id, NodeId: id}
	f.membership.Members = append(f.membership.Members, member)
	f.peers[id] = &peers.Peer{Contact: &peers.Contact{}, NodeID: id, IsConnected: true, LiveUntil: math.MaxInt64}
	return member
}

// requireCalls compares and clears the recorded calls.
func (f *fixture) requireCalls(t *testing.T, expected ...string) {
	t.Helper()
	if !slices.Equal(f.calls, expected) {
		t.Fatalf("the calls are %q, expected %q", f.calls, expected)
	}
	f.calls = nil
}

func (f *fixture) send(message *raftpb.Message) {
	f.calls = append(f.calls, fmt.Sprint(message.GetType(), " to ", message.GetTo()))
}

func (f *fixture) proposeChange(changeType raftpb.ConfChangeType, member *rpb.Member) {
	f.calls = append(f.calls, fmt.Sprint(changeType, " ", member.NodeId))
}

func (f *fixture) Now() time.Duration                           { return f.now }
func (f *fixture) HasRetiredAtAddress(*rpb.Member) bool         { return false }
func (f *fixture) IsNodeRemoved(nodeID uint64) bool             { return nodeID == f.removedNodeID }
func (f *fixture) NodeID() uint64                               { return f.replicaID }
func (f *fixture) GetAddress(member *rpb.Member) string         { return fmt.Sprint("node-", member.NodeId) }
func (f *fixture) Wake()                                        {}
func (f *fixture) GetMemberPeer(member *rpb.Member) *peers.Peer { return f.peers[member.NodeId] }
func (f *fixture) GetScheduler() *pacing.Scheduler              { return f.scheduler }
func (f *fixture) RefusesLeadership() bool                      { return false }
func (f *fixture) DrawDelay(base time.Duration) time.Duration   { return base }
func (f *fixture) GenerateID() uint64                           { return 4 }
func (f *fixture) getLogEnd() logEnd                            { return logEnd{5, 10} }
func (f *fixture) mayVote(uint64, logEnd) bool                  { return true }
func (f *fixture) isReady() bool                                { return true }
func (f *fixture) query(*peers.Peer)                            {}
func (f *fixture) queryMembers()                                {}
func (f *fixture) failOnError(error)                            {}
func (f *fixture) Post(callback func())                         { callback() }

// fixedVerifier is a DiskVerifier, and a store without tombstones.
type fixedVerifier struct {
	DiskVerifier
	Tombstones
	state DiskState
}

func (v fixedVerifier) GetState(time.Duration) DiskState { return v.state }

func (fixedVerifier) ReadTombstone(_ uint64, onResult func(bool, error)) { onResult(false, nil) }
