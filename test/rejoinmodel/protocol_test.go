package rejoinmodel

import (
	"math/bits"
)

// rule is one rule of the protocol. A model omits at most one. For a rule of package rejoin,
// it does so by falsifying an input.
type rule uint8

const (
	// A node with an empty disk takes a new identity.
	ruleNewIdentity rule = iota + 1
	// After a start, a replica takes no part in Raft until the other voters have reported.
	ruleRejoinCheck
	// A position that a peer has recorded and the disk lacks retires the node.
	rulePeerPosition
	// A replica accepts Raft messages only from a node whose report it has checked in this boot.
	ruleSenderReport
	// A replica drops frames that were sent before the last start of either end.
	ruleDropEarlierBoots
	// A replica adopts the highest reported term.
	ruleAdoptTerm
	// A replica does not vote in the adopted term.
	ruleAbstain
	// A replica votes only for a log at least as new as every reported one.
	ruleVoteBound
	// The vote bound also applies to a replica's vote for itself.
	ruleVoteBoundForSelf
	// Only a log that reaches the vote bound removes it; an append from a current leader does not.
	ruleKeepVoteBound
	// A report covers the entries that are not yet synced.
	ruleReportUnsynced
	// A replica repeats its query while it is below a voter's vote bound, and replaces that vote bound.
	ruleRefreshVoteBound
	// A sync counts toward a quorum only for the entries of the replica's current term.
	ruleAcknowledgeInTerm
	// A first report, or one of a shorter log, outdates the others.
	ruleRounds
	// A replica discards all reports when it learns of a change of the voters.
	ruleReportsOfMembership
	// A check also needs the report of a learner whose promotion is in a reporter's log, even if that is not applied.
	rulePendingVoters
	// A node that has deleted its replica reports the membership without it.
	ruleRemovalMembership
	// A pending voter does the check of a voter.
	rulePendingOwnPromotion
	// That learner's log does not restrict votes.
	rulePendingLog
	// That log does restrict them once it has the end of the joint membership.
	ruleLaterMembership
	// A replica omits a silent voter only with the evidence of an exclusion.
	ruleEvidence
	// The log in a report with new evidence replaces that of the sender's earlier reports.
	ruleLogWithRecord
	// A replica drops the Raft messages from and to the voter that it excludes.
	ruleDropMessages
	// Its partner does so too, because a leader can commit without its own sync.
	ruleMutualExclusion
	// A replica starts an exclusion only when its check needs no more reports.
	ruleExcludeAfterCatchUp
	// A replica stores an offer only when it has reached the offered term.
	ruleOfferedTerm
	// It must also have reached the offered log.
	ruleOfferedLog
	// The offer must name the replica's own exclusion ID.
	ruleOfferNamesRecipient
	// Without its partner's confirmation, a replica readmits a voter only after it has written a tombstone.
	ruleTombstone
	// An end request also ends an exclusion that has no record yet.
	ruleEndUnstoredExclusion
	// A report whose record names the recipient as the partner counts only if the recipient has that record.
	ruleSharedRecord
	// A recipient that uses such a report nevertheless first writes the tombstone of its ID in the record.
	ruleRevokeReportedRecord
)

func (m *model) has(r rule) bool { return m.omittedRule != r }

// writeDisk is called before every change to a node's disk.
func (s *state) writeDisk(id nodeID) {
	if id == nodeB && s.phase == backupIsCurrent {
		s.phase = backupIsOld
	}
}

func (s *state) newMessage(kind messageKind, from, to nodeID, log raftLog) message {
	return message{
		kind: kind, from: from, to: to, term: s.nodes[from].term, log: log,
		isNewerThanBackup: from == nodeB && s.phase == backupIsOld,
	}
}

// receiveFrame applies the header that every message has.
func (m *model) receiveFrame(s *state, frame message) {
	if frame.from == nodeB && frame.isNewerThanBackup && !m.forgetsPositions {
		s.nodes[frame.to].hasNewerPositionOfB = true
	}
	delayed := s.delayed
	if m.has(ruleDropEarlierBoots) && delayed.isFromEarlierBoot && delayed.from == frame.from &&
		delayed.to == frame.to {
		s.delayed = message{}
	}
}

// deliver processes request and returns the response, if there is one.
func (m *model) deliver(s *state, request message) (response message) {
	m.receiveFrame(s, request)
	recipient := &s.nodes[request.to]
	switch {
	case recipient.role == retired:
		return response
	case request.kind == report:
		return m.receiveReport(s, request)
	case request.kind >= exclusionOffer:
		return m.receiveExclusionMessage(s, request)
	case !recipient.isActive(), request.term < recipient.term, m.dropsMessage(s, request.to, request.from),
		m.has(ruleSenderReport) && !recipient.reporters.contains(request.from),
		request.kind == voteRequest && !m.mayVote(recipient, request.to, request.term, request.log):
		return response
	}
	if request.term > recipient.term {
		m.syncLog(s, request.to)
		s.writeDisk(request.to)
		recipient.term, recipient.vote = request.term, noVote
		recipient.role, recipient.votes, recipient.matchOfB = follower, 0, 0
	}
	switch {
	case request.kind == voteRequest:
		return s.receiveVoteRequest(request)
	case request.kind == appendRequest:
		return m.receiveAppend(s, request)
	case request.kind == voteGrant && recipient.role == candidate:
		recipient.votes |= 1 << request.from
		if m.isQuorum(recipient.votes, recipient.membership) {
			recipient.role, recipient.votes = leader, 0
			s.electedNodes[recipient.term] |= 1 << request.to
			s.leaderMemberships[recipient.term] = recipient.membership
		}
	case request.kind == appendResponse && recipient.role == leader:
		recipient.matchOfB = max(recipient.matchOfB, request.log.getLength())
	}
	return response
}

