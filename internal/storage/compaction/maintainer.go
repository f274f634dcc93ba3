// Package compaction keeps a partition's flushed data fast to read and free of removed messages: it
// merges runs, erases, expires deduplication records and collects garbage.
package compaction

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/qcommit/qcommit/internal/api/clustersettings"
	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/pacing"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/scrub"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

const (
	// jobCount is the number of compactions that run on a node at once.
	jobCount = 2
	// A job needs paceFactor times its partition's flush rate. It speeds up to preferredPace bytes per second as far as
	// the node's scheduler admits.
	preferredPace = 24 << 20
	paceFactor    = 4
	// Its transfers are faster by transferPaceFactor, which hides the latency of the store.
	transferPaceFactor = 1.5
	// idleTimeout is the time without a flush after which a partition merges its newest runs.
	idleTimeout = 25 * time.Second
	// inheritanceDelay leaves a new half time to move or split again before it rewrites its data.
	inheritanceDelay = 10 * time.Minute
	// maxYieldTime bounds one merge's wait for late flushes, and so the runs that accumulate meanwhile.
	maxYieldTime = 2 * time.Minute
	// maxRetryDelay bounds the delay after a failed step, which doubles with each failure.
	maxRetryDelay = 8 * time.Second
	// callRetryTimeout is the longest outage through which a merge keeps its progress, and so its memory and its tree.
	callRetryTimeout = time.Minute
)

// Partition is the leader of a partition. Its methods fail when the leadership or the range ends.
type Partition interface {
	// AcquireTree returns the newest published tree. The caller releases it.
	AcquireTree(ctx context.Context) (*tree.Tree, error)
	GetKeyAllocator() *tree.KeyAllocator
	// GetConfirmedTime returns a wall time that two replicas had reached at the last AcquireTree.
	GetConfirmedTime() time.Time
	// CommitEdit returns when AcquireTree reflects edit. After an error, edit may still be applied.
	CommitEdit(ctx context.Context, edit *formatpb.Edit) error
	// ConfirmPublication reads the bucket. It returns nil if the newest manifest there is the partition's
	// own, and no older than that of any earlier AcquireTree.
	ConfirmPublication(ctx context.Context) error
}

// NewLimiter returns the bound on one node's concurrent compactions.
func NewLimiter(runtime sched.Runtime) *sched.Semaphore { return sched.NewSemaphore(runtime, jobCount) }

// Metrics are shared by a node's maintainers.
type Metrics struct{ compactions, deletedObjects prometheus.Counter }

// NewMetrics registers the metrics.
func NewMetrics(registerer prometheus.Registerer) *Metrics {
	factory := promauto.With(registerer)
	return &Metrics{
		compactions: factory.NewCounter(prometheus.CounterOpts{
			Name: "qcommit_compactions_total", Help: "Finished compactions and erasure jobs.",
		}),
		deletedObjects: factory.NewCounter(prometheus.CounterOpts{
			Name: "qcommit_collected_objects_total", Help: "Objects deleted from the bucket.",
		}),
	}
}

// Options configure a Maintainer.
type Options struct {
	Runtime                    sched.Runtime
	Trees                      *tree.IndexStore
	Store                      objstore.Store
	EraseDeadline, DedupWindow time.Duration
	Scheduler                  *pacing.Scheduler
	Limiter                    *sched.Semaphore
	History                    *History
	Scrub                      *scrub.Node
	Logger                     *slog.Logger
	Metrics                    *Metrics
	// IsFlushLate reports whether the node's flushes need the store's bandwidth. Any task may call it.
	IsFlushLate func() bool
	// writesPlainRuns lets a test create the data that the merges of the first release have stored.
	writesPlainRuns *bool
	// IsIndexFull, unless nil, reports whether the index of a voter has reached its limit. Any task may call it.
	IsIndexFull func() bool

	// NewMaintainer derives schedule from EraseDeadline.
	schedule clustersettings.EraseSchedule
}

