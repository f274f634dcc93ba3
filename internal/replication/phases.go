package replication

import (
	"go.etcd.io/raft/v3"
)

// ExpectLargeProposals reports that this iteration will spend longer on new proposals than on one more
// frame to each peer. The acknowledgments and responses of earlier entries are then sent first.
func (h *Host) ExpectLargeProposals() { h.expectsLargeProposals = true }

// runPhases does the groups' work in the order in which clients wait for it.
func (h *Host) runPhases() {
	if h.expectsLargeProposals {
		h.expectsLargeProposals = false
		h.advanceEarlierEntries()
		h.flushOutput()
	}
	h.processAwakeGroups()
	h.flushOutput()
	if len(h.applyingFollowers) > 0 {
		h.applyOnFollowers()
		h.flushOutput()
	}
}

func (h *Host) flushOutput() {
	if h.err == nil {
		h.submitLog()
		h.sendFrames()
		h.application.FinishIteration()
	}
}

func (h *Host) advanceEarlierEntries() {
	for _, group := range h.awakeGroups {
		if !group.isClosed && h.err == nil && group.node.HasReady() {
			group.handleReady(group.node.Ready())
		}
	}
}

// postponeApply returns true if the group applies its committed entries at the end of this iteration.
func (g *Group) postponeApply() bool {
	if g.state != raft.StateFollower {
		return false
	}
	if !g.isApplyPostponed && g.logLoads.applies.hasLoadedMessage() {
		g.isApplyPostponed = true
		g.host.applyingFollowers = append(g.host.applyingFollowers, g)
	}
	return true
}

func (h *Host) applyOnFollowers() {
	for _, group := range h.applyingFollowers {
		group.isApplyPostponed = false
		if group.applyLoadedEntries(); group.isClosed || h.err != nil {
			continue
		}
		if group.machine.Process(); !group.isClosed && group.node.HasReady() {
			group.Wake()
		}
	}
	clear(h.applyingFollowers)
	h.applyingFollowers = h.applyingFollowers[:0]
}
