// Package shard runs a node's event loops. Each has its own queues and Raft groups, and all share the log and the
// connections to peers.
//
// Each iteration of a loop consumes every waiting event, lets the state machines propose, and then
// produces at most one frame per peer and one submission to the log. Batches therefore grow with the
// load, without a timer.
//
// The methods of a Loop run on it unless their comment says otherwise. journal/shards.md explains the design.
package shard

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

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
	// HasUnflushedWrites reports whether a log may hold a write that is not in the bucket.
	HasUnflushedWrites() bool
	// StartIteration and FinishIteration run before and after the groups in each iteration.
	StartIteration()
	FinishIteration()
}

// syncWaiter is a callback that runs once the log has synced sequence.
type syncWaiter struct {
	sequence uint64
	callback func()
}

// Loop is the event loop of a shard.
type Loop struct {
	set     *Set
	options *Options
	index   int
	signal  sched.Signal
	// iterationLock is held during each iteration, and by Set.Post.
	iterationLock *sched.Semaphore
	admission     *logstore.EntryAdmission
	application   Application
	groups        *replication.GroupSet
	connections   Connections
	inbox         inbox
	callbacks     *Queue[func()]
	frames        *Queue[receivedFrame]
	disconnects   *Queue[string]
	handovers     handoverQueue
	isIdle        atomic.Bool
	// isCaughtUp is true if no replica needed the reports of its rejoin check at the last tick.
	isCaughtUp atomic.Bool
	// awaitedSequence is that of the first of syncWaiters, or math.MaxUint64.
	awaitedSequence atomic.Uint64

	now            time.Duration
	nextTick       time.Duration
	activitySignal sched.Signal
	// busyTime is the duration of the iterations since Set.GetBusyTime.
	busyTime    time.Duration
	syncWaiters []syncWaiter
	// submittedCount is the length of the prefix of syncWaiters that has a sequence.
	submittedCount int
	isStalled      bool
}

// groupHost implements replication.Host.
type groupHost struct {
	*Loop
	*Connections
}

func newLoop(set *Set, index int) *Loop {
	options := &set.options
	l := &Loop{
		set: set, options: options, index: index, signal: options.Signals[index],
		iterationLock: sched.NewSemaphore(options.Runtime, 1), admission: options.Log.NewEntryAdmission(),
	}
	l.connections = Connections{loop: l, options: options, peers: map[uint64]*peers.Peer{}}
	l.callbacks = NewQueue(l, func(callback func()) { callback() })
	l.frames, l.disconnects = NewQueue(l, l.connections.handleFrame), NewQueue(l, l.connections.handleDisconnect)
	l.groups = replication.NewGroupSet(&groupHost{l, &l.connections}, replication.Options{
		Clock: options.Runtime, Log: options.Log, NodeState: options.NodeState, Formats: options.Formats,
		Verifier: options.Verifier, Tombstones: options.Tombstones,
		Address: options.Identity.Address(), IsFirstBoot: options.Identity.IsFirstBoot(),
		Logger: options.Logger, Metrics: set.metrics, Table: set.table, ShardIndex: index,
	})
	return l
}

// Set returns all shards of the node. Any task may call it.
func (l *Loop) Set() *Set { return l.set }

// IsFirst is true for the one loop that does the periodic work of the node. Any task may call it.
func (l *Loop) IsFirst() bool { return l.index == 0 }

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

func (l *Loop) getRuntime() sched.Runtime { return l.options.Runtime }

// Executor is a Loop or a Set.
type Executor interface {
	Post(callback func())
	getRuntime() sched.Runtime
}

// RunOnLoop returns the result of call, which runs as a callback of executor. Any other task may use it. If ctx
// or timeout ends the wait, call can still run later.
func RunOnLoop[T any](
	ctx context.Context, executor Executor, timeout time.Duration, call func() (T, error),
) (T, error) {
	result := sched.NewFuture[T](executor.getRuntime())
	executor.Post(func() { result.Set(call()) })
	return result.Wait(ctx, timeout)
}

// AdmitEntries is that of logstore.EntryAdmission, for entries that this iteration appends.
func (l *Loop) AdmitEntries(size int64, mayUseReserve bool) bool {
	return l.admission.AdmitEntries(size, mayUseReserve)
}