// Maintainer does the background work of one partition during one leadership.
type Maintainer struct {
	options   Options
	partition Partition
	scrubber  *scrub.Scrubber
	collector *collector

	compactionTask, collectionTask, orphanTask, scanTask, inspectionTask, sharingTask task

	// nextSharingCheckAt belongs to sharingTask, which publishes its result in sharedRewrites.
	nextSharingCheckAt time.Duration
	sharedRewrites     atomic.Pointer[map[format.ObjectID][]format.ObjectID]

	// The fields below belong to the compaction task.
	flushedIndex uint64
	flushCount   int64
	lastFlushAt  time.Duration
	// flushRate is the smoothed number of bytes flushed per second.
	flushRate float64
	// removalSeenAt is when a pending removal was first seen, or 0. It bounds the wait if the clock goes back.
	removalSeenAt       time.Duration
	hasObservedRemovals bool
	// yieldedTime is how long the next or current merge has waited for late flushes.
	yieldedTime time.Duration
	purges      purgeProgress
	// These are plan.isPartial and plan.isQuarantine of the last finished job.
	wasLastJobPartial, wasLastJobQuarantine bool
}

// NewMaintainer returns the maintainer of partition.
func NewMaintainer(options Options, partition Partition) *Maintainer {
	options.schedule = clustersettings.NewEraseSchedule(options.EraseDeadline)
	return &Maintainer{
		options: options, partition: partition, lastFlushAt: options.Runtime.Elapsed(),
		scrubber:  options.Scrub.NewScrubber(partition, options.schedule),
		collector: newCollector(options, partition),
	}
}

// Run works until ctx is canceled.
func (m *Maintainer) Run(ctx context.Context) {
	tasks := sched.NewGroup(m.options.Runtime, 0)
	m.scanTask.isDue = func() bool { return m.scrubber.IsScanDue() && !m.options.IsFlushLate() }
	m.inspectionTask.isDue = m.scrubber.IsInspectionDue
	tasks.Go(func() error { return m.repeat(ctx, "compaction", &m.compactionTask, m.compact) })
	tasks.Go(func() error { return m.repeat(ctx, "garbage collection", &m.collectionTask, m.collector.collect) })
	tasks.Go(func() error { return m.repeat(ctx, "search for orphans", &m.orphanTask, m.collector.searchOrphans) })
	tasks.Go(func() error { return m.repeat(ctx, "scrub", &m.scanTask, m.scanTree) })
	tasks.Go(func() error { return m.repeat(ctx, "inspection of damage", &m.inspectionTask, m.scrubber.Inspect) })
	m.sharingTask.isDue = m.isSharingCheckDue
	tasks.Go(func() error { return m.repeat(ctx, "search for shared damage", &m.sharingTask, m.findSharedDamage) })
	_ = tasks.Wait() // All end with the error of ctx.
}

func (m *Maintainer) scanTree(ctx context.Context, current *tree.Tree) error {
	return m.scrubber.Scan(ctx, current, m.scanTask.releaseTree)
}

func (m *Maintainer) getPollInterval() time.Duration {
	return min(time.Second, m.options.schedule.MaxPause)
}

// shouldYield reports whether a merge waits one more poll interval for late flushes.
func (m *Maintainer) shouldYield(selected plan) bool {
	isOverdue := m.yieldedTime >= min(maxYieldTime, m.options.schedule.MaxPause)
	if selected.isErasure || selected.isIndexOnly || isOverdue || !m.options.IsFlushLate() {
		return false
	}
	m.yieldedTime += m.getPollInterval()
	return true
}

// getTimeUntilPoll aligns the polls of all tasks and partitions, so that an idle node wakes once for all of them.
func (m *Maintainer) getTimeUntilPoll() time.Duration {
	return m.getPollInterval() - m.options.Runtime.Elapsed()%m.getPollInterval()
}

