package router

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// dispatcher takes each call through its attempts to a result.
type dispatcher struct {
	options Options
	runtime sched.Runtime
	// random has no state besides runtime, so it needs no mutex.
	random      *rand.Rand
	dialer      dialer
	capacity    *capacity
	isForwarder bool
	// lifetime is canceled by close.
	lifetime    context.Context
	endLifetime context.CancelFunc
	tasks       *sched.Group
	inbox       inbox
	// closure is set when close has finished.
	closure *sched.Future[struct{}]
	// signals holds values of sched.Signal without a pending notification.
	signals sync.Pool

	// mutex guards the fields below, and every call, queue, partition and stream that they reference.
	mutex    sync.Mutex
	isClosed bool
	// drained is swapped with the inbox's slice, so that draining allocates nothing.
	drained []*call
	// While isPosting, the first stream that gets work becomes postedStream, and its sender is not woken.
	isPosting        bool
	postedStream     *stream
	pending          callTable
	isSweepScheduled bool
	results          resultReporter
	writeQueues      map[string]*queue
	// freeQueues avoids allocation, and with it garbage collection work, while the mutex is held.
	freeQueues []*queue
	partitions partitionTable
	streams    streamPool
	refresher  mapRefresher
}

func newDispatcher(options Options) *dispatcher {
	d := &dispatcher{
		options: options, runtime: options.Runtime, random: rand.New(options.Runtime),
		capacity:    newCapacity(options.Runtime, options.MaxInFlightCount, options.MaxInFlightBytes),
		tasks:       sched.NewGroup(options.Runtime, 0),
		signals:     sync.Pool{New: func() any { return options.Runtime.NewSignal() }},
		closure:     sched.NewFuture[struct{}](options.Runtime),
		writeQueues: map[string]*queue{},
		partitions:  partitionTable{{lastHash: math.MaxUint64}},
	}
	d.dialer = dialer{options: &d.options, random: d.random, hello: &pb.Hello{Token: options.Token}}
	if !options.DisableGateways {
		d.dialer.hello.GatewaySeed = d.random.Uint32() | 1
	}
	d.results = resultReporter{capacity: d.capacity, tasks: d.tasks, mutex: &d.mutex}
	d.streams = streamPool{dispatcher: d, byKey: map[streamKey]*stream{}}
	d.refresher = mapRefresher{dispatcher: d, refreshTime: -timeouts.MaxMapRefreshInterval}
	d.lifetime, d.endLifetime = context.WithCancel(context.Background())
	return d
}

func (d *dispatcher) close() {
	if !d.inbox.close() {
		_, _ = d.closure.Wait(context.Background(), sched.NoTimeout) // It has no error.
		return
	}
	d.mutex.Lock()
	d.isClosed = true
	d.drainInboxLocked()
	for _, call := range d.pending.filter(func(*call) bool { return true }) {
		d.abortLocked(call, ErrClosed)
	}
	for _, s := range d.streams.ordered {
		d.failStreamLocked(s, newUnavailableError("%v", ErrClosed))
	}
	d.mutex.Unlock()
	d.endLifetime()
	_ = d.tasks.Wait() // No task returns an error.
	d.closure.Set(struct{}{}, nil)
}

// startTask runs a task for which close waits.
func (d *dispatcher) startTask(task func()) {
	d.tasks.Go(func() error {
		task()
		return nil
	})
}

// runAfter calls function with the mutex held after delay, unless the dispatcher is closed by then.
func (d *dispatcher) runAfter(delay time.Duration, function func()) {
	sched.AfterFunc(d.runtime, delay, func() {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		if !d.isClosed {
			function()
		}
	})
}
