// Package flush moves a leader's buffer to the bucket, and compares each replica's log with the bucket. It also starts
// the other work that edits a manifest: compaction, expiry and splits.
package flush

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/qcommit/qcommit/internal/partition/replica"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/compaction"
	"github.com/qcommit/qcommit/internal/storage/scrub"
)

// Service is the part of the flushes that all replicas of a node share. It is safe for concurrent use.
type Service struct {
	node              *replica.Node
	metrics           metrics
	maintainerOptions compaction.Options
	manifestKeys      manifestKeys

	uploadMemory, uploadSlots               *sched.Semaphore
	uploadWeight                            atomic.Int64
	failedUploadSize, failedUploadClearTime atomic.Int64
	// isSuspended is the argument of the last SetSuspended.
	isSuspended atomic.Bool
}

type metrics struct{ flushes, expirations, republications prometheus.Counter }

// NewService registers the metrics of flushes and compactions.
func NewService(node *replica.Node) *Service {
	newCounter := func(name, help string) prometheus.Counter {
		return promauto.With(node.Registerer).NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return &Service{
		node: node,
		metrics: metrics{
			flushes:     newCounter("qcommit_flushes_total", "Memtables that this node flushed as leader."),
			expirations: newCounter("qcommit_expired_sessions_total", "Sessions deleted by a TTL or the retention."),
			republications: newCounter("qcommit_republished_manifests_total",
				"Published manifests that this node found missing or corrupt in the bucket."),
		},
		maintainerOptions: compaction.Options{
			Scheduler: node.Scheduler, Runtime: node.Runtime, Trees: node.Trees, Store: node.Store, Logger: node.Logger,
			IsFlushLate: node.IsFlushLate.Load, Limiter: compaction.NewLimiter(node.Runtime),
			History: compaction.NewHistory(), Metrics: compaction.NewMetrics(node.Registerer),
			Scrub: scrub.NewNode(scrub.Options{
				Scheduler: node.Scheduler, Runtime: node.Runtime, Store: node.Store, Trees: node.Trees,
				Logger: node.Logger, Registerer: node.Registerer,
			}),
		},
		uploadMemory: sched.NewSemaphore(node.Runtime, 2*node.MemtableSize),
		uploadSlots:  sched.NewSemaphore(node.Runtime, uploadSlotCapacity),
	}
}
