package rejoinmodel

import "github.com/qcommit/qcommit/internal/replication/rejoin"

// This file drives rejoin.Exclusion. A replica may start or end an exclusion at any time, whoever is silent.

// dropsMessage reports whether the node id drops the Raft messages from and to peer.
func (m *model) dropsMessage(s *state, id, peer nodeID) bool {
	return s.nodes[id].exclusion.Excludes(uint8(peer)) && m.has(ruleDropMessages) &&
		(id == nodeB || m.has(ruleMutualExclusion))
}

// storeRecord syncs the node's record if it has changed, and with it the preceding entries.
func (m *model) storeRecord(s *state, id nodeID) {
	if record := s.nodes[id].exclusion.GetRecord(); record != s.nodes[id].record {
		m.syncLog(s, id)
		s.writeDisk(id)
		s.nodes[id].record = record
	}
}

func (m *model) visitExclusionSteps(s *state, id nodeID, visit visitor) {
	exclusion := &s.nodes[id].exclusion
	_, partner := exclusion.GetReplicas()
	if offer, exists := exclusion.GetOffer(); exists {
		m.visitSends(*s, s.newExclusionMessage(exclusionOffer, id, nodeID(partner), offer), visit)
	}
	switch {
	case exclusion.IsEnding():
		ended := rejoin.Offer[uint8]{ID: exclusion.GetID()}
		m.visitSends(*s, s.newExclusionMessage(endRequest, id, nodeID(partner), ended), visit)
		next := *s
		if m.has(ruleTombstone) {
			next.tombstones |= 1 << ended.ID
		}
		next.nodes[id].exclusion.Readmit(ended.ID)
		visit(step{action: "writes a tombstone", node: id}, next)
	case exclusion.IsActive():
		next := *s
		next.nodes[id].exclusion.End()
		m.storeRecord(&next, id)
		visit(step{action: "ends its exclusion", node: id}, next)
	case s.exclusionCount < m.exclusionLimit:
		m.visitExclusionStarts(s, id, visit)
	}
}

func (m *model) visitExclusionStarts(s *state, id nodeID, visit visitor) {
	current := &s.nodes[id]
	if !current.isActive() || current.check.NeedsReports() && m.has(ruleExcludeAfterCatchUp) {
		return
	}
	for excluded := range m.getNodeCount() {
		partner, exists := m.getThirdVoter(current.knownMembership, id, excluded)
		if !exists || !m.excludedNodes.contains(excluded) {
			continue
		}
		next := *s
		next.exclusionCount++
		next.nodes[id].exclusion.Start(
			next.exclusionCount, uint8(excluded), uint8(partner), current.term, current.log.getEnd())
		actions := [...]string{"excludes A", "excludes B", "excludes C", "excludes D"}
		visit(step{action: actions[excluded], node: id}, next)
	}
}

// getThirdVoter succeeds if the membership has exactly three voters, among them first and second.
func (m *model) getThirdVoter(current membership, first, second nodeID) (third nodeID, exists bool) {
	for third := range m.getNodeCount() {
		if m.getVoters(current) == 1<<first|1<<second|1<<third {
			return third, true
		}
	}
	return 0, false
}

func (s *state) newExclusionMessage(kind messageKind, from, to nodeID, offer rejoin.Offer[uint8]) message {
	created := s.newMessage(kind, from, to, raftLog{})
	created.term, created.offer = 0, offer
	return created
}

func (m *model) receiveExclusionMessage(s *state, request message) (response message) {
	recipient, offer := &s.nodes[request.to], request.offer
	switch request.kind {
	case exclusionOffer:
		if !m.has(ruleOfferedTerm) {
			offer.Term = 0
		}
		if !m.has(ruleOfferedLog) {
			offer.LogEnd = raftLog{}.getEnd()
		}
		if !m.has(ruleOfferNamesRecipient) {
			offer.PartnerID = recipient.exclusion.GetID()
		}
		recipient.exclusion.AddOffer(uint8(request.from), offer, recipient.term, recipient.log.getEnd())
	case endRequest:
		if recipient.record.ID != 0 || m.has(ruleEndUnstoredExclusion) {
			recipient.exclusion.AddEndRequest(uint8(request.from))
		}
		response = s.newExclusionMessage(endConfirmation, request.to, request.from, offer)
	default:
		recipient.exclusion.Readmit(offer.ID)
	}
	m.storeRecord(s, request.to)
	return response
}
