package twohopmodel

import (
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
)

// violation is a set of broken invariants.
type violation uint8

const noViolation violation = 0

const (
	// singleDisk is an acknowledged operation that fewer than two disks hold.
	singleDisk violation = 1 << iota
	// lostCommit is a leader of the acknowledgment's term or a later one that serves without the
	// operation, or with another version or message index.
	lostCommit
	// staleRead is a leader that can pass a barrier and has not applied an acknowledged operation.
	staleRead
	// reusedVersion is a log whose versions do not increase.
	reusedVersion
	// repeatedCommit is an operation that a log has twice, as when deleted data reappears.
	repeatedCommit
	// appliedRefusal is an operation that takes effect after a definite refusal.
	appliedRefusal
	// divergedLogs are applied logs of which neither is a prefix of the other.
	divergedLogs

	anyViolation = ^noViolation
)

func (m *model) findViolations(s *state) (found violation) {
	for id := range s.nodes {
		found |= checkLog(s, &s.nodes[id])
	}
	for operation := range m.operations {
		if r := &s.requests[operation]; r.acknowledged.version != 0 {
			found |= m.checkAcknowledgment(s, operation)
			if r.isRefused {
				found |= appliedRefusal
			}
		}
	}
	return found
}

func checkLog(s *state, n *node) (found violation) {
	version := uint8(initialVersion)
	for index, e := range n.log[:n.length] {
		if e.operation >= emptyEntry {
			continue
		}
		if e.version <= version {
			found |= reusedVersion
		}
		if version = e.version; n.findEntry(int(e.operation), n.length) != index {
			found |= repeatedCommit
		}
	}
	for id := range s.nodes {
		if length := min(n.appliedLength, s.nodes[id].appliedLength); !slices.Equal(n.log[:length], s.nodes[id].log[:length]) {
			found |= divergedLogs
		}
	}
	return found
}

func (m *model) checkAcknowledgment(s *state, operation int) (found violation) {
	acknowledged, diskCount := s.requests[operation].acknowledged, 0
	for id := range s.nodes {
		n := &s.nodes[id]
		if n.copies&(1<<operation) != 0 || n.findEntry(operation, n.proposedLength) >= 0 {
			diskCount++
		}
		if n.role == serving && n.term >= acknowledged.term {
			index := n.findEntry(operation, n.length)
			if actual := m.getResult(n, index); index < 0 || actual.version != acknowledged.version || actual.nextIndex != acknowledged.nextIndex {
				found |= lostCommit
			}
		}
		if m.canRead(s, n) && n.findEntry(operation, n.appliedLength) < 0 {
			found |= staleRead
		}
	}
	if diskCount < 2 {
		found |= singleDisk
	}
	return found
}

// canRead reports whether n has applied everything that it has proposed, and a quorum would confirm its term.
func (m *model) canRead(s *state, n *node) bool {
	var members nodeSet
	for id := range m.getNodeCount() {
		if s.nodes[id].term <= n.term {
			members |= 1 << id
		}
	}
	return n.role == serving && n.isQuorum(members) && n.appliedLength == n.proposedLength &&
		(n.proposedLength == n.length || !m.hasRule(ruleProposeBeforeRead))
}

// fingerprint is a 128-bit hash of a state, which takes a tenth of its memory.
type fingerprint [2]uint64

var fingerprintSeeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

func getFingerprint(s *state) fingerprint {
	return fingerprint{maphash.Comparable(fingerprintSeeds[0], *s), maphash.Comparable(fingerprintSeeds[1], *s)}
}

type searchResult struct {
	violation  violation
	stateCount int
	// counterexample is a shortest sequence of steps to the violation.
	counterexample string
}

// searchStates visits every reachable state, breadth first, until one has a violation in selected.
func (m *model) searchStates(selected violation) searchResult {
	type origin struct {
		parentIndex int
		taken       step
	}
	queue, origins := []state{m.newInitialState()}, []origin{{}}
	visited := map[fingerprint]struct{}{getFingerprint(&queue[0]): {}}
	for index := 0; len(queue) > 0; index++ {
		current := queue[0]
		queue = queue[1:]
		if found := m.findViolations(&current) & selected; found != noViolation {
			var lines []string
			for ; index > 0; index = origins[index].parentIndex {
				taken := origins[index].taken
				lines = append(lines, fmt.Sprintf("node %d "+taken.action, taken.nodeID, taken.argument))
			}
			slices.Reverse(lines)
			return searchResult{found, len(origins), strings.Join(lines, "\n")}
		}
		m.visitSuccessors(&current, func(taken step, next *state) {
			key := getFingerprint(next)
			if _, isVisited := visited[key]; !isVisited {
				visited[key] = struct{}{}
				queue, origins = append(queue, *next), append(origins, origin{index, taken})
			}
		})
	}
	return searchResult{stateCount: len(origins)}
}
