package commitcache

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	reads, peerReads, errors, writtenBytes, discardedBytes prometheus.Counter
	size                                                   prometheus.Gauge
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	return &metrics{
		reads: factory.NewCounter(prometheus.CounterOpts{
			Name: "qcommit_cache_disk_reads_total", Help: "Records read from the disk cache."}),
		peerReads: factory.NewCounter(prometheus.CounterOpts{
			Name: "qcommit_cache_disk_peer_reads_total",
			Help: "Reads of other replicas that the disk cache answered."}),
		errors: factory.NewCounter(prometheus.CounterOpts{
			Name: "qcommit_cache_disk_errors_total", Help: "Failed reads, writes and checksums of the disk cache."}),
		writtenBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "qcommit_cache_disk_written_bytes_total", Help: "Bytes of the batches written to the disk cache."}),
		discardedBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "qcommit_cache_disk_discarded_bytes_total",
			Help: "Buffer bytes of the memtables that were not copied to the disk cache, or only in part."}),
		size: factory.NewGauge(prometheus.GaugeOpts{
			Name: "qcommit_cache_disk_bytes", Help: "Disk space that the disk cache uses or has reserved."}),
	}
}

// CountDiscardedBytes reports a memtable of size bytes that a replica did not copy completely.
func (c *Cache) CountDiscardedBytes(size int64) { c.metrics.discardedBytes.Add(float64(size)) }
