package replication

import (
	"fmt"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/network/transport"
)

// A node stores the newest boot of each peer in its WAL. A copy of the peer's disk from an earlier boot can have a
// DiskProof, and this record reveals it even if the later boot never reached the bucket and this node has restarted.

func getPeerBootKey(nodeID uint64) string { return fmt.Sprintf("peer/%016x", nodeID) }

func (h *Host) readPeerBoot(nodeID uint64) *rpb.PeerBoot {
	boot := &rpb.PeerBoot{}
	if err := boot.UnmarshalVT(h.options.Log.GetMetadata(getPeerBootKey(nodeID))); err != nil {
		h.Fail(fmt.Errorf("decode the boot of node %016x: %w", nodeID, err))
	}
	return boot
}

func (h *Host) recordPeerBoot(p *peer, position *rpb.Position) {
	if p.currentBoot == nil {
		p.currentBoot = h.readPeerBoot(p.nodeID)
	}
	if p.currentBoot.Position.GetBootId() != position.BootId {
		p.previousBoot = p.currentBoot
		h.storePeerBoot(p, &rpb.PeerBoot{Position: position})
	}
}

// storePeerBoot leaves the reserve of a full disk to the records that release space, except to replace a shutdown
// record. That would prove a snapshot of the shutdown, so a later boot gets no report before the replacement is synced.
func (h *Host) storePeerBoot(p *peer, boot *rpb.PeerBoot) {
	replacesShutdown := h.readPeerBoot(p.nodeID).IsShutdown
	p.currentBoot = boot
	if replacesShutdown || h.options.Log.GetWritableBytes() > 0 {
		h.options.Log.SetMetadata(getPeerBootKey(p.nodeID), encode(boot))
	}
	if replacesShutdown {
		p.unsyncedBootCount++
		h.AfterSync(func() { p.unsyncedBootCount-- })
	}
}

// checkPreviousBoot applies a peer's record of this node. A disk that lacks that boot loses its proof but keeps its
// identity, so that the other voters can repair it without an operator.
func (h *Host) checkPreviousBoot(boot *rpb.PeerBoot) {
	switch position := boot.GetPosition(); {
	case position == nil || h.diskProof.hasCaughtUp.Load():
	case !h.options.Log.ContainsPosition(position.BootId, position.Sequence):
		h.diskProof.recordRollback()
	case boot.IsShutdown:
		h.noteShutdown(position)
	}
}

func (h *Host) deletePeerBoot(nodeID uint64) {
	if key := getPeerBootKey(nodeID); h.options.Log.GetMetadata(key) != nil && h.options.Log.GetWritableBytes() > 0 {
		h.options.Log.SetMetadata(key, nil)
	}
}

// announceShutdown makes the peers keep the shutdown record. The event loop must have ended.
func (h *Host) announceShutdown() {
	for _, p := range h.sortedPeers {
		// Release 0.3.0 takes the frame for a heartbeat.
		frame := &rpb.Frame{IsShutdown: true, RefusesLeadership: true}
		h.fillFrameHeader(p, frame)
		h.options.Network.Send(transport.Replication, p.address, frame)
	}
}

func (h *Host) handleShutdownFrame(p *peer, frame *rpb.Frame) {
	if frame.Position.BootId == p.currentBoot.GetPosition().GetBootId() {
		h.storePeerBoot(p, &rpb.PeerBoot{Position: frame.Position, IsShutdown: true})
	}
}
