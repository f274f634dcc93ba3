package controller

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/qcommit/qcommit/internal/controller/channel"
	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
)

const (
	// massOutageFactor multiplies the dead node timeout while over a quarter of the nodes, and more
	// than two, are silent. Such an outage is usually a network or zone failure that ends by itself.
	massOutageFactor = 10
	// maxCandidateCount bounds the nodes that are joining at a time.
	maxCandidateCount = 4096
)

// liveness is the leader's record of when nodes reported, and of the nodes that have requested to join.
type liveness struct {
	// lastContacts holds the time of each node's last report. Silence before observedSince does not count.
	lastContacts    map[uint64]time.Duration
	observedSince   time.Duration
	nextJoinRequest time.Duration
	isMassOutage    bool
	// candidates holds, by address, the nodes that the map does not have at that address.
	candidates map[string]*candidate
}

// candidate is a node that claims an address. A report may be delayed, so it takes the address only
// after it has echoed a challenge that was sent there, with no other node's report in between.
type candidate struct {
	node        *clustermap.Node
	challenge   uint64
	isConfirmed bool
	lastContact time.Duration
}

func newLiveness(now time.Duration) liveness {
	return liveness{lastContacts: map[uint64]time.Duration{}, observedSince: now, candidates: map[string]*candidate{}}
}

func isRegistered(record, reported *clustermap.Node) bool {
	return record != nil && clustermap.OccupiesAddress(record) &&
		record.Address == reported.Address && record.HttpAddress == reported.HttpAddress && record.Zone == reported.Zone
}

// recordContact stores a registered node's report. It returns the challenge for any other node.
func (l *leader) recordContact(report *controllerpb.NodeReport) (challenge uint64) {
	node, now := report.Node, l.runtime.Elapsed()
	record, candidates := l.clusterMap.GetNode(node.Id), l.liveness.candidates
	if record != nil && clustermap.IsExcluded(record) {
		l.erasure.isDiskErased[node.Id] = report.IsDiskErased
		return 0
	}
	if isRegistered(record, node) {
		l.observations.reports[node.Id], l.liveness.lastContacts[node.Id] = report, now
		delete(candidates, node.Address)
		return 0
	}
	if record != nil && record.Address != node.Address &&
		l.observations.reports[node.Id].GetNode().GetAddress() == record.Address {
		return 0 // The node still reports from its address, so the sender runs on a copy of its disk.
	}
	claim := candidates[node.Address]
	if claim == nil && len(candidates) >= maxCandidateCount {
		return 0
	}
	if claim == nil || !proto.Equal(claim.node, node) {
		claim = &candidate{node: node, challenge: l.runtime.Uint64() | 1}
		candidates[node.Address] = claim
	}
	claim.lastContact = now
	if report.Challenge == claim.challenge {
		claim.isConfirmed = true
		l.observations.reports[node.Id], l.liveness.lastContacts[node.Id] = report, now
	}
	return claim.challenge
}

func (l *leader) handleDisconnect(address string) {
	for _, node := range l.clusterMap.ListOccupants(address) {
		delete(l.observations.reports, node.Id)
	}
}

// updateNodes registers the confirmed candidates, and marks nodes as dead or active again.
func (l *leader) updateNodes(draft *clustermap.Draft, now, sinceLastStep time.Duration) {
	timeout := l.agent.getUnreachableTimeout()
	if sinceLastStep > timeout {
		l.liveness.observedSince = now // This process was suspended.
	}
	maps.DeleteFunc(l.observations.reports, func(id uint64, _ *controllerpb.NodeReport) bool {
		return now-l.liveness.lastContacts[id] > timeout
	})
	for _, address := range slices.Sorted(maps.Keys(l.liveness.candidates)) {
		if claim := l.liveness.candidates[address]; now-claim.lastContact > timeout {
			delete(l.liveness.candidates, address)
		} else if claim.isConfirmed {
			l.registerNode(draft, claim.node)
		}
	}
	l.confirmAddresses(draft)
	l.detectDeadNodes(draft, now)
	if now >= l.liveness.nextJoinRequest {
		l.liveness.nextJoinRequest = now + l.agent.getReportInterval()
		l.sendJoinRequests(now)
	}
}

