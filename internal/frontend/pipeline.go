// Package frontend is a node's request pipeline. Requests of the framed protocol, of gRPC and of HTTP all pass through
// it. It has no sockets and runs under package sched, so the simulation runs it too.
//
// A transport opens a Stream, which has many requests in encoded batches, or a Call, which has one decoded request.
// Each request then passes these stages:
//
//  1. request.admit takes execution capacity, makes the request wait in the fair queue, or refuses it.
//  2. request.start authorizes and validates it.
//  3. A write or a read is submitted to the backend, and its result returns through a backend.ResultQueue. Whatever
//     else can block runs as a query on a task. A gateway forwards the request instead, and a Call does so if this node
//     cannot answer it.
//  4. request.finish releases the capacity and records the request in the metrics and the logs.
//  5. The response keeps its memory reserved until the transport has sent it.
//
// docs/architecture.md describes the commit path, and docs/overload.md the rules of admission.
package frontend

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/frontend/capacity"
	"github.com/qcommit/qcommit/internal/frontend/report"
	"github.com/qcommit/qcommit/internal/frontend/routing"
	"github.com/qcommit/qcommit/internal/frontend/subscription"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/router"
	"github.com/qcommit/qcommit/internal/security"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

type message = backend.Message

// maxIdleTaskCount covers the reads that a busy node has waiting for its disk at once.
const maxIdleTaskCount = 64

// ErrDraining is the error of requests and streams that end because the node shuts down.
var ErrDraining = pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the node is shutting down")

// Options configure a Pipeline. Runtime, Backend, GetRoutes and Transport are required.
type Options struct {
	Runtime sched.Runtime
	Backend backend.Backend
	// GetRoutes returns the node's partition map, which is nil or empty before initialization.
	GetRoutes func() *pb.Routes
	// Transport reaches the other nodes, for forwarded requests. CheckPeer, if set, can refuse one of them.
	Transport router.Transport
	CheckPeer func(ctx context.Context, address string) error
	// IsFinalized, if set, reports whether the cluster refuses the nodes of release 0.4.0.
	IsFinalized func() bool
	// Address is the address of this node in the partition map. If it is empty, Hello.address is not checked.
	Address string
	// Leaderships has the partitions that Backend leads.
	Leaderships *backend.Leaderships
	// GetReadiness returns why the node is not ready, or nil.
	GetReadiness func() error
	// Security is nil to serve without TLS and tokens.
	Security   *security.Config
	Registerer prometheus.Registerer
	Logger     *slog.Logger

	ClientRouting routing.Mode
	// CoreCount bounds the tasks that read and write small frames at once, and the concurrent lists.
	CoreCount int
	// These are passed to capacity.Options.
	MaxEventStreamCount, CapacityDivisor, MemoryLimit int
	// StallTimeout is how long a client may pause while it sends a request or receives a response.
	StallTimeout time.Duration
	// RequestTimeout is the timeout of a Call whose context has none. Reads and flushes get a multiple of it.
	RequestTimeout time.Duration
	// SlowRequestThreshold is the duration from which a request is logged.
	SlowRequestThreshold time.Duration
}

// Pipeline executes the requests of all protocols on one node. Its exported fields do not change.
type Pipeline struct {
	// Options has its defaults applied.
	Options   Options
	Limiter   *capacity.Limiter
	Reporter  *report.Reporter
	Directory *routing.Directory

	runtime sched.Runtime
	// tasks runs the senders and the queries of streams.
	tasks   *sched.TaskPool
	routers *routerSet
	// results has the results of all streams. Each Call has its own queue.
	results    *backend.ResultQueue
	collector  submissionCollector
	round      admissionRound
	senders    sendQueue
	lag        inputLag
	drainHooks hookList

	subscriptions *subscription.Hub
	watchers      watcherGroups

	// ctx ends at Close, and draining at Drain.
	ctx, draining            context.Context
	stopTasks, startDraining context.CancelFunc
}

// New starts the tasks of a Pipeline. The caller must call Close.
func New(options Options) *Pipeline {
	runtime := options.Runtime
	options.Logger = cmp.Or(options.Logger, slog.Default())
	options.StallTimeout = cmp.Or(options.StallTimeout, timeouts.ClientStall)
	options.RequestTimeout = cmp.Or(options.RequestTimeout, timeouts.ServerRequest)
	options.SlowRequestThreshold = cmp.Or(options.SlowRequestThreshold, timeouts.SlowRequest)
	options.Leaderships = cmp.Or(options.Leaderships, backend.NewLeaderships(runtime))
	p := &Pipeline{
		Options: options, runtime: runtime, results: backend.NewResultQueue(runtime),
		Reporter: report.NewReporter(runtime, options.Logger, options.Registerer, options.Security,
			options.SlowRequestThreshold),
		Directory: routing.NewDirectory(routing.Options{
			Runtime: runtime, Mode: options.ClientRouting, GetRoutes: options.GetRoutes,
			Leaderships: options.Leaderships, CoreCount: options.CoreCount,
		}),
		collector: submissionCollector{backend: options.Backend},
		lag:       inputLag{runtime: runtime},
	}
	p.Limiter = capacity.NewLimiter(capacity.Options{
		Runtime: runtime, FinishRound: p.finishRound, CoreCount: options.CoreCount,
		MaxEventStreamCount: options.MaxEventStreamCount, Divisor: options.CapacityDivisor,
		MemoryLimit: options.MemoryLimit,
	})
	p.subscriptions = subscription.NewHub(subscription.Options{
		Runtime: runtime, StartSenders: p.senders.startSenders,
		GetClusterID: func() uint64 { return options.GetRoutes().GetClusterId() },
	})
	report.RegisterSubscriptionMetrics(options.Registerer, p.subscriptions.GetCount, p.subscriptions.GetPushCount)
	options.Leaderships.SetChangeQueue(p.results)
	p.routers = newRouterSet(options, p.Directory)
	p.ctx, p.stopTasks = context.WithCancel(context.Background())
	p.draining, p.startDraining = context.WithCancel(p.ctx)
	p.tasks = sched.NewTaskPool(p.ctx, runtime, maxIdleTaskCount)
	p.senders = sendQueue{tasks: p.tasks, maxSenderCount: max(1, options.CoreCount*3/4)}
	runtime.Go(func() { p.Limiter.RunDispatcher(p.ctx) })
	runtime.Go(func() { p.Directory.Run(p.draining) })
	runtime.Go(p.handleResults)
	return p
}

// Drain ends long polls and flushes, and makes each stream finish once its writes are answered, for which the backend
// must still be running. It does not block.
func (p *Pipeline) Drain() {
	p.startDraining()
	p.drainHooks.runAll()
}

// GetDrainContext returns a context that ends at Drain.
func (p *Pipeline) GetDrainContext() context.Context { return p.draining }

// GetReadiness returns why the node should receive no new clients, or nil.
func (p *Pipeline) GetReadiness() error {
	if p.draining.Err() != nil {
		return ErrDraining
	}
	if p.Options.GetReadiness == nil {
		return nil
	}
	return p.Options.GetReadiness()
}

// Close ends the tasks, the forwarded requests and every wait for the backend. It then waits until the logs are
// written, or ctx ends. It may be called more than once.
func (p *Pipeline) Close(ctx context.Context) {
	p.stopTasks()
	p.routers.close()
	p.Reporter.Close(ctx)
}
