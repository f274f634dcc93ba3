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
	nodeCount

	noVote = nodeCount

	maxLogLength = 3
	maxTerm      = 4
)

func (id nodeID) String() string { return string(rune('A' + id)) }

// getVoterIndex returns the index of peer among the two voters other than id.
func getVoterIndex(id, peer nodeID) nodeID { return (peer + nodeCount - id - 1) % nodeCount }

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

func (l raftLog) getEnd() (end rejoin.LogEnd[uint8]) {
	end.Index = l.getLength()
	if end.Index > 0 {
		end.Term = l[end.Index-1]
	}
	return end
}

type disk struct {
	term uint8
	vote nodeID
	log  raftLog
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
	// unsyncedCount is the number of entries at the end of a leader's log that a restart loses.
	unsyncedCount uint8
	// matchOfB is the log length that B has acknowledged to this leader.
	matchOfB uint8
	// hasWitnessedB reports that a frame from B carried a position newer than the backup.
	hasWitnessedB bool

	// hasReport is true for the nodes whose witnessed positions were compared with the disk.
	hasReport        [nodeCount]bool
	hasCheckedBucket bool
	// lacksDiskProof is the only field that survives a restart. A and C never lack the proof, which permits them most.
	lacksDiskProof bool
	check          rejoin.Check[uint8]
	// otherVoters is indexed by getVoterIndex.
	otherVoters [nodeCount - 1]rejoin.Voter[uint8]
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
)

type message struct {
	kind     messageKind
	from, to nodeID
	term     uint8
	log      raftLog
	// isNewerThanBackup is B's position: its own if B is the sender, the witnessed one in a report to B.
	isNewerThanBackup bool
	isFromEarlierBoot bool
	hasCheckedBucket  bool
}

func (m message) String() string {
	kind := [...]string{"", "vote request", "vote", "append", "append response", "report"}[m.kind]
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
	nodes   [nodeCount]node
	delayed message

	phase  backupPhase
	backup disk
	// isBucketNewer reports that B's bucket record is newer than the backup.
	isBucketNewer bool

	restartCount, delayCount uint8

	// The remaining fields record history for the invariants.
	electedNodes [maxTerm + 1]uint8 // by term: a set of nodes
	// firstSyncs holds, by term and index, the bit of the node that synced the entry first, or isCommitted.
	firstSyncs   [maxTerm + 1][maxLogLength]uint8
	acknowledged raftLog
	// acknowledgedTerm is the term in which the entry at each index was first acknowledged.
	acknowledgedTerm [maxLogLength]uint8
	violation        violation
}

type violation uint8

const (
	noViolation violation = iota
	lostEntry
	twoLeaders
	regressedFollower
	noElectableNode
)

func (v violation) String() string {
	return [...]string{
		"no violation",
		"an acknowledged entry is lost",
		"one term has two leaders",
		"a follower lacks an entry that it acknowledged to the leader",
		"no node can be elected",
	}[v]
}

// newInitialState returns a group with empty logs that A leads in term 1.
func (m *model) newInitialState() (s state) {
	for id := range nodeCount {
		s.nodes[id] = node{disk{term: 1, vote: nodeA}, memory{hasReport: [nodeCount]bool{true, true, true}}}
		s.nodes[id].hasCheckedBucket = m.canReadBucket
	}
	s.nodes[nodeA].role = leader
	s.electedNodes[1] = 1 << nodeA
	return s
}
