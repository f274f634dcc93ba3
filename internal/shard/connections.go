package shard

import (
	"math"
	"slices"
	"time"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/node/peers"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// Connections is the contact of one Loop with other nodes. It builds their frames and detects their failures.
type Connections struct {
	loop    *Loop
	options *Options

	peers map[uint64]*peers.Peer
	// sortedPeers is in the order of creation, which makes iteration deterministic.
	sortedPeers   []*peers.Peer
	urgentPeers   []*peers.Peer
	nextPeerCheck time.Duration
	loopStall     peers.LongestStall
	latencies     localLatencies
}

// getPeer returns the peer with nodeID, which gets address if it is new.
func (c *Connections) getPeer(nodeID uint64, address string) *peers.Peer {
	p := c.peers[nodeID]
	if p == nil {
		p = c.loop.set.contacts.NewPeer(nodeID, address, c.loop.now)
		c.peers[nodeID] = p
		c.sortedPeers = append(c.sortedPeers, p)
	}
	return p
}

// FindPeer implements replication.Host.
func (c *Connections) FindPeer(nodeID uint64) *peers.Peer { return c.peers[nodeID] }

// GetMemberPeer implements replication.Host.
func (c *Connections) GetMemberPeer(member *rpb.Member) *peers.Peer {
	return c.getPeer(member.NodeId, member.Address)
}

func (c *Connections) setAddress(nodeID uint64, address string) {
	if p := c.peers[nodeID]; p != nil {
		p.SuggestAddress(c.loop.now, address)
	}
}

func (c *Connections) tryAddress(nodeID uint64, address string) {
	if p := c.peers[nodeID]; p != nil && !p.IsLive(c.loop.now) {
		c.setAddress(nodeID, address)
		// The frame leaves now, because a later SetAddress in this iteration would redirect it.
		c.GetFrame(p, false)
		c.sendFrame(p)
	}
}

// GetAddress returns the newest known address of member.
func (c *Connections) GetAddress(member *rpb.Member) string {
	if member.NodeId == c.loop.NodeID() {
		return c.options.Identity.Address()
	}
	return c.GetMemberPeer(member).Address
}

// HasRetiredAtAddress implements replication.Host. The frames of a copy can have changed the result of GetAddress, and
// the node can have moved since it became a member, so both addresses must match.
func (c *Connections) HasRetiredAtAddress(member *rpb.Member) bool {
	return slices.ContainsFunc(c.sortedPeers, func(p *peers.Peer) bool {
		return slices.Contains(p.RetiredNodeIDs, member.NodeId) && p.IsLive(c.loop.now) &&
			p.Address == member.Address && p.Address == c.GetAddress(member)
	})
}

// IsNodeRemoved implements replication.Host.
func (c *Connections) IsNodeRemoved(nodeID uint64) bool {
	return c.options.NodeState.IsNodeRemoved(nodeID)
}

func (c *Connections) compareHealth() (ofPeers peers.HealthFlags) {
	for _, p := range c.sortedPeers {
		if !p.IsLive(c.loop.now) {
			p.Health = peers.Health{}
		}
		p.Health.CompareFlags(c.options.NodeState.GetHealthFlags(), c.loop.now)
		ofPeers |= p.Health.Flags
	}
	return ofPeers
}

func (c *Connections) tickPeers() {
	for _, p := range c.sortedPeers {
		p.Keepalives.IsFollower = false
	}
	c.loop.groups.VisitMemberPeers(func(p *peers.Peer, isFollower bool) {
		p.Keepalives.IsFollower = p.Keepalives.IsFollower || isFollower
		if p.Contact.IsChecked.Load() && c.loop.now-p.Outbox.LastSend >= c.getHeartbeatInterval(p) {
			c.GetFrame(p, true)
		}
	})
	for _, p := range c.sortedPeers {
		if p.Outbox.Frame != nil {
			c.GetFrame(p, true)
		}
	}
	c.sortedPeers = slices.DeleteFunc(c.sortedPeers, c.removePeerIfExpired)
}

func (c *Connections) getHeartbeatInterval(p *peers.Peer) time.Duration {
	if c.loop.IsIdle() || p.IsIdle || !p.IsLive(c.loop.now) {
		return timeouts.PeerHeartbeatInterval
	}
	return timeouts.ProbeFrameInterval
}

// removePeerIfExpired leaves the peer as unknown as it is after a restart of this node.
func (c *Connections) removePeerIfExpired(p *peers.Peer) bool {
	if p.Outbox.Frame != nil || c.loop.now-max(p.Outbox.LastSend, p.LiveUntil) < timeouts.PeerExpiry {
		return false
	}
	delete(c.peers, p.NodeID)
	c.loop.set.contacts.RemovePeer(p, c.loop.now)
	c.loop.groups.ForgetPeer(p)
	return true
}

func (c *Connections) handleDisconnect(address string) {
	for _, p := range c.sortedPeers {
		if p.Address != address || !p.IsConnected {
			continue
		}
		p.IsConnected = false
		c.loop.groups.HandleDisconnect(p)
	}
}

// checkPeersIfDue sends keepalives, detects silent leaders and requests latency samples.
func (c *Connections) checkPeersIfDue() {
	lateness := c.loop.now - c.nextPeerCheck
	if lateness < 0 {
		return
	}
	if c.loop.IsIdle() {
		c.nextPeerCheck = math.MaxInt64
		return
	}
	c.loopStall.RecordStall(c.loop.now, lateness)
	c.sampleLatencies(lateness)
	c.nextPeerCheck = c.loop.now + c.loop.DrawDelay(timeouts.PeerCheckInterval)
	for _, p := range c.sortedPeers {
		if p.Keepalives.IsSending && p.Outbox.LastSend+timeouts.KeepaliveInterval < c.nextPeerCheck {
			c.GetFrame(p, true)
		}
		p.Keepalives.DiscountLateness(c.loop.now, lateness)
		deadline := p.Keepalives.GetSilenceDeadline(c.loop.now, c.loopStall.GetDuration(c.loop.now))
		if deadline > c.loop.now+min(lateness, timeouts.PeerCheckInterval) {
			c.nextPeerCheck = min(c.nextPeerCheck, deadline)
		} else {
			c.loop.groups.ForgetSilentLeader(p)
		}
	}
}
