package replication

import (
	"fmt"
	"log/slog"
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
)

const (
	// quorumCheckTicks is the number of ticks without a quorum after which a leader steps down.
	quorumCheckTicks = 4
	maxAppendSize    = 256 << 10
	maxInflightSize  = 4 << 20
	// maxApplySize bounds the time that replay takes from one iteration of the event loop.
	maxApplySize = 1 << 20
	// bootstrapIndex is the index and the term of a new group's first snapshot.
	bootstrapIndex = 1
)

// StateMachine is the replicated state of one group. An error from it stops the node.
type StateMachine interface {
	// Restore replaces the state by one that was passed to Group.Checkpoint with index.
	Restore(index uint64, state []byte) error
	// Apply receives committed entries in order, possibly before the local disk has synced them.
	Apply(index uint64, data []byte) error
	// SetLeading is called with true once this replica leads and has applied its whole log, and with
	// false when that ends. The fate of proposals that are then unapplied is unknown.
	SetLeading(isLeading bool)
	// Process is called after Group.Wake, after entries are applied, and on every tick.
	Process()
	// IsReady reports whether the replica could serve as leader.
	IsReady() bool
	Close()
}

// SyncObserver is implemented by a StateMachine that acknowledges entries directly to clients.
type SyncObserver interface {
	// HandleSynced receives each synced entry with the entry's term, which can be below Group.Term.
	HandleSynced(term, index uint64, data []byte)
}

// Group is this node's replica of one Raft group.
type Group struct {
	host      *Host
	id        uint64
	replicaID uint64
	logger    *slog.Logger
	log       *logstore.Group
	metadata  *rpb.ReplicaMetadata
	node      *raft.RawNode
	machine   StateMachine

	// membership is the newest applied one. It is empty until a learner receives its first snapshot.
	membership *rpb.Membership
	// knownMembership is the newest committed one from any source.
	knownMembership *rpb.Membership
	checkpointIndex uint64
	checkpointState []byte
	appliedIndex    uint64
	// proposedIndex is the last index of a leader's log.
	proposedIndex uint64
	term          uint64
	state         raft.StateType
	leaderID      uint64
	isLeading     bool
	isAwake       bool
	isClosed      bool

	election     election
	gate         gate
	coldStarts   coldStarts
	barriers     barriers
	heldBarriers heldBarriers
	heldAppends  heldAppends
	logLoads     logLoads
	leadership   leadership
	target       Target
}

// CreateGroup bootstraps a group. Each member's node calls it once, with the same arguments.
func (h *Host) CreateGroup(id uint64, members []*rpb.Member, state []byte) error {
	membership := &rpb.Membership{Index: bootstrapIndex, Members: members}
	self := findMemberByNode(membership, h.nodeID)
	if self == nil || h.groups[id] != nil {
		return fmt.Errorf("create group %016x: node %016x is not a member or already has a replica", id, h.nodeID)
	}
	group := h.loadGroup(h.options.Log.CreateGroup(id, logstore.GroupState{
		Metadata:  encode(&rpb.ReplicaMetadata{ReplicaId: self.ReplicaId, CreationIndex: bootstrapIndex}),
		Snapshot:  buildSnapshot(bootstrapIndex, bootstrapIndex, membership, state),
		HardState: &raftpb.HardState{Term: new(uint64(bootstrapIndex)), Commit: new(uint64(bootstrapIndex))},
	}))
	// The nodes create the group at different times. The first member should lead without a transfer.
	if self != members[0] {
		group.extendElectionDeadline(leaderTimeout)
	}
	return h.err
}

func (h *Host) createEmptyReplica(id, replicaID, membershipIndex uint64) *Group {
	metadata := &rpb.ReplicaMetadata{ReplicaId: replicaID, CreationIndex: membershipIndex}
	group := h.loadGroup(h.options.Log.CreateGroup(id, logstore.GroupState{Metadata: encode(metadata)}))
	group.closeGate()
	group.logger.Info("created an empty replica")
	return group
}

