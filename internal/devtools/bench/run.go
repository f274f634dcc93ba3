// Package bench generates open-loop load and verifies every answer.
//
// A request's latency starts at its scheduled time, and a failed request is infinitely slow. Each
// acknowledgment and read is checked at once against what was acknowledged before it (session.go,
// checker.go). The final verification compares all sessions with checksums of the acknowledgments
// (verify.go). Memory grows by 27 KB per second, and for the sessions that are live or await the final
// verification by 8 bytes per 32 messages and about 300 bytes per session.
package bench

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"
)

// A commit key is the writing process's tag followed by sequenceBits of a sequence number. The tag 0
// belongs to Preload.
const sequenceBits = 40

// Run is one process's part of a benchmark. Call Generate once, then the verifications, then Close.
// GetProgress and GetStartTime may be called at any time.
type Run struct {
	options  Options
	workload workload
	codec    *messageCodec
	clients  *clientPool
	table    *sessionTable
	recorder *recorder
	// streams is nil unless the workload has streams.
	streams *streamLoad

	slotDistribution            slotDistribution
	messageCounts, messageSizes *quantileTable
	processTag                  uint64
	commitPool, builderPool     sync.Pool

	// startTime is the end of the warmup, from which all offsets count.
	startTime atomic.Pointer[time.Time]
	// duration is less than Options.Duration if the run was interrupted.
	duration time.Duration
	// requests counts the incomplete requests, and backgroundCount those with a goroutine of their own.
	requests        sync.WaitGroup
	backgroundCount atomic.Int64

	readVerification, exportVerification Verification
	totals                               MessageCounts
	nodeSamples                          []NodeSamples
}

// New validates options and connects to the cluster.
func New(ctx context.Context, options Options) (*Run, error) {
	options.applyDefaults()
	if err := options.validateValues(); err != nil {
		return nil, err
	}
	run := newRun(options)
	if options.StreamService != nil {
		run.clients = &clientPool{}
		return run, nil
	}
	clients, err := newClientPool(options.Client, options.ClientCount)
	if err != nil {
		return nil, err
	}
	run.clients = clients
	if run.workload.hasBrowsers {
		run.streams.service = newBrowserService(sdkService{clients}, options.HTTPURLs, options.Client)
	} else if run.streams != nil {
		run.streams.service = sdkService{clients}
	}
	if err := clients.connectClients(ctx); err != nil {
		run.Close()
		return nil, fmt.Errorf("connect to %v: %w", options.Client.Endpoints, err)
	}
	return run, nil
}

func newRun(options Options) *Run {
	const tagCount = 1<<(64-sequenceBits) - 1
	run := &Run{
		options: options, workload: workloads[options.Workload], codec: codecGetters[options.Payload](),
		recorder: newRecorder(options.Duration),
	}
	run.table = newSessionTable(&run.options, &run.workload)
	run.slotDistribution = run.workload.buildSlotDistribution(run.table.slotCount, max(1, options.Rate), options.Seed)
	run.messageCounts = run.workload.messageCount.buildTable(maxMessageCount)
	run.messageSizes = run.workload.messageSize.buildTable(maxMessageSize)
	run.processTag = 1 + (xxhash.Sum64String(options.RunID)%tagCount+uint64(options.ProcessIndex))%tagCount
	run.builderPool.New = func() any { return new(commitBuilder) }
	run.commitPool.New = func() any { return newPendingCommit(run) }
	if run.workload.hasStreams() {
		run.streams = newStreamLoad(run)
	}
	return run
}

// Close closes the clients.
func (r *Run) Close() { r.clients.closeClients() }

// Generate sends the load and waits for all responses. The end of ctx ends the load early, without an error.
func (r *Run) Generate(ctx context.Context) error {
	if r.streams != nil {
		r.streams.openFirstTurns()
	}
	startTime := time.Now()
	if !r.options.StartTime.IsZero() {
		delay := r.options.StartTime.Sub(startTime)
		if delay < -r.options.Warmup {
			return fmt.Errorf("the start time %s and the warmup passed %v ago",
				r.options.StartTime.Format(time.RFC3339), -delay-r.options.Warmup)
		}
		startTime = startTime.Add(delay) // This keeps the monotonic reading.
	}
	r.startTime.Store(new(startTime.Add(r.options.Warmup)))
	generatorErrors := make([]error, r.options.getGeneratorCount())
	var generators sync.WaitGroup
	for index := range generatorErrors {
		generators.Go(func() {
			generatorErrors[index] = newGenerator(r, index, len(generatorErrors)).generateLoad(ctx)
		})
	}
	backgroundContext, stopBackground := context.WithCancel(ctx)
	var background errgroup.Group
	if r.options.ProcessIndex == 0 {
		background.Go(func() error {
			r.nodeSamples = sampleNodes(backgroundContext, r.options.MetricsURLs, r.options.Client)
			return nil
		})
	}
	if lifetime := r.workload.meanClientLifetime; lifetime > 0 {
		background.Go(func() error { return r.clients.runReplacements(backgroundContext, lifetime) })
	}
	generators.Wait()
	stopBackground()
	generatorErrors = append(generatorErrors, background.Wait())
	r.duration = r.options.Duration
	if ctx.Err() != nil {
		r.duration = max(0, min(r.duration, r.getOffset()))
	}
	r.requests.Wait()
	if r.streams != nil {
		r.streams.endTurns()
	}
	return errors.Join(generatorErrors...)
}

// getOffset returns the time since the end of the warmup, which is negative before the load starts.
func (r *Run) getOffset() time.Duration {
	if startTime := r.startTime.Load(); startTime != nil {
		return time.Since(*startTime)
	}
	return -1
}

// GetStartTime returns the start of the report's second 0, or the zero time before Generate.
func (r *Run) GetStartTime() time.Time {
	if startTime := r.startTime.Load(); startTime != nil {
		return *startTime
	}
	return time.Time{}
}

// GetProgress returns the acknowledgments, errors and violations so far.
func (r *Run) GetProgress() Findings { return r.recorder.copyFindings() }

// GetReport returns the results.
func (r *Run) GetReport() *Report {
	findings := r.recorder.copyFindings()
	findings.ReadVerification, findings.ExportVerification = r.readVerification, r.exportVerification
	findings.addMessageCounts(&r.totals)
	o := &r.options
	startTime := r.GetStartTime()
	if !o.StartTime.IsZero() {
		startTime = o.StartTime.Add(o.Warmup) // MergeReports requires the same nanosecond from all processes.
	}
	measurements := r.recorder.copyResults(startTime, r.duration)
	report := newReport(Settings{o.Workload, o.Payload, o.Rate, o.SessionCount, o.Seed, o.RunID}, measurements,
		findings)
	report.Nodes = r.nodeSamples
	if o.StartTime.IsZero() {
		report.Measurements = nil
	}
	return report
}

// reportViolation records violation, unless it is nil, in the current second too.
func (r *Run) reportViolation(session *session, source string, violation error) {
	if violation != nil {
		r.recorder.recordViolation(r.getOffset(), fmt.Sprintf("session %q: %s: %v", session.id, source, violation))
	}
}
