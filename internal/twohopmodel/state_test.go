package twohopmodel

import "math/bits"

const (
	nodeCount         = 4
	maxOperationCount = 3
	maxLogLength      = 8
	// The session exists with initialVersion, and the first operation holds that epoch.
	initialVersion = 1

	oldVoters nodeSet = 0b0111
	newVoters nodeSet = 0b1011
)

type nodeSet uint8

func (s nodeSet) containsNode(id int) bool { return s&(1<<id) != 0 }

func (s nodeSet) hasMajorityOf(voters nodeSet) bool { return bits.OnesCount8(uint8(s&voters)) >= 2 }

// The values of entry.operation that are not the index of an operation.
const (
	emptyEntry = maxOperationCount + iota
	membershipEntry
)

type entry struct{ term, operation, version uint8 }

type role uint8

const (
	follower role = iota
	// A recovering leader has not collected the copies.
	recovering
	serving
)

type node struct {
	term uint8
	role role
	// log[proposedLength:length] holds the 2-hop commits that the leader has not proposed.
	log                                   [maxLogLength]entry
	length, proposedLength, appliedLength uint8
	// copies has a bit for each operation whose tentative record is on the disk.
	copies uint8
}

// result is what a client is told. version is 0 before that.
type result struct{ term, version, nextIndex uint8 }

// request is the state of one operation outside the nodes.
type request struct {
	isDelivered, isRetried, isRefused bool
	// epoch is 0 until the request is sent, and for a request without one.
	epoch uint8
	// The replies to a 2-hop request. copyTerms is 0 for a node that has not received its copy.
	leaderResult result
	leaderID     uint8
	namedVoters  nodeSet
	copyTerms    [nodeCount]uint8
	acknowledged result
}

type state struct {
	nodes    [nodeCount]node
	requests [maxOperationCount]request
	lastTerm uint8
}

// head is the session after a prefix of a log, with the partition's version counter.
type head struct {
	version, nextIndex, lastVersion uint8
	isDeleted                       bool
}

func (m *model) getHead(n *node, length uint8) head {
	current := head{version: initialVersion, nextIndex: 1, lastVersion: initialVersion}
	for _, e := range n.log[:length] {
		if e.operation >= emptyEntry {
			continue
		}
		kind := m.operations[e.operation]
		if m.hasRule(ruleRaiseCounter) || !kind.hasEpoch() {
			current.lastVersion = max(current.lastVersion, e.version)
		}
		current.version, current.isDeleted = e.version, kind == deletion
		if current.nextIndex++; current.isDeleted {
			current.nextIndex = 0
		}
	}
	return current
}

// findEntry returns the index of operation in log[:length], or -1.
func (n *node) findEntry(operation int, length uint8) int {
	for index, e := range n.log[:length] {
		if int(e.operation) == operation {
			return index
		}
	}
	return -1
}

func (n *node) appendEntry(operation int, version uint8) {
	n.log[n.length] = entry{n.term, uint8(operation), version}
	n.length++
}

func (n *node) adoptTerm(term uint8) {
	if term > n.term {
		clear(n.log[n.proposedLength:])
		n.term, n.role, n.length = term, follower, n.proposedLength
	}
}

func (n *node) hasPendingMembership() bool {
	return n.findEntry(membershipEntry, n.length) >= int(n.appliedLength)
}

func (n *node) getVoters() nodeSet {
	if n.findEntry(membershipEntry, n.appliedLength) >= 0 {
		return newVoters
	}
	return oldVoters
}

func (n *node) isQuorum(members nodeSet) bool {
	return members.hasMajorityOf(n.getVoters()) && (!n.hasPendingMembership() || members.hasMajorityOf(newVoters))
}

// getLogRank orders logs as Raft's election restriction does.
func (n *node) getLogRank() int {
	if n.proposedLength == 0 {
		return 0
	}
	return int(n.log[n.proposedLength-1].term)<<8 | int(n.proposedLength)
}

// getCommittedLength returns the prefix of a leader's log that a quorum has synced in its term.
func (s *state) getCommittedLength(leader *node) uint8 {
	for length := leader.proposedLength; length > leader.appliedLength && leader.log[length-1].term == leader.term; length-- {
		var holders nodeSet
		for id := range s.nodes {
			if n := &s.nodes[id]; n.proposedLength >= length && n.log[length-1].term == leader.term {
				holders |= 1 << id
			}
		}
		if leader.isQuorum(holders) {
			return length
		}
	}
	return leader.appliedLength
}
