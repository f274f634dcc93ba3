package shard

import (
	"github.com/qcommit/qcommit/internal/api/clusterformat"
	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/network/transport"
	"github.com/qcommit/qcommit/internal/node/buffer"
	"github.com/qcommit/qcommit/internal/node/peers"
	"github.com/qcommit/qcommit/internal/replication"
)

const protocolVersion = 1

// GetFrame returns the next frame to p. An urgent frame leaves in this iteration, any other with
// the next tick.
func (c *Connections) GetFrame(p *peers.Peer, isUrgent bool) *rpb.Frame {
	if p.Outbox.EntryBytes >= replication.FrameEntryLimit {
		c.sendFrame(p)
	}
	if p.Outbox.Frame == nil {
		p.Outbox.Frame = &rpb.Frame{}
	}
	if isUrgent && !p.Outbox.IsUrgent {
		p.Outbox.IsUrgent = true
		c.urgentPeers = append(c.urgentPeers, p)
	}
	return p.Outbox.Frame
}

// EnqueueMessage adds message to the result of GetFrame.
func (c *Connections) EnqueueMessage(p *peers.Peer, message *rpb.RaftMessage, isUrgent bool) {
	frame := c.GetFrame(p, isUrgent)
	frame.Messages = append(frame.Messages, message)
	p.Outbox.EntryBytes += len(message.Snapshot)
	for _, entry := range message.Entries {
		p.Outbox.EntryBytes += len(entry.Data)
	}
}

func (c *Connections) sendFrames() {
	for _, p := range c.urgentPeers {
		p.Outbox.IsUrgent = false
		if p.Outbox.Frame != nil {
			c.sendFrame(p)
		}
	}
	c.urgentPeers = c.urgentPeers[:0]
}

func (c *Connections) sendFrame(p *peers.Peer) {
	frame := p.Outbox.Frame
	p.Outbox.Frame, p.Outbox.EntryBytes, p.Outbox.LastSend = nil, 0, c.loop.now
	c.fillFrameHeader(p, frame)
	usage := c.loop.application.GetBufferUsage()
	frame.BufferFill, frame.IsIndexFull = buffer.EncodeLevel(usage.Level), usage.IsIndexFull()
	frame.RefusesLeadership, frame.IsDegraded = c.loop.RefusesLeadership(), c.loop.groups.IsDegraded()
	frame.RetiredNodeIds = c.options.RetiredNodeIDs
	frame.IsIdle = c.loop.IsIdle()
	frame.Impairments = uint32(c.options.NodeState.GetHealthFlags())
	p.FillFrame(c.loop.now, frame)
	c.options.Network.Send(transport.Replication, p.Address, frame)
}

func (c *Connections) fillFrameHeader(p *peers.Peer, frame *rpb.Frame) {
	frame.ProtocolVersion, frame.ClusterId = protocolVersion, c.loop.ClusterID()
	frame.FromNodeId, frame.ToNodeId, frame.FromAddress = c.loop.NodeID(), p.NodeID, c.options.Identity.Address()
	frame.Position, frame.WallTime = c.getPosition(), c.options.Runtime.Now().UnixMicro()
	frame.IsPositionTentative = !c.options.NodeState.HasActiveReplica()
	frame.FormatVersionLimit = uint32(c.options.Formats.GetSupportedVersion()) + 1
}

func getAnnouncedVersion(frame *rpb.Frame) clusterformat.Version {
	return clusterformat.Version(max(frame.FormatVersionLimit, 1) - 1)
}

// getPosition returns the synced position of the local disk. Any task may call it.
func (c *Connections) getPosition() *rpb.Position {
	return &rpb.Position{BootId: c.options.Log.BootID(), Sequence: c.options.Log.SyncedSequence()}
}

func (c *Connections) handleFrame(received receivedFrame) {
	frame, now := received.header, c.loop.now
	if c.IsNodeRemoved(frame.FromNodeId) {
		return // The removal has followed the admission.
	}
	p := c.getPeer(frame.FromNodeId, frame.FromAddress)
	if received.content == nil {
		now = max(received.arrivedAt, p.Keepalives.LastReceive)
	}
	p.RecordAdmission(now, frame, received.admission)
	if received.admission.NeedsResponse && c.loop.IsFirst() {
		c.GetFrame(p, true)
	}
	if !received.admission.IsEchoed {
		return
	}
	p.RetiredNodeIDs = frame.RetiredNodeIds
	previousLevel := p.BufferLevel
	p.RecordFrame(now, frame, c.loop.IsIdle())
	c.loop.groups.HandleLevelChange(previousLevel, p.BufferLevel)
	if received.content == nil {
		return
	}
	p.Contact.RoundTrips.RecordProbes(now, frame)
	if frame.IsDegraded {
		c.options.Verifier.RequestWrite()
	}
	c.loop.groups.HandleFrame(p, received.content)
}
