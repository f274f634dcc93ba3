// Package replication runs all Raft groups of a node on one event loop and one shared log.
//
// Each iteration of the loop consumes every waiting event, lets the state machines propose, and then
// produces at most one frame per peer and one submission to the log. Batches therefore grow with the
// load, without a timer.
//
// Host and Group methods run on the event loop unless their comment says otherwise.
package replication

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/qcommit/qcommit/internal/api/clusterformat"
	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/network/transport"
	"github.com/qcommit/qcommit/internal/node/buffer"
	"github.com/qcommit/qcommit/internal/platform/pacing"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
)

const (
	// formatVersion is the version of Checkpoint.
	formatVersion = 1
	identityKey   = "identity"
	// stallTimeout is the age of an unsynced write at which the node transfers its leaderships.
	stallTimeout = 400 * time.Millisecond
)

// Application connects the host to the state machines. Its methods run on the event loop.
type Application interface {
	NewStateMachine(group *Group) StateMachine
	GetBufferUsage() buffer.Usage
	// StartIteration and FinishIteration run before and after the groups in each iteration.
	StartIteration()
	FinishIteration()
}

// Options configure a Host.
type Options struct {
	Runtime    sched.Runtime
	Log        *logstore.Store
	Network    transport.Network
	Scheduler  *pacing.Scheduler
	Formats    *clusterformat.Gate
	Verifier   DiskVerifier
	Tombstones Tombstones
	Address    string
	Logger     *slog.Logger
	Registerer prometheus.Registerer
	// Signal wakes the event loop. The log's OnSynced callback must notify it.
	Signal sched.Signal
}

// syncWaiter is a callback that runs once the log has synced sequence.
type syncWaiter struct {
	sequence uint64
	callback func()
}

// Host is a node's event loop.
type Host struct {
	options     Options
	application Application
	metrics     *metrics
	nodeID      uint64
	clusterID   atomic.Uint64
	isIdle      atomic.Bool
	// isFirstBoot is true if the node has created its identity in this boot.
	isFirstBoot bool

	inboxMutex sync.Mutex // guards inbox
	inbox      []func()

	// preparedVersion and activeVersion are those of the last stored identity, which may be unsynced.
	preparedVersion, activeVersion clusterformat.Version

	spareInbox     []func()
	now            time.Duration
	nextTick       time.Duration
	nextPeerCheck  time.Duration
	lastActivity   time.Duration
	loopStall      longestStall
	latencies      localLatencies
	activitySignal sched.Signal
	groups         map[uint64]*Group
	sortedGroups   []*Group
	awakeGroups    []*Group
	peers          map[uint64]*peer
	sortedPeers    []*peer
	urgentPeers    []*peer
	removedNodeIDs map[uint64]bool
	syncWaiters    []syncWaiter
	busyTime       time.Duration
	// submittedCount is the length of the prefix of syncWaiters that has a sequence.
	submittedCount           int
	isDraining               bool
	isStalled                bool
	impairments              Impairments
	isDegraded               bool
	hasUnverifiedQuorumStart bool
	err                      error
}

// NewHost loads the node's identity from the log, or creates one.
func NewHost(options Options) (*Host, error) {
	h := &Host{
		options: options, metrics: newMetrics(options.Registerer),
		groups: map[uint64]*Group{}, peers: map[uint64]*peer{}, removedNodeIDs: map[uint64]bool{},
	}
	data := options.Log.GetMetadata(identityKey)
	if data == nil {
		h.nodeID = h.generateID()
		h.isFirstBoot = true
		h.SetClusterID(0)
		return h, nil
	}
	var identity rpb.Identity
	if err := identity.UnmarshalVT(data); err != nil {
		return nil, fmt.Errorf("decode node identity: %w", err)
	}
	if err := h.loadFormatVersions(&identity); err != nil {
		return nil, err
	}
	h.nodeID = identity.NodeId
	h.clusterID.Store(identity.ClusterId)
	return h, nil
}

