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
	// Without a bucket record, one report is not enough.
	ruleAllReports
	// A position that a peer witnessed and the disk lacks retires the node.
	rulePeerWitness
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
	// A majority suffices only if the bucket record agrees with the disk.
	ruleBucketWitness
	// The bucket record of the other node of that majority must agree too.
	ruleReporterBucketWitness
	// A node overwrites its bucket record only after it has compared the record with its disk.
	ruleCheckBeforeWrite
	// A sync counts toward a quorum only for the entries of the replica's current term.
	ruleAcknowledgeInTerm
	// A replica omits a silent voter only if its own disk is proven complete.
	ruleDiskProof
	// A position file proves nothing if the boot that wrote it had no proof.
	ruleInheritMissingProof
	// A replica regains the proof when it has caught up, and not when its check passes.
	ruleProofAfterCatchUp
	// Without the proof, a first report or one of a shorter log outdates the other.
	ruleRounds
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

// newReport answers a query, which is a frame from the recipient of the report.
func (m *model) newReport(s *state, from, to nodeID) message {
	m.receiveFrame(s, s.newMessage(noMessage, to, from, raftLog{}))
	log := s.nodes[from].log
	if !m.has(ruleReportUnsynced) {
		log = s.nodes[from].getSyncedLog()
	}
	response := s.newMessage(report, from, to, log)
	response.hasCheckedBucket = s.nodes[from].hasCheckedBucket || !m.has(ruleReporterBucketWitness)
	if to == nodeB {
		response.isNewerThanBackup = s.nodes[from].hasWitnessedB
	}
	return response
}

// receiveFrame applies the header that every message has.
func (m *model) receiveFrame(s *state, frame message) {
	if frame.from == nodeB && frame.isNewerThanBackup {
		s.nodes[frame.to].hasWitnessedB = true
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
	if request.kind == report && recipient.role != retired {
		m.receiveReport(s, request)
		return response
	}
	if !recipient.isActive() || request.term < recipient.term ||
		m.has(ruleSenderReport) && !recipient.hasReport[request.from] {
		return response
	}
	if request.kind == voteRequest && !m.mayVote(*recipient, request.term, request.log) {
		return response
	}
	if request.term > recipient.term {
		m.syncLog(s, request.to)
		s.writeDisk(request.to)
		recipient.term, recipient.vote, recipient.role, recipient.matchOfB = request.term, noVote, follower, 0
	}
	switch {
	case request.kind == voteRequest:
		return s.receiveVoteRequest(request)
	case request.kind == appendRequest:
		return m.receiveAppend(s, request)
	case request.kind == voteGrant && recipient.role == candidate:
		recipient.role = leader
		s.electedNodes[recipient.term] |= 1 << request.to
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
	recipient.role = follower
	if !recipient.log.hasPrefix(request.log) {
		s.writeDisk(request.to)
		recipient.log = request.log
		m.recordSync(s, request.to)
	}
	if !m.has(ruleKeepVoteBound) {
		for index := range recipient.otherVoters {
			recipient.otherVoters[index].LogEnd = raftLog{}.getEnd()
		}
	}
	m.endVoteRestriction(recipient)
	if request.to != nodeB {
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

// isCommitted replaces the first sync of an entry after the second, which merges equivalent states.
const isCommitted = 0xff

// recordSync acknowledges the entries of the node's log that another node has synced too.
func (m *model) recordSync(s *state, id nodeID) {
	synced, nodeBit := &s.nodes[id], uint8(1)<<id
	for index, term := range synced.log[:synced.log.getLength()] {
		first := &s.firstSyncs[term][index]
		switch {
		case *first == isCommitted || m.has(ruleAcknowledgeInTerm) && term != synced.term:
		case *first == 0:
			*first = nodeBit
		case *first != nodeBit:
			*first = isCommitted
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
	// The bucket check is a step of its own only where it can fail.
	restarted.memory = memory{
		hasCheckedBucket: m.canReadBucket && (id != nodeB || s.phase != afterDiskFault),
		lacksDiskProof:   restarted.lacksDiskProof && m.has(ruleInheritMissingProof),
	}
	restarted.hasReport[id] = true
	if m.has(ruleRejoinCheck) {
		restarted.check.Start()
	} else {
		restarted.hasReport = [nodeCount]bool{true, true, true}
	}
	if id == nodeB && s.phase == afterDiskFault && !m.has(ruleCheckBeforeWrite) {
		s.isBucketNewer = false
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
func (m *model) findViolation(s *state) violation {
	for _, elected := range s.electedNodes {
		if bits.OnesCount8(elected) > 1 {
			return twoLeaders
		}
	}
	for _, current := range s.nodes {
		for index, term := range s.acknowledgedTerm {
			if current.role == leader && term != 0 && current.term >= term &&
				current.log[index] != s.acknowledged[index] {
				return lostEntry
			}
		}
	}
	if !m.hasElectableNode(s) {
		return noElectableNode
	}
	return s.violation
}
