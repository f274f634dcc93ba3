package partition

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/clusterformat"
	"github.com/qcommit/qcommit/internal/api/clustersettings"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/node/buffer"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/bootclock"
	"github.com/qcommit/qcommit/internal/platform/pacing"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
	"github.com/qcommit/qcommit/internal/replication"
	"github.com/qcommit/qcommit/internal/session"
	"github.com/qcommit/qcommit/internal/storage/backlog"
	"github.com/qcommit/qcommit/internal/storage/commitcache"
	"github.com/qcommit/qcommit/internal/storage/compaction"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/scrub"
	"github.com/qcommit/qcommit/internal/storage/tree"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// Options configure a Manager. None has a default.
type Options struct {
	Runtime    sched.Runtime
	BootClock  bootclock.Clock
	Host       *replication.Host
	Verifier   replication.DiskVerifier
	Log        *logstore.Store
	Store      objstore.Store
	Trees      *tree.IndexStore
	Backlog    *backlog.TableStore
	DiskCache  *commitcache.Cache
	Scheduler  *pacing.Scheduler
	Logger     *slog.Logger
	Registerer prometheus.Registerer
	// Tasks receives the background tasks, which end when the manager's context is canceled.
	Tasks *sched.Group
	// FindRoute returns the cluster map's route for a hash, or nil.
	FindRoute func(hash uint64) *pb.Route

	// BacklogTables are those that backlog.Open has returned.
	BacklogTables []*backlog.Table

	// BufferLimit, unless 0, bounds the unflushed bytes of all replicas on the node. So does the disk.
	BufferLimit int64
	// ResidentLimit bounds those of them that are not spilled.
	ResidentLimit int64
	// PinLimit bounds the log entries that followers keep in memory until they are copied to the disk cache.
	PinLimit int64
	// SpillDelay is the time after its seal at which an unflushed memtable is spilled.
	SpillDelay time.Duration
	// MemtableSize and FlushInterval are the size and the age at which a partition flushes.
	MemtableSize  int64
	FlushInterval time.Duration
	Settings      *clustersettings.Current
	// ConfirmSettings returns nil if the controller still has these values.
	ConfirmSettings func(context.Context, clustersettings.Values) error
	// MaxProposalCount bounds a partition's entries in flight. Further writes join the next entry.
	MaxProposalCount int
	// FragmentSize is the size of the entries into which a larger payload is divided.
	FragmentSize int
	Formats      *clusterformat.Gate
}

// Manager holds a node's partitions and implements backend.Backend.
type Manager struct {
	manifestKeys manifestKeys

	ctx               context.Context
	options           Options
	host              *replication.Host
	metrics           *metrics
	maintainerOptions compaction.Options
	uploadMemory      *sched.Semaphore
	uploadSlots       *sched.Semaphore
	uploadWeight      atomic.Int64

	failedUploadSize, failedUploadClearTime atomic.Int64

	pageLoadSlots   *sched.Semaphore
	bucketLoadSlots *sched.Semaphore
	isFlushLate     *atomic.Bool
	// cacheFillLock admits one memtable at a time to the disk cache, which bounds the log entries in memory.
	cacheFillLock *sched.Semaphore
	leaderships   *backend.Leaderships
	// startTime and startedAt are the wall time and the monotonic time of NewManager.
	startTime time.Time
	startedAt time.Duration
	// previousManifestTimes are those that the previous process has saved.
	previousManifestTimes []manifestTime
	nextManifestTimesAt   time.Duration

	// partitions is sorted by first hash.
	partitions     []*partition
	results        backend.ResultBatch
	entryBuffer    []byte
	pacer          roundPacer
	congestion     congestion
	appliedRecords session.RecordBatch

	budget                      *buffer.Budget
	nextUpdate, lastFileRemoval time.Duration
	spiller                     spiller
	// isFlushSuspended is the argument of the last SetFlushesSuspended.
	isFlushSuspended bool
	// suspendedUntil is the time until which writes are refused.
	suspendedUntil time.Duration
	hasUnusedFiles bool
}