// AfterSync runs callback on the event loop once every earlier change to the log is durable.
func (l *Loop) AfterSync(callback func()) {
	l.syncWaiters = append(l.syncWaiters, syncWaiter{callback: callback})
}

// Now returns the monotonic time at the start of this iteration.
func (l *Loop) Now() time.Duration { return l.now }

// Fail is Set.Fail. Any task may call it.
func (l *Loop) Fail(err error) { l.set.Fail(err) }

// IsStalled reports whether the disk has not completed a sync for timeouts.DiskStall.
func (l *Loop) IsStalled() bool { return l.isStalled }

// Err is Set.Err. Any task may call it.
func (l *Loop) Err() error { return l.set.Err() }

// RefusesLeadership reports whether the node is draining or its disk is stalled.
func (l *Loop) RefusesLeadership() bool { return l.options.NodeState.IsDraining() || l.isStalled }

// RequestTick makes the next tick run within a millisecond.
func (l *Loop) RequestTick() { l.nextTick = min(l.nextTick, l.now+time.Millisecond) }

func (l *Loop) loadGroups(application Application, logs []*logstore.Group) {
	l.application = application
	l.now = l.options.Runtime.Elapsed()
	l.nextTick, l.connections.nextPeerCheck = l.now, l.now
	l.set.lastActivity.Store(int64(l.now))
	l.groups.LoadGroups(application, logs)
}

// Run is the event loop, which Set.Run starts. It returns when ctx is canceled or the node fails.
func (l *Loop) Run(ctx context.Context) {
	for l.Err() == nil && ctx.Err() == nil {
		l.lockIteration()
		l.runIteration()
		if l.groups.HasAwakeGroups() {
			l.signal.Notify()
		}
		endTime := l.options.Runtime.Elapsed()
		l.busyTime += endTime - l.now
		deadline := min(l.nextTick, l.connections.nextPeerCheck, l.groups.GetElectionDeadline())
		l.unlockIteration()
		l.signal.Wait(ctx, max(0, deadline-endTime))
	}
}

// lockIteration makes the shard current for the task that uses it next.
func (l *Loop) lockIteration() {
	_ = l.iterationLock.Acquire(context.Background(), 1) // It fails only if its context ends.
	l.now = l.options.Runtime.Elapsed()
	l.runHandovers()
}

func (l *Loop) unlockIteration() { l.iterationLock.Release(1) }

func (l *Loop) runIteration() {
	if err := l.options.Log.GetFailure(); err != nil {
		l.Fail(err)
	}
	if l.Err() != nil {
		return
	}
	if l.now-l.nextTick > 2*timeouts.TickInterval {
		// The loop itself was suspended, so the silence of a leader is no evidence of its failure.
		l.groups.DelayElections(2 * timeouts.TickInterval)
	}
	for _, queue := range l.inbox.takeBatch() {
		if queue.handleNextValue(); l.Err() != nil {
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
	if l.Err() != nil {
		return
	}
	l.submitLog()
	l.connections.sendFrames()
	l.finishIteration()
}

func (l *Loop) submitLog() {
	l.admission.FinishIteration()
	sequence := l.options.Log.Submit()
	for ; l.submittedCount < len(l.syncWaiters); l.submittedCount++ {
		l.syncWaiters[l.submittedCount].sequence = sequence
	}
	if len(l.syncWaiters) == 0 {
		l.awaitedSequence.Store(math.MaxUint64)
		return
	}
	l.awaitedSequence.Store(l.syncWaiters[0].sequence)
	l.wakeIfSynced() // The sync may have preceded the store.
}

// wakeIfSynced may be called by any task.
func (l *Loop) wakeIfSynced() {
	if l.awaitedSequence.Load() <= l.options.Log.SyncedSequence() {
		l.signal.Notify()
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
	if l.IsFirst() {
		l.options.Log.Maintain()
	}
	if isStalled := l.options.Log.GetSyncAge() > timeouts.DiskStall; isStalled != l.isStalled {
		l.isStalled = isStalled
		l.options.Logger.Warn("disk stall state changed", "is_stalled", isStalled, "shard", l.index)
	}
	l.groups.Tick()
	l.connections.tickPeers()
	l.isCaughtUp.Store(!l.groups.NeedsReports())
	if !slices.ContainsFunc(l.set.loops, func(other *Loop) bool { return !other.isCaughtUp.Load() }) {
		l.options.Verifier.NoteCaughtUp()
	}
}