func (m *Maintainer) repeat(
	ctx context.Context, name string, state *task, step func(context.Context, *tree.Tree) error,
) error {
	interval := m.getPollInterval()
	for sched.Sleep(ctx, m.options.Runtime, interval) == nil {
		if state.isDue != nil && state.failureCount == 0 && !state.isDue() {
			interval = m.getTimeUntilPoll()
			continue
		}
		current, err := m.partition.AcquireTree(ctx)
		if err == nil {
			state.releaseTree = sync.OnceFunc(current.Release)
			err = step(ctx, current)
			state.releaseTree()
		}
		if err != nil && state.failureCount == 0 && ctx.Err() == nil {
			m.options.Logger.Warn("background work failed and will be retried", "work", name, "error", err)
		}
		state.recordResult(err)
		interval = min(2*interval, maxRetryDelay, m.options.schedule.MaxPause)
		if state.failureCount < reportedFailureCount {
			interval = m.getPollInterval()
		}
		if state.failureCount == 0 {
			interval = m.getTimeUntilPoll()
		}
		if state.skipsPause {
			state.skipsPause, interval = false, time.Millisecond
		}
	}
	return ctx.Err()
}

// observeFlushes counts every flush since its last call, which can be a whole merge ago.
func (m *Maintainer) observeFlushes(manifest *format.Manifest, now time.Duration) {
	if manifest.FlushedIndex == m.flushedIndex || len(manifest.Runs) == 0 {
		return
	}
	var flushCount int64
	for _, run := range manifest.Runs {
		flushCount += int64(run.FlushCount)
	}
	if newest := manifest.Runs[len(manifest.Runs)-1]; m.flushedIndex != 0 && newest.FlushCount == 1 {
		flushedBytes := newest.LiveBytes * max(1, flushCount-m.flushCount)
		m.flushRate += (float64(flushedBytes)/max(1, (now-m.lastFlushAt).Seconds()) - m.flushRate) / 4
	}
	m.flushedIndex, m.flushCount, m.lastFlushAt = manifest.FlushedIndex, flushCount, now
}

// observeRemovals updates removalSeenAt. A removal from an earlier leadership that is dated in the future has an
// unknown age, and is due at once. Each election would otherwise restart its batch stage.
func (m *Maintainer) observeRemovals(manifest *format.Manifest, now time.Duration) {
	latestTime := m.options.Runtime.Now().Add(m.options.schedule.MaxPause).UnixMicro()
	hasFutureRemoval := func(run *formatpb.Run) bool { return run.OldestRemovalTime > latestTime }
	switch {
	case format.GetOldestPendingErasure(manifest) == 0:
		m.removalSeenAt = 0
	case !m.hasObservedRemovals && slices.ContainsFunc(manifest.Runs, hasFutureRemoval):
		m.removalSeenAt = now - m.options.schedule.BatchStage
	case m.removalSeenAt == 0:
		m.removalSeenAt = now
	}
	m.hasObservedRemovals = true
}

func (m *Maintainer) usesEncryption(manifest *format.Manifest) bool {
	return format.HasSegments(manifest) || m.options.writesPlainRuns == nil || !*m.options.writesPlainRuns
}