// NewManager returns a Manager without partitions. Canceling ctx ends its tasks and waiting requests.
func NewManager(ctx context.Context, options Options) *Manager {
	isFlushLate := new(atomic.Bool)
	return &Manager{
		startTime: options.Runtime.Now(), startedAt: options.Runtime.Elapsed(),
		isFlushLate: isFlushLate, ctx: ctx, options: options, host: options.Host,
		metrics:               newMetrics(options.Registerer),
		previousManifestTimes: decodeManifestTimes(options.Log.GetMetadata(manifestTimesKey)),
		maintainerOptions: compaction.Options{
			Scheduler: options.Scheduler,
			Runtime:   options.Runtime, Trees: options.Trees, Store: options.Store, Logger: options.Logger,
			IsFlushLate: isFlushLate.Load,
			Limiter:     compaction.NewLimiter(options.Runtime), History: compaction.NewHistory(),
			Metrics: compaction.NewMetrics(options.Registerer),
			Scrub: scrub.NewNode(scrub.Options{
				Scheduler: options.Scheduler, Runtime: options.Runtime, Store: options.Store, Trees: options.Trees,
				Logger: options.Logger, Registerer: options.Registerer,
			}),
		},
		uploadMemory:    sched.NewSemaphore(options.Runtime, 2*options.MemtableSize),
		uploadSlots:     sched.NewSemaphore(options.Runtime, uploadSlotCapacity),
		cacheFillLock:   sched.NewSemaphore(options.Runtime, 1),
		pageLoadSlots:   sched.NewSemaphore(options.Runtime, maxPageLoadCount),
		bucketLoadSlots: sched.NewSemaphore(options.Runtime, maxPageLoadCount),
		leaderships:     backend.NewLeaderships(options.Runtime),
		budget: buffer.NewBudget(buffer.Options{
			Limit: options.BufferLimit, ResidentLimit: options.ResidentLimit, Settings: options.Settings,
		}, options.Log.GetWritableBytes()), hasUnusedFiles: true,
		spiller: spiller{unclaimedTables: options.BacklogTables},
	}
}

// NewStateMachine returns the state machine of a partition's group.
func (m *Manager) NewStateMachine(group *replication.Group) replication.StateMachine {
	p := &partition{
		manager: m, group: group, logger: m.options.Logger.With("partition", fmt.Sprintf("%016x", group.ID())),
	}
	p.retention.Store(&retentionState{dueAt: m.options.Runtime.Elapsed() + m.getRetentionRetryDelay()})
	m.partitions = append(m.partitions, p)
	slices.SortFunc(m.partitions, func(a, b *partition) int { return cmp.Compare(a.group.ID(), b.group.ID()) })
	return p
}

func (m *Manager) removePartition(p *partition) {
	m.partitions = slices.DeleteFunc(m.partitions, func(other *partition) bool { return other == p })
}

// findPartition returns nil if the node has no replica for hash.
func (m *Manager) findPartition(hash uint64) *partition {
	index := sort.Search(len(m.partitions), func(index int) bool { return m.partitions[index].group.ID() > hash })
	if index == 0 || !m.partitions[index-1].containsHash(hash) {
		return nil
	}
	return m.partitions[index-1]
}

func (m *Manager) startTask(task func()) {
	m.options.Tasks.Go(func() error {
		task()
		return nil
	})
}

func (m *Manager) newNotLeaderError(hash uint64) *pb.Error {
	err := &pb.Error{
		Code: pb.ErrorCode_ERROR_CODE_NOT_LEADER, Message: "this node does not lead the session's partition",
	}
	p := m.findPartition(hash)
	if p == nil {
		if m.host.ClusterID() == 0 {
			err.Message = "this node does not belong to a cluster yet; run qcommit init, or start it with --join"
		}
		err.Route = m.options.FindRoute(hash)
		return err
	}
	err.Route = &pb.Route{FirstHash: p.group.ID(), LastHash: p.manifest.LastHash}
	for _, member := range p.group.GetSuccession() {
		err.Route.Addresses = append(err.Route.Addresses, m.host.GetAddress(member))
	}
	if leader := p.group.GetExpectedLeader(); leader != nil {
		err.Route.LeaderAddress = m.host.GetAddress(leader)
	} else {
		err.Message = fmt.Sprintf("partition %016x has no leader", p.group.ID())
	}
	return err
}

func (m *Manager) respond(sink backend.Sink, response *pb.Response) {
	m.results.Add(sink, response, nil)
}

// StartIteration is called by the event loop before it processes the groups.
func (m *Manager) StartIteration() {
	if m.host.Now() < m.nextUpdate {
		return
	}
	m.nextUpdate = m.host.Now() + timeouts.TickInterval/2
	m.congestion.finishWindow(m.host.Now())
	m.budget.SetDiskUsage(m.options.Log.GetWritableBytes(), m.options.Trees.GetIndexBytes())
	m.updateAdmission()
	m.advanceSpiller()
	m.options.Scheduler.RecordInflow(m.budget.TakeInflow())
	m.updatePinLimit()
	m.updateForecast()
	m.saveManifestTimes()
	m.recordTimeForReturnedVoters()
	m.metrics.update(m)
	m.isFlushLate.Store(m.budget.GetUsage().BacklogFill > buffer.MinLateFill || slices.ContainsFunc(m.partitions, (*partition).needsBandwidth))
	m.advanceCacheWarming()
	// A canceled job leaves files that no later change of an idle partition would remove.
	m.hasUnusedFiles = m.hasUnusedFiles || m.host.Now()-m.lastFileRemoval >= m.options.Trees.GetUnopenedFileLifetime()
	if m.hasUnusedFiles && !slices.ContainsFunc(m.partitions, func(p *partition) bool { return p.tree == nil }) {
		m.hasUnusedFiles = false
		m.lastFileRemoval = m.host.Now()
		m.startTask(m.options.Trees.RemoveUnused)
	}
}

