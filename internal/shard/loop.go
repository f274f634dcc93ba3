// Package shard runs one event loop with its queues, its Raft groups and its connections to peers.
//
// Each iteration of the loop consumes every waiting event, lets the state machines propose, and then
// produces at most one frame per peer and one submission to the log. Batches therefore grow with the
// load, without a timer.
//
// All methods run on the event loop unless their comment says otherwise. journal/shards.md lists what a node
// needs to run several loops.
package shard

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/qcommit/qcommit/internal/api/clusterformat"
	"github.com/qcommit/qcommit/internal/network/transport"
	"github.com/qcommit/qcommit/internal/node/buffer"
	"github.com/qcommit/qcommit/internal/node/identity"
	"github.com/qcommit/qcommit/internal/node/peers"
	"github.com/qcommit/qcommit/internal/platform/pacing"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
	"github.com/qcommit/qcommit/internal/replication"
)

// Application connects the loop to the state machines. Its methods run on the event loop.
type Application interface {
	replication.Application
	GetBufferUsage() buffer.Usage
	// StartIteration and FinishIteration run before and after the groups in each iteration.
	StartIteration()
	FinishIteration()
}

// Options configure a Loop.
type Options struct {
	// These are node-wide, and safe for concurrent use.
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

	// These belong to one loop.
	Network    transport.Network
	Registerer prometheus.Registerer
	// Signal wakes the event loop. The log's OnSynced callback must notify it.
	Signal sched.Signal
}

// syncWaiter is a callback that runs once the log has synced sequence.
type syncWaiter struct {
	sequence uint64
	callback func()
}

// Loop is the event loop of a shard.
type Loop struct {
	options     Options
	application Application
	groups      *replication.GroupSet
	connections Connections
	inbox       inbox
	callbacks   *Queue[func()]
	isIdle      atomic.Bool

	now            time.Duration
	nextTick       time.Duration
	lastActivity   time.Duration
	activitySignal sched.Signal
	busyTime       time.Duration
	syncWaiters    []syncWaiter
	// submittedCount is the length of the prefix of syncWaiters that has a sequence.
	submittedCount int
	isStalled      bool
	err            error
}

// groupHost implements replication.Host.
type groupHost struct {
	*Loop
	*Connections
}

// NewLoop returns a loop that accepts events, and handles them once Run is called.
func NewLoop(options Options) *Loop {
	l := &Loop{options: options}
	l.callbacks = NewQueue(l, func(callback func()) { callback() })
	l.connections = Connections{loop: l, options: &l.options, peers: map[uint64]*peers.Peer{}}
	l.groups = replication.NewGroupSet(&groupHost{l, &l.connections}, replication.Options{
		Clock: options.Runtime, Log: options.Log, NodeState: options.NodeState, Formats: options.Formats,
		Verifier: options.Verifier, Tombstones: options.Tombstones,
		Address: options.Identity.Address(), IsFirstBoot: options.Identity.IsFirstBoot(),
		Logger: options.Logger, Registerer: options.Registerer,
	})
	return l
}

// Identity returns the identity of the node. Any task may call it.
func (l *Loop) Identity() *identity.Identity { return l.options.Identity }

// NodeState returns the state that the loops of the node share. Any task may call it.
func (l *Loop) NodeState() *peers.NodeState { return l.options.NodeState }

// NodeID returns the ID of this data directory. Any task may call it.
func (l *Loop) NodeID() uint64 { return l.options.Identity.NodeID() }

// ClusterID returns 0 until the node belongs to a cluster. Any task may call it.
func (l *Loop) ClusterID() uint64 { return l.options.Identity.ClusterID() }

// Connections returns the loop's contact with its peers.
func (l *Loop) Connections() *Connections { return &l.connections }

// GroupSet returns the loop's replicas.
func (l *Loop) GroupSet() *replication.GroupSet { return l.groups }

// GetGroup returns nil if the loop has no replica of the group.
func (l *Loop) GetGroup(id uint64) *replication.Group { return l.groups.GetGroup(id) }

// Groups returns the loop's replicas sorted by group ID. The slice is never modified.
func (l *Loop) Groups() []*replication.Group { return l.groups.Groups() }

// GetScheduler returns the node's scheduler of background work.
func (l *Loop) GetScheduler() *pacing.Scheduler { return l.options.Scheduler }

// GenerateID returns a random ID for a replica, an exclusion or a nonce.
func (l *Loop) GenerateID() uint64 { return identity.GenerateID(l.options.Runtime) }

// DrawDelay returns a random delay of one to two times base.
func (l *Loop) DrawDelay(base time.Duration) time.Duration {
	return base + time.Duration(l.options.Runtime.Uint64()%uint64(base))
}

// Post runs callback on the event loop, unless the loop stops first. Any task may call it. Frequent events have their
// own Queue.
func (l *Loop) Post(callback func()) { l.callbacks.Push(callback) }

