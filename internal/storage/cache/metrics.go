package cache

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	memoryReads, diskReads, storeReads           prometheus.Counter
	primaryFetches, hedgedFetches, sharedFetches prometheus.Counter
	diskErrors, diskWrittenBytes                 prometheus.Counter
	memoryBytes, diskBytes                       prometheus.Gauge
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	reads := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "qcommit_cache_reads_total", Help: "Ranges read, by the slowest tier that they needed."}, []string{"tier"})
	fetches := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "qcommit_cache_fetches_total", Help: "Coalesced fetches. A shared one causes no store call."}, []string{"kind"})
	sizes := factory.NewGaugeVec(prometheus.GaugeOpts{
		Name: "qcommit_cache_bytes", Help: "Size of the cached segments."}, []string{"tier"})
	return &metrics{
		memoryReads:    reads.WithLabelValues("memory"),
		diskReads:      reads.WithLabelValues("disk"),
		storeReads:     reads.WithLabelValues("store"),
		primaryFetches: fetches.WithLabelValues("primary"),
		hedgedFetches:  fetches.WithLabelValues("hedged"),
		sharedFetches:  fetches.WithLabelValues("shared"),
		memoryBytes:    sizes.WithLabelValues("memory"),
		diskBytes:      sizes.WithLabelValues("disk"),
		diskErrors: factory.NewCounter(prometheus.CounterOpts{
			Name: "qcommit_cache_disk_errors_total", Help: "Failed reads, writes and checksums of the disk tier."}),
		diskWrittenBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "qcommit_cache_disk_written_bytes_total", Help: "Bytes written to the disk tier, erasure included."}),
	}
}
