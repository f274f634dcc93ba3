// Package report has the metrics and the logs of the request pipeline.
package report

import (
	"context"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/security"
)

// Origin is the sender of a request.
type Origin struct {
	Protocol   string
	Token      *Token
	Connection interface{ GetAddress() string }
}

// Reporter records requests in the metrics, the slow log and the audit log. None of its methods blocks, except Close.
type Reporter struct {
	metrics                 *metrics
	slowLog, auditLog       *requestLog
	anonymousDenialLogLimit *rate.Limiter
	slowThreshold           time.Duration
}

// NewReporter starts the tasks that write the logs. The caller must call Close. credentials may be nil.
// A request is slow if it takes at least slowThreshold.
func NewReporter(
	runtime sched.Runtime, logger *slog.Logger, registerer prometheus.Registerer, credentials *security.Config,
	slowThreshold time.Duration,
) *Reporter {
	counters := newMetrics(registerer, credentials)
	return &Reporter{
		metrics: counters, anonymousDenialLogLimit: newLogLimit(denialLogRate), slowThreshold: slowThreshold,
		slowLog:  startRequestLog(runtime, "slow", logger, counters),
		auditLog: startRequestLog(runtime, "audit", logger, counters),
	}
}

// GetToken returns the counters of the token called name, and retains name.
func (r *Reporter) GetToken(name string) *Token { return r.metrics.getToken(name) }

// CountForwardedRequest counts a request that is sent on to another node.
func (r *Reporter) CountForwardedRequest() { r.metrics.forwardedRequests.Inc() }

// ConnectionMetrics count the client connections of one protocol.
type ConnectionMetrics struct {
	OpenCount                                prometheus.Gauge
	RefusedCount, EvictedCount, StalledCount prometheus.Counter
}

// GetConnectionMetrics returns the metrics with the label protocol.
func (r *Reporter) GetConnectionMetrics(protocol string) ConnectionMetrics {
	dropped := r.metrics.droppedConnections
	return ConnectionMetrics{
		OpenCount:    r.metrics.connections.WithLabelValues(protocol),
		RefusedCount: dropped.WithLabelValues(protocol, "limit"),
		EvictedCount: dropped.WithLabelValues(protocol, "idle"),
		StalledCount: dropped.WithLabelValues(protocol, "stalled"),
	}
}

// Close waits until the queued records are written, or ctx ends.
func (r *Reporter) Close(ctx context.Context) {
	r.auditLog.close(ctx)
	r.slowLog.close(ctx)
}
