package replication

import (
	"slices"
	"strings"
	"time"

	"github.com/qcommit/qcommit/internal/api/clusterformat"
	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/network/transport"
	"github.com/qcommit/qcommit/internal/node/buffer"
)

const (
	protocolVersion = 1
	// peerHeartbeatInterval applies to two followers of one group, which exchange nothing else. It
	// keeps their connection ready for an election.
	peerHeartbeatInterval = time.Second
	// peerExpiry is the time without a frame in either direction after which a peer is forgotten.
	// Members of a common group are sent one every peerHeartbeatInterval.
	peerExpiry = time.Minute
	// observedBootCount bounds the positions remembered per peer.
	observedBootCount = 4
	// frameEntryLimit is the size of entries and snapshots at which a frame is sent before the iteration ends.
	frameEntryLimit = 1 << 20
)

// peer is another node that this node has exchanged frames with.
type peer struct {
	catchUpWindow catchUpWindow

	nodeID    uint64
	address   string
	createdAt time.Duration
	// addressExpiry is when the address in the peer's own frames stops overriding other sources.
	addressExpiry time.Duration

	bootID    uint64
	positions []*rpb.Position
	// nonce is issued to the peer's current boot, and echoedNonce was issued by the peer.
	nonce, echoedNonce uint64

	// contactStart is the start of the current uninterrupted period of contact.
	contactStart, lastSend time.Duration
	// liveUntil is when the peer's silence ends the contact.
	liveUntil           time.Duration
	isConnected, isIdle bool
	bufferLevel         buffer.Level
	refusesLeadership   bool
	isIndexFull         bool
	// wallTime is the peer's wall clock at its last frame, in microseconds since the Unix epoch.
	wallTime int64
	// isChecked is true once the positions that the peer has observed were compared with the local disk.
	isChecked  bool
	keepalives keepalives
	roundTrips roundTrips
	health     peerHealth

	frame           *rpb.Frame
	frameEntryBytes int
	isUrgent        bool
}

func (p *peer) isLive(now time.Duration) bool {
	return p.isConnected && now < p.liveUntil
}

// getPeer returns the peer with nodeID, which gets address if it is new.
func (h *Host) getPeer(nodeID uint64, address string) *peer {
	p := h.peers[nodeID]
	if p == nil {
		p = &peer{nodeID: nodeID, address: address, nonce: h.generateID(), lastSend: h.now, createdAt: h.now}
		h.peers[nodeID] = p
		h.sortedPeers = append(h.sortedPeers, p)
	}
	return p
}

func (h *Host) getMemberPeer(member *rpb.Member) *peer {
	return h.getPeer(member.NodeId, member.Address)
}

// SetAddress updates the address of a peer from which no frames arrive.
func (h *Host) SetAddress(nodeID uint64, address string) {
	if p := h.peers[nodeID]; p != nil && h.now >= p.addressExpiry {
		p.address = address
	}
}

// TryAddress is SetAddress followed by a frame, from which the peer learns this node's address.
func (h *Host) TryAddress(nodeID uint64, address string) {
	if p := h.peers[nodeID]; p != nil && !p.isLive(h.now) {
		h.SetAddress(nodeID, address)
		// The frame leaves now, because a later SetAddress in this iteration would redirect it.
		h.getFrame(p, false)
		h.sendFrame(p)
	}
}

// GetAddress returns the newest known address of member.
func (h *Host) GetAddress(member *rpb.Member) string {
	if member.NodeId == h.nodeID {
		return h.options.Address
	}
	return h.getMemberPeer(member).address
}

// MarkNodeRemoved ignores all further frames from a node that has left the cluster.
func (h *Host) MarkNodeRemoved(nodeID uint64) {
	h.removedNodeIDs[nodeID] = true
}

func (h *Host) isNodeRemoved(nodeID uint64) bool { return h.removedNodeIDs[nodeID] }

// getFrame returns the next frame to p. An urgent frame leaves in this iteration, any other with
// the next tick.
func (h *Host) getFrame(p *peer, isUrgent bool) *rpb.Frame {
	if p.frameEntryBytes >= frameEntryLimit {
		h.sendFrame(p)
	}
	if p.frame == nil {
		p.frame = &rpb.Frame{}
	}
	if isUrgent && !p.isUrgent {
		p.isUrgent = true
		h.urgentPeers = append(h.urgentPeers, p)
	}
	return p.frame
}