// FinishIteration publishes the results of one iteration of the event loop.
func (m *Manager) FinishIteration() {
	m.results.Publish()
	if cap(m.entryBuffer) > 4*targetEntrySize {
		m.entryBuffer = nil
	}
}

// Report describes one local replica.
type Report struct {
	// FirstHash and LastHash are inclusive.
	FirstHash, LastHash uint64
	Depth               uint32
	IsLeading           bool
	// CommitCount, ReadCount and WrittenBytes are cumulative since the replica started.
	CommitCount, ReadCount, WrittenBytes uint64
	BufferedBytes, StoredBytes           int64
	OldestUnflushedAge                   time.Duration
	// OldestPendingErasure is the time of the oldest removal whose bytes may remain, or 0.
	OldestPendingErasure int64
	// HasAncestorObjects is true while the partition keeps objects of an ancestor in the bucket.
	HasAncestorObjects bool
	// OldestAncestor is the range of the oldest such ancestor, or nil if that is unknown.
	OldestAncestor *keyspace.Range
	// LastStoreError is empty unless the last call to the object store failed.
	LastStoreError string
	// Divergence is empty unless the log is behind the bucket, and BucketGap unless the bucket is behind the log.
	Divergence, BucketGap string
	// HasCheckedBucket is true once this leader has compared its log with the bucket.
	HasCheckedBucket bool
	// AwaitsStore is true while the replica does not serve because all voters have restarted in a store outage.
	AwaitsStore bool
	// PublishedVersion is the last version of the published manifest.
	PublishedVersion uint64
	// HasUnpublishedGeneration is true from a recovery until the publication of its first manifest.
	HasUnpublishedGeneration bool
	// IsLoadIndivisible is true unless the leader has flushed, and no session had most of the last flush.
	IsLoadIndivisible bool
	// Maintenance is zero unless the replica leads.
	Maintenance compaction.Health
}

// GetReports describes the local replicas that have state, sorted by first hash.
func (m *Manager) GetReports() []Report {
	var reports []Report
	for _, p := range m.partitions {
		if p.manifest == nil {
			continue
		}
		report := Report{
			FirstHash: p.group.ID(), LastHash: p.manifest.LastHash, Depth: p.manifest.Depth, IsLeading: p.writer != nil,
			CommitCount: p.commitCount, WrittenBytes: p.writtenBytes, BufferedBytes: p.bufferedBytes,
			StoredBytes:          format.GetStoredBytes(p.manifest),
			ReadCount:            p.readCount,
			OldestUnflushedAge:   p.getReportedUnflushedAge(),
			OldestPendingErasure: format.GetOldestPendingErasure(p.published), LastStoreError: p.lastStoreError,
			IsLoadIndivisible: p.flusher == nil || !p.flusher.uploader.isLoadDivisible,
			Maintenance:       p.getMaintenanceHealth(),
		}
		report.HasUnpublishedGeneration, report.AwaitsStore = p.hasUnpublishedGeneration(), p.awaitsStore()
		report.HasAncestorObjects, report.OldestAncestor = p.describeAncestors()
		if p.tree != nil {
			localTime := format.GetOldestPendingErasure(p.tree.Manifest())
			report.OldestPendingErasure = format.GetOlderTime(report.OldestPendingErasure, localTime)
		}
		for _, table := range p.memtables {
			report.OldestPendingErasure = format.GetOlderTime(report.OldestPendingErasure, table.OldestRemovalTime)
		}
		for _, table := range p.backlog.index {
			report.OldestPendingErasure = format.GetOlderTime(report.OldestPendingErasure, table.GetOldestRemovalTime())
		}
		if f := p.flusher; f != nil {
			report.Divergence, report.BucketGap = f.lineage.divergence, f.lineage.bucketGap
			report.HasCheckedBucket = f.lineage.hasResult
			report.PublishedVersion = p.published.LastVersion
			report.LastStoreError = cmp.Or(report.LastStoreError, f.lineage.storeError, f.lineage.describeSuspension())
		}
		if p.group.IsBlocked() {
			report.HasCheckedBucket, report.PublishedVersion = p.lineage.passedNumber != 0, p.published.LastVersion
		}
		reports = append(reports, report)
	}
	return reports
}

// RequestSplit halves a partition that this node leads, after its next flush, if it still has depth.
func (m *Manager) RequestSplit(firstHash uint64, depth uint32) {
	p := m.findPartition(firstHash)
	if p != nil && p.flusher != nil && p.flusher.splitter.requestedAt == 0 &&
		p.manifest.FirstHash == firstHash && p.manifest.LastHash > firstHash && p.manifest.Depth == depth {
		p.flusher.splitter.requestedAt = m.host.Now()
		p.group.Wake()
	}
}
