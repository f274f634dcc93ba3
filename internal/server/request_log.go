package server

import (
	"context"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"
)

// maxQueuedRecordCount bounds the records of one requestLog that wait for its output.
const maxQueuedRecordCount = 16384

// requestLog writes records on a goroutine of its own, because requests end on the event loop, which a slow
// output must not block. It counts the records that it omits.
type requestLog struct {
	handler      slog.Handler
	omittedCount prometheus.Counter
	// records ends with nil, after which isFinished is closed.
	records    chan *slog.Record
	isFinished chan struct{}
}

// startRequestLog returns a log whose records have the attribute log=name. The caller must call close.
func startRequestLog(name string, logger *slog.Logger, counters *metrics) *requestLog {
	l := &requestLog{
		handler:      logger.With("log", name).Handler(),
		omittedCount: counters.omittedRecords.WithLabelValues(name),
		records:      make(chan *slog.Record, maxQueuedRecordCount),
		isFinished:   make(chan struct{}),
	}
	go l.writeRecords()
	return l
}

func (l *requestLog) writeRecords() {
	defer close(l.isFinished)
	for record := range l.records {
		if record == nil {
			return
		}
		if err := l.handler.Handle(context.Background(), *record); err != nil {
			l.omittedCount.Inc()
		}
	}
}

func newLogLimit(recordsPerSecond int) *rate.Limiter {
	return rate.NewLimiter(rate.Limit(recordsPerSecond), recordsPerSecond*logBurstSeconds)
}

// admitRecord reports whether limit allows one more record, and otherwise counts it as omitted.
func (l *requestLog) admitRecord(limit *rate.Limiter) bool {
	isAllowed := limit.Allow()
	if !isAllowed {
		l.omittedCount.Inc()
	}
	return isAllowed
}

// addRecord does not block. No attribute may alias a request buffer.
func (l *requestLog) addRecord(level slog.Level, message string, attributes ...slog.Attr) {
	if !l.handler.Enabled(context.Background(), level) {
		return
	}
	record := slog.NewRecord(time.Now(), level, message, 0)
	record.AddAttrs(attributes...)
	select {
	case l.records <- &record:
	default:
		l.omittedCount.Inc()
	}
}

// close waits until the queued records are written, or ctx ends.
func (l *requestLog) close(ctx context.Context) {
	go func() { l.records <- nil }()
	select {
	case <-l.isFinished:
	case <-ctx.Done():
	}
}
