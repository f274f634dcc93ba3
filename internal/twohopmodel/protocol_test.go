package twohopmodel

type rule uint8

const (
	// The client uses an epoch for one request.
	ruleUseEpochOnce rule = iota + 1
	// The client needs the leader's reply; two followers prove nothing.
	ruleRequireLeader
	// The follower's reply has the leader's term.
	ruleMatchTerm
	// The follower is one of the voters that the leader names.
	ruleMatchVoter
	// The client takes a refusal for an unknown outcome.
	ruleRefusalIsUnknown
	// The leader takes the 2-hop path only if the epoch is the session's version.
	ruleCheckEpoch
	// The leader syncs a tentative record of its own.
	ruleLeaderRecord
	// The leader does not take the 2-hop path during a membership change.
	ruleStableMembership
	// A 2-hop commit raises the partition's version counter.
	ruleRaiseCounter
	// The leader proposes its 2-hop commits before a read, and before a membership change.
	ruleProposeBeforeRead
	ruleProposeBeforeChange
	// A new leader commits an entry of its term before it serves.
	ruleCommitInTerm
	// It collects the copies of a quorum, whose members adopt its term first.
	ruleCollectQuorum
	ruleCollectInTerm
	// It does so before a membership change.
	ruleCollectBeforeChange
	// It replays a copy only if the epoch is the session's version.
	ruleCheckReplayEpoch
	// A node drops a copy only when an applied entry has revoked its epoch.
	ruleDropWhenApplied
)

type operationKind uint8

const (
	// firstCommit has the initial epoch, and nextCommit that of the operation before it.
	firstCommit operationKind = iota
	nextCommit
	// otherCommit and deletion come from clients without an epoch.
	otherCommit
	deletion
)

func (k operationKind) hasEpoch() bool { return k <= nextCommit }

type model struct {
	operations []operationKind
	termLimit  uint8
	// canRetry lets a client repeat a request that has an epoch with its commit ID and no epoch.
	canRetry, canChangeMembership bool
	omittedRule                   rule
}

func (m *model) hasRule(r rule) bool { return m.omittedRule != r }

func (m *model) getNodeCount() int {
	if m.canChangeMembership {
		return nodeCount
	}
	return nodeCount - 1
}

func (m *model) newInitialState() state {
	s := state{lastTerm: 1}
	for id := range m.getNodeCount() {
		s.nodes[id].term = 1
	}
	s.nodes[0].role, s.requests[0].epoch = serving, initialVersion
	return s
}

// step describes a transition. argument is an operation, a node or a nodeSet, as the action says.
type step struct {
	action           string
	nodeID, argument uint8
}

// visitSuccessors calls visit for each state that follows s in one step.
func (m *model) visitSuccessors(s *state, visit func(step, *state)) {
	var next state
	for id := range m.getNodeCount() {
		tryStep := func(action string, argument int, transition func(*state, int, int) bool) {
			if next = *s; transition(&next, id, argument) && next != *s {
				m.dropCopies(&next)
				m.acknowledgeRequests(&next)
				visit(step{action, uint8(id), uint8(argument)}, &next)
			}
		}
		for operation, kind := range m.operations {
			if kind.hasEpoch() && s.requests[operation].epoch == 0 {
				continue
			}
			tryStep("syncs a copy of operation %d", operation, m.receiveCopy)
			if s.nodes[id].role == serving {
				tryStep("evaluates operation %d", operation, m.receiveRequest)
				tryStep("evaluates a retry of operation %d", operation, m.receiveRetry)
				tryStep("refuses operation %d", operation, m.refuseRequest)
			}
		}
		for members := range 1 << m.getNodeCount() {
			if nodeSet(members).containsNode(id) && s.lastTerm < m.termLimit {
				tryStep("is elected by the node set %04b", members, m.electLeader)
			}
			if nodeSet(members).containsNode(id) && s.nodes[id].role == recovering {
				tryStep("collects copies from the node set %04b", members, m.collectCopies)
			}
		}
		if leader := &s.nodes[id]; leader.role != follower {
			for target := range m.getNodeCount() {
				tryStep("replicates to node %d", target, m.replicateLog)
			}
			tryStep("proposes its log up to length %d", int(leader.length), m.proposeEntries)
			tryStep("applies its log up to length %d", int(s.getCommittedLength(leader)), m.applyEntries)
			tryStep("proposes the voter set %04b", int(newVoters), m.changeMembership)
		}
	}
}

