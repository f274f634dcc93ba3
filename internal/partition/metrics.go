package partition

import (
	"math"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/qcommit/qcommit/internal/node/buffer"
)

type metrics struct {
	writes, refusals, fragments                        prometheus.Counter
	bufferedBytes, bufferFill, oldestUnflushed         prometheus.Gauge
	mismatches, writableBytes, warmingReplicas         prometheus.Gauge
	indexFill, secondsUntilFull, secondsUntilDrained   prometheus.Gauge
	queueDuration, replicationDuration                 prometheus.Observer
	damagedObjects, damagedSessions, failingPartitions prometheus.Gauge
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	newGauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: name, Help: help})
	}
	stages := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "qcommit_entry_stage_seconds", Help: "Time of a log entry on its leader: " +
			"queue (arrival to proposal) and replication (proposal to commit).",
		Buckets: prometheus.ExponentialBuckets(25e-6, 2, 16),
	}, []string{"stage"})
	return &metrics{
		mismatches: newGauge("qcommit_bucket_mismatch_partitions",
			"Partitions led by this node whose log is older than the bucket, or newer than its objects."),
		writableBytes: newGauge("qcommit_disk_available_bytes",
			"Disk space that the log can still use, without its reserve."),
		warmingReplicas: newGauge("qcommit_cache_warming_replicas",
			"Local replicas whose live sessions may have gaps in the disk cache."),
		indexFill: newGauge("qcommit_index_fill_ratio", "Used fraction of the index's limit."),
		secondsUntilFull: newGauge("qcommit_buffer_time_until_full_seconds",
			"Time until a growing backlog fills the buffer, or +Inf."),
		secondsUntilDrained: newGauge("qcommit_buffer_time_until_drained_seconds",
			"Time until a shrinking backlog has drained, or 0."),
		writes:   newCounter("qcommit_writes_total", "Commits and deletes that this node committed as leader."),
		refusals: newCounter("qcommit_buffer_full_total", "Writes refused with buffer_full."),
		fragments: newCounter("qcommit_fragments_total",
			"Fragments of large commits that this node proposed as leader."),
		bufferedBytes: newGauge("qcommit_buffered_bytes",
			"Unflushed bytes of all local replicas, with their index overhead."),
		bufferFill: newGauge("qcommit_buffer_fill_ratio", "Used fraction of the buffer."),
		oldestUnflushed: newGauge("qcommit_oldest_unflushed_seconds",
			"Age of the oldest local write that is not published."),
		damagedObjects:  newGauge("qcommit_damaged_objects", "Damaged data objects of the led partitions."),
		damagedSessions: newGauge("qcommit_damaged_sessions", "Unreadable sessions of the led partitions."),
		failingPartitions: newGauge("qcommit_maintenance_failing_partitions",
			"Led partitions whose compaction, garbage collection or scrub fails repeatedly."),
		queueDuration:       stages.WithLabelValues("queue"),
		replicationDuration: stages.WithLabelValues("replication"),
	}
}

func (m *metrics) updateGauges(total summary, budget *buffer.Budget) {
	m.oldestUnflushed.Set(total.oldestUnflushedAge.Seconds())
	m.warmingReplicas.Set(float64(total.warmingCount))
	m.mismatches.Set(float64(total.mismatchCount))
	m.failingPartitions.Set(float64(total.failingCount))
	m.damagedObjects.Set(float64(total.damagedObjectCount))
	m.damagedSessions.Set(float64(total.damagedSessionCount))

	usage, status := budget.GetUsage(), budget.GetDiskStatus()
	m.bufferedBytes.Set(float64(usage.BufferedBytes))
	m.writableBytes.Set(float64(max(0, usage.WritableBytes)))
	m.bufferFill.Set(usage.Fill)
	m.indexFill.Set(usage.IndexFill)
	secondsUntilFull := math.Inf(1)
	if status.SecondsUntilFull != nil {
		secondsUntilFull = float64(*status.SecondsUntilFull)
	}
	m.secondsUntilFull.Set(secondsUntilFull)
	m.secondsUntilDrained.Set(float64(status.GetSecondsUntilDrained()))
}