func (h *Host) enqueueMessage(p *peer, message *rpb.RaftMessage, isUrgent bool) {
	frame := h.getFrame(p, isUrgent)
	frame.Messages = append(frame.Messages, message)
	p.frameEntryBytes += len(message.Snapshot)
	for _, entry := range message.Entries {
		p.frameEntryBytes += len(entry.Data)
	}
}

func (h *Host) sendFrames() {
	for _, p := range h.urgentPeers {
		p.isUrgent = false
		if p.frame != nil {
			h.sendFrame(p)
		}
	}
	h.urgentPeers = h.urgentPeers[:0]
}

func (h *Host) sendFrame(p *peer) {
	frame := p.frame
	p.frame, p.frameEntryBytes, p.lastSend = nil, 0, h.now
	h.fillFrameHeader(p, frame)
	usage := h.application.GetBufferUsage()
	frame.BufferFill, frame.IsIndexFull = buffer.EncodeLevel(usage.Level), usage.IsIndexFull()
	frame.RefusesLeadership, frame.IsDegraded, frame.IsIdle = h.refusesLeadership(), h.isDegraded, h.IsIdle()
	frame.Impairments = uint32(h.impairments)
	h.announceKeepalives(p, frame)
	p.roundTrips.fillFrame(h.now, frame)
	h.options.Network.Send(transport.Replication, p.address, frame)
}

func (h *Host) fillFrameHeader(p *peer, frame *rpb.Frame) {
	frame.ProtocolVersion, frame.ClusterId = protocolVersion, h.ClusterID()
	frame.FromNodeId, frame.ToNodeId, frame.FromAddress = h.nodeID, p.nodeID, h.options.Address
	frame.Position, frame.WallTime = h.getPosition(), h.options.Runtime.Now().UnixMicro()
	frame.Nonce, frame.EchoedNonce = p.nonce, p.echoedNonce
	frame.FormatVersionLimit = uint32(h.options.Formats.GetSupportedVersion()) + 1
}

func getAnnouncedVersion(frame *rpb.Frame) clusterformat.Version {
	return clusterformat.Version(max(frame.FormatVersionLimit, 1) - 1)
}

// getPosition returns the synced position of the local disk. Any task may call it.
func (h *Host) getPosition() *rpb.Position {
	return &rpb.Position{BootId: h.options.Log.BootID(), Sequence: h.options.Log.SyncedSequence()}
}

func (h *Host) tickPeers() {
	for _, p := range h.sortedPeers {
		p.keepalives.isFollower = false
	}
	for _, group := range h.sortedGroups {
		for _, member := range group.membership.Members {
			if member.NodeId == h.nodeID {
				continue
			}
			p := h.getMemberPeer(member)
			p.keepalives.isFollower = p.keepalives.isFollower || group.IsElected()
			if !p.isChecked {
				group.query(p)
			} else if h.now-p.lastSend >= h.getHeartbeatInterval(p) {
				h.getFrame(p, true)
			}
		}
	}
	for _, p := range h.sortedPeers {
		if p.frame != nil {
			h.getFrame(p, true)
		}
	}
	h.sortedPeers = slices.DeleteFunc(h.sortedPeers, h.removePeerIfExpired)
}

func (h *Host) getHeartbeatInterval(p *peer) time.Duration {
	if h.IsIdle() || p.isIdle || !p.isLive(h.now) {
		return peerHeartbeatInterval
	}
	return probeFrameInterval
}

// removePeerIfExpired leaves the peer as unknown as it is after a restart of this node.
func (h *Host) removePeerIfExpired(p *peer) bool {
	if p.frame != nil || h.now-max(p.lastSend, p.liveUntil) < peerExpiry {
		return false
	}
	delete(h.peers, p.nodeID)
	for _, group := range h.sortedGroups {
		group.election.contacts = slices.DeleteFunc(group.election.contacts, func(entry contact) bool {
			return entry.peer == p
		})
		if group.rejoinCheck.contact == p {
			group.rejoinCheck.contact = nil
		}
	}
	return true
}

// frameHandler decodes frames outside the event loop.
type frameHandler struct{ host *Host }

func (f frameHandler) HandleMessage(data []byte) {
	frame := &rpb.Frame{}
	if err := frame.UnmarshalVTUnsafe(data); err != nil {
		f.host.options.Logger.Warn("dropped an undecodable frame", "error", err)
		return
	}
	f.host.Post(func() { f.host.handleFrame(frame) })
}

func (f frameHandler) HandleDisconnect(address string) {
	f.host.Post(func() { f.host.handleDisconnect(address) })
}

