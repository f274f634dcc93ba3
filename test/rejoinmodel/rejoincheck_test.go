package rejoinmodel

import "github.com/qcommit/qcommit/internal/replication/rejoin"

// This file drives package rejoin as replication/rejoincheck.go does.

// voterSet has one bit for each element of node.otherVoters.
type voterSet uint8

const bothVoters voterSet = 0b11

// buildView returns a view that points into n, which must be a copy if silentVoters is not empty.
func (m *model) buildView(n *node, silentVoters voterSet) rejoin.View[uint8] {
	for index := range n.otherVoters {
		n.otherVoters[index].IsSilent = silentVoters&(1<<index) != 0
	}
	own := rejoin.Report[uint8]{Term: n.term, LogEnd: n.log.getEnd()}
	own.HasCheckedBucket = n.hasCheckedBucket || !m.has(ruleBucketWitness)
	return rejoin.View[uint8]{Own: own, OtherVoters: n.otherVoters[:], IsDiskComplete: !n.lacksDiskProof}
}

// mayVote reports whether any set of silent voters permits the vote. A refusal equals a lost request.
func (m *model) mayVote(voter node, term uint8, candidate raftLog) bool {
	if !m.has(ruleAbstain) {
		term++
	}
	for silentVoters := range bothVoters + 1 {
		if voter.check.MayVote(m.buildView(&voter, silentVoters), term, candidate.getEnd()) {
			return true
		}
	}
	return false
}

func (m *model) mayCampaign(n *node) bool {
	if !m.has(ruleVoteBoundForSelf) {
		return n.isActive()
	}
	return m.mayVote(*n, n.term+1, n.log)
}

func (m *model) needsReport(n *node, peer nodeID) bool {
	return !n.hasReport[peer] || n.check.NeedsReports() && m.has(ruleRefreshVoteBound)
}

func (m *model) receiveReport(s *state, response message) {
	if response.to == nodeB && response.isNewerThanBackup && s.phase == afterDiskFault && m.has(rulePeerWitness) {
		s.retireB()
	} else if m.addReport(&s.nodes[response.to], response) && s.delayed.kind == report && s.delayed.to == response.to {
		s.delayed = message{}
	}
}

func (m *model) addReport(recipient *node, response message) (startsRound bool) {
	if !m.needsReport(recipient, response.from) {
		return false
	}
	recipient.hasReport[response.from] = true
	if !recipient.check.NeedsReports() {
		return false
	}
	received := rejoin.Report[uint8]{HasCheckedBucket: response.hasCheckedBucket}
	if m.has(ruleAdoptTerm) {
		received.Term = response.term
	}
	if m.has(ruleVoteBound) {
		received.LogEnd = response.log.getEnd()
	}
	index := getVoterIndex(response.to, response.from)
	startsRound = recipient.otherVoters[index].AddReport(received) && recipient.lacksDiskProof && m.has(ruleRounds)
	if other := &recipient.otherVoters[1-index]; startsRound {
		other.IsOutdated = other.HasReported
	}
	m.tryPassRejoinCheck(recipient, 0)
	return startsRound
}

func (m *model) tryPassRejoinCheck(n *node, silentVoters voterSet) {
	input := *n
	if !m.has(ruleAllReports) {
		input.otherVoters[0].HasReported, input.otherVoters[1].HasReported = true, true
	}
	if n.check.TryPass(m.buildView(&input, silentVoters)) && n.check.AdoptedTerm() > n.term {
		n.term, n.vote = n.check.AdoptedTerm(), noVote
	}
	if !n.check.IsPending() {
		n.otherVoters[0].Term, n.otherVoters[1].Term = 0, 0 // merges equivalent states
		n.lacksDiskProof = n.lacksDiskProof && m.has(ruleProofAfterCatchUp)
	}
	m.endVoteRestriction(n)
}

func (m *model) endVoteRestriction(n *node) {
	if n.check.TryEndVoteRestriction(m.buildView(n, 0)) {
		clear(n.otherVoters[:])
		n.lacksDiskProof = false
	}
}

// hasElectableNode reports whether two nodes would vote for the newest log if the bucket and every
// node answered. A retired B is silent.
func (m *model) hasElectableNode(s *state) bool {
	var newestLog raftLog
	for _, current := range s.nodes {
		if newestLog.getEnd().IsOlderThan(current.log.getEnd()) {
			newestLog = current.log
		}
	}
	willingCount := 0
	for id := range nodeCount {
		if s.nodes[id].role != retired && m.mayVote(m.completeCheck(s, id), maxTerm+1, newestLog) {
			willingCount++
		}
	}
	return willingCount >= 2
}

// completeCheck returns the node as it is after answers from the bucket and from every node that is not retired.
func (m *model) completeCheck(s *state, id nodeID) node {
	checked, silentVoters := s.nodes[id], voterSet(0)
	checked.hasCheckedBucket = true
	for reportCount := range 2 * nodeCount {
		peer := reportCount % nodeCount
		if reporter := &s.nodes[peer]; reporter.role == retired {
			silentVoters |= 1 << getVoterIndex(id, peer)
		} else if peer != id {
			m.addReport(&checked, message{from: peer, to: id, log: reporter.log, hasCheckedBucket: true})
		}
	}
	m.tryPassRejoinCheck(&checked, silentVoters)
	return checked
}
