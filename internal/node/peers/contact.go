package peers

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// observedBootCount bounds the positions remembered per peer.
const observedBootCount = 4

// Contact is what all event loops must agree on about one other node: the boot whose frames count, and the positions
// that its disk has reached. It is safe for concurrent use.
type Contact struct {
	CatchUpWindow CatchUpWindow
	RoundTrips    RoundTrips
	// IsChecked is true once the positions that the node has observed were compared with the local disk.
	IsChecked atomic.Bool
	// keepaliveLoopCount is the number of event loops that send keepalives to the node.
	keepaliveLoopCount atomic.Int32
	// peerCount is the number of its Peer values. Contacts.mutex guards it and lastFrameTime.
	peerCount     int
	lastFrameTime time.Duration

	mutex     sync.Mutex // guards the fields below; acquired after Contacts.mutex
	handshake handshake
	// positions has the highest synced position of each of the last boots.
	positions []*rpb.Position
	// No other boot is admitted before liveUntil, unless the connection to address closes.
	address   string
	liveUntil time.Duration
}

// handshake identifies the contact with one boot.
type handshake struct {
	bootID uint64
	// nonce is issued to that boot, and echoedNonce was issued by it.
	nonce, echoedNonce uint64
}

// Admission is the result of Contacts.AdmitFrame.
type Admission struct {
	handshake
	// Unless IsEchoed, the frame can predate this contact, and its content must be ignored.
	IsEchoed bool
	// NeedsResponse is true if the sender lacks one of the nonces.
	NeedsResponse bool
}

// ListPositions includes the position of every frame that any event loop has received.
func (c *Contact) ListPositions() []*rpb.Position {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.positions)
}

// recordPositionLocked adds an unknown boot only if mayAddBoot.
func (c *Contact) recordPositionLocked(position *rpb.Position, mayAddBoot bool) {
	for index, known := range c.positions {
		if known.BootId == position.BootId {
			if position.Sequence > known.Sequence {
				c.positions[index] = position
			}
			return
		}
	}
	if !mayAddBoot {
		return
	}
	c.positions = append(c.positions, position)
	c.positions = slices.Delete(c.positions, 0, max(0, len(c.positions)-observedBootCount))
}

// Contacts holds a node's Contact with each other node. It is safe for concurrent use.
type Contacts struct {
	generateNonce func() uint64

	mutex    sync.Mutex // guards contacts
	contacts map[uint64]*Contact
}

// NewContacts returns a table without contacts.
func NewContacts(generateNonce func() uint64) *Contacts {
	return &Contacts{generateNonce: generateNonce, contacts: map[uint64]*Contact{}}
}

func (t *Contacts) getContactLocked(nodeID uint64) *Contact {
	if t.contacts[nodeID] == nil {
		t.contacts[nodeID] = &Contact{handshake: handshake{nonce: t.generateNonce()}}
	}
	return t.contacts[nodeID]
}

// NewPeer returns an event loop's view of a node, which is not live until it echoes a nonce.
func (t *Contacts) NewPeer(nodeID uint64, address string, now time.Duration) *Peer {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	c := t.getContactLocked(nodeID)
	c.peerCount++
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return &Peer{
		Contact: c, NodeID: nodeID, Address: address, handshake: c.handshake, createdAt: now,
		Outbox: Outbox{LastSend: now},
	}
}

// RemovePeer forgets the Contact with its last Peer. After a recent frame it does not, because every event loop has yet
// to receive that frame, and will then create a Peer.
func (t *Contacts) RemovePeer(p *Peer, now time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if p.Contact.peerCount--; p.Contact.peerCount == 0 && now-p.Contact.lastFrameTime >= timeouts.PeerExpiry {
		delete(t.contacts, p.NodeID)
	}
}

// AdmitFrame is the first step for a received frame. It returns false if another boot of the sender is in contact.
// Otherwise the caller passes the result to Peer.RecordAdmission of every event loop, in the order of these calls.
func (t *Contacts) AdmitFrame(now time.Duration, frame *rpb.Frame, isLocalIdle bool) (Admission, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	c := t.getContactLocked(frame.FromNodeId)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	h := &c.handshake
	// The boot of a copy of the peer's disk would retire the original. Beside that, it never receives the nonce. In its
	// place, it stays tentative until a report has revealed it.
	c.recordPositionLocked(frame.Position, frame.EchoedNonce == h.nonce && !frame.IsPositionTentative)
	if h.bootID != frame.Position.BootId {
		if now < c.liveUntil {
			return Admission{}, false // The sender is an earlier boot, or runs on a copy of the peer's disk.
		}
		h.bootID, h.nonce = frame.Position.BootId, t.generateNonce()
	}
	if c.address != frame.FromAddress {
		c.address = strings.Clone(frame.FromAddress) // The copy does not retain the frame's buffer.
	}
	isEchoed := frame.EchoedNonce == h.nonce
	needsResponse := h.echoedNonce != frame.Nonce || !isEchoed
	h.echoedNonce, c.lastFrameTime = frame.Nonce, now
	if isEchoed {
		c.liveUntil = now + GetSilenceTimeout(frame.IsIdle || isLocalIdle)
	}
	return Admission{handshake: *h, IsEchoed: isEchoed, NeedsResponse: needsResponse}, true
}

// RecordDisconnect lets another boot of the node at address be admitted at once.
func (t *Contacts) RecordDisconnect(address string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, c := range t.contacts {
		c.mutex.Lock()
		if c.address == address {
			c.liveUntil = 0
		}
		c.mutex.Unlock()
	}
}
