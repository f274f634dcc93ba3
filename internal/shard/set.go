package shard

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/qcommit/qcommit/internal/api/clusterformat"
	"github.com/qcommit/qcommit/internal/network/transport"
	"github.com/qcommit/qcommit/internal/node/identity"
	"github.com/qcommit/qcommit/internal/node/peers"
	"github.com/qcommit/qcommit/internal/platform/pacing"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
	"github.com/qcommit/qcommit/internal/replication"
)

// MaxCount bounds the shards of a node.
const MaxCount = 32

// Options configure a Set. All of them are safe for concurrent use.
type Options struct {
	Runtime    sched.Runtime
	Log        *logstore.Store
	Identity   *identity.Identity
	NodeState  *peers.NodeState
	Scheduler  *pacing.Scheduler
	Formats    *clusterformat.Gate
	Verifier   replication.DiskVerifier
	Tombstones replication.Tombstones
	// RetiredNodeIDs is the value of Frame.RetiredNodeIds.
	RetiredNodeIDs []uint64
	Logger         *slog.Logger
	Network        transport.Network
	Registerer     prometheus.Registerer
	// Signals has, for each shard, the signal on which its event loop waits.
	Signals []sched.Signal
}

// Set is the shards of one node. To its peers and to its controller agent, it behaves like a single event loop: it has
// one connection and one admitted boot per peer, and a callback of Post runs while every loop is paused.
//
// Methods that are marked as exclusive run only in such a callback. Any task may call the others.
type Set struct {
	options       Options
	loops         []*Loop
	table         *replication.ShardTable
	metrics       *replication.Metrics
	contacts      *peers.Contacts
	failure       atomic.Pointer[error]
	syncLatencies peers.LatencySamples
	// lastActivity is the time.Duration of the last Loop.NoteActivity.
	lastActivity atomic.Int64
	// busyTime is the last result of GetBusyTime.
	busyTime time.Duration
}

// NewSet assigns the groups of the log to shards. They accept events, and handle them once Run is called.
func NewSet(options Options) *Set {
	s := &Set{
		options: options, table: replication.NewShardTable(len(options.Signals)),
		metrics:  replication.NewMetrics(options.Registerer),
		contacts: peers.NewContacts(func() uint64 { return identity.GenerateID(options.Runtime) }),
	}
	for index := range options.Signals {
		s.loops = append(s.loops, newLoop(s, index))
	}
	var groupIDs []uint64
	for _, log := range options.Log.Groups() {
		groupIDs = append(groupIDs, log.ID())
	}
	s.table.AssignShards(groupIDs)
	return s
}

// Run loads the groups and runs the event loops until ctx is canceled or one of them fails. applications has one
// element per shard.
func (s *Set) Run(ctx context.Context, applications []Application) error {
	// No loop answers a peer before the table shows which groups every replica can still create.
	logs := s.options.Log.Groups()
	for index, l := range s.loops {
		l.loadGroups(applications[index], logs)
	}
	s.options.Log.StartReadAhead()
	s.options.Network.SetHandler(transport.Replication, &dispatcher{set: s})
	tasks := sched.NewGroup(s.options.Runtime, 0)
	for _, l := range s.loops {
		tasks.Go(func() error {
			l.Run(ctx)
			return nil
		})
	}
	_ = tasks.Wait() // The loops report through Fail.
	s.completeHandovers()
	// Only now can no replica accept another write, for whose sake the node would have to keep its log.
	err := replication.ClassifyFailure(s.Err(), s.options.NodeState, func() bool {
		return slices.ContainsFunc(applications, Application.HasUnflushedWrites)
	})
	for _, l := range s.loops {
		l.groups.Close()
		l.application.FinishIteration()
	}
	return err
}

// Post runs callback on the first event loop while the others are paused between two iterations, unless the node stops
// first. It may then use every loop and replica. Each call delays all shards, so it is not for frequent events.
func (s *Set) Post(callback func()) {
	first, others := s.loops[0], s.loops[1:]
	first.Post(func() {
		// Only the first loop ever holds more than its own lock, so no order of calls can deadlock.
		var hadGroups [MaxCount]bool
		for _, l := range others {
			l.lockIteration()
			hadGroups[l.index] = len(l.Groups()) > 0
		}
		s.completeHandovers()
		if s.Err() == nil {
			callback()
		}
		for _, l := range others {
			if hadGroups[l.index] || len(l.Groups()) > 0 {
				l.signal.Notify() // The callback may have left work for a replica.
			}
			l.unlockIteration()
		}
	})
}

