package replication

import (
	"slices"
	"time"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/node/buffer"
)

// Impairments is the set of what a node cannot do although it replicates. A leader hands over to a voter with a proper
// subset of its own, and never for balance to one with any other. A fault that all replicas share moves nothing.
type Impairments uint32

// The bits of Frame.impairments.
const (
	// impairmentsReported is missing from the frames of a release that reports none.
	impairmentsReported Impairments = 1 << iota
	// ImpairedFiles means that the disk refuses an index file, or that its reads fail or hang.
	ImpairedFiles
	// ImpairedStore means that calls to the object store fail or hang.
	ImpairedStore
	// ImpairedLog means that the WAL has no space for commits. Such a leader still reads and flushes, so this bit
	// counts only between nodes whose other bits are equal.
	ImpairedLog
)

// The times for which a peer must lack an impairment of this node before it gets the leaderships. Nodes notice the
// start and the end of one store outage at different times.
const (
	diskHandoverDelay  = 500 * time.Millisecond
	storeHandoverDelay = 15 * time.Second
)

// peerHealth compares the impairments of a peer with those of this node.
type peerHealth struct {
	impairments Impairments
	// betterSince is 0 unless the peer has a proper subset. isPreferred follows it after the handover delay.
	betterSince time.Duration
	isPreferred bool
	// isWorse is true if the peer has an impairment that this node lacks.
	isWorse bool
	// differsOnlyInLog is true if ImpairedLog is the only difference between the two nodes.
	differsOnlyInLog bool
}

func (h *peerHealth) compareImpairments(local Impairments, now time.Duration) {
	var ignored Impairments
	if h.differsOnlyInLog = h.impairments^local == ImpairedLog; !h.differsOnlyInLog {
		ignored = ImpairedLog
	}
	h.isWorse = h.impairments&^local&^ignored != 0
	difference := local &^ h.impairments &^ ignored
	if h.isWorse || difference == 0 || difference&impairmentsReported != 0 {
		h.betterSince, h.isPreferred = 0, false
		return
	}
	if h.betterSince == 0 {
		h.betterSince = now
	}
	delay := diskHandoverDelay
	if difference == ImpairedStore {
		delay = storeHandoverDelay
	}
	h.isPreferred = now-h.betterSince >= delay
}

// UpdateImpairments sets those of this node, and returns the union of those of the peers in contact. The node calls it
// periodically.
func (h *Host) UpdateImpairments(local Impairments) (ofPeers Impairments) {
	h.impairments = local | impairmentsReported
	for _, p := range h.sortedPeers {
		if !p.isLive(h.now) {
			p.health = peerHealth{}
		}
		p.health.compareImpairments(h.impairments, h.now)
		ofPeers |= p.health.impairments
	}
	return ofPeers
}

func (r *reconfigurer) hasPreferredMember() bool {
	return slices.ContainsFunc(r.membership.Members, r.isPreferred)
}

func (r *reconfigurer) isPreferred(member *rpb.Member) bool {
	if member.ReplicaId == r.replicaID || !r.isInTarget(member.NodeId) {
		return false
	}
	health := r.host.getMemberPeer(member).health
	return health.isPreferred && (!health.differsOnlyInLog || HasQuorum(r.membership, r.hasSpaceForCommits))
}

// hasSpaceForCommits is false for this replica. Without a quorum of such voters another leader would refuse commits
// too, and its election would take space from the reserves.
func (r *reconfigurer) hasSpaceForCommits(member *rpb.Member) bool {
	return member.ReplicaId != r.replicaID && r.followers.isCurrent(member) &&
		!r.host.getMemberPeer(member).bufferLevel.ExceedsFill(buffer.MaxHandoverFill)
}
