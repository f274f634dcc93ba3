package replication

import (
	"errors"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/qcommit/qcommit/internal/node/peers"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// maxReadyRounds covers one append and its apply. Further work waits for the next iteration.
const maxReadyRounds = 2

// process lets the state machine propose, and then carries out raft's output.
func (g *Group) process() {
	for round := 0; g.isRunning(); round++ {
		g.releaseHeldBarriers()
		g.machine.Process()
		g.requestReadIndex(g.proposedIndex)
		if !g.node.HasReady() && !g.logLoader.canApplyEntries() {
			g.excluder.startIfRequested()
			break
		}
		if round == maxReadyRounds {
			g.isAwake = false
			g.Wake()
			return
		}
		g.handleReady(g.node.Ready())
	}
	g.isAwake = false
}

func (g *Group) handleReady(ready raft.Ready) {
	g.updateRole(ready)
	if len(ready.Messages) > 0 && !g.rejoinCheck.IsPending() && !g.options.NodeState.HasActiveReplica() {
		g.options.NodeState.NoteActiveReplica()
	}
	for _, message := range ready.Messages {
		switch {
		case !g.isRunning():
			return
		case message.GetType() == raftpb.MsgStorageAppend:
			g.appendToLog(message)
		case message.GetType() == raftpb.MsgStorageApply:
			g.logLoader.applies.addMessage(message)
		case message.GetType() == raftpb.MsgReadIndex: // A deposed leader forwards it, but fails its barriers.
		case message.GetType() == raftpb.MsgTimeoutNow:
			g.handoverTickCount = quorumCheckTicks
			g.send(message)
		case !g.followers.shouldDrop(message) && !g.followers.throttleAppend(message):
			g.send(message)
		}
	}
	g.logLoader.applyLoadedEntries()
	if !g.isRunning() {
		return
	}
	g.followers.sendThrottledAppends()
	g.releaseBarriers(ready.ReadStates)
}

func (g *Group) updateRole(ready raft.Ready) {
	previousTerm, previousState, previousLeaderID := g.term, g.state, g.leaderID
	if !raft.IsEmptyHardState(ready.HardState) {
		g.term = ready.GetTerm()
	}
	if ready.SoftState != nil {
		g.state, g.leaderID = ready.RaftState, ready.Lead
	}
	if g.term == previousTerm && g.state == previousState && g.leaderID == previousLeaderID {
		return
	}
	if previousLeaderID != raft.None && g.term > previousTerm {
		// This is a transfer. Requests wait for its end, so that their redirect names the new leader.
		g.election.expectedEnd = g.host.Now() + timeouts.Election
	}
	g.setLeading(false)
	g.resetLeaderState()
	if previousState == raft.StateLeader && g.term == previousTerm {
		g.election.broadcastStepDown()
	}
	g.election.handleRoleChange(previousState, g.rejoinCheck.AdoptedTerm())
	if g.state == raft.StateLeader {
		g.set.metrics.electionsWon.Inc()
	}
	if leader := g.Leader(); leader != nil {
		g.logger.Info("leader changed", "term", g.term, "leader", g.host.GetAddress(leader))
	}
}

func (g *Group) setLeading(isLeading bool) {
	if g.isLeading == isLeading {
		return
	}
	g.isLeading = isLeading
	g.proposedIndex = g.getLogEnd().index
	g.machine.SetLeading(isLeading)
	g.initialIndex = g.proposedIndex
	g.failBarriers()
	if isLeading {
		g.reconfigurer.querySuccessor(g.election.successorID)
		g.election.successorID = 0
	}
}

func (g *Group) send(message *raftpb.Message) {
	if message.GetType() != raftpb.MsgApp || !g.logLoader.loadEntriesAndSend(message) {
		g.sendLoaded(message)
	}
}

func (g *Group) sendLoaded(message *raftpb.Message) {
	var p *peers.Peer
	wire := encodeRaftMessage(g.id, message)
	if member := findMember(g.membership, wire.To); member != nil {
		p = g.host.GetMemberPeer(member)
		if member.IsLearner {
			wire.LearnerMembershipIndex = g.membership.Index
		}
	} else {
		p = g.election.contacts.find(wire.To)
	}
	if p == nil || g.excluder.dropsMessages(wire.To) {
		return
	}
	isResponse := message.GetType() == raftpb.MsgHeartbeatResp
	isPeriodic := (isResponse || message.GetType() == raftpb.MsgHeartbeat) && len(wire.Context) == 0
	if !isPeriodic {
		g.host.NoteActivity()
	}
	// The response to a periodic heartbeat shares the frame of the next tick, if that is soon.
	isUrgent := !isPeriodic || !isResponse || g.host.IsIdle()
	g.host.EnqueueMessage(p, wire, isUrgent)
}

// appendToLog reports entries to raft as stable at once, because the log serves them from memory.
// That lets a replica apply at the commit index without waiting for its own disk. Every response
// that counts toward a quorum, including the leader's to itself, still waits for the sync.
func (g *Group) appendToLog(message *raftpb.Message) {
	var hardState *raftpb.HardState
	if message.Term != nil {
		hardState = &raftpb.HardState{Term: message.Term, Vote: message.Vote, Commit: message.Commit}
	}
	if snapshot := message.GetSnapshot(); !raft.IsEmptySnap(snapshot) {
		g.log.InstallSnapshot(snapshot, hardState)
		g.failOnError(g.restore(snapshot))
		g.set.metrics.snapshots.Inc()
		g.logger.Info("installed a snapshot", "index", g.checkpointIndex)
	}
	entries := message.GetEntries()
	g.failOnError(g.promotions.recordEntries(entries))
	g.log.Append(hardState, entries)
	if len(entries) > 0 {
		g.host.SampleSyncIfDue()
	}
	responses := message.GetResponses()
	if last := len(responses) - 1; last >= 0 && responses[last].GetType() == raftpb.MsgStorageAppendResp {
		g.failOnError(g.node.Step(responses[last]))
		responses = responses[:last]
	}
	if len(responses) > 0 {
		g.host.AfterSync(func() { g.handleSynced(responses) })
	}
}

func (g *Group) handleSynced(responses []*raftpb.Message) {
	if g.isClosed {
		return
	}
	for _, response := range responses {
		if response.GetTo() == g.replicaID {
			_ = g.node.Step(response) // It fails only if this replica has left the group.
			g.Wake()
		} else {
			g.send(response)
		}
	}
}

// applyEntries returns false if it must be called again with message, after ErrSplitPending.
func (g *Group) applyEntries(message *raftpb.Message) bool {
	entries := message.GetEntries()
	for _, entry := range entries {
		if entry.GetIndex() <= g.appliedIndex {
			continue // An earlier call applied it, or a snapshot has overtaken the message.
		}
		g.appliedIndex = entry.GetIndex()
		g.recordExtension(entry)
		g.unverifiedQuorumStarts.recordAppliedEntry(entry)
		if entry.GetType() != raftpb.EntryNormal {
			g.failOnError(g.applyMembership(entry))
		} else if len(entry.GetData()) > 0 {
			err := g.machine.Apply(entry.GetIndex(), entry.GetData())
			if errors.Is(err, ErrSplitPending) {
				g.appliedIndex--
				return false
			}
			g.failOnError(err)
		}
		if !g.isRunning() {
			return true
		}
	}
	g.unverifiedQuorumStarts.commitRecordTime = g.host.Now() + timeouts.CommitRecordDelay
	g.log.SetApplied(g.appliedIndex, g.state == raft.StateLeader)
	for _, response := range message.GetResponses() {
		g.failOnError(g.node.Step(response))
	}
	if g.IsBlocked() && g.appliedIndex >= g.proposedIndex {
		g.endBlockage()
	}
	if g.state == raft.StateLeader && entries[len(entries)-1].GetTerm() == g.term && !g.IsBlocked() {
		g.setLeading(true)
	}
	return true
}
