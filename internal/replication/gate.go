package replication

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/replication/rejoin"
)

// silenceTimeout is how long a restarted replica waits for a voter before it relies on the bucket.
const silenceTimeout = time.Second

// logEnd identifies the last entry of a log.
type logEnd struct{ term, index uint64 }

func (e logEnd) toRejoinLogEnd() rejoin.LogEnd[uint64] {
	return rejoin.LogEnd[uint64]{Term: e.term, Index: e.index}
}

// gate supplies the rejoin check with reports and timeouts.
type gate struct {
	rejoin.Gate[uint64]
	closedAt  time.Duration
	startWait startWait
	reports   map[uint64]voterReport // by replica ID
	// contact is the last node that sent a Raft message. It knows the membership if this replica does not.
	contact *peer
}

type voterReport struct {
	rejoin.Voter[uint64]
	receivedAt time.Duration
}

func (g *Group) getLogEnd() logEnd {
	index, err := g.log.LastIndex()
	g.check(err)
	term, err := g.log.Term(index)
	g.check(err)
	return logEnd{term, index}
}

func (g *Group) closeGate() {
	g.gate = gate{closedAt: g.host.now, reports: map[uint64]voterReport{}}
	g.gate.Close()
}

func (g *Group) buildRejoinView() rejoin.View[uint64] {
	view := rejoin.View[uint64]{IsLearner: true}
	view.Own.Term, view.Own.LogEnd = g.term, g.getLogEnd().toRejoinLogEnd()
	view.Own.HasCheckedBucket = g.host.witness.isVerified.Load()
	for _, member := range g.knownMembership.Members {
		if member.ReplicaId == g.replicaID {
			view.IsLearner = member.IsLearner
		} else if !member.IsLearner {
			report := g.gate.reports[member.ReplicaId]
			isAwaited := !report.HasReported && g.host.now < g.gate.startWait.deadline
			report.IsSilent = !isAwaited && g.host.now-max(g.gate.closedAt, report.receivedAt) >= silenceTimeout
			view.OtherVoters = append(view.OtherVoters, report.Voter)
		}
	}
	return view
}

func (g *Group) tickGate() {
	if !g.gate.NeedsReports() {
		return
	}
	g.tryOpenGate()
	if g.gate.TryReleaseFloor(g.buildRejoinView()) {
		g.gate.reports = nil
	} else {
		g.queryMembers()
	}
}

func (g *Group) queryMembers() {
	for _, member := range g.knownMembership.Members {
		if member.NodeId != g.host.nodeID {
			g.query(g.host.getMemberPeer(member))
		}
	}
	if g.gate.contact != nil {
		g.query(g.gate.contact)
	}
}

func (g *Group) query(p *peer) {
	g.host.noteActivity()
	frame := g.host.getFrame(p, true)
	frame.Queries = append(frame.Queries, &rpb.ReplicaQuery{GroupId: g.id})
}

func (h *Host) sendReport(p *peer, groupID uint64) {
	report := &rpb.ReplicaReport{GroupId: groupID, WitnessedPositions: slices.Clone(p.positions), HasCheckedBucket: h.witness.isVerified.Load()}
	if g := h.groups[groupID]; g != nil {
		end := g.getLogEnd()
		report.ReplicaId, report.Term = g.replicaID, g.node.BasicStatus().GetTerm()
		report.LastTerm, report.LastIndex = end.term, end.index
		report.Membership, report.IsReady = g.knownMembership, !g.gate.IsClosed() && g.machine.IsReady()
		report.IsLoading = g.isLoading()
	}
	frame := h.getFrame(p, true)
	frame.Reports = append(frame.Reports, report)
}

// checkPosition stops the host if its disk lacks a position that source has recorded.
func (h *Host) checkPosition(position *rpb.Position, source string) bool {
	if !h.options.Log.ContainsPosition(position.GetBootId(), position.GetSequence()) {
		h.Fail(fmt.Errorf("%w: %s recorded sequence %d of boot %016x", ErrOldDisk, source, position.GetSequence(), position.GetBootId()))
	}
	return h.err == nil
}

func (h *Host) handleReport(p *peer, report *rpb.ReplicaReport) {
	for _, position := range report.WitnessedPositions {
		if !h.checkPosition(position, p.address) {
			return
		}
	}
	p.isChecked = true
	if report.Membership != nil {
		h.ObserveMembership(report.GroupId, report.Membership)
	}
	g := h.groups[report.GroupId]
	if g == nil {
		return
	}
	g.recordFollowerReport(p, report)
	if !g.gate.NeedsReports() || report.ReplicaId == 0 {
		return
	}
	g.updateStartWait(report)
	voter := g.gate.reports[report.ReplicaId].Voter
	voter.AddReport(rejoin.Report[uint64]{
		Term:             report.Term,
		LogEnd:           rejoin.LogEnd[uint64]{Term: report.LastTerm, Index: report.LastIndex},
		HasCheckedBucket: report.HasCheckedBucket,
	})
	g.gate.reports[report.ReplicaId] = voterReport{voter, h.now}
	g.tryOpenGate()
}

func (g *Group) tryOpenGate() {
	if g.knownMembership.Index < g.metadata.CreationIndex || !g.gate.TryOpen(g.buildRejoinView()) {
		return
	}
	g.gate.contact = nil
	g.check(g.node.Step(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), Term: new(g.chooseStartTerm())}))
	g.election.campaignCount = 0
	g.startElectionTimer(0)
	g.Wake()
}

// mayVote reports whether the gate permits a vote in term for a candidate with the given log.
func (g *Group) mayVote(term uint64, candidate logEnd) bool {
	return g.gate.MayVote(g.buildRejoinView(), term, candidate.toRejoinLogEnd())
}

// rejectStalePreVote tells a pre-candidate this replica's term. A pre-vote raises no term, so the
// only electable replica could otherwise ask forever for the term that the others have adopted.
func (g *Group) rejectStalePreVote(request *rpb.RaftMessage) {
	if raftpb.MessageType(request.Type) == raftpb.MsgPreVote && request.Term <= g.term {
		g.send(&raftpb.Message{Type: raftpb.MsgPreVoteResp.Enum(), To: &request.From, From: new(g.replicaID), Term: new(g.term), Reject: new(true)})
	}
}

// describeGate explains why the replica does not take part in its group, or returns "".
func (g *Group) describeGate() string {
	if !g.gate.IsClosed() {
		return ""
	}
	var silent []string
	for _, member := range g.knownMembership.Members {
		if !member.IsLearner && member.ReplicaId != g.replicaID && !g.gate.reports[member.ReplicaId].HasReported {
			silent = append(silent, g.host.GetAddress(member))
		}
	}
	if !g.host.witness.isVerified.Load() {
		return fmt.Sprintf("after its start the replica needs an answer from %v, or from the object store and a majority", silent)
	}
	return fmt.Sprintf("after its start the replica needs answers from a majority; no answer from %v", silent)
}
