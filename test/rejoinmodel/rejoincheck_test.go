package rejoinmodel

import "github.com/qcommit/qcommit/internal/replication/rejoin"

// This file drives rejoin.Check and rejoin.Evidence as package replication does.

// voterBuffer holds the voters of a view, so that building one does not allocate.
type voterBuffer [maxNodeCount]rejoin.Voter[uint8]

func (m *model) buildView(n *node, id nodeID, silentNodes nodeSet, buffer *voterBuffer) rejoin.View[uint8] {
	voters, otherVoters := m.getVoters(n.knownMembership), buffer[:0]
	hasPendingVoter := n.pendingVoterReporters != 0
	for peer := range m.getNodeCount() {
		if peer == id || !voters.contains(peer) && !hasPendingVoter {
			continue
		}
		voter := n.reports[peer]
		voter.IsSilent = silentNodes.contains(peer)
		voter.IsPending = !voters.contains(peer) && m.has(rulePendingLog) &&
			(voter.LogEnd.Index < uint8(newMembership) || !m.has(ruleLaterMembership))
		reporter, exists := m.getThirdVoter(n.knownMembership, id, peer)
		voter.IsCovered = exists && !hasPendingVoter && n.evidence.Covers(uint8(peer), uint8(reporter)) ||
			!m.has(ruleEvidence)
		otherVoters = append(otherVoters, voter)
	}
	return rejoin.View[uint8]{
		Own:          rejoin.Report[uint8]{Term: n.term, LogEnd: n.log.getEnd(), HasCheckedBucket: true},
		IsLearner:    !voters.contains(id) && (!hasPendingVoter || !m.has(rulePendingOwnPromotion)),
		IsNewReplica: n.hasDiskProof, OtherVoters: otherVoters,
	}
}

// mayVote reports whether any set of silent voters permits the vote. A refusal equals a lost request.
func (m *model) mayVote(voter *node, id nodeID, term uint8, candidate raftLog) bool {
	if candidate.getLength() < uint8(voter.knownMembership) {
		return false
	}
	if !m.has(ruleAbstain) {
		term++
	}
	var buffer voterBuffer
	// A majority must be in contact, so at most one voter is omitted. The node's own bit stands for none.
	for silentNode := range m.getNodeCount() {
		if voter.check.MayVote(m.buildView(voter, id, 1<<silentNode, &buffer), term, candidate.getEnd()) {
			return true
		}
	}
	return false
}

func (m *model) mayCampaign(n *node, id nodeID) bool {
	if !n.isActive() || !m.getVoters(n.membership).contains(id) || n.membership < m.getCommittedMembership(n) {
		return false
	}
	return !m.has(ruleVoteBoundForSelf) || m.mayVote(n, id, n.term+1, n.log)
}

func (m *model) needsReport(n *node, peer nodeID) bool {
	return !n.reporters.contains(peer) || n.check.NeedsReports() && m.has(ruleRefreshVoteBound)
}

func (m *model) hasPendingVoter(reporter *node) bool {
	return m.hasMove() && reporter.knownMembership == oldMembership &&
		reporter.log.getLength() >= uint8(jointMembership) && m.has(rulePendingVoters)
}

// newReport answers a query, which is a frame from the recipient of the report.
func (m *model) newReport(s *state, from, to nodeID) message {
	m.receiveFrame(s, s.newMessage(noMessage, to, from, raftLog{}))
	reporter := &s.nodes[from]
	response := s.newMessage(report, from, to, reporter.log)
	if !m.has(ruleReportUnsynced) {
		response.log = reporter.getSyncedLog()
	}
	response.record, response.membership = reporter.record, reporter.knownMembership
	response.namesPendingVoter = m.hasPendingVoter(reporter)
	if to == nodeB {
		response.isNewerThanBackup = reporter.hasNewerPositionOfB
	}
	return response
}

func (m *model) receiveReport(s *state, received message) (response message) {
	recipient := &s.nodes[received.to]
	isRejected := recipient.check.NeedsReports() && m.has(ruleSharedRecord) &&
		!recipient.exclusion.AcceptsReport(uint8(received.to), uint8(received.from), received.record)
	if isRejected && m.revokesRecords {
		if m.has(ruleRevokeReportedRecord) {
			s.tombstones |= 1 << received.record.PartnerID
		}
		received.record, isRejected = rejoin.ExclusionRecord[uint8]{}, false
	}
	switch {
	case received.to == nodeB && received.isNewerThanBackup && s.phase == afterDiskFault && m.has(rulePeerPosition):
		s.retireB()
	case isRejected:
		recipient.reporters |= 1 << received.from
		return s.newExclusionMessage(endRequest, received.to, received.from, rejoin.Offer[uint8]{})
	case m.addReport(recipient, received) && s.delayed.kind == report && s.delayed.to == received.to:
		s.delayed = message{}
	}
	return response
}