// choosePlan starts an erasure at the end of its oldest removal's batch stage.
func (m *Maintainer) choosePlan(manifest *format.Manifest, findings scrub.Findings) (plan, bool) {
	now, delay := m.options.Runtime.Elapsed(), m.options.schedule.BatchStage
	if m.options.isIndexFull() {
		delay = min(delay, idleTimeout)
	}
	m.observeFlushes(manifest, now)
	m.observeRemovals(manifest, now)
	cutoff := m.options.Runtime.Now().Add(-delay).UnixMicro()
	isRemovalDue := func(removalTime int64) bool { return removalTime <= cutoff || now-m.removalSeenAt >= delay }
	policy := planner{
		fullRunWeight: m.options.Trees.GetLayout().FullRunWeight, eraseDeadline: m.options.schedule.Deadline,
		isFlushLate: m.options.IsFlushLate(),
	}
	if !m.usesEncryption(manifest) {
		policy.fullRunWeight = math.MaxInt64 // That release purges no run.
	}
	isIdle := now-m.lastFlushAt >= idleTimeout
	merge, hasMerge := policy.planCompaction(manifest.Runs, isIdle)
	if isDeleteListFull(manifest, m.options.Trees.GetLayout()) {
		merge.isIndexOnly, merge.keepsUnusedObjects = true, true
		return merge, hasMerge && merge.end-merge.start > 1
	}
	inheritanceAge := m.options.History.observeInheritance(manifest, now)
	isInheritanceDue := inheritanceAge >= min(inheritanceDelay, m.options.schedule.MaxPause)
	erasure, hasErasure := policy.planErasure(manifest, erasureTriggers{isRemovalDue, isInheritanceDue})
	// A long erasure yields to a merge of later runs between its jobs, but not to a series of partial ones.
	if hasErasure && (!hasMerge || merge.start < erasure.end || m.wasLastJobPartial) {
		// On a saturated store, optional copies would take the time that the erasure has.
		erasure.isIndexOnly = policy.isFlushLate
		return erasure, true
	}
	// Jobs that start or end a quarantine alternate with merges, so that neither waits for a series of the other.
	repair, hasRepair := planQuarantine(manifest, findings)
	if hasRepair && (!hasMerge || !m.wasLastJobQuarantine) {
		merge, hasMerge = repair, true
	}
	if !hasMerge && isIdle && m.usesEncryption(manifest) {
		merge, hasMerge = policy.planEncryption(manifest.Runs)
	}
	if !hasMerge && m.options.isIndexFull() {
		merge, hasMerge = planSectionRemoval(manifest)
	}
	merge.isIndexOnly = !isIdle && policy.isFlushLate
	return merge, hasMerge
}

func (m *Maintainer) compact(ctx context.Context, current *tree.Tree) error {
	// A damaged deduplication section must not stop the merges.
	return errors.Join(m.relocateSections(m.withRate(ctx, preferredPace), current), m.mergeIfDue(ctx, current))
}

func (m *Maintainer) mergeIfDue(ctx context.Context, current *tree.Tree) error {
	manifest := current.Manifest()
	findings := m.getFindings()
	selected, ok := m.choosePlan(manifest, findings)
	selected.findings = findings
	if !ok {
		m.yieldedTime = 0
		return nil
	}
	if m.shouldYield(selected) {
		return nil
	}
	defer func() { m.yieldedTime = 0 }()
	job := m.partition.GetKeyAllocator().BeginJob()
	defer job.End()
	edit, err := m.mergeRuns(ctx, job, current, &selected)
	if err != nil {
		return err
	}
	edit.Replacements = job.DescribeMerge(manifest.Runs[selected.start:selected.end], edit.Compaction.Output)
	// Objects that are missing from an older copy of the bucket are not damage.
	if len(edit.Compaction.Output.GetQuarantinedObjects()) > 0 {
		if err := m.partition.ConfirmPublication(ctx); err != nil {
			return err
		}
	}
	if err := m.partition.CommitEdit(ctx, edit); err != nil {
		return err
	}
	completesRemovals := (selected.start == 0 || selected.areOlderRunsPurged) && len(selected.newerRuns) == 0
	if selected.isErasure && completesRemovals && !edit.Compaction.Output.GetIsErasureIncomplete() {
		m.removalSeenAt = 0
	}
	m.wasLastJobPartial, m.wasLastJobQuarantine = selected.isPartial, selected.isQuarantine
	m.compactionTask.skipsPause = selected.isErasure && !completesRemovals
	m.options.Metrics.compactions.Inc()
	return nil
}

