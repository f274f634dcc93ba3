package partition

import (
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	writes, refusals, flushes, fragments, expirations  prometheus.Counter
	bufferedBytes, bufferFill, oldestUnflushed         prometheus.Gauge
	republications                                     prometheus.Counter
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
		republications: newCounter("qcommit_republished_manifests_total",
			"Published manifests that this node found missing or corrupt in the bucket."),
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
		flushes:  newCounter("qcommit_flushes_total", "Memtables that this node flushed as leader."),
		fragments: newCounter("qcommit_fragments_total",
			"Fragments of large commits that this node proposed as leader."),
		expirations: newCounter("qcommit_expired_sessions_total", "Sessions deleted by the retention."),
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

func (s *metrics) update(m *Manager) {
	var oldestAge time.Duration
	mismatchCount, warmingCount := 0, 0
	for _, p := range m.partitions {
		if p.needsWarming() {
			warmingCount++
		}
		if f := p.flusher; f != nil && (f.lineage.divergence != "" || f.lineage.bucketGap != "") {
			mismatchCount++
		}
		oldestAge = max(oldestAge, p.getReportedUnflushedAge())
	}
	s.updateMaintenance(m)
	s.warmingReplicas.Set(float64(warmingCount))
	s.bufferedBytes.Set(float64(m.budget.GetUsage().BufferedBytes))
	s.writableBytes.Set(float64(max(0, m.budget.GetUsage().WritableBytes)))
	s.mismatches.Set(float64(mismatchCount))
	status := m.GetDiskStatus()
	secondsUntilFull := math.Inf(1)
	if status.SecondsUntilFull != nil {
		secondsUntilFull = float64(*status.SecondsUntilFull)
	}
	s.secondsUntilFull.Set(secondsUntilFull)
	s.secondsUntilDrained.Set(float64(status.GetSecondsUntilDrained()))
	s.indexFill.Set(status.IndexFill)
	s.bufferFill.Set(m.budget.GetUsage().Fill)
	s.oldestUnflushed.Set(oldestAge.Seconds())
}

func (s *metrics) updateMaintenance(m *Manager) {
	var objectCount, sessionCount, failingCount uint32
	for _, p := range m.partitions {
		health := p.getMaintenanceHealth()
		objectCount += health.Damage.GetObjectCount()
		sessionCount += health.Damage.GetSessionCount()
		if health.CompactionError != "" || health.CollectionError != "" || health.ScrubError != "" {
			failingCount++
		}
	}
	s.damagedObjects.Set(float64(objectCount))
	s.damagedSessions.Set(float64(sessionCount))
	s.failingPartitions.Set(float64(failingCount))
}
