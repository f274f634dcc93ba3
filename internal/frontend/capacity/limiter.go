// Package capacity is the admission mechanism of the request pipeline. A node has one Limiter, with one table of
// bounds and one dispatcher. Each bound is a Pool, which admission.Queue divides among tokens and clients.
package capacity

import (
	"cmp"
	"context"
	"time"

	"github.com/qcommit/qcommit/internal/admission"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

const (
	// MaxQueueSize bounds the memory of a token's waiting requests in one pool, including WaitingRequestSize each.
	MaxQueueSize       = 96 << 20
	WaitingRequestSize = 512
	// maxUnreservedSize bounds what has arrived of a token's requests that wait for memory.
	maxUnreservedSize = 128 << 20

	// Memory has three size classes, so that a small message never waits behind a large one.
	SmallSizeLimit  = 256 << 10
	MediumSizeLimit = 2 << 20

	// CallCapacity bounds the requests that have a task. One operation of one token gets a quarter of it.
	CallCapacity = 4 * 32768
	// UnreadInputCapacity bounds what transports buffer for the streams whose receivers wait, in bytes.
	UnreadInputCapacity = 1 << 30
	// SpoolCapacity bounds the declared sizes of all bodies in spool files, in bytes.
	SpoolCapacity = 2 << 30

	// Subscriptions get Options.MemoryLimit divided by subscriptionMemoryDivisor, and their queues a quarter of that.
	subscriptionMemoryDivisor = 4
	maxWatchQueuesSize        = 256 << 20
	defaultMemoryLimit        = 4 << 30

	// admission.ExecutionCapacity suits a node of up to coresPerCapacity cores. A larger one gets more in proportion,
	// because its rate is the requests in flight divided by their latency.
	coresPerCapacity = 4

	// A token's lists scan one partition at a time on each coresPerList cores.
	coresPerList = 4
	// clusterListFactor is the number of lists of all partitions that run at once, for each scan that may.
	clusterListFactor = 8
)

// Options configure a Limiter. Runtime and FinishRound are required.
type Options struct {
	Runtime sched.Runtime
	// FinishRound runs on the dispatcher after each series of ResumeFunctions of one pool.
	FinishRound         func(*Pool)
	CoreCount           int
	MaxEventStreamCount int
	// Divisor, unless 0, divides the capacity and the queue for execution. A simulation scales its load by it.
	Divisor int
	// MemoryLimit, unless 0, is the memory that the node may use, in bytes.
	MemoryLimit int
}

// Hop has the pools for one hop of a request. A forwarded request holds capacity on this node while it waits for
// capacity on the next. If hops shared their pools, two nodes that forward to each other could deadlock.
type Hop struct {
	Execution, Lists, Calls, UnsentResponses *Pool
	Requests, Responses                      MemoryPools
}

// Limiter divides all of a node's capacity for requests. docs/api.md lists what a token and a connection get of it.
type Limiter struct {
	// A request passes its hops in this order, and may skip any: Entry is for HTTP and unary gRPC, Gateway for the
	// streams that this node forwards, and Leader for the other streams.
	Entry, Gateway, Leader *Hop
	// PrefixDeletes is separate from Hop.Lists, because its requests wait for writes while they hold it.
	PrefixDeletes *Pool
	// Validations has the processors that decompress, compress and hash large commits.
	Validations *Pool
	// WatchQueues has the pushes and the changes of a prefix that wait for the slow clients of this node.
	WatchQueues *Pool
	// No request waits for these pools.
	EventStreams, Subscriptions, ControlCalls, SessionCalls, UnreadInput, Spool *Pool

	options        Options
	pools          []*Pool
	wakeDispatcher sched.Signal
}

// NewLimiter returns a Limiter whose waiting requests are served while a task is in RunDispatcher.
func NewLimiter(options Options) *Limiter {
	l := &Limiter{options: options, wakeDispatcher: options.Runtime.NewSignal()}
	listCount := max(1, options.CoreCount/coresPerList)
	l.Entry, l.Gateway, l.Leader = l.addHop(clusterListFactor*listCount), l.addHop(listCount), l.addHop(listCount)
	l.PrefixDeletes = l.addPool("prefix deletes", 8, MaxQueueSize)
	l.Validations = l.addPool("the validation of large commits", max(2, options.CoreCount), MaxQueueSize)
	l.EventStreams = l.addPool("event streams", options.MaxEventStreamCount, 0)
	subscriptionMemory := cmp.Or(options.MemoryLimit, defaultMemoryLimit) / subscriptionMemoryDivisor
	l.Subscriptions = l.addPool("subscriptions", subscriptionMemory, 0)
	l.WatchQueues = l.addPool("queues of watches", min(subscriptionMemory/4, maxWatchQueuesSize), MaxQueueSize)
	l.ControlCalls = l.addPool("admin, health and reflection calls", 128<<20, 0)
	l.SessionCalls = l.addPool("gRPC calls", CallCapacity, 0)
	l.UnreadInput = l.addPool("unread input of gRPC streams", UnreadInputCapacity, 0)
	l.Spool = l.addPool("paused uploads", SpoolCapacity, 0)
	return l
}

// addHop returns pools under which one token runs listCount lists at once.
func (l *Limiter) addHop(listCount int) *Hop {
	divisor := max(1, l.options.Divisor)
	executionCapacity := admission.ExecutionCapacity * max(l.options.CoreCount, coresPerCapacity) / coresPerCapacity
	return &Hop{
		Execution:       l.addPool("requests", executionCapacity/divisor, MaxQueueSize/divisor),
		Lists:           l.addPool("lists", 2*listCount, MaxQueueSize),
		Calls:           l.addPool("concurrent calls", CallCapacity, 0),
		UnsentResponses: l.addPool("unsent responses", 128<<20, MaxQueueSize),
		Requests:        l.addMemoryPools("request bodies", 256<<20, 48<<20, 128<<20),
		Responses:       l.addMemoryPools("read responses", 64<<20, 48<<20, 128<<20),
	}
}

// MemoryPools has one pool of bytes for each size class.
type MemoryPools [3]*Pool

func (l *Limiter) addMemoryPools(resource string, capacities ...int) (pools MemoryPools) {
	for index, capacity := range capacities {
		pools[index] = l.addPool(resource, capacity, maxUnreservedSize)
	}
	return pools
}

// GetClass returns the pool for a message of size bytes.
func (m *MemoryPools) GetClass(size int) *Pool {
	switch {
	case size <= SmallSizeLimit:
		return m[0]
	case size <= MediumSizeLimit:
		return m[1]
	default:
		return m[2]
	}
}

// GetPools returns every pool. The caller does not modify the result.
func (l *Limiter) GetPools() []*Pool { return l.pools }

// RunDispatcher makes all calls of ResumeFunctions, one round of each pool in turn, until ctx ends. It has no timer
// while no request waits.
func (l *Limiter) RunDispatcher(ctx context.Context) {
	runtime := l.options.Runtime
	for nextCheckTime := time.Duration(0); ctx.Err() == nil; {
		now := runtime.Elapsed()
		isCheckDue := now >= nextCheckTime
		if isCheckDue {
			nextCheckTime = now + timeouts.AdmissionCheckInterval
		}
		wakeTime, timeout := nextCheckTime, sched.NoTimeout
		for _, pool := range l.pools {
			if !pool.hasWaiters.Load() {
				continue
			}
			if pauseEndTime := pool.dispatchRound(); pauseEndTime > 0 {
				wakeTime = min(wakeTime, pauseEndTime)
			}
			if isCheckDue {
				pool.reclaimStalledMemory()
			}
			timeout = max(0, wakeTime-runtime.Elapsed())
		}
		l.wakeDispatcher.Wait(ctx, timeout)
	}
}