// mergeRuns also updates selected to the job that it has run.
func (m *Maintainer) mergeRuns(
	ctx context.Context, job *tree.Job, current *tree.Tree, selected *plan,
) (_ *formatpb.Edit, err error) {
	if err := m.options.Limiter.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer m.options.Limiter.Release(1)
	rate := max(preferredPace, paceFactor*m.flushRate)
	if selected.isErasure {
		rate = max(rate, m.getErasureRate(current.Manifest()))
	}
	pace := m.newPaceFunc(ctx, *selected, rate)
	if selected.needsPurges {
		*selected, err = m.resolvePurges(current, *selected, pace)
		if err != nil {
			return nil, err
		}
	}
	selected.objectLimit = m.options.History.getObjectLimit(current.Manifest())
	// The entries of such a run can still refer to an older one that its purge has emptied.
	awaitsPurge := len(selected.newerRuns) == 0 && selected.end < findPurgeEnd(current.Manifest().Runs)
	expiryTime := format.GetExpiryTime(current.Manifest(), m.partition.GetConfirmedTime(), format.ReplayWindow)
	input := tree.MergeInput{
		Manifest: current.Manifest(), Runs: current.GetRuns()[selected.start:selected.end], Pace: pace,
		IncludesOldestRun:  selected.start == 0 && !awaitsPurge,
		AreOlderRunsPurged: selected.start == 0 || selected.areOlderRunsPurged,
		NeedsPurges:        selected.needsPurges, NewerRuns: selected.newerRuns,
		KeepsTombstones: !selected.isErasure,
		Encrypts:        m.usesEncryption(current.Manifest()), SegmentLimit: selected.getSegmentLimit(),
		Now: expiryTime.UnixMicro(), ConfirmedDamage: selected.findings.IsConfirmed,
		IsUrgent: selected.isErasure && !m.options.IsFlushLate(), KeepsUnusedObjects: selected.keepsUnusedObjects,
	}
	input.Objects, err = tree.ReadObjectTables(input.Runs)
	if err != nil {
		return nil, err
	}
	input.Rewritten = selectRewrittenObjects(input.Manifest, *selected, input.Objects)
	mergeContext := objstore.WithRetryPolicy(ctx, objstore.RetryPolicy{
		Timeout: min(callRetryTimeout, m.options.schedule.MaxPause), OnRetry: m.compactionTask.reportFailure,
	})
	edit, err := m.options.Trees.MergeRuns(m.withRate(mergeContext, transferPaceFactor*rate), job, input)
	if err == nil || ctx.Err() != nil {
		m.options.History.recordJob(input.Manifest, len(input.Rewritten), err != nil)
	}
	return edit, err
}

// newPaceFunc lets a merge yield to other work down to the rate that it needs. An erasure has a deadline instead.
func (m *Maintainer) newPaceFunc(ctx context.Context, selected plan, bytesPerSecond float64) tree.PaceFunc {
	pacer := pacing.NewPacer(m.withRate(ctx, bytesPerSecond))
	requiredRate := max(pacing.MinRate, paceFactor*m.flushRate)
	mayYield := !selected.isErasure && requiredRate < bytesPerSecond
	var pendingSize int64
	stepStartTime := m.options.Runtime.Elapsed()
	return func(size int64) error {
		for m.shouldYield(selected) {
			if err := sched.Sleep(ctx, m.options.Runtime, m.getPollInterval()); err != nil {
				return err
			}
		}
		pacer.CountBytes(int(size))
		pendingSize += size
		if pendingSize < pacing.StepSize {
			return ctx.Err()
		}
		var maxYield time.Duration
		if mayYield {
			maxYield = max(0, stepStartTime+pacing.GetDuration(pendingSize, requiredRate)-m.options.Runtime.Elapsed())
		}
		err := m.options.Scheduler.Acquire(ctx, pacing.Merge, pendingSize, maxYield)
		pendingSize, stepStartTime = 0, m.options.Runtime.Elapsed()
		return err
	}
}

func (m *Maintainer) withRate(ctx context.Context, bytesPerSecond float64) context.Context {
	return pacing.WithSchedule(ctx, m.options.Scheduler.NewSchedule(bytesPerSecond, pacing.NoDeadline))
}