// loadGroup starts a replica from its log. A failure stops the host.
func (h *Host) loadGroup(log *logstore.Group) *Group {
	g := &Group{
		host: h, id: log.ID(), log: log, metadata: &rpb.ReplicaMetadata{},
		membership: &rpb.Membership{}, knownMembership: &rpb.Membership{},
		logger: h.options.Logger.With("group", fmt.Sprintf("%016x", log.ID())),
	}
	g.check(g.metadata.UnmarshalVT(log.Metadata()))
	g.replicaID = g.metadata.ReplicaId
	h.setGroup(g.id, g)
	g.machine = h.application.NewStateMachine(g)
	snapshot, err := log.Snapshot()
	if g.check(err) && !raft.IsEmptySnap(snapshot) {
		g.restore(snapshot)
	}
	g.node, err = raft.NewRawNode(&raft.Config{
		ID: g.replicaID, Storage: logstore.MemoryStorage{Group: log}, Applied: g.appliedIndex, Logger: raftLogger{g.logger},
		ElectionTick: quorumCheckTicks, HeartbeatTick: 1, CheckQuorum: true, PreVote: true,
		AsyncStorageWrites: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		MaxSizePerMsg: maxAppendSize, MaxCommittedSizePerReady: maxApplySize,
		MaxInflightMsgs: 4096, MaxInflightBytes: maxInflightSize,
	})
	g.check(err)
	g.term = g.node.BasicStatus().GetTerm()
	g.startElectionTimer(0)
	g.Wake()
	return g
}

// check stops the host if err is not nil.
func (g *Group) check(err error) bool {
	if err != nil {
		g.host.Fail(fmt.Errorf("group %016x: %w", g.id, err))
	}
	return err == nil
}

func (g *Group) restore(snapshot *raftpb.Snapshot) {
	checkpoint, err := decodeCheckpoint(snapshot.GetData())
	if !g.check(err) {
		return
	}
	g.setMembership(checkpoint.Membership)
	g.checkpointIndex, g.checkpointState = snapshot.GetMetadata().GetIndex(), checkpoint.State
	g.appliedIndex = g.checkpointIndex
	g.coldStarts = coldStarts{firstEntries: checkpoint.ColdStarts, appliedTerm: snapshot.GetMetadata().GetTerm()}
	g.check(g.machine.Restore(g.checkpointIndex, checkpoint.State))
}

func (g *Group) close() {
	if !g.isClosed {
		g.setLeading(false)
		g.isClosed = true
		g.election.deadline = math.MaxInt64
		g.releaseHeldBarriers()
		g.machine.Close()
	}
}

// remove deletes a replica that a committed membership excludes.
func (g *Group) remove() {
	g.logger.Info("removing the replica")
	g.close()
	g.log.Delete()
	g.host.setGroup(g.id, nil)
}

// ID returns the group's ID.
func (g *Group) ID() uint64 { return g.id }

// ReplicaID returns the Raft ID of this replica.
func (g *Group) ReplicaID() uint64 { return g.replicaID }

// Term returns the replica's current term.
func (g *Group) Term() uint64 { return g.term }

// Log returns the group's log, for reading entries.
func (g *Group) Log() *logstore.Group { return g.log }

// AppliedIndex returns the index of the last applied entry.
func (g *Group) AppliedIndex() uint64 { return g.appliedIndex }

// CheckpointIndex returns the index up to which the log is discarded.
func (g *Group) CheckpointIndex() uint64 { return g.checkpointIndex }

// Membership returns the newest applied membership, which is never modified.
func (g *Group) Membership() *rpb.Membership { return g.membership }

// IsLeading reports whether the replica leads and has applied its whole log from earlier terms.
func (g *Group) IsLeading() bool { return g.isLeading }

// IsElected reports whether the replica has won the current term, even if it is not leading yet.
func (g *Group) IsElected() bool { return g.state == raft.StateLeader }

// Leader returns nil while the leader is unknown.
func (g *Group) Leader() *rpb.Member { return findMember(g.knownMembership, g.leaderID) }

// CanPropose reports whether Propose would succeed.
func (g *Group) CanPropose() bool {
	if !g.isLeading {
		return false
	}
	status := g.node.BasicStatus()
	return status.RaftState == raft.StateLeader && status.GetTerm() == g.term && status.LeadTransferee == raft.None
}

// Propose appends a copy of data, which must not be empty, to the leader's log. It refuses more than
// MaxEntrySize bytes.
func (g *Group) Propose(data []byte) (index uint64, ok bool) {
	if len(data) > MaxEntrySize {
		g.logger.Error("refused an oversized proposal", "size", len(data), "limit", MaxEntrySize)
		return 0, false
	}
	if !g.CanPropose() || g.node.Propose(data) != nil {
		return 0, false
	}
	g.proposedIndex++
	g.barriers.attach(g.proposedIndex)
	g.Wake()
	return g.proposedIndex, true
}

// Checkpoint discards the log up to index, which must be applied. Applying the later entries to
// state must give the current state.
func (g *Group) Checkpoint(index uint64, state []byte) {
	term, err := g.log.Term(index)
	if g.check(err) {
		g.checkpointIndex, g.checkpointState = index, state
		g.log.Checkpoint(buildSnapshot(index, term, g.membership, state, g.coldStarts.firstEntries...))
		g.host.witness.noteCheckpoint()
	}
}