// generateID returns a random ID that is neither 0 nor one of the IDs that raft reserves.
func (h *Host) generateID() uint64 { return h.options.Runtime.Uint64()>>1 | 1 }

// NodeID returns the ID of this data directory. Any task may call it.
func (h *Host) NodeID() uint64 { return h.nodeID }

// ClusterID returns 0 until the node belongs to a cluster. Any task may call it.
func (h *Host) ClusterID() uint64 { return h.clusterID.Load() }

// SetClusterID binds the data directory to a cluster.
func (h *Host) SetClusterID(clusterID uint64) {
	h.clusterID.Store(clusterID)
	h.storeIdentity()
	h.options.Verifier.RequestWrite()
}

// Post runs callback on the event loop, unless the loop stops first. Any task may call it.
func (h *Host) Post(callback func()) {
	h.inboxMutex.Lock()
	h.inbox = append(h.inbox, callback)
	h.inboxMutex.Unlock()
	h.options.Signal.Notify()
}

// RunOnLoop returns the result of call, which runs on the event loop of h. Any other task may use it. If ctx
// or timeout ends the wait, call can still run later.
func RunOnLoop[T any](ctx context.Context, h *Host, timeout time.Duration, call func() (T, error)) (T, error) {
	result := sched.NewFuture[T](h.options.Runtime)
	h.Post(func() { result.Set(call()) })
	return result.Wait(ctx, timeout)
}

// AfterSync runs callback on the event loop once every earlier change to the log is durable.
func (h *Host) AfterSync(callback func()) {
	h.syncWaiters = append(h.syncWaiters, syncWaiter{callback: callback})
}

// Now returns the monotonic time at the start of this iteration.
func (h *Host) Now() time.Duration { return h.now }

// GetBusyTime returns the total duration of the finished iterations.
func (h *Host) GetBusyTime() time.Duration { return h.busyTime }

// GetGroup returns nil if the node has no replica of the group.
func (h *Host) GetGroup(id uint64) *Group { return h.groups[id] }

// Groups returns the local replicas sorted by group ID. The slice is never modified.
func (h *Host) Groups() []*Group { return h.sortedGroups }

// Fail makes Run return err.
func (h *Host) Fail(err error) {
	if h.err == nil {
		h.err = h.classifyFailure(err)
	}
}

// Drain makes the node hand over its leaderships and refuse new ones.
func (h *Host) Drain() {
	h.isDraining = true
	h.nextTick = h.now
}

// IsStalled reports whether the disk has not completed a sync for stallTimeout.
func (h *Host) IsStalled() bool { return h.isStalled }

func (h *Host) refusesLeadership() bool { return h.isDraining || h.isStalled }

// Run loads the groups and runs the event loop until ctx is canceled or the node fails.
func (h *Host) Run(ctx context.Context, application Application) error {
	h.application = application
	h.now = h.options.Runtime.Elapsed()
	h.nextTick, h.nextPeerCheck, h.lastActivity = h.now, h.now, h.now
	for _, log := range h.options.Log.Groups() {
		h.loadGroup(log).rejoinCheck.start(false)
	}
	h.options.Log.StartReadAhead()
	h.options.Network.SetHandler(transport.Replication, frameHandler{h})
	for h.err == nil && ctx.Err() == nil {
		h.runIteration()
		if len(h.awakeGroups) > 0 {
			h.options.Signal.Notify()
		}
		endTime := h.options.Runtime.Elapsed()
		h.busyTime += endTime - h.now
		h.options.Signal.Wait(ctx, max(0, h.getNextDeadline()-endTime))
	}
	for _, group := range h.sortedGroups {
		group.close()
	}
	application.FinishIteration()
	return h.err
}

func (h *Host) getNextDeadline() time.Duration {
	deadline := min(h.nextTick, h.nextPeerCheck)
	for _, group := range h.sortedGroups {
		deadline = min(deadline, group.election.deadline)
	}
	return deadline
}

