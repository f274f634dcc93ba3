package rejoinmodel

import "math/bits"

// membership is the log index of a membership's entry. In a model with a move, the first entry of every log starts the
// joint configuration, and the second one ends it.
type membership uint8

const (
	oldMembership membership = iota
	jointMembership
	newMembership
)

// move replaces the voter outgoing by the learner incoming. The zero value is no move.
type move struct{ incoming, outgoing nodeID }

func (m *model) hasMove() bool { return m.move != move{} }

func (m *model) getNodeCount() nodeID {
	if m.hasMove() {
		return 4
	}
	return 3
}

func (m *model) getNodes() nodeSet { return 1<<m.getNodeCount() - 1 }

func (m *model) getVoters(current membership) nodeSet {
	switch {
	case !m.hasMove() || current == jointMembership:
		return m.getNodes()
	case current == oldMembership:
		return m.getNodes() &^ (1 << m.incoming)
	}
	return m.getNodes() &^ (1 << m.outgoing)
}

func (m *model) isQuorum(nodes nodeSet, current membership) bool {
	if current == jointMembership {
		return m.isQuorum(nodes, oldMembership) && m.isQuorum(nodes, newMembership)
	}
	return bits.OnesCount8(uint8(nodes&m.getVoters(current))) >= 2
}

// getCommittedMembership returns the newest membership that n knows to be committed. A leader proposes a change only
// after it has applied the previous one, and an append carries its commit index.
func (m *model) getCommittedMembership(n *node) membership {
	if m.hasMove() && n.log.getLength() >= uint8(newMembership) {
		return max(n.membership, jointMembership)
	}
	return n.membership
}

func (m *model) observeMembership(n *node, committed membership) {
	if committed > n.knownMembership && m.has(ruleReportsOfMembership) {
		clear(n.reports[:])
		n.pendingVoterReporters = 0
	}
	n.knownMembership = max(n.knownMembership, committed)
}

// visitApplies lets a node apply its next membership at any time after the entry is committed.
func (m *model) visitApplies(s *state, id nodeID, visit visitor) {
	current := &s.nodes[id]
	if !m.hasMove() || current.membership == newMembership ||
		current.log.getCommonLength(s.acknowledged) <= uint8(current.membership) {
		return
	}
	next := *s
	m.syncLog(&next, id)
	next.writeDisk(id)
	applier := &next.nodes[id]
	applier.membership++
	m.observeMembership(applier, applier.membership)
	// A candidate learns of a commit only from a leader, which ends its campaign.
	if applier.role == candidate || !m.getVoters(applier.membership).contains(id) {
		applier.role, applier.votes, applier.matchOfB = follower, 0, 0
	}
	if applier.role == leader {
		next.leaderMemberships[applier.term] = applier.membership
		m.recordSync(&next, id)
	}
	visit(step{action: "applies a membership", node: id}, next)
}

// visitDeletion stands for the entry that removes the outgoing voter. The quorum that commits it has applied the new
// membership.
func (m *model) visitDeletion(s *state, id nodeID, visit visitor) {
	if !m.deletesOutgoing || id != m.outgoing || id == nodeB {
		return
	}
	var appliers nodeSet
	for other := range m.getNodeCount() {
		if s.nodes[other].membership == newMembership {
			appliers |= 1 << other
		}
	}
	if m.isQuorum(appliers, newMembership) {
		next := *s
		next.nodes[id] = node{memory: memory{role: retired, isDeleted: true}}
		visit(step{action: "deletes its replica", node: id}, next)
	}
}

// addMissingReplicaReport passes the answer of a node that has deleted its replica to the check of recipient.
func (m *model) addMissingReplicaReport(recipient *node, id, sender nodeID) {
	if m.has(ruleRemovalMembership) {
		m.observeMembership(recipient, newMembership)
	}
	recipient.reports[sender].IsLost = true
	m.tryPassRejoinCheck(recipient, id, 0)
}
