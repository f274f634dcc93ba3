package cache

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	memoryReads, storeReads                      prometheus.Counter
	primaryFetches, hedgedFetches, sharedFetches prometheus.Counter
	memoryBytes                                  prometheus.Gauge
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	reads := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "qcommit_cache_reads_total", Help: "Ranges read, by the slowest tier that they needed."},
		[]string{"tier"})
	fetches := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "qcommit_cache_fetches_total", Help: "Coalesced fetches. A shared one causes no store call."},
		[]string{"kind"})
	sizes := factory.NewGaugeVec(prometheus.GaugeOpts{
		Name: "qcommit_cache_bytes", Help: "Size of the cached slabs."}, []string{"tier"})
	return &metrics{
		memoryReads:    reads.WithLabelValues("memory"),
		storeReads:     reads.WithLabelValues("store"),
		primaryFetches: fetches.WithLabelValues("primary"),
		hedgedFetches:  fetches.WithLabelValues("hedged"),
		sharedFetches:  fetches.WithLabelValues("shared"),
		memoryBytes:    sizes.WithLabelValues("memory"),
	}
}
