// Package replication drives the Raft groups of one event loop: elections, membership, barriers and the rejoin check.
//
// It has no task, socket or object store of its own. All methods run on the event loop, which is the Host.
package replication

import (
	"time"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/node/peers"
	"github.com/qcommit/qcommit/internal/platform/pacing"
)

// Application creates the state machines.
type Application interface {
	NewStateMachine(group *Group) StateMachine
}

// Host is the event loop that runs a GroupSet, and its connections.
type Host interface {
	nodeView
	// AfterSync runs callback once every earlier change to the log is durable.
	AfterSync(callback func())
	// AdmitEntries is that of logstore.EntryAdmission.
	AdmitEntries(size int64, mayUseReserve bool) bool
	// SampleSyncIfDue is called after entries are appended to the log.
	SampleSyncIfDue()
	// Fail stops the node, after which Err is not nil.
	Fail(err error)
	Err() error
	RequestTick()
	// RunOnShard runs callback on the event loop with shardIndex: at once if that is this one, and otherwise after this
	// iteration, before anything else next uses that shard.
	RunOnShard(shardIndex int, callback func(*GroupSet))

	// FindPeer returns nil for an unknown node, whereas GetMemberPeer creates a peer.
	FindPeer(nodeID uint64) *peers.Peer
	// GetFrame returns the next frame to p. An urgent frame leaves in this iteration, any other with the next tick.
	GetFrame(p *peers.Peer, isUrgent bool) *rpb.Frame
	EnqueueMessage(p *peers.Peer, message *rpb.RaftMessage, isUrgent bool)
	// NoteActivity is called for every message except periodic heartbeats, and makes IsIdle false.
	NoteActivity()
	IsIdle() bool
}

// nodeView is what the parts of a Group that send no frames use of the Host.
type nodeView interface {
	// Now returns the monotonic time at the start of this iteration.
	Now() time.Duration
	NodeID() uint64
	// Post runs callback on the event loop. Any task may call it.
	Post(callback func())
	GetAddress(member *rpb.Member) string
	GetMemberPeer(member *rpb.Member) *peers.Peer
	IsNodeRemoved(nodeID uint64) bool
	// HasRetiredAtAddress reports whether a live peer at the address of member has given up its identity, because its
	// disk was an old copy. A copy that retires at another address says nothing about the original.
	HasRetiredAtAddress(member *rpb.Member) bool
	GetScheduler() *pacing.Scheduler
	RefusesLeadership() bool
	// DrawDelay returns a random delay of one to two times base.
	DrawDelay(base time.Duration) time.Duration
	GenerateID() uint64
}