func (h *Host) handleDisconnect(address string) {
	for _, p := range h.sortedPeers {
		if p.address != address || !p.isConnected {
			continue
		}
		p.isConnected = false
		for _, group := range h.sortedGroups {
			group.election.handleDisconnect(p.nodeID)
		}
	}
}

func (h *Host) handleFrame(frame *rpb.Frame) {
	if frame.ProtocolVersion != protocolVersion || frame.ClusterId != h.ClusterID() || frame.ToNodeId != h.nodeID ||
		frame.Position == nil || h.removedNodeIDs[frame.FromNodeId] {
		return
	}
	if h.options.Formats.AdmitPeer(frame.FromAddress, getAnnouncedVersion(frame)) != nil {
		return // The sender never gets its nonce echoed, so it also ignores the content of this node's frames.
	}
	p := h.getPeer(frame.FromNodeId, frame.FromAddress)
	p.recordPosition(frame.Position, frame.EchoedNonce == p.nonce)
	if p.bootID != frame.Position.BootId {
		if p.isLive(h.now) {
			return // The sender is an earlier boot, or runs on a copy of the peer's disk.
		}
		p.bootID, p.nonce, p.isConnected = frame.Position.BootId, h.generateID(), false
		p.keepalives.isReceiving, p.roundTrips.isEchoDue = false, false
	}
	if p.address != frame.FromAddress {
		p.address = strings.Clone(frame.FromAddress) // The copy does not retain the frame's buffer.
	}
	p.addressExpiry = h.now + getSilenceTimeout(true)
	if p.echoedNonce != frame.Nonce || frame.EchoedNonce != p.nonce {
		p.echoedNonce = frame.Nonce
		h.getFrame(p, true)
	}
	if frame.EchoedNonce != p.nonce {
		return
	}
	if !p.isLive(h.now) {
		p.contactStart = h.now
	}
	// A follower sends only as often as its leader does, so either side being idle extends the timeout.
	p.isConnected, p.isIdle, p.liveUntil = true, frame.IsIdle, h.now+getSilenceTimeout(frame.IsIdle || h.IsIdle())
	p.keepalives.recordFrame(h.now, frame)
	p.roundTrips.recordFrame(h.now, frame)
	h.setPeerLevel(p, buffer.DecodeLevel(frame.BufferFill))
	p.isIndexFull, p.health.impairments = frame.IsIndexFull, Impairments(frame.Impairments)
	p.refusesLeadership, p.wallTime = frame.RefusesLeadership, frame.WallTime
	if frame.IsDegraded {
		h.options.Verifier.RequestWrite()
	}
	for _, message := range frame.ExclusionMessages {
		if group := h.groups[message.GroupId]; group != nil {
			group.excluder.handleMessage(p, message)
		}
	}
	for _, report := range frame.Reports {
		h.handleReport(p, report.CloneVT())
	}
	for _, message := range frame.Messages {
		if h.err == nil {
			h.handleRaftMessage(p, message)
		}
	}
	for _, query := range frame.Queries {
		h.sendReport(p, query.GroupId, query.Round)
		if group := h.groups[query.GroupId]; group != nil {
			group.excluder.noteContact(p, query.HasPassedCheck)
		}
	}
}

// recordPosition adds a boot only if it hasNonce. A copy of the peer's disk never receives the nonce.
func (p *peer) recordPosition(position *rpb.Position, hasNonce bool) {
	for index, known := range p.positions {
		if known.BootId == position.BootId {
			if position.Sequence > known.Sequence {
				p.positions[index] = position
			}
			return
		}
	}
	if !hasNonce {
		return
	}
	p.positions = append(p.positions, position)
	p.positions = slices.Delete(p.positions, 0, max(0, len(p.positions)-observedBootCount))
}

// handleRaftMessage finds the recipient of message. It creates a missing learner, but never a
// missing voter, which would have forgotten its log and its votes.
func (h *Host) handleRaftMessage(p *peer, message *rpb.RaftMessage) {
	group := h.groups[message.GroupId]
	if group != nil && group.replicaID != message.To && message.LearnerMembershipIndex > group.getMembershipIndex() &&
		group.tryRemove(message.LearnerMembershipIndex) {
		group = nil
	}
	if group == nil && message.LearnerMembershipIndex != 0 {
		group = h.createEmptyReplica(message.GroupId, message.To, message.LearnerMembershipIndex, false)
	}
	if group == nil || group.replicaID != message.To {
		h.sendReport(p, message.GroupId, 0)
		return
	}
	group.step(p, message)
}