func (m *model) addReport(recipient *node, received message) (startsRound bool) {
	if !m.needsReport(recipient, received.from) {
		return false
	}
	recipient.reporters |= 1 << received.from
	m.observeMembership(recipient, received.membership)
	if !recipient.check.NeedsReports() {
		return false
	}
	if recipient.evidence.AddReport(uint8(received.to), uint8(received.from), received.record) &&
		m.has(ruleLogWithRecord) {
		recipient.reports[received.from] = rejoin.Voter[uint8]{}
	}
	recipient.pendingVoterReporters &^= 1 << received.from
	if received.namesPendingVoter && recipient.knownMembership == oldMembership {
		recipient.pendingVoterReporters |= 1 << received.from
	}
	reported := rejoin.Report[uint8]{HasCheckedBucket: true}
	if m.has(ruleAdoptTerm) {
		reported.Term = received.term
	}
	if m.has(ruleVoteBound) {
		reported.LogEnd = received.log.getEnd()
	}
	startsRound = recipient.reports[received.from].AddReport(reported) && !recipient.hasDiskProof && m.has(ruleRounds)
	for peer := range m.getNodeCount() {
		if other := &recipient.reports[peer]; startsRound && peer != received.from {
			other.IsOutdated = other.HasReported
		}
	}
	m.tryPassRejoinCheck(recipient, received.to, 0)
	return startsRound
}

func (m *model) tryPassRejoinCheck(n *node, id nodeID, silentNodes nodeSet) {
	var buffer voterBuffer
	if n.check.TryPass(m.buildView(n, id, silentNodes, &buffer)) && n.check.AdoptedTerm() > n.term {
		n.term, n.vote = n.check.AdoptedTerm(), noVote
	}
	for peer := nodeID(0); peer < maxNodeCount && !n.check.IsPending(); peer++ {
		n.reports[peer].Term = 0 // merges equivalent states
	}
	m.endVoteRestriction(n, id)
}

func (m *model) endVoteRestriction(n *node, id nodeID) {
	var buffer voterBuffer
	if n.check.NeedsReports() && n.check.TryEndVoteRestriction(m.buildView(n, id, 0, &buffer)) {
		clear(n.reports[:])
		n.evidence, n.hasDiskProof, n.pendingVoterReporters = rejoin.Evidence[uint8]{}, false, 0
	}
}

func (m *model) visitRejoinSteps(s *state, id nodeID, visit visitor) {
	if exclusionID := s.nodes[id].evidence.GetUnconfirmedID(); exclusionID != 0 && s.tombstones&(1<<exclusionID) == 0 {
		next := *s
		next.nodes[id].evidence.Confirm(exclusionID)
		m.tryPassRejoinCheck(&next.nodes[id], id, 0)
		visit(step{action: "finds no tombstone", node: id}, next)
	}
	for silentNode := nodeID(0); silentNode < m.getNodeCount() && s.nodes[id].check.IsPending(); silentNode++ {
		next := *s
		if silentNode == nodeB && s.nodes[nodeB].role == retired {
			next.nodes[id].reports[nodeB].IsLost = true
		}
		m.tryPassRejoinCheck(&next.nodes[id], id, 1<<silentNode)
		visit(step{action: "proceeds without a silent voter", node: id}, next)
	}
}

// hasElectableNode reports whether two nodes would vote for the newest log of a voter if every node answered, after the
// end of all exclusions. A retired B is lost.
func (m *model) hasElectableNode(s *state) bool {
	var newestLog raftLog
	for id := range m.getNodeCount() {
		candidate := &s.nodes[id]
		isVoter := m.getVoters(min(m.getCommittedMembership(candidate), jointMembership)).contains(id)
		if isVoter && newestLog.getEnd().IsOlderThan(candidate.log.getEnd()) {
			newestLog = candidate.log
		}
	}
	willingCount := 0
	for id := range m.getNodeCount() {
		if s.nodes[id].role == retired {
			continue
		}
		if checked := m.completeCheck(s, id); m.mayVote(&checked, id, maxTerm+1, newestLog) {
			willingCount++
		}
	}
	return willingCount >= 2
}

// completeCheck returns the node as it is after answers from every node that is not retired.
func (m *model) completeCheck(s *state, id nodeID) node {
	checked, silentNodes := s.nodes[id], nodeSet(0)
	for reportCount := nodeID(0); reportCount < 3*m.getNodeCount() && checked.check.NeedsReports(); reportCount++ {
		peer := reportCount % m.getNodeCount()
		if reporter := &s.nodes[peer]; reporter.role == retired {
			silentNodes |= 1 << peer
			if reporter.isDeleted {
				m.addMissingReplicaReport(&checked, id, peer)
			}
			checked.reports[peer].IsLost = true
		} else if peer != id {
			m.addReport(&checked, message{
				from: peer, to: id, log: reporter.log, membership: reporter.knownMembership,
				namesPendingVoter: m.hasPendingVoter(reporter),
			})
		}
	}
	m.tryPassRejoinCheck(&checked, id, silentNodes)
	return checked
}