func (m *model) receiveCopy(s *state, id, operation int) bool {
	n, r := &s.nodes[id], &s.requests[operation]
	if r.epoch == 0 || r.copyTerms[id] != 0 || r.leaderResult.version != 0 && int(r.leaderID) == id {
		return false
	}
	if n.copies |= 1 << operation; r.acknowledged.version == 0 {
		r.copyTerms[id] = n.term
	}
	return true
}

func (m *model) receiveRequest(s *state, id, operation int) bool {
	n, r := &s.nodes[id], &s.requests[operation]
	if r.isDelivered {
		return false
	}
	r.isDelivered = true
	current := m.getHead(n, n.length)
	holdsEpoch := r.epoch == current.version && !current.isDeleted || !m.hasRule(ruleCheckEpoch)
	if r.epoch == 0 || !holdsEpoch || n.hasPendingMembership() && m.hasRule(ruleStableMembership) || n.findEntry(operation, n.length) >= 0 {
		m.proposeWrite(n, operation)
		return true
	}
	n.appendEntry(operation, r.epoch+1)
	if m.hasRule(ruleLeaderRecord) {
		n.copies |= 1 << operation
	}
	r.leaderResult, r.leaderID, r.namedVoters = result{n.term, r.epoch + 1, current.nextIndex + 1}, uint8(id), n.getVoters()
	return true
}

func (m *model) receiveRetry(s *state, id, operation int) bool {
	r := &s.requests[operation]
	if !m.canRetry || r.epoch == 0 || r.isRetried || r.isRefused {
		return false
	}
	r.isRetried = true
	m.proposeWrite(&s.nodes[id], operation)
	return true
}

// proposeWrite is the 3-hop path, which deduplicates by commit ID.
func (m *model) proposeWrite(n *node, operation int) {
	if n.findEntry(operation, n.length) < 0 {
		n.appendEntry(operation, m.getHead(n, n.length).lastVersion+1)
	}
	n.proposedLength = n.length
}

// refuseRequest is buffer_full. With ruleRefusalIsUnknown it equals a lost request.
func (m *model) refuseRequest(s *state, _, operation int) bool {
	r := &s.requests[operation]
	if m.hasRule(ruleRefusalIsUnknown) || r.isDelivered || r.isRetried {
		return false
	}
	r.isDelivered, r.isRefused = true, true
	return true
}

func (m *model) proposeEntries(s *state, id, length int) bool {
	s.nodes[id].proposedLength = uint8(length)
	return true
}

func (m *model) applyEntries(s *state, id, length int) bool {
	s.nodes[id].appliedLength = uint8(length)
	return true
}

func (m *model) replicateLog(s *state, id, targetID int) bool {
	leader, target := &s.nodes[id], &s.nodes[targetID]
	if id == targetID || target.term > leader.term {
		return false
	}
	target.adoptTerm(leader.term)
	target.log, target.length, target.proposedLength = leader.log, leader.proposedLength, leader.proposedLength
	clear(target.log[target.length:])
	target.appliedLength = max(target.appliedLength, leader.appliedLength)
	return true
}

func (m *model) changeMembership(s *state, id, _ int) bool {
	n := &s.nodes[id]
	if !m.canChangeMembership || n.findEntry(membershipEntry, n.length) >= 0 || n.role == recovering && m.hasRule(ruleCollectBeforeChange) {
		return false
	}
	if m.hasRule(ruleProposeBeforeChange) {
		n.proposedLength = n.length
	}
	copy(n.log[n.proposedLength+1:], n.log[n.proposedLength:])
	n.log[n.proposedLength] = entry{term: n.term, operation: membershipEntry}
	n.length++
	n.proposedLength++
	return true
}