func (s *Set) getRuntime() sched.Runtime { return s.options.Runtime }

// Fail stops all loops, and makes Run return err. Only the first call counts.
func (s *Set) Fail(err error) {
	s.failure.CompareAndSwap(nil, &err)
	for _, l := range s.loops {
		l.signal.Notify()
	}
}

// Err returns the argument of the first Fail, or nil.
func (s *Set) Err() error {
	if err := s.failure.Load(); err != nil {
		return *err
	}
	return nil
}

// NotifySynced wakes the loops that wait for what the log has synced. The log's OnSynced callback must call it.
func (s *Set) NotifySynced() {
	for _, l := range s.loops {
		l.wakeIfSynced()
	}
}

// Identity returns the identity of the node.
func (s *Set) Identity() *identity.Identity { return s.options.Identity }

// NodeState returns the state that the loops share.
func (s *Set) NodeState() *peers.NodeState { return s.options.NodeState }

// NodeID returns the ID of this data directory.
func (s *Set) NodeID() uint64 { return s.options.Identity.NodeID() }

// ClusterID returns 0 until the node belongs to a cluster.
func (s *Set) ClusterID() uint64 { return s.options.Identity.ClusterID() }

// Table returns the shard of each replica.
func (s *Set) Table() *replication.ShardTable { return s.table }

// Loops returns the event loop of each shard. The slice is never modified.
func (s *Set) Loops() []*Loop { return s.loops }

// FindLoop returns the loop that has the replica of a group, or that should create it.
func (s *Set) FindLoop(groupID uint64) *Loop { return s.loops[s.table.FindShardOfGroup(groupID)] }

// GetGroup returns nil if the node has no replica of the group. It is exclusive.
func (s *Set) GetGroup(id uint64) *replication.Group { return s.FindLoop(id).GetGroup(id) }

// Groups returns the node's replicas sorted by group ID. It is exclusive.
func (s *Set) Groups() (groups []*replication.Group) {
	for _, l := range s.loops {
		groups = append(groups, l.Groups()...)
	}
	slices.SortFunc(groups, func(a, b *replication.Group) int { return cmp.Compare(a.ID(), b.ID()) })
	return groups
}

// AfterSync runs callback on the first loop once every earlier change to the log is durable. It is exclusive, but
// callback is not.
func (s *Set) AfterSync(callback func()) { s.loops[0].AfterSync(callback) }

// Drain makes the node hand over its leaderships and refuse new ones. It is exclusive.
func (s *Set) Drain() {
	s.options.NodeState.StartDraining()
	for _, l := range s.loops {
		l.nextTick = l.now
	}
}

// SetAddress updates the address of a peer from which no frames arrive. It is exclusive.
func (s *Set) SetAddress(nodeID uint64, address string) {
	for _, l := range s.loops {
		l.connections.setAddress(nodeID, address)
	}
}

// TryAddress is SetAddress followed by a frame, from which the peer learns this node's address. It is exclusive.
func (s *Set) TryAddress(nodeID uint64, address string) {
	for _, l := range s.loops {
		l.connections.tryAddress(nodeID, address)
	}
}

// CompareHealth compares the health flags of this node with those of the peers in contact, and returns the union of
// the latter. The node calls it periodically. It is exclusive.
func (s *Set) CompareHealth() (ofPeers peers.HealthFlags) {
	for _, l := range s.loops {
		ofPeers |= l.connections.compareHealth()
	}
	return ofPeers
}

// GetBusyTime returns a total that grows, between two calls, by the duration of the iterations of the busiest loop. It
// is exclusive.
func (s *Set) GetBusyTime() time.Duration {
	var longest time.Duration
	for _, l := range s.loops {
		longest, l.busyTime = max(longest, l.busyTime), 0
	}
	s.busyTime += longest
	return s.busyTime
}
