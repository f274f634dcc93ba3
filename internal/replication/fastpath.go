package replication

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
)

const (
	// maxFetchKeyBytes ends the list of keys in one fetch.
	maxFetchKeyBytes = 16 << 10
	// After fetchTimeout the held appends are dropped, and Raft sends them again.
	fetchTimeout = 2 * time.Second
)

// FastStateMachine is a StateMachine whose entries refer to copies that clients have sent to every replica.
type FastStateMachine interface {
	// AppendMissingKeys appends the keys of the copies to which data refers and which this node lacks.
	AppendMissingKeys(keys, data []byte) []byte
	HandleFastMessage(message *rpb.FastMessage)
}

type heldAppend struct {
	sender *peer
	wire   *rpb.RaftMessage
}

// heldAppends wait for one fetch, because a replica must not acknowledge an entry without its payloads.
type heldAppends struct {
	messages  []heldAppend
	fetchedAt time.Duration
}

// IsActiveVoter reports whether the replica is a voter whose disk has passed the rejoin check.
func (g *Group) IsActiveVoter() bool { return g.HasVoter(g.replicaID) && !g.gate.IsClosed() }

// HasVoter reports whether replicaID is a voter of the applied membership.
func (g *Group) HasVoter(replicaID uint64) bool {
	member := findMember(g.membership, replicaID)
	return member != nil && !member.IsLearner
}

// SendFastMessage sends message to the replica message.To in this iteration.
func (g *Group) SendFastMessage(message *rpb.FastMessage) {
	if member := findMember(g.knownMembership, message.To); member != nil {
		g.sendFastMessage(g.host.getMemberPeer(member), message)
	}
}

func (g *Group) sendFastMessage(p *peer, message *rpb.FastMessage) {
	message.GroupId, message.From, message.Term = g.id, g.replicaID, g.term
	frame := g.host.getFrame(p, true)
	frame.FastMessages = append(frame.FastMessages, message)
	for _, data := range message.Copies {
		p.frameEntryBytes += len(data)
	}
}

func (h *Host) handleFastMessage(p *peer, message *rpb.FastMessage) {
	g := h.groups[message.GroupId]
	if g == nil || g.replicaID != message.To || g.gate.IsClosed() || !p.isChecked {
		return
	}
	machine, ok := g.machine.(FastStateMachine)
	if !ok {
		return
	}
	machine.HandleFastMessage(message)
	if message.IsResponse && message.CollectionId == 0 {
		g.releaseHeldAppends(machine, len(message.Copies) > 0)
	}
}

// holdAppend returns true if wire must wait for copies.
func (g *Group) holdAppend(p *peer, wire *rpb.RaftMessage) bool {
	machine, ok := g.machine.(FastStateMachine)
	if !ok || wire.Type != uint32(raftpb.MsgApp) || g.gate.IsClosed() || !p.isChecked {
		return false
	}
	held := &g.heldAppends
	if len(held.messages) > 0 && (g.host.now-held.fetchedAt > fetchTimeout || wire.Term > held.messages[0].wire.Term) {
		held.messages = nil
	}
	if len(held.messages) == 0 && len(appendMissingKeys(nil, machine, wire)) == 0 {
		return false
	}
	held.messages = append(held.messages, heldAppend{p, wire})
	if len(held.messages) == 1 {
		g.fetchMissingCopies(machine)
	}
	return true
}

func appendMissingKeys(keys []byte, machine FastStateMachine, wire *rpb.RaftMessage) []byte {
	for _, entry := range wire.Entries {
		if entry.Type == uint32(raftpb.EntryNormal) && len(entry.Data) > 0 && len(keys) < maxFetchKeyBytes {
			keys = machine.AppendMissingKeys(keys, entry.Data)
		}
	}
	return keys
}

func (g *Group) fetchMissingCopies(machine FastStateMachine) {
	var keys []byte
	for _, message := range g.heldAppends.messages {
		keys = appendMissingKeys(keys, machine, message.wire)
	}
	first := g.heldAppends.messages[0]
	g.heldAppends.fetchedAt = g.host.now
	g.sendFastMessage(first.sender, &rpb.FastMessage{To: first.wire.From, DedupKeys: keys})
}

func (g *Group) releaseHeldAppends(machine FastStateMachine, hasProgress bool) {
	held := &g.heldAppends
	for len(held.messages) > 0 && len(appendMissingKeys(nil, machine, held.messages[0].wire)) == 0 {
		g.step(held.messages[0].sender, held.messages[0].wire)
		held.messages = held.messages[1:]
	}
	if len(held.messages) > 0 && hasProgress {
		g.fetchMissingCopies(machine)
	} else {
		held.messages = nil
	}
}
