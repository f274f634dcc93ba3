// Package peers holds what a node knows about other nodes: their boots, liveness, health, clocks and latencies. It
// does no I/O.
//
// A Peer describes one connection, so it belongs to the event loop of that connection and has no lock. The NodeState
// is shared by all loops.
package peers

import (
	"slices"
	"strings"
	"time"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/node/buffer"
)

// observedBootCount bounds the positions remembered per peer.
const observedBootCount = 4

// Peer is another node that an event loop has exchanged frames with.
type Peer struct {
	CatchUpWindow CatchUpWindow

	NodeID    uint64
	Address   string
	createdAt time.Duration
	// addressExpiry is when the address in the peer's own frames stops overriding other sources.
	addressExpiry time.Duration

	bootID uint64
	// Positions has the highest synced position of each of the last boots.
	Positions []*rpb.Position
	// nonce is issued to the peer's current boot, and echoedNonce was issued by the peer.
	nonce, echoedNonce uint64

	// ContactStart is the start of the current uninterrupted period of contact.
	ContactStart time.Duration
	// LiveUntil is when the peer's silence ends the contact.
	LiveUntil           time.Duration
	IsConnected, IsIdle bool
	BufferLevel         buffer.Level
	RefusesLeadership   bool
	IsIndexFull         bool
	// WallTime is the peer's wall clock at its last frame, in microseconds since the Unix epoch.
	WallTime int64
	// IsChecked is true once the positions that the peer has observed were compared with the local disk.
	IsChecked  bool
	Keepalives Keepalives
	RoundTrips RoundTrips
	Health     Health

	Outbox Outbox
	// RetiredNodeIDs is that field of the last frame.
	RetiredNodeIDs []uint64
}

// Outbox is the frame that the event loop is building for a peer.
type Outbox struct {
	Frame *rpb.Frame
	// EntryBytes is the size of the entries and snapshots in Frame.
	EntryBytes int
	IsUrgent   bool
	LastSend   time.Duration
}

// NewPeer returns a peer that is not in contact until it echoes a nonce.
func NewPeer(nodeID uint64, address string, nonce uint64, now time.Duration) *Peer {
	return &Peer{NodeID: nodeID, Address: address, nonce: nonce, createdAt: now, Outbox: Outbox{LastSend: now}}
}

// IsLive reports whether the peer is in contact.
func (p *Peer) IsLive(now time.Duration) bool {
	return p.IsConnected && now < p.LiveUntil
}

// IsFull is also true if the buffer has space, but less than one append needs.
func (p *Peer) IsFull() bool {
	return p.BufferLevel.ExceedsFill(buffer.FullFill) || p.Health.Flags&FullLog != 0
}

// GetTimeWithoutContact is not positive while frames arrive.
func (p *Peer) GetTimeWithoutContact(now time.Duration) time.Duration {
	return now - max(p.LiveUntil, p.createdAt)
}

// SuggestAddress sets the address unless a recent frame of the peer has stated it.
func (p *Peer) SuggestAddress(now time.Duration, address string) {
	if now >= p.addressExpiry {
		p.Address = address
	}
}

// AdmitBoot is the first step for a received frame. It returns false if another boot of the peer is in contact.
func (p *Peer) AdmitBoot(now time.Duration, frame *rpb.Frame, generateNonce func() uint64) bool {
	p.recordPosition(frame.Position, frame.EchoedNonce == p.nonce)
	if p.bootID != frame.Position.BootId {
		if p.IsLive(now) {
			return false // The sender is an earlier boot, or runs on a copy of the peer's disk.
		}
		p.bootID, p.nonce, p.IsConnected = frame.Position.BootId, generateNonce(), false
		p.Keepalives.isReceiving, p.RoundTrips.isEchoDue = false, false
	}
	if p.Address != frame.FromAddress {
		p.Address = strings.Clone(frame.FromAddress) // The copy does not retain the frame's buffer.
	}
	p.addressExpiry = now + GetSilenceTimeout(true)
	return true
}

// ExchangeNonces is the second step. Unless isEchoed, frame can predate this contact, and its content must be ignored.
func (p *Peer) ExchangeNonces(frame *rpb.Frame) (needsResponse, isEchoed bool) {
	isEchoed = frame.EchoedNonce == p.nonce
	needsResponse = p.echoedNonce != frame.Nonce || !isEchoed
	p.echoedNonce = frame.Nonce
	return needsResponse, isEchoed
}

// RecordFrame is the last step. It extends the contact, and stores the state that frame reports.
func (p *Peer) RecordFrame(now time.Duration, frame *rpb.Frame, isLocalIdle bool) {
	if !p.IsLive(now) {
		p.ContactStart = now
	}
	// A follower sends only as often as its leader does, so either side being idle extends the timeout.
	p.IsConnected, p.IsIdle, p.LiveUntil = true, frame.IsIdle, now+GetSilenceTimeout(frame.IsIdle || isLocalIdle)
	p.Keepalives.recordFrame(now, frame)
	p.RoundTrips.recordFrame(now, frame)
	p.BufferLevel = buffer.DecodeLevel(frame.BufferFill)
	p.IsIndexFull, p.Health.Flags = frame.IsIndexFull, HealthFlags(frame.Impairments)
	p.RefusesLeadership, p.WallTime = frame.RefusesLeadership, frame.WallTime
}

// FillFrame sets the nonces, the keepalive flag and the probes of an outgoing frame, whose IsIdle must be set.
func (p *Peer) FillFrame(now time.Duration, frame *rpb.Frame) {
	frame.Nonce, frame.EchoedNonce = p.nonce, p.echoedNonce
	p.Keepalives.IsSending = p.Keepalives.IsFollower && !p.IsIdle && !frame.IsIdle
	frame.SendsKeepalives = p.Keepalives.IsSending
	p.RoundTrips.fillFrame(now, frame)
}

// recordPosition adds a boot only if it hasNonce. A copy of the peer's disk never receives the nonce.
func (p *Peer) recordPosition(position *rpb.Position, hasNonce bool) {
	for index, known := range p.Positions {
		if known.BootId == position.BootId {
			if position.Sequence > known.Sequence {
				p.Positions[index] = position
			}
			return
		}
	}
	if !hasNonce {
		return
	}
	p.Positions = append(p.Positions, position)
	p.Positions = slices.Delete(p.Positions, 0, max(0, len(p.Positions)-observedBootCount))
}
