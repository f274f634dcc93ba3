package replication

import (
	"cmp"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/node/peers"
)

func (g *Group) tickRejoinCheck() {
	if g.rejoinCheck.isLogUnverified && g.machine.IsReady() {
		g.rejoinCheck.MarkLogVerified()
	}
	if !g.rejoinCheck.NeedsReports() {
		if g.rejoinCheck.isLogUnverified {
			g.queryMembers()
		}
		return
	}
	g.rejoinCheck.readTombstones()
	g.soleVoter.readTombstone()
	g.tryPassRejoinCheck()
	if g.rejoinCheck.TryEndVoteRestriction(g.rejoinCheck.buildView()) {
		g.rejoinCheck.reports = nil
	} else {
		g.queryMembers()
	}
}

func (g *Group) tryPassRejoinCheck() {
	if g.knownMembership.Index < g.metadata.CreationIndex || g.soleVoter.awaitsStore() ||
		!g.rejoinCheck.TryPass(g.rejoinCheck.buildView()) {
		return
	}
	g.rejoinCheck.contact = nil
	term, isUnverifiedQuorumStart := g.rejoinCheck.chooseStartTerm()
	if isUnverifiedQuorumStart {
		g.options.NodeState.NoteUnverifiedQuorumStart()
	}
	g.failOnError(g.node.Step(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), Term: &term}))
	g.election.campaignCount = 0
	g.election.startTimer(0)
	g.Wake()
}

// mayVote reports whether this replica may vote in term for a candidate with the given log.
func (g *Group) mayVote(term uint64, candidate logEnd) bool {
	return g.reachesKnownMembership(candidate) &&
		g.rejoinCheck.MayVote(g.rejoinCheck.buildView(), term, candidate.toRejoinLogEnd())
}

func (g *Group) queryMembers() {
	for _, member := range g.rejoinCheck.listMembers() {
		if member.NodeId != g.host.NodeID() {
			g.query(g.host.GetMemberPeer(member))
		}
	}
	if g.rejoinCheck.contact != nil {
		g.query(g.rejoinCheck.contact)
	}
}

func (g *Group) query(p *peers.Peer) {
	g.host.NoteActivity()
	frame := g.host.GetFrame(p, true)
	frame.Queries = append(frame.Queries, &rpb.ReplicaQuery{
		GroupId: g.id, Round: g.rejoinCheck.round, HasPassedCheck: !g.rejoinCheck.IsPending(),
	})
}

func (s *GroupSet) sendReport(p *peers.Peer, groupID, round uint64) {
	g := s.groups[groupID]
	hasReplica, maySplit := s.options.Table.inspectGroup(groupID)
	if g == nil && hasReplica {
		return // Another shard has created the replica since the frame was dispatched. It gets the repetition.
	}
	if g != nil && !g.excluder.mayReportTo(p) {
		return // The peer repeats its query.
	}
	diskState := s.options.Verifier.GetState(s.host.Now())
	report := &rpb.ReplicaReport{
		GroupId: groupID, Round: &round, ObservedPositions: p.Contact.ListPositions(),
		HasCheckedBucket: diskState.isCurrent(),
	}
	if g != nil {
		end := g.getLogEnd()
		report.ReplicaId, report.Term = g.replicaID, g.node.BasicStatus().GetTerm()
		report.LastTerm, report.LastIndex = end.term, end.index
		report.Membership, report.IsReady = g.knownMembership, !g.rejoinCheck.IsPending() && g.machine.IsReady()
		report.ExcludedAtStartId = g.rejoinCheck.excludedAtStartID
		report.PendingVoters = g.promotions.listMembers()
		report.UnreportedVoterIds = g.rejoinCheck.listUnreportedVoters()
		report.IsSuspensionChecked = g.suspension.isChecked(diskState, g.knownMembership, s.host.NodeID())
		report.Exclusion, report.IsLogVerified = g.excluder.syncedRecord, g.rejoinCheck.IsLogVerified()
		report.IsLoading, report.IsApplyBlocked = g.isLoading(), g.logLoader.isApplyBlocked()
	} else {
		report.MaySplit = maySplit
	}
	if len(report.Membership.GetMembers()) == 0 {
		report.Membership = cmp.Or(s.getRemovalMembership(groupID), report.Membership)
	}
	frame := s.host.GetFrame(p, true)
	frame.Reports = append(frame.Reports, report)
}

// checkPosition stops the host if its disk lacks a position that source has recorded.
func (s *GroupSet) checkPosition(position *rpb.Position, source string) bool {
	if !s.options.Log.ContainsPosition(position.GetBootId(), position.GetSequence()) {
		s.host.Fail(fmt.Errorf("%w: %s recorded sequence %d of boot %016x",
			ErrOldDisk, source, position.GetSequence(), position.GetBootId()))
	}
	return s.host.Err() == nil
}

func (s *GroupSet) handleReport(p *peers.Peer, report *rpb.ReplicaReport) {
	for _, position := range report.ObservedPositions {
		if !s.checkPosition(position, p.Address) {
			return
		}
	}
	p.Contact.IsChecked.Store(true)
	if report.Membership != nil {
		s.ObserveMembership(report.GroupId, report.Membership)
	}
	g := s.groups[report.GroupId]
	if g == nil {
		return
	}
	g.reconfigurer.recordFollowerReport(p, report)
	g.suspension.addReport(p.NodeID, report)
	g.excluder.probes.recordAnswer(p.NodeID)
	g.rejoinCheck.inheritVerification(report)
	if !g.rejoinCheck.NeedsReports() || !g.excluder.acceptReport(p, report) {
		return
	}
	g.rejoinCheck.replicaIDs[p.NodeID] = report.ReplicaId
	if report.ReplicaId == 0 {
		return
	}
	if g.rejoinCheck.addReport(report) {
		g.queryMembers()
	}
	g.tryPassRejoinCheck()
}

func (g *Group) isLoading() bool {
	return !g.rejoinCheck.IsPending() && g.machine.IsLoading()
}
