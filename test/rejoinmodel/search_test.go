package rejoinmodel

import (
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"unsafe"
)

// model is a protocol, a fault model and the bounds of a search.
type model struct {
	omittedRule rule
	// isDiskEmptied selects the fault of B's disk. Otherwise that is restored from a backup of any age.
	isDiskEmptied bool
	// forgetsPositions keeps the other nodes from revealing the rollback, as restarts beyond the bounds would. A leader
	// that restarts also forgets B's acknowledgments, so regressedFollower is not checked.
	forgetsPositions bool
	// provingNodes omit a silent voter whenever their own disk is complete, as nodes of release 0.4.0 can.
	provingNodes nodeSet
	// excludedNodes are those that the others may exclude.
	excludedNodes nodeSet
	// revokesRecords lets a replica write a tombstone and use the report, in place of rejecting one for its record.
	revokesRecords bool
	// deletesOutgoing lets the outgoing voter of the move delete its replica.
	deletesOutgoing bool
	move
	bounds
}

// bounds limits a search. The start after the disk fault does not count as a restart, and a
// simultaneous restart of all nodes counts as one.
type bounds struct {
	termLimit, logLengthLimit, restartLimit, delayLimit uint8
	// exclusionLimit counts the exclusion of each partner, so a record needs two.
	exclusionLimit uint8
}

// step describes a transition for a counterexample.
type step struct {
	action         string
	node           nodeID
	message        message
	isResponseHeld bool
}

func (s step) String() string {
	switch {
	case s.message.kind == noMessage:
		return fmt.Sprintf("%v %s", s.node, s.action)
	case s.isResponseHeld:
		return fmt.Sprintf("%s %v, delay the response", s.action, s.message)
	}
	return fmt.Sprintf("%s %v", s.action, s.message)
}

type visitor func(step, state)

func (m *model) visitSuccessors(s *state, visit visitor) {
	m.visitFaults(s, visit)
	if s.delayed.kind != noMessage {
		next := *s
		next.delayed = message{}
		m.visitDeliveries(next, s.delayed, visit)
	}
	for id := range m.getNodeCount() {
		if s.nodes[id].role == retired {
			continue
		}
		m.visitLocalSteps(s, id, visit)
		for peer := range m.getNodeCount() {
			if peer == id {
				continue
			}
			m.visitReports(s, id, peer, visit)
			if !m.dropsMessage(s, id, peer) {
				m.visitRaftRequests(s, id, peer, visit)
			}
		}
	}
}

func (m *model) visitLocalSteps(s *state, id nodeID, visit visitor) {
	current := &s.nodes[id]
	m.visitRejoinSteps(s, id, visit)
	m.visitExclusionSteps(s, id, visit)
	m.visitApplies(s, id, visit)
	m.visitDeletion(s, id, visit)
	if current.role < leader && current.term < m.termLimit && m.mayCampaign(current, id) {
		next := *s
		next.writeDisk(id)
		next.nodes[id].term++
		next.nodes[id].vote, next.nodes[id].role, next.nodes[id].votes = id, candidate, 1<<id
		visit(step{action: "campaigns", node: id}, next)
	}
	if length := current.log.getLength(); current.role == leader && length < m.logLengthLimit &&
		(!m.hasMove() || length != uint8(jointMembership) || current.membership == jointMembership) {
		next := *s
		next.nodes[id].log[length] = current.term
		next.nodes[id].unsyncedCount++
		visit(step{action: "proposes an entry", node: id}, next)
	}
	if current.unsyncedCount > 0 {
		next := *s
		m.syncLog(&next, id)
		visit(step{action: "syncs its log", node: id}, next)
	}
}

func (m *model) visitReports(s *state, id, peer nodeID, visit visitor) {
	if s.nodes[peer].isDeleted && s.nodes[id].check.NeedsReports() {
		next := *s
		m.addMissingReplicaReport(&next.nodes[id], id, peer)
		visit(step{action: "learns that " + peer.String() + " has no replica", node: id}, next)
	}
	if m.needsReport(&s.nodes[id], peer) && s.nodes[peer].role != retired {
		next := *s
		response := m.newReport(&next, peer, id)
		m.visitSends(next, response, visit)
	}
}

func (m *model) visitRaftRequests(s *state, id, peer nodeID, visit visitor) {
	switch sender := &s.nodes[id]; sender.role {
	case candidate:
		m.visitSends(*s, s.newMessage(voteRequest, id, peer, sender.log), visit)
	case leader:
		for length := range sender.log.getLength() + 1 {
			m.visitSends(*s, s.newMessage(appendRequest, id, peer, sender.log.getPrefix(length)), visit)
		}
	}
}

// delayMessage stores delayed in the slot, if the bounds allow it.
func (m *model) delayMessage(s *state, delayed message) bool {
	if s.delayed.kind != noMessage || s.delayCount == m.delayLimit {
		return false
	}
	s.delayed = delayed
	s.delayCount++
	return true
}

func (m *model) visitSends(s state, request message, visit visitor) {
	m.visitDeliveries(s, request, visit)
	if m.delayMessage(&s, request) {
		visit(step{action: "delay", message: request}, s)
	}
}

