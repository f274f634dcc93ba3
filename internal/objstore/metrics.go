package objstore

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// metrics are labeled by operation: put, get, list or delete.
type metrics struct {
	calls, errors, failures, bytes *prometheus.CounterVec
	latency                        *prometheus.HistogramVec
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory, labels := promauto.With(registerer), []string{"operation"}
	newCounter := func(name, help string) *prometheus.CounterVec {
		counter := factory.NewCounterVec(prometheus.CounterOpts{Name: "qcommit_store_" + name + "_total", Help: help},
			labels)
		for _, operation := range []string{"put", "get", "list", "delete"} {
			// rate() misses the first increments of a series that does not start at 0.
			counter.WithLabelValues(operation)
		}
		return counter
	}
	return &metrics{
		calls:    newCounter("calls", "Requests to the object store, retries included."),
		errors:   newCounter("errors", "Requests that failed. A missing key and a canceled request do not count."),
		failures: newCounter("failures", "Operations that failed after their last retry."),
		bytes:    newCounter("bytes", "Object bytes transferred by successful operations."),
		latency: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "qcommit_store_call_seconds", Help: "Duration of successful requests.",
			Buckets: prometheus.ExponentialBuckets(0.005, 2, 12),
		}, labels),
	}
}
