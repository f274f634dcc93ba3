package report

import (
	"context"
	"log/slog"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/qcommit/qcommit/internal/platform/sched"
)

// MaxQueuedRecordCount bounds the records of one log that wait for its output.
const MaxQueuedRecordCount = 16384

// requestLog writes records on a task of its own, so that a slow output delays no request. It counts the records that
// it omits.
type requestLog struct {
	runtime      sched.Runtime
	handler      slog.Handler
	omittedCount prometheus.Counter
	hasChanged   sched.Signal
	completion   *sched.Future[struct{}]

	mutex    sync.Mutex // guards the fields below
	records  []*slog.Record
	isClosed bool
}

// startRequestLog returns a log whose records have the attribute log=name. The caller must call close.
func startRequestLog(runtime sched.Runtime, name string, logger *slog.Logger, counters *metrics) *requestLog {
	l := &requestLog{
		runtime: runtime, hasChanged: runtime.NewSignal(), completion: sched.NewFuture[struct{}](runtime),
		handler: logger.With("log", name).Handler(), omittedCount: counters.omittedRecords.WithLabelValues(name),
	}
	runtime.Go(l.writeRecords)
	return l
}

func (l *requestLog) writeRecords() {
	for {
		switch record, isClosed := l.takeRecord(); {
		case record != nil:
			if err := l.handler.Handle(context.Background(), *record); err != nil {
				l.omittedCount.Inc()
			}
		case isClosed:
			l.completion.Set(struct{}{}, nil)
			return
		default:
			l.hasChanged.Wait(context.Background(), sched.NoTimeout)
		}
	}
}

func (l *requestLog) takeRecord() (record *slog.Record, isClosed bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.records) > 0 {
		record, l.records[0] = l.records[0], nil
		l.records = l.records[1:]
	}
	return record, l.isClosed
}

func newLogLimit(recordsPerSecond int) *rate.Limiter {
	return rate.NewLimiter(rate.Limit(recordsPerSecond), recordsPerSecond*LogBurstSeconds)
}

// admitRecord reports whether limit allows one more record, and otherwise counts it as omitted.
func (l *requestLog) admitRecord(limit *rate.Limiter) bool {
	isAllowed := limit.AllowN(l.runtime.Now(), 1)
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
	record := slog.NewRecord(l.runtime.Now(), level, message, 0)
	record.AddAttrs(attributes...)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.records) == MaxQueuedRecordCount {
		l.omittedCount.Inc()
		return
	}
	l.records = append(l.records, &record)
	l.hasChanged.Notify()
}

// close waits until the queued records are written, or ctx ends.
func (l *requestLog) close(ctx context.Context) {
	l.mutex.Lock()
	l.isClosed = true
	l.mutex.Unlock()
	l.hasChanged.Notify()
	_, _ = l.completion.Wait(ctx, sched.NoTimeout) // A blocked output must not prevent a shutdown.
}