// Wake schedules a call of StateMachine.Process.
func (g *Group) Wake() {
	if !g.isAwake {
		g.isAwake = true
		g.host.awakeGroups = append(g.host.awakeGroups, g)
	}
}

func (g *Group) tick() {
	g.tickGate()
	g.recordCommitIndex()
	g.barriers.tick(g.host.now)
	if g.state == raft.StateLeader {
		g.node.Tick()
		g.tickLeadership()
	}
	g.Wake()
}

func (g *Group) step(p *peer, wire *rpb.RaftMessage) {
	message, err := decodeRaftMessage(wire)
	if err != nil {
		g.logger.Warn("dropped a Raft message", "peer", p.address, "error", err)
		return
	}
	if g.gate.IsClosed() {
		g.gate.contact = p
		return
	}
	if !p.isChecked {
		g.query(p)
		return
	}
	if !g.checkCommittedEntries(message) {
		return
	}
	g.election.contacts.record(wire.From, p)
	switch message.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		if !g.mayVote(wire.Term, logEnd{wire.LogTerm, wire.Index}) {
			g.rejectStalePreVote(wire)
			return
		}
	case raftpb.MsgHeartbeat:
		if wire.Term >= g.term && wire.Commit > g.getLogEnd().index && !g.node.HasReady() {
			g.check(fmt.Errorf("%w: the leader has an acknowledgment of index %d", ErrOldDisk, wire.Commit))
		}
		if g.isStaleHeartbeat(message) {
			return
		}
		// Entries that raft has not handed to the log yet are committed by a later message.
		wire.Commit = min(wire.Commit, g.getLogEnd().index)
	case raftpb.MsgAppResp:
		// A follower answers an append below its commit index with that index. Only old disks elect a leader without it.
		if g.IsElected() && wire.Term == g.term && !wire.Reject && wire.Index > g.getLogEnd().index {
			g.check(fmt.Errorf("%w: a follower has committed index %d", ErrOldDisk, wire.Index))
			return
		}
	case raftpb.MsgHeartbeatResp:
		g.leadership.handleHeartbeatResponse(wire)
	}
	if message.GetType() == raftpb.MsgPreVote {
		g.stepPreVote(message)
		return
	}
	g.noteElectionMessage(p, message)
	if !g.hasSpaceFor(message) {
		return
	}
	_ = g.node.Step(message) // The only error is a response from a replica that has left the group.
	g.Wake()
}

// Fork creates the group childID from a copy of this replica's log up to index, the entry being
// applied. The child has the given members and replays that log from state at startIndex, which are
// valid arguments for Checkpoint. PrepareFork must have returned nil.
func (g *Group) Fork(childID, index uint64, members []*rpb.Member, startIndex uint64, state []byte) {
	membership := &rpb.Membership{Index: index, Members: members}
	if index <= g.metadata.ForkIndex {
		return
	}
	entries := g.logLoads.forkEntries
	g.logLoads.forkEntries = nil
	if findMember(membership, g.replicaID) != nil && g.host.groups[childID] == nil {
		startTerm, err := g.log.Term(startIndex)
		if !g.check(err) {
			return
		}
		child := g.host.loadGroup(g.host.options.Log.CreateGroup(childID, logstore.GroupState{
			Metadata:  encode(&rpb.ReplicaMetadata{ReplicaId: g.replicaID, CreationIndex: index, ForkIndex: index, LastChildId: g.metadata.LastChildId}),
			Snapshot:  buildSnapshot(startIndex, startTerm, membership, state),
			HardState: &raftpb.HardState{Term: new(entries[len(entries)-1].GetTerm()), Commit: &index},
			Entries:   entries,
		}))
		// An entry that predates this boot may have forked before, on a disk that was then rolled back.
		if g.gate.MayPredateBoot(index) {
			child.closeGate()
		}
		if g.isLeading {
			child.election.deadline = g.host.now
		} else {
			child.extendElectionDeadline(leaderTimeout / 2)
		}
	}
	g.metadata.ForkIndex, g.metadata.LastChildId = index, childID
	g.log.SetMetadata(encode(g.metadata))
}

// ForkEmpty creates the group childID without a log, for a fork at or after index that a snapshot
// has skipped. The child's membership may name this replica as a voter. It has never voted or
// acknowledged there, so it can start empty. Without it, the child would have only two replicas.
func (g *Group) ForkEmpty(childID, index uint64) {
	if g.metadata.LastChildId != 0 && childID >= g.metadata.LastChildId {
		return
	}
	if g.host.groups[childID] == nil {
		g.host.createEmptyReplica(childID, g.replicaID, index)
	}
	g.metadata.LastChildId = childID
	g.log.SetMetadata(encode(g.metadata))
}