// RunOnLoop returns the result of call, which runs on the event loop of l. Any other task may use it. If ctx
// or timeout ends the wait, call can still run later.
func RunOnLoop[T any](ctx context.Context, l *Loop, timeout time.Duration, call func() (T, error)) (T, error) {
	result := sched.NewFuture[T](l.options.Runtime)
	l.Post(func() { result.Set(call()) })
	return result.Wait(ctx, timeout)
}

// AfterSync runs callback on the event loop once every earlier change to the log is durable.
func (l *Loop) AfterSync(callback func()) {
	l.syncWaiters = append(l.syncWaiters, syncWaiter{callback: callback})
}

// Now returns the monotonic time at the start of this iteration.
func (l *Loop) Now() time.Duration { return l.now }

// GetBusyTime returns the total duration of the finished iterations.
func (l *Loop) GetBusyTime() time.Duration { return l.busyTime }

// Fail makes Run return err.
func (l *Loop) Fail(err error) {
	if l.err == nil {
		l.err = l.groups.ClassifyFailure(err)
	}
}

// Drain makes the node hand over its leaderships and refuse new ones.
func (l *Loop) Drain() {
	l.options.NodeState.StartDraining()
	l.nextTick = l.now
}

// IsStalled reports whether the disk has not completed a sync for timeouts.DiskStall.
func (l *Loop) IsStalled() bool { return l.isStalled }

// Err returns the result of the first Fail, or nil.
func (l *Loop) Err() error { return l.err }

// RefusesLeadership reports whether the node is draining or its disk is stalled.
func (l *Loop) RefusesLeadership() bool { return l.options.NodeState.IsDraining() || l.isStalled }

// RequestTick makes the next tick run within a millisecond.
func (l *Loop) RequestTick() { l.nextTick = min(l.nextTick, l.now+time.Millisecond) }

// Run loads the groups and runs the event loop until ctx is canceled or the node fails.
func (l *Loop) Run(ctx context.Context, application Application) error {
	l.application = application
	l.now = l.options.Runtime.Elapsed()
	l.nextTick, l.connections.nextPeerCheck, l.lastActivity = l.now, l.now, l.now
	l.groups.LoadGroups(application, l.options.Log.Groups())
	l.options.Log.StartReadAhead()
	l.options.Network.SetHandler(transport.Replication, frameHandler{
		logger: l.options.Logger, frames: NewQueue(l, l.connections.handleFrame),
		disconnects: NewQueue(l, l.connections.handleDisconnect),
	})
	for l.err == nil && ctx.Err() == nil {
		l.runIteration()
		if l.groups.HasAwakeGroups() {
			l.options.Signal.Notify()
		}
		endTime := l.options.Runtime.Elapsed()
		l.busyTime += endTime - l.now
		deadline := min(l.nextTick, l.connections.nextPeerCheck, l.groups.GetElectionDeadline())
		l.options.Signal.Wait(ctx, max(0, deadline-endTime))
	}
	l.groups.Close()
	application.FinishIteration()
	return l.err
}

func (l *Loop) runIteration() {
	if err := l.options.Log.GetFailure(); err != nil {
		l.Fail(err)
		return
	}
	l.now = l.options.Runtime.Elapsed()
	if l.now-l.nextTick > 2*timeouts.TickInterval {
		// The loop itself was suspended, so the silence of a leader is no evidence of its failure.
		l.groups.DelayElections(2 * timeouts.TickInterval)
	}
	for _, queue := range l.inbox.takeBatch() {
		if queue.handleNextValue(); l.err != nil {
			return
		}
	}
	l.releaseSyncWaiters()
	if l.now >= l.nextTick {
		l.tick()
	}
	l.connections.checkPeersIfDue()
	l.groups.HandleElectionTimeouts()
	l.application.StartIteration()
	l.groups.ProcessAwakeGroups()
	if l.err != nil {
		return
	}
	l.submitLog()
	l.connections.sendFrames()
	l.application.FinishIteration()
}

func (l *Loop) submitLog() {
	sequence := l.options.Log.Submit()
	if l.submittedCount == len(l.syncWaiters) {
		return
	}
	for ; l.submittedCount < len(l.syncWaiters); l.submittedCount++ {
		l.syncWaiters[l.submittedCount].sequence = sequence
	}
	if sequence <= l.options.Log.SyncedSequence() {
		l.options.Signal.Notify()
	}
}

func (l *Loop) releaseSyncWaiters() {
	synced := l.options.Log.SyncedSequence()
	count := 0
	for ; count < l.submittedCount && l.syncWaiters[count].sequence <= synced; count++ {
		l.syncWaiters[count].callback()
	}
	l.syncWaiters = slices.Delete(l.syncWaiters, 0, count)
	l.submittedCount -= count
}

func (l *Loop) tick() {
	l.scheduleTick()
	l.options.Log.Maintain()
	if isStalled := l.options.Log.GetSyncAge() > timeouts.DiskStall; isStalled != l.isStalled {
		l.isStalled = isStalled
		l.options.Logger.Warn("disk stall state changed", "is_stalled", isStalled)
	}
	l.groups.Tick()
	l.connections.tickPeers()
	l.groups.NotifyVerifier()
}
