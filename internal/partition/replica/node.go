package replica

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/qcommit/qcommit/internal/api/clusterformat"
	"github.com/qcommit/qcommit/internal/api/clustersettings"
	"github.com/qcommit/qcommit/internal/node/buffer"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/bootclock"
	"github.com/qcommit/qcommit/internal/platform/pacing"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
	"github.com/qcommit/qcommit/internal/replication"
	"github.com/qcommit/qcommit/internal/storage/commitcache"
	"github.com/qcommit/qcommit/internal/storage/spillindex"
	"github.com/qcommit/qcommit/internal/storage/tree"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// Options configure the partitions of a node. None has a default.
type Options struct {
	Runtime     sched.Runtime
	BootClock   bootclock.Clock
	Verifier    replication.DiskVerifier
	Log         *logstore.Store
	Store       objstore.Store
	Trees       *tree.IndexStore
	SpillTables *spillindex.TableStore
	DiskCache   *commitcache.Cache
	Scheduler   *pacing.Scheduler
	Logger      *slog.Logger
	Registerer  prometheus.Registerer
	// Tasks receives the background tasks, which end when the manager's context is canceled.
	Tasks *sched.Group
	// FindRoute returns the cluster map's route for a hash, or nil.
	FindRoute func(hash uint64) *pb.Route
	// GetOriginID returns the ID of the cluster that created the data, which every restore keeps.
	GetOriginID func() uint64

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

// Node is what all replicas of a node share. It is safe for concurrent use.
type Node struct {
	Options
	// Context ends the background tasks and the waiting requests.
	Context context.Context
	Budget  *buffer.Budget
	// StartTime and StartedAt are the wall time and the monotonic time of NewNode.
	StartTime time.Time
	StartedAt time.Duration

	ReplicaCount, LeaderCount atomic.Int64
	// IsFlushLate is true while other work must leave the store's bandwidth to the flushes.
	IsFlushLate atomic.Bool
	// suspendedUntil is a monotonic time.
	suspendedUntil atomic.Int64
}

// NewNode returns a Node without replicas, whose log can take writableBytes.
func NewNode(ctx context.Context, options Options, writableBytes int64) *Node {
	limits := buffer.Options{
		Limit: options.BufferLimit, ResidentLimit: options.ResidentLimit, Settings: options.Settings,
	}
	return &Node{
		Options: options, Context: ctx, Budget: buffer.NewBudget(limits, writableBytes),
		StartTime: options.Runtime.Now(), StartedAt: options.Runtime.Elapsed(),
	}
}

// StartTask runs task outside the event loops.
func (n *Node) StartTask(task func()) {
	n.Tasks.Go(func() error {
		task()
		return nil
	})
}

// SuspendWrites refuses the node's writes until endTime. recover --from-bucket thereby accepts the bucket as it is.
func (n *Node) SuspendWrites(endTime time.Duration) { n.suspendedUntil.Store(int64(endTime)) }

// AreWritesSuspended reports whether now precedes the end of the last SuspendWrites.
func (n *Node) AreWritesSuspended(now time.Duration) bool {
	return int64(now) < n.suspendedUntil.Load()
}

// GetFlushInterval limits the wait for a flush to the first stage of an erasure.
func (n *Node) GetFlushInterval() time.Duration {
	return min(n.FlushInterval, n.Settings.Get().GetEraseSchedule().BatchStage)
}

// GetMemtableSize keeps the active memtables a small part of the buffer, so that it drains smoothly.
func (n *Node) GetMemtableSize() int64 {
	return min(n.MemtableSize, n.Budget.GetResidentLimit()/(8*n.ReplicaCount.Load()))
}

// NeedsFullSpeed is false for a spilled backlog, whose flushes have their own pacing.
func (n *Node) NeedsFullSpeed() bool {
	usage := n.Budget.GetUsage()
	return usage.BacklogFill > buffer.MaxPacedFill && usage.SpilledBytes == 0
}

// GetRetentionRetryDelay also precedes the first retention scan of a replica.
func (n *Node) GetRetentionRetryDelay() time.Duration {
	return min(n.Settings.Get().Retention/4, timeouts.MaxRetentionRetryDelay)
}
