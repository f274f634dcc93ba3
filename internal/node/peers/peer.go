// Package peers holds what a node knows about other nodes: their boots, liveness, health, clocks and latencies. It
// does no I/O.
//
// A Peer is one event loop's view of another node, and has no lock. Its Contact and the NodeState are shared by all
// loops.
package peers

import (
	"strings"
	"time"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/node/buffer"
)

// Peer is another node that an event loop has exchanged frames with.
type Peer struct {
	Contact *Contact

	NodeID    uint64
	Address   string
	createdAt time.Duration
	// addressExpiry is when the address in the peer's own frames stops overriding other sources.
	addressExpiry time.Duration

	// handshake lags that of Contact while frames are queued. An answer to an earlier boot therefore never gets the
	// nonce of a later one.
	handshake

	// ContactStart is the start of the current uninterrupted period of contact.
	ContactStart time.Duration
	// LiveUntil is when the peer's silence ends the contact.
	LiveUntil           time.Duration
	IsConnected, IsIdle bool
	BufferLevel         buffer.Level
	RefusesLeadership   bool
	IsIndexFull         bool
	// WallTime is the peer's wall clock at its last frame, in microseconds since the Unix epoch.
	WallTime   int64
	Keepalives Keepalives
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

// RecordAdmission follows Contacts.AdmitFrame.
func (p *Peer) RecordAdmission(now time.Duration, frame *rpb.Frame, admission Admission) {
	if p.bootID != admission.bootID {
		p.IsConnected, p.Keepalives.isReceiving = false, false
		p.Contact.RoundTrips.cancelEcho()
	}
	p.handshake = admission.handshake
	if p.Address != frame.FromAddress {
		p.Address = strings.Clone(frame.FromAddress) // The copy does not retain the frame's buffer.
	}
	p.addressExpiry = now + GetSilenceTimeout(true)
}

// RecordFrame takes a frame that has echoed the nonce. It extends the contact, and stores the state that frame reports.
func (p *Peer) RecordFrame(now time.Duration, frame *rpb.Frame, isLocalIdle bool) {
	if !p.IsLive(now) {
		p.ContactStart = now
	}
	// A follower sends only as often as its leader does, so either side being idle extends the timeout.
	p.IsConnected, p.IsIdle, p.LiveUntil = true, frame.IsIdle, now+GetSilenceTimeout(frame.IsIdle || isLocalIdle)
	p.Keepalives.recordFrame(now, frame)
	p.BufferLevel = buffer.DecodeLevel(frame.BufferFill)
	p.IsIndexFull, p.Health.Flags = frame.IsIndexFull, HealthFlags(frame.Impairments)
	p.RefusesLeadership, p.WallTime = frame.RefusesLeadership, frame.WallTime
}

// FillFrame sets the nonces, the keepalive flag and the probes of an outgoing frame, whose IsIdle must be set.
func (p *Peer) FillFrame(now time.Duration, frame *rpb.Frame) {
	frame.Nonce, frame.EchoedNonce = p.nonce, p.echoedNonce
	wasSending := p.Keepalives.IsSending
	p.Keepalives.IsSending = p.Keepalives.IsFollower && !p.IsIdle && !frame.IsIdle
	if p.Keepalives.IsSending && !wasSending {
		p.Contact.keepaliveLoopCount.Add(1)
	} else if wasSending && !p.Keepalives.IsSending {
		p.Contact.keepaliveLoopCount.Add(-1)
	}
	// The recipient acts on the last frame of any loop, so the flag describes the node.
	frame.SendsKeepalives = p.Contact.keepaliveLoopCount.Load() > 0 && !frame.IsIdle
	p.Contact.RoundTrips.fillFrame(now, frame)
}
