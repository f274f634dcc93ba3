package partition

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/node/buffer"
	"github.com/qcommit/qcommit/internal/partition/cachefill"
	"github.com/qcommit/qcommit/internal/partition/flush"
	"github.com/qcommit/qcommit/internal/partition/read"
	"github.com/qcommit/qcommit/internal/partition/replica"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// Options configure a Manager.
type Options = replica.Options

// Manager holds what the partitions of all shards of a node share. It is safe for concurrent use.
type Manager struct {
	node        *replica.Node
	flushes     *flush.Service
	pageLoader  *read.PageLoader
	leaderships *backend.Leaderships
	metrics     *metrics
	cacheFills  *cachefill.Service
	// previousManifestTimes are those that the previous process has saved.
	previousManifestTimes []manifestTime
	hasUnusedFiles        atomic.Bool
	// treelessReplicaCount is not part of the summaries, whose delay would let another shard remove the files.
	treelessReplicaCount atomic.Int64

	mutex sync.Mutex // guards the fields below
	// ledShares, summaries and manifestTimes hold what each shard has last reported, by Shard.index.
	ledShares       []float64
	summaries       []summary
	manifestTimes   [][]manifestTime
	lastFileRemoval time.Duration
}

// NewManager returns a Manager without shards. Canceling ctx ends its tasks and waiting requests.
func NewManager(ctx context.Context, options Options) *Manager {
	node := replica.NewNode(ctx, options, options.Log.GetWritableBytes())
	m := &Manager{
		node: node, flushes: flush.NewService(node), pageLoader: read.NewPageLoader(options.Runtime),
		leaderships: backend.NewLeaderships(options.Runtime), metrics: newMetrics(options.Registerer),
		cacheFills:            cachefill.NewService(options.Runtime),
		previousManifestTimes: decodeManifestTimes(options.Log.GetMetadata(manifestTimesKey)),
	}
	m.hasUnusedFiles.Store(true)
	return m
}

// GetFlushService returns the node-wide state of the flushes.
func (m *Manager) GetFlushService() *flush.Service { return m.flushes }

// GetLeaderships returns the partitions that this node leads.
func (m *Manager) GetLeaderships() *backend.Leaderships { return m.leaderships }

// GetDiskStatus describes the buffer and the index.
func (m *Manager) GetDiskStatus() *pb.DiskStatus { return m.node.Budget.GetDiskStatus() }

// TakeFullLogFlag reports whether the disk has lacked space for commits since the last call.
func (m *Manager) TakeFullLogFlag() bool {
	hasRefusal := m.node.Log.TakeRefusalFlag()
	return m.node.Budget.TakeFullDiskFlag() || hasRefusal
}

// updateBudget takes the fraction of all session hashes that one shard leads.
func (m *Manager) updateBudget(shardIndex int, now time.Duration, ledShare float64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.ledShares[shardIndex] = ledShare
	var totalShare float64
	for _, share := range m.ledShares {
		totalShare += share
	}
	m.flushes.SetThrottling(m.node.Budget.Update(now, totalShare))
}

// setSummary takes that of one shard, and updates everything that depends on the replicas of all.
func (m *Manager) setSummary(shardIndex int, now time.Duration, own summary) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.summaries[shardIndex] = own
	var total summary
	for _, other := range m.summaries {
		total.addSummary(other)
	}
	budget := m.node.Budget
	// The replay after a start would look like growth.
	budget.UpdateForecast(now, total.hasBacklog && now-m.node.StartedAt > timeouts.ForecastStartDelay)
	m.metrics.updateGauges(total, budget)
	m.node.IsFlushLate.Store(budget.GetUsage().BacklogFill > buffer.MinLateFill || total.needsBandwidth)
}

// removeUnusedFiles waits until every replica has a tree, because the files of an unopened one look unused.
func (m *Manager) removeUnusedFiles(now time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.treelessReplicaCount.Load() > 0 {
		return
	}
	// A canceled job leaves files that no later change of an idle partition would remove.
	if m.hasUnusedFiles.Swap(false) || now-m.lastFileRemoval >= m.node.Trees.GetUnopenedFileLifetime() {
		m.lastFileRemoval = now
		m.node.StartTask(m.node.Trees.RemoveUnused)
	}
}
