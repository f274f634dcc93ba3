package wal

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	syncSeconds                              prometheus.Histogram
	writtenBytes, extendedBytes, zeroedBytes prometheus.Counter
	fileBytes                                prometheus.Gauge
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return &metrics{
		syncSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "qcommit_wal_sync_seconds", Help: "Time to write and sync one batch.",
			Buckets: prometheus.ExponentialBuckets(50e-6, 2, 16),
		}),
		writtenBytes: newCounter("qcommit_wal_written_bytes_total", "Bytes of batches, with headers and padding."),
		extendedBytes: newCounter("qcommit_wal_extended_bytes_total",
			"Bytes of batches written beyond the end of a file."),
		zeroedBytes: newCounter("qcommit_wal_zeroed_bytes_total", "Bytes written to prepare or erase segments."),
		fileBytes: factory.NewGauge(prometheus.GaugeOpts{
			Name: "qcommit_wal_file_bytes", Help: "Size of all segment files, spare ones included.",
		}),
	}
}
