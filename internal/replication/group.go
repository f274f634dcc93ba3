package replication

import (
	"fmt"
	"log/slog"
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/node/peers"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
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

// Group is this node's replica of one Raft group. It passes messages to raft (step) and carries out raft's
// output (process). Each policy is a part with its own state, which calls back only through a small interface.
type Group struct {
	replicaState
	memberView
	barriers
	host     Host
	set      *GroupSet
	options  *Options
	id       uint64
	logger   *slog.Logger
	log      *logstore.Group
	metadata *rpb.ReplicaMetadata
	machine  StateMachine

	checkpointIndex uint64
	checkpointState []byte
	splits          splits
	// proposedIndex is the last index of a leader's log.
	proposedIndex uint64
	isAwake       bool
	isClosed      bool
	// isRemovalDeferred is true if the replica has left its group, and only the store can permit its deletion.
	isRemovalDeferred bool

	election               election
	rejoinCheck            RejoinCheck
	excluder               excluder
	suspension             suspensionAnswers
	promotions             pendingVoters
	soleVoter              soleVoter
	unverifiedQuorumStarts unverifiedQuorumStarts
	logLoader              logLoader
	// followers, reconfigurer and blockage have a leader's state for one term.
	followers    followerTracker
	reconfigurer reconfigurer
	blockage     blockage
}

// CreateGroup bootstraps a group. Each member's node calls it once, with the same arguments, on the shard
// that ShardTable.AssignShards has chosen.
func (s *GroupSet) CreateGroup(id uint64, members []*rpb.Member, state []byte) error {
	membership := &rpb.Membership{Index: bootstrapIndex, Members: members}
	self := findMemberByNode(membership, s.host.NodeID())
	if self == nil || s.groups[id] != nil || !s.options.Table.isAssigned(id, s.options.ShardIndex) {
		return fmt.Errorf("create group %016x: node %016x is not a member, or its shard cannot take the replica",
			id, s.host.NodeID())
	}
	group := s.loadGroup(s.options.Log.CreateGroup(id, logstore.GroupState{
		Metadata:  encode(&rpb.ReplicaMetadata{ReplicaId: self.ReplicaId, CreationIndex: bootstrapIndex}),
		Snapshot:  buildSnapshot(bootstrapIndex, bootstrapIndex, membership, state),
		HardState: &raftpb.HardState{Term: new(uint64(bootstrapIndex)), Commit: new(uint64(bootstrapIndex))},
	}))
	// The nodes create the group at different times. The first member should lead without a transfer.
	if self != members[0] {
		group.election.extendDeadline(timeouts.LeaderSilence)
	}
	return s.host.Err()
}

func (s *GroupSet) createEmptyReplica(id, replicaID, term, membershipIndex uint64, isNew bool) *Group {
	metadata := &rpb.ReplicaMetadata{ReplicaId: replicaID, CreationTerm: term, CreationIndex: membershipIndex}
	group := s.loadGroup(s.options.Log.CreateGroup(id, logstore.GroupState{Metadata: encode(metadata)}))
	group.rejoinCheck.start(isNew || s.options.IsFirstBoot)
	group.logger.Info("created an empty replica")
	return group
}

// loadGroup starts a replica from its log. A failure stops the host.
func (s *GroupSet) loadGroup(log *logstore.Group) *Group {
	g := &Group{
		host: s.host, set: s, options: &s.options, id: log.ID(), log: log, metadata: &rpb.ReplicaMetadata{},
		replicaState: replicaState{membership: &rpb.Membership{}, knownMembership: &rpb.Membership{}},
		logger:       s.options.Logger.With("group", fmt.Sprintf("%016x", log.ID())),
	}
	g.failOnError(g.metadata.UnmarshalVT(log.Metadata()))
	g.replicaID = g.metadata.ReplicaId
	s.setGroup(g.id, g)
	g.memberView = memberView{replicaState: &g.replicaState, host: s.host, clock: s.options.Clock}
	g.barriers = barriers{replicaState: &g.replicaState, host: s.host, group: g}
	g.machine = s.application.NewStateMachine(g)
	g.election = election{replicaState: &g.replicaState, host: s.host, group: g, isReady: g.machine.IsReady}
	g.rejoinCheck = RejoinCheck{replicaState: &g.replicaState, host: s.host, options: &s.options, group: g}
	g.excluder = excluder{
		replicaState: &g.replicaState, host: s.host, options: &s.options, group: g, logger: g.logger, log: log,
		metadata: g.metadata, check: &g.rejoinCheck,
	}
	g.excluder.resumeExclusion()
	g.promotions = pendingVoters{replicaState: &g.replicaState, log: log, metadata: g.metadata}
	g.soleVoter = soleVoter{
		replicaState: &g.replicaState, host: s.host, options: &s.options, log: log, metadata: g.metadata,
	}
	g.rejoinCheck.announcedVoterIDs = g.metadata.AnnouncedVoterIds
	g.logLoader = logLoader{
		replicaState: &g.replicaState, host: s.host, group: g, buffer: g.machine, log: log, store: s.options.Log,
	}
	g.resetLeaderState()
	snapshot, err := log.Snapshot()
	if g.failOnError(err); err == nil && !raft.IsEmptySnap(snapshot) {
		g.failOnError(g.restore(snapshot))
		g.failOnError(g.skipReplay())
	}
	g.node, err = raft.NewRawNode(&raft.Config{
		ID: g.replicaID, Storage: logstore.MemoryStorage{Group: log}, Applied: g.appliedIndex,
		Logger:       raftLogger{g.logger},
		ElectionTick: quorumCheckTicks, HeartbeatTick: 1, CheckQuorum: true, PreVote: true,
		AsyncStorageWrites: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		MaxSizePerMsg: maxAppendSize, MaxCommittedSizePerReady: maxApplySize,
		MaxInflightMsgs: 4096, MaxInflightBytes: maxInflightSize,
	})
	g.failOnError(err)
	g.term = g.node.BasicStatus().GetTerm()
	g.election.startTimer(0)
	g.Wake()
	return g
}

func (g *Group) resetLeaderState() {
	g.endBlockage()
	g.handoverTickCount = 0
	g.followers = followerTracker{replicaState: &g.replicaState, host: g.host, group: g, buffer: g.machine}
	g.reconfigurer = reconfigurer{
		replicaState: &g.replicaState, host: g.host, group: g, followers: &g.followers, isReady: g.machine.IsReady,
		proposer: membershipProposer{&g.replicaState, g.proposeConfChange}, tryAnnounce: g.soleVoter.tryAnnounce,
	}
}

func (g *Group) isRunning() bool { return !g.isClosed && g.host.Err() == nil }

// failOnError stops the host if err is not nil. Only the first error counts.
func (g *Group) failOnError(err error) {
	if err != nil {
		g.host.Fail(fmt.Errorf("group %016x: %w", g.id, err))
	}
}

func (g *Group) restore(snapshot *raftpb.Snapshot) error {
	checkpoint, err := decodeCheckpoint(snapshot.GetData())
	if err != nil {
		return err
	}
	g.setMembership(checkpoint.Membership)
	g.checkpointIndex, g.checkpointState = snapshot.GetMetadata().GetIndex(), checkpoint.State
	g.appliedIndex = g.checkpointIndex
	g.unverifiedQuorumStarts = unverifiedQuorumStarts{
		firstEntries: checkpoint.UnverifiedQuorumStarts, appliedTerm: snapshot.GetMetadata().GetTerm(),
		termStarts: checkpoint.TermStarts,
	}
	g.splits = splits{entries: checkpoint.Splits}
	defer g.set.publishLastChildID(g)
	return g.machine.Restore(g.checkpointIndex, checkpoint.State)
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

// ID returns the group's ID.
func (g *Group) ID() uint64 { return g.id }

// RejoinCheck returns the check that follows the start of the replica.
func (g *Group) RejoinCheck() *RejoinCheck { return &g.rejoinCheck }

// Log returns the group's log, for reading entries.
func (g *Group) Log() *logstore.Group { return g.log }

// CheckpointIndex returns the index up to which the log is discarded.
func (g *Group) CheckpointIndex() uint64 { return g.checkpointIndex }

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
	g.Wake()
	return g.proposedIndex, true
}

// Checkpoint discards the log up to index, which must be applied. Applying the later entries to
// state must give the current state.
func (g *Group) Checkpoint(index uint64, state []byte) {
	term, err := g.log.Term(index)
	if g.failOnError(err); err == nil {
		g.checkpointIndex, g.checkpointState = index, state
		g.log.Checkpoint(encodeCheckpoint(index, term, &rpb.Checkpoint{
			Membership: g.membership, State: state, UnverifiedQuorumStarts: g.unverifiedQuorumStarts.firstEntries,
			Splits: g.splits.entries, TermStarts: g.unverifiedQuorumStarts.termStarts,
		}))
		g.options.Verifier.NoteCheckpoint(g.host.Now())
	}
}

// Wake schedules a call of StateMachine.Process.
func (g *Group) Wake() {
	if !g.isAwake {
		g.isAwake = true
		g.set.awakeGroups = append(g.set.awakeGroups, g)
	}
}

func (g *Group) tick() {
	if g.hasAppliedRemoval() && g.tryRemove(g.membership) {
		return
	}
	g.commitKnownMembership()
	g.tickRejoinCheck()
	g.excluder.tick()
	if g.unverifiedQuorumStarts.takeDueCommitRecord(g.host.Now(), g.options.Log) {
		g.log.RecordCommitIndex()
	}
	g.expireBarriers()
	if g.state == raft.StateLeader {
		g.handoverTickCount = max(0, g.handoverTickCount-1)
		g.node.Tick()
		g.followers.tick()
		g.detectBlockage()
		g.set.isDegraded = g.set.isDegraded || g.followers.hasLaggingVoter
		g.reconfigurer.tick(g.logLoader.isApplyBlocked())
	}
	g.Wake()
}

func (g *Group) step(p *peers.Peer, wire *rpb.RaftMessage) {
	message, err := decodeRaftMessage(wire)
	if err != nil {
		g.logger.Warn("dropped a Raft message", "peer", p.Address, "error", err)
		return
	}
	if !g.suspension.passCheck(g.host, g.options.Verifier.GetState(g.host.Now()), g.id, g.knownMembership) {
		return
	}
	if g.rejoinCheck.IsPending() {
		g.rejoinCheck.contact = p
		return
	}
	if !p.Contact.IsChecked.Load() {
		g.query(p)
		return
	}
	if g.excluder.dropsMessages(wire.From) {
		g.excluder.noteContact(p, true)
		return
	}
	if err := g.checkCommittedEntries(message); err != nil {
		g.failOnError(err)
		return
	}
	g.election.contacts.record(wire.From, p)
	switch message.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		if g.leaderID != raft.None && isVoter(g.knownMembership, wire.From) {
			g.excluder.probes.startProbe(p, g.host.Now())
		}
		if !g.mayVote(wire.Term, logEnd{wire.LogTerm, wire.Index}) {
			g.election.rejectStalePreVote(wire)
			return
		}
	case raftpb.MsgHeartbeat:
		if wire.Term >= g.term && wire.Commit > g.getLogEnd().index && !g.node.HasReady() {
			g.failOnError(fmt.Errorf("%w: the leader has an acknowledgment of index %d", ErrOldDisk, wire.Commit))
		}
		// Entries that raft has not handed to the log yet are committed by a later message.
		wire.Commit = min(wire.Commit, g.getLogEnd().index)
	case raftpb.MsgAppResp:
		// A follower answers an append below its commit index with that index. Only old disks elect a leader without
		// it.
		if g.IsElected() && wire.Term == g.term && !wire.Reject && wire.Index > g.getLogEnd().index {
			g.failOnError(fmt.Errorf("%w: a follower has committed index %d", ErrOldDisk, wire.Index))
			return
		}
	case raftpb.MsgHeartbeatResp:
		g.followers.handleHeartbeatResponse(wire.From)
	}
	if message.GetType() == raftpb.MsgPreVote {
		g.election.stepPreVote(message)
		return
	}
	if g.election.isStaleMessage(message) {
		return
	}
	g.election.recordMessage(p, message)
	if !g.mayStoreMessage(message) {
		return
	}
	if message.GetType() == raftpb.MsgSnap && g.splitBeforeSnapshot(message.GetSnapshot()) {
		return // The leader repeats the snapshot.
	}
	_ = g.node.Step(message) // The only error is a response from a replica that has left the group.
	g.Wake()
}

// skipReplay needs no membership from the skipped entries, because the checkpoint has the newest applied one.
func (g *Group) skipReplay() error {
	if err := g.host.Err(); err != nil {
		return err
	}
	index, err := g.machine.SkipReplay()
	if err != nil || index == 0 || index == g.appliedIndex {
		return err
	}
	for _, entry := range g.log.ListTermStarts(index) {
		g.unverifiedQuorumStarts.recordAppliedEntry(entry)
	}
	g.logger.Info("skipped the replay of the backlog", "entry_count", index-g.appliedIndex)
	g.appliedIndex = index
	g.log.SetApplied(index, false)
	return nil
}

func (g *Group) getLogEnd() logEnd {
	index, err := g.log.LastIndex()
	g.failOnError(err)
	term, err := g.log.Term(index)
	g.failOnError(err)
	return logEnd{term, index}
}

// BroadcastCommitIndex makes the followers apply the committed entries without waiting for a tick.
func (g *Group) BroadcastCommitIndex() {
	if g.state == raft.StateLeader {
		g.host.RequestTick()
	}
}
