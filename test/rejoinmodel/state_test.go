package rejoinmodel

import (
	"fmt"

	"github.com/qcommit/qcommit/internal/replication/rejoin"
)

type nodeID uint8

const (
	nodeA nodeID = iota
	nodeB        // the node whose disk is rolled back or emptied
	nodeC
	nodeD // exists only in a model with a move
	maxNodeCount

	noVote = maxNodeCount

	maxLogLength = 4
	maxTerm      = 5
)

func (id nodeID) String() string { return string(rune('A' + id)) }

// nodeSet has one bit for each node.
type nodeSet uint8

func (s nodeSet) contains(id nodeID) bool { return s&(1<<id) != 0 }

// raftLog holds the term of each entry, followed by zeros.
type raftLog [maxLogLength]uint8

func (l raftLog) getLength() uint8 {
	length := uint8(0)
	for length < maxLogLength && l[length] != 0 {
		length++
	}
	return length
}

func (l raftLog) getPrefix(length uint8) (prefix raftLog) {
	copy(prefix[:], l[:length])
	return prefix
}

func (l raftLog) hasPrefix(prefix raftLog) bool { return l.getPrefix(prefix.getLength()) == prefix }

func (l raftLog) getCommonLength(other raftLog) uint8 {
	length := uint8(0)
	for length < maxLogLength && l[length] != 0 && l[length] == other[length] {
		length++
	}
	return length
}

func (l raftLog) getEnd() (end rejoin.LogEnd[uint8]) {
	end.Index = l.getLength()
	if end.Index > 0 {
		end.Term = l[end.Index-1]
	}
	return end
}

type disk struct {
	term       uint8
	vote       nodeID
	log        raftLog
	membership membership // the applied one
	record     rejoin.ExclusionRecord[uint8]
}

type role uint8

const (
	follower role = iota
	candidate
	leader
	retired
)

// memory is the part of a node that a restart resets.
type memory struct {
	role role
	// isDeleted is true for a retired node that has deleted its removed replica, and still answers.
	isDeleted bool
	votes     nodeSet
	// unsyncedCount is the number of entries at the end of a leader's log that a restart loses.
	unsyncedCount uint8
	// matchOfB is the log length that B has acknowledged to this leader.
	matchOfB uint8
	// hasNewerPositionOfB reports that a frame from B carried a position newer than the backup.
	hasNewerPositionOfB bool

	// reporters has the nodes whose recorded positions were compared with the disk.
	reporters       nodeSet
	knownMembership membership
	// pendingVoterReporters has the nodes whose last report had namesPendingVoter.
	pendingVoterReporters nodeSet
	// hasDiskProof is true if the node has started with a proof, which is true, that its disk is complete.
	hasDiskProof bool
	check        rejoin.Check[uint8]
	reports      [maxNodeCount]rejoin.Voter[uint8]
	exclusion    rejoin.Exclusion[uint8]
	evidence     rejoin.Evidence[uint8]
}

type node struct {
	disk
	memory
}

func (n *node) isActive() bool { return n.role != retired && !n.check.IsPending() }

func (n *node) getSyncedLog() raftLog { return n.log.getPrefix(n.log.getLength() - n.unsyncedCount) }

type messageKind uint8

const (
	noMessage messageKind = iota
	voteRequest
	voteGrant
	appendRequest
	appendResponse
	report
	exclusionOffer
	endRequest
	endConfirmation
)

type message struct {
	kind       messageKind
	from, to   nodeID
	term       uint8
	log        raftLog
	membership membership
	record     rejoin.ExclusionRecord[uint8]
	// namesPendingVoter is true if the reporter's log has a promotion that it does not know to be committed.
	namesPendingVoter bool
	// offer has only the ID in an end request and in its confirmation.
	offer rejoin.Offer[uint8]
	// isNewerThanBackup is B's position: its own if B is the sender, the recorded one in a report to B.
	isNewerThanBackup bool
	isFromEarlierBoot bool
}

func (m message) String() string {
	kind := [...]string{
		"", "vote request", "vote", "append", "append response", "report", "offer", "end request", "confirmation",
	}[m.kind]
	return fmt.Sprintf("%s %v->%v (term %d, log %v)", kind, m.from, m.to, m.term, m.log[:m.log.getLength()])
}

type backupPhase uint8

const (
	beforeBackup backupPhase = iota
	backupIsCurrent
	backupIsOld
	afterDiskFault
)

// state is comparable, so that the search can hash it.
type state struct {
	nodes   [maxNodeCount]node
	delayed message

	phase  backupPhase
	backup disk
	// tombstones has one bit for each exclusion ID.
	tombstones uint8

	restartCount, delayCount, exclusionCount uint8

	// The remaining fields record history for the invariants.
	electedNodes [maxTerm + 1]nodeSet
	// leaderMemberships holds, by term, the last membership that the leader applied while it led.
	leaderMemberships [maxTerm + 1]membership
	// syncs holds, by term and index, the nodes that have synced the entry, or isCommitted.
	syncs        [maxTerm + 1][maxLogLength]nodeSet
	acknowledged raftLog
	// acknowledgedTerm is the term in which the entry at each index was first acknowledged.
	acknowledgedTerm [maxLogLength]uint8
	// lostAppliedIndex is the last index that B may have applied before its disk fault.
	lostAppliedIndex uint8
	violation        violation
}

type violation uint8

const (
	noViolation violation = iota
	lostEntry
	twoLeaders
	regressedFollower
	uncheckedSplit
	noElectableNode
)

func (v violation) String() string {
	return [...]string{
		"no violation",
		"an acknowledged entry is lost",
		"one term has two leaders",
		"a follower lacks an entry that it acknowledged to the leader",
		"a repeated split would start its child without a check",
		"no node can be elected",
	}[v]
}

// newInitialState returns a group with empty logs that A leads in term 1.
func (m *model) newInitialState() (s state) {
	for id := range m.getNodeCount() {
		s.nodes[id] = node{disk{term: 1, vote: nodeA}, memory{reporters: m.getNodes()}}
	}
	s.nodes[nodeA].role = leader
	s.electedNodes[1] = 1 << nodeA
	return s
}