func (l *leader) registerNode(draft *clustermap.Draft, reported *clustermap.Node) {
	record := draft.GetNode(reported.Id)
	if isRegistered(record, reported) || record != nil && clustermap.IsExcluded(record) {
		return
	}
	// Two known nodes can exchange their addresses, so only a new or returning disk replaces a node.
	addressOwner := draft.FindNode(reported.Address)
	isReplacement := addressOwner != nil && clustermap.OccupiesAddress(addressOwner) &&
		(record == nil || !clustermap.OccupiesAddress(record))
	hasUnrecordedAddress := record.GetHasUnrecordedAddress()
	if record == nil && l.observations.reports[reported.Id].GetIsStoreUnconfirmed() {
		// A restore finds and fences a cluster at the addresses that the store records. With at most one
		// other address, every quorum includes a node that it reaches.
		hasUnrecordedAddress = addressOwner == nil ||
			clustermap.HasLeft(addressOwner) || addressOwner.HasUnrecordedAddress
		if hasUnrecordedAddress && !isReplacement && slices.ContainsFunc(draft.Nodes, occupiesUnrecordedAddress) {
			return
		}
	}
	node := draft.EditNode(reported)
	node.State = controllerpb.NodeState_ACTIVE
	node.HasUnrecordedAddress = hasUnrecordedAddress
	node.IsJoining = record == nil || record.IsJoining || isReplacement
	node.PendingErasureTime, node.ErasureCheckpoints = record.GetPendingErasureTime(), record.GetErasureCheckpoints()
	if record.GetState() == controllerpb.NodeState_DECOMMISSIONING {
		node.State = record.State
	}
	if isReplacement {
		if l.observations.reports[node.Id].GetHasQuarantinedLog() {
			node.PendingErasureTime, node.ErasureCheckpoints = addressOwner.PendingErasureTime, nil
		}
		draft.ReplaceNode(addressOwner, node.Id)
		delete(l.observations.reports, addressOwner.Id)
	}
}

func occupiesUnrecordedAddress(node *clustermap.Node) bool {
	return node.HasUnrecordedAddress && clustermap.OccupiesAddress(node)
}

// confirmAddresses gives the nodes that have reached the store the state of one that has joined through it.
func (l *leader) confirmAddresses(draft *clustermap.Draft) {
	for _, node := range draft.Nodes {
		report := l.observations.reports[node.Id]
		if node.HasUnrecordedAddress && report != nil && !report.IsStoreUnconfirmed {
			draft.EditNode(node).HasUnrecordedAddress = false
		}
	}
}

func (l *leader) detectDeadNodes(draft *clustermap.Draft, now time.Duration) {
	var silentNodes []*clustermap.Node
	activeCount := 0
	for _, node := range draft.Nodes {
		isReachable := l.observations.reports[node.Id] != nil
		if node.State == controllerpb.NodeState_DEAD && isReachable {
			draft.EditNode(node).State = controllerpb.NodeState_ACTIVE
		} else if node.State == controllerpb.NodeState_ACTIVE {
			activeCount++
			if !isReachable {
				silentNodes = append(silentNodes, node)
			}
		}
	}
	wasMassOutage := l.liveness.isMassOutage
	l.liveness.isMassOutage = len(silentNodes) > max(2, activeCount/4)
	timeout := l.deadNodeTimeout
	if l.liveness.isMassOutage {
		timeout *= massOutageFactor
	} else if wasMassOutage {
		l.liveness.observedSince = now // The remaining nodes are probably about to return too.
	}
	for _, node := range silentNodes {
		if now-max(l.liveness.lastContacts[node.Id], l.liveness.observedSince) > timeout {
			draft.EditNode(node).State = controllerpb.NodeState_DEAD
		}
	}
}

// sendJoinRequests reaches the nodes that were emptied and have no seeds, or that know only
// former members of the controller.
func (l *leader) sendJoinRequests(now time.Duration) {
	if now-l.startTime < l.agent.getReportInterval() {
		return
	}
	for _, node := range l.clusterMap.Nodes {
		isExpected := clustermap.OccupiesAddress(node) || node.State == controllerpb.NodeState_LOST
		if isExpected && l.observations.reports[node.Id] == nil {
			l.endpoint.Send(node.Address, channel.NewJoinRequest(0, l.getClusterID()))
		}
	}
}