func (h *Host) runIteration() {
	if err := h.options.Log.GetFailure(); err != nil {
		h.Fail(err)
		return
	}
	h.now = h.options.Runtime.Elapsed()
	if h.now-h.nextTick > 2*timeouts.TickInterval {
		// The loop itself was suspended, so the silence of a leader is no evidence of its failure.
		for _, group := range h.sortedGroups {
			group.election.extendDeadline(2 * timeouts.TickInterval)
		}
	}
	h.inboxMutex.Lock()
	callbacks := h.inbox
	h.inbox = h.spareInbox
	h.inboxMutex.Unlock()
	for _, callback := range callbacks {
		if h.err == nil {
			callback()
		}
	}
	clear(callbacks)
	h.spareInbox = callbacks[:0]
	if h.err != nil {
		return
	}
	h.releaseSyncWaiters()
	if h.now >= h.nextTick {
		h.tick()
	}
	h.checkPeersIfDue()
	for _, group := range h.sortedGroups {
		if h.now >= group.election.deadline {
			group.election.handleTimeout()
		}
	}
	h.application.StartIteration()
	h.processAwakeGroups()
	if h.err != nil {
		return
	}
	h.submitLog()
	h.sendFrames()
	h.application.FinishIteration()
}

func (h *Host) processAwakeGroups() {
	count := len(h.awakeGroups)
	for index := 0; index < count && h.err == nil; index++ {
		h.awakeGroups[index].process()
	}
	h.awakeGroups = slices.Delete(h.awakeGroups, 0, count)
}

func (h *Host) submitLog() {
	sequence := h.options.Log.Submit()
	if h.submittedCount == len(h.syncWaiters) {
		return
	}
	for ; h.submittedCount < len(h.syncWaiters); h.submittedCount++ {
		h.syncWaiters[h.submittedCount].sequence = sequence
	}
	if sequence <= h.options.Log.SyncedSequence() {
		h.options.Signal.Notify()
	}
}

func (h *Host) releaseSyncWaiters() {
	synced := h.options.Log.SyncedSequence()
	count := 0
	for ; count < h.submittedCount && h.syncWaiters[count].sequence <= synced; count++ {
		h.syncWaiters[count].callback()
	}
	h.syncWaiters = slices.Delete(h.syncWaiters, 0, count)
	h.submittedCount -= count
}

func (h *Host) tick() {
	h.scheduleTick()
	h.options.Log.Maintain()
	if isStalled := h.options.Log.GetSyncAge() > stallTimeout; isStalled != h.isStalled {
		h.isStalled = isStalled
		h.options.Logger.Warn("disk stall state changed", "is_stalled", isStalled)
	}
	h.isDegraded = false
	leaderCount, leaderlessCount := 0, 0
	for _, group := range h.sortedGroups {
		group.tick()
		if group.isLeading {
			leaderCount++
		} else if group.Leader() == nil {
			leaderlessCount++
		}
	}
	h.metrics.replicas.Set(float64(len(h.sortedGroups)))
	h.metrics.leaders.Set(float64(leaderCount))
	h.metrics.leaderless.Set(float64(leaderlessCount))
	h.tickPeers()
	if !slices.ContainsFunc(h.sortedGroups, func(g *Group) bool { return g.rejoinCheck.NeedsReports() }) {
		h.options.Verifier.NoteCaughtUp()
	}
	if h.isDegraded || leaderlessCount > 0 {
		h.options.Verifier.RequestWrite()
	}
}

func (h *Host) setGroup(id uint64, group *Group) {
	groups := slices.DeleteFunc(slices.Clone(h.sortedGroups), func(other *Group) bool { return other.id == id })
	delete(h.groups, id)
	if group != nil {
		h.groups[id] = group
		groups = append(groups, group)
		slices.SortFunc(groups, func(a, b *Group) int { return cmp.Compare(a.id, b.id) })
	}
	h.sortedGroups = groups
}

func (h *Host) getScheduler() *pacing.Scheduler { return h.options.Scheduler }