func (s *state) receiveVoteRequest(request message) (response message) {
	voter := &s.nodes[request.to]
	if voter.vote != noVote && voter.vote != request.from || request.log.getEnd().IsOlderThan(voter.log.getEnd()) {
		return response
	}
	if voter.vote == noVote {
		s.writeDisk(request.to)
		voter.vote = request.from
	}
	return s.newMessage(voteGrant, request.to, request.from, raftLog{})
}

func (m *model) receiveAppend(s *state, request message) (response message) {
	recipient, sender := &s.nodes[request.to], &s.nodes[request.from]
	if request.to == nodeB && sender.term == request.term && sender.matchOfB > recipient.log.getLength() {
		s.violation = regressedFollower
	}
	recipient.role, recipient.votes = follower, 0
	if !recipient.log.hasPrefix(request.log) {
		s.writeDisk(request.to)
		recipient.log = request.log
		m.recordSync(s, request.to)
	}
	if !m.has(ruleKeepVoteBound) {
		for index := range recipient.reports {
			recipient.reports[index].LogEnd = raftLog{}.getEnd()
		}
	}
	m.endVoteRestriction(recipient, request.to)
	if request.to != nodeB || m.forgetsPositions {
		return response // only B's log can regress, so other responses affect no invariant
	}
	return s.newMessage(appendResponse, request.to, request.from, request.log)
}

func (s *state) retireB() { s.nodes[nodeB] = node{memory: memory{role: retired}} }

func (m *model) syncLog(s *state, id nodeID) {
	if s.nodes[id].unsyncedCount > 0 {
		s.writeDisk(id)
		s.nodes[id].unsyncedCount = 0
		m.recordSync(s, id)
	}
}

// isCommitted replaces the syncs of a committed entry, which merges equivalent states.
const isCommitted nodeSet = 0xff

// recordSync acknowledges the entries of the node's log that a quorum has synced.
func (m *model) recordSync(s *state, id nodeID) {
	synced := &s.nodes[id]
	for index, term := range synced.log[:synced.log.getLength()] {
		syncs := &s.syncs[term][index]
		if *syncs == isCommitted || m.has(ruleAcknowledgeInTerm) && term != synced.term {
			continue
		}
		*syncs |= 1 << id
		if m.isQuorum(*syncs, s.leaderMemberships[term]) {
			*syncs = isCommitted
			s.acknowledge(synced.log.getPrefix(uint8(index)+1), term)
		}
	}
}

func (s *state) acknowledge(prefix raftLog, term uint8) {
	switch {
	case prefix.hasPrefix(s.acknowledged):
		for index := s.acknowledged.getLength(); index < prefix.getLength(); index++ {
			s.acknowledgedTerm[index] = term
		}
		s.acknowledged = prefix
	case !s.acknowledged.hasPrefix(prefix):
		s.violation = lostEntry
	}
}

func (m *model) restart(s *state, id nodeID) {
	restarted := &s.nodes[id]
	if restarted.role == retired {
		return
	}
	s.writeDisk(id) // a start records a new boot
	restarted.log = restarted.getSyncedLog()
	// A boot that has not caught up passes no proof on.
	isComplete := restarted.hasDiskProof || !restarted.check.NeedsReports()
	restarted.memory = memory{
		reporters: 1 << id, knownMembership: restarted.membership,
		hasDiskProof: isComplete && m.provingNodes.contains(id),
	}
	restarted.exclusion.Resume(restarted.record)
	if m.has(ruleRejoinCheck) {
		restarted.check.Start()
	} else {
		restarted.reporters = m.getNodes()
	}
	if s.delayed.kind != noMessage && m.has(ruleDropEarlierBoots) {
		if s.delayed.to == id {
			s.delayed = message{}
		} else if s.delayed.from == id {
			s.delayed.isFromEarlierBoot = true
		}
	}
}

// findViolation evaluates the invariants.
func (m *model) findViolation(s *state, sought violation) violation {
	for _, elected := range s.electedNodes {
		if bits.OnesCount8(uint8(elected)) > 1 {
			return twoLeaders
		}
	}
	for id := range m.getNodeCount() {
		current := &s.nodes[id]
		for index, term := range s.acknowledgedTerm {
			if current.role == leader && term != 0 && current.term >= term &&
				current.log[index] != s.acknowledged[index] {
				return lostEntry
			}
		}
	}
	// This violation precedes most others, and would hide them.
	checksSplits := sought == noViolation || sought == uncheckedSplit
	if checksSplits && s.nodes[nodeB].role != retired && !s.nodes[nodeB].check.MayPredateBoot(s.lostAppliedIndex) {
		return uncheckedSplit
	}
	if !m.hasElectableNode(s) {
		return noElectableNode
	}
	return s.violation
}