// visitDeliveries delivers request, and then loses, delivers or delays its response.
func (m *model) visitDeliveries(s state, request message, visit visitor) {
	response := m.deliver(&s, request)
	visit(step{action: "deliver", message: request}, s)
	if response.kind == noMessage {
		return
	}
	next := s
	m.deliver(&next, response)
	visit(step{action: "deliver and answer", message: request}, next)
	if m.delayMessage(&s, response) {
		visit(step{action: "deliver", message: request, isResponseHeld: true}, s)
	}
}

func (m *model) visitFaults(s *state, visit visitor) {
	if s.restartCount < m.restartLimit {
		all := *s
		all.restartCount++
		for id := range m.getNodeCount() {
			next := *s
			next.restartCount++
			m.restart(&next, id)
			visit(step{action: "restarts", node: id}, next)
			m.restart(&all, id)
		}
		visit(step{action: "restarts together with B and C", node: nodeA}, all)
	}
	next := *s
	switch {
	case s.phase == afterDiskFault:
	case m.isDiskEmptied:
		m.replaceDisk(&next, disk{vote: noVote})
		if m.has(ruleNewIdentity) {
			next.retireB()
		}
		visit(step{action: "restarts with an empty disk", node: nodeB}, next)
	case s.phase == beforeBackup:
		next.phase, next.backup = backupIsCurrent, s.nodes[nodeB].disk
		next.backup.log = s.nodes[nodeB].getSyncedLog()
		visit(step{action: "is backed up", node: nodeB}, next)
	case s.phase == backupIsOld:
		next.lostAppliedIndex = s.nodes[nodeB].log.getCommonLength(s.acknowledged)
		m.replaceDisk(&next, s.backup)
		visit(step{action: "restarts from the backup", node: nodeB}, next)
	}
}

func (m *model) replaceDisk(s *state, replacement disk) {
	s.nodes[nodeB] = node{disk: replacement}
	s.phase, s.backup = afterDiskFault, disk{}
	m.restart(s, nodeB)
	s.nodes[nodeB].hasDiskProof = false
}

// result is the outcome of a search. The counterexample is a shortest one.
type result struct {
	stateCount     int
	violation      violation
	counterexample []step
}

// search visits every reachable state breadth first, until one has the violation sought, or any
// violation if sought is noViolation. It stores 64-bit hashes of states: with 10^7 states, the
// probability that one is skipped is below 10^-5.
func (m *model) search(sought violation) result {
	seed := maphash.MakeSeed()
	hashState := func(s *state) uint64 {
		// Every field is one byte wide, so the struct has no padding.
		return maphash.Bytes(seed, unsafe.Slice((*byte)(unsafe.Pointer(s)), unsafe.Sizeof(*s)))
	}
	var next state // one allocation for all successors
	initial := m.newInitialState()
	parents := map[uint64]uint64{hashState(&initial): 0}
	for frontier := []state{initial}; len(frontier) > 0; {
		var successors []state
		for index := range frontier {
			current := &frontier[index]
			currentHash := hashState(current)
			if found := m.findViolation(current, sought); found != noViolation {
				if sought != noViolation && found != sought {
					continue
				}
				return result{len(parents), found, m.traceSteps(currentHash, parents, hashState)}
			}
			m.visitSuccessors(current, func(_ step, successor state) {
				next = successor
				hash := hashState(&next)
				if _, isKnown := parents[hash]; !isKnown {
					parents[hash] = currentHash
					successors = append(successors, next)
				}
			})
		}
		frontier = successors
	}
	return result{stateCount: len(parents)}
}

// traceSteps returns the steps from the initial state to the state with lastHash.
func (m *model) traceSteps(lastHash uint64, parents map[uint64]uint64, hashState func(*state) uint64) (steps []step) {
	var path []uint64
	for hash := lastHash; parents[hash] != 0; hash = parents[hash] {
		path = append(path, hash)
	}
	current := m.newInitialState()
	for _, hash := range slices.Backward(path) {
		previous, stepCount := current, len(steps)
		m.visitSuccessors(&previous, func(taken step, next state) {
			if len(steps) == stepCount && hashState(&next) == hash {
				steps, current = append(steps, taken), next
			}
		})
	}
	return steps
}

// walk takes random paths, for bounds that are too large to search. It stops at the first violation.
func (m *model) walk(seed uint64, pathCount int) (found result) {
	const maxStepCount = 150
	random := rand.New(rand.NewPCG(seed, 0))
	for range pathCount {
		current := m.newInitialState()
		found.counterexample = found.counterexample[:0]
		// Each path has its own weight for each action of each node, so that some links and faults are rare in it.
		weights := map[step]float64{}
		for len(found.counterexample) < maxStepCount {
			previous, chosen, totalWeight := current, step{}, 0.0
			m.visitSuccessors(&previous, func(taken step, next state) {
				if next == previous {
					return
				}
				key := taken
				key.message = message{kind: taken.message.kind, from: taken.message.from, to: taken.message.to}
				if weights[key] == 0 {
					weights[key] = float64(int(1) << random.IntN(10))
				}
				if totalWeight += weights[key]; random.Float64()*totalWeight < weights[key] {
					current, chosen = next, taken
				}
			})
			if totalWeight == 0 {
				break
			}
			found.stateCount++
			found.counterexample = append(found.counterexample, chosen)
			if found.violation = m.findViolation(&current, noViolation); found.violation != noViolation {
				return found
			}
		}
	}
	return result{stateCount: found.stateCount}
}