func (m *model) electLeader(s *state, id, members int) bool {
	candidate := &s.nodes[id]
	if !candidate.isQuorum(nodeSet(members)) {
		return false
	}
	s.lastTerm++
	for voterID := range s.nodes {
		if voter := &s.nodes[voterID]; nodeSet(members).containsNode(voterID) {
			if voter.getLogRank() > candidate.getLogRank() {
				return false
			}
			voter.adoptTerm(s.lastTerm)
		}
	}
	candidate.appendEntry(emptyEntry, 0)
	candidate.role, candidate.proposedLength = recovering, candidate.length
	return true
}

func (m *model) collectCopies(s *state, id, members int) bool {
	leader := &s.nodes[id]
	if !leader.isQuorum(nodeSet(members)) && m.hasRule(ruleCollectQuorum) {
		return false
	}
	if leader.appliedLength < leader.length && m.hasRule(ruleCommitInTerm) {
		return false
	}
	var copies uint8
	for memberID := range s.nodes {
		if member := &s.nodes[memberID]; nodeSet(members).containsNode(memberID) {
			if member.term > leader.term {
				return false
			}
			if copies |= member.copies; m.hasRule(ruleCollectInTerm) {
				member.adoptTerm(leader.term)
			}
		}
	}
	// The replay does not consult commit IDs, because a copy can outlive the deduplication window.
	for operation := range m.operations {
		epoch, current := s.requests[operation].epoch, m.getHead(leader, leader.length)
		if copies&(1<<operation) == 0 {
			continue
		}
		if epoch == current.version && !current.isDeleted {
			leader.appendEntry(operation, epoch+1)
		} else if current.isDeleted && !m.hasRule(ruleCheckReplayEpoch) {
			leader.appendEntry(operation, current.lastVersion+1)
		}
	}
	leader.role, leader.proposedLength = serving, leader.length
	return true
}

func (m *model) dropCopies(s *state) {
	for id := range s.nodes {
		n := &s.nodes[id]
		length := n.appliedLength
		if !m.hasRule(ruleDropWhenApplied) {
			length = n.proposedLength
		}
		version := m.getHead(n, length).version
		for operation := range m.operations {
			if s.requests[operation].epoch < version {
				n.copies &^= 1 << operation
			}
		}
	}
}

// acknowledgeRequests completes the requests that have a proof, and passes on their epochs.
func (m *model) acknowledgeRequests(s *state) {
	for operation, kind := range m.operations {
		r := &s.requests[operation]
		if kind == nextCommit && r.epoch == 0 {
			previous := &s.requests[operation-1]
			if r.epoch = previous.acknowledged.version; !m.hasRule(ruleUseEpochOnce) {
				r.epoch = previous.epoch
			}
		}
		if r.acknowledged.version == 0 {
			if r.acknowledged = m.findTwoHopProof(r); r.acknowledged.version == 0 {
				r.acknowledged = m.findLogProof(s, operation)
			}
		}
		if r.acknowledged.version != 0 {
			r.leaderResult, r.leaderID, r.namedVoters, r.copyTerms = result{}, 0, 0, [nodeCount]uint8{}
		}
	}
}

func (m *model) findTwoHopProof(r *request) result {
	for id, term := range r.copyTerms {
		if term == 0 {
			continue
		}
		if r.leaderResult.version != 0 && id != int(r.leaderID) &&
			(term == r.leaderResult.term || !m.hasRule(ruleMatchTerm)) && (r.namedVoters.containsNode(id) || !m.hasRule(ruleMatchVoter)) {
			return r.leaderResult
		}
		for _, otherTerm := range r.copyTerms[:id] {
			if otherTerm == term && !m.hasRule(ruleRequireLeader) {
				return result{term, r.epoch + 1, r.epoch + 1}
			}
		}
	}
	return result{}
}

// findLogProof covers the leader's response and the replicas' direct acknowledgments.
func (m *model) findLogProof(s *state, operation int) result {
	for id := range s.nodes {
		if n := &s.nodes[id]; n.role != follower {
			if index := n.findEntry(operation, s.getCommittedLength(n)); index >= 0 {
				return m.getResult(n, index)
			}
		}
	}
	return result{}
}

func (m *model) getResult(n *node, index int) result {
	after := m.getHead(n, uint8(index+1))
	return result{n.term, after.version, after.nextIndex}
}
