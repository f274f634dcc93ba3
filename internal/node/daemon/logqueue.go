package daemon

import (
	"errors"
	"io"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// The records that wait for the output are bounded by their number and by their total size.
	maxQueuedLogCount = 1 << 16
	maxQueuedLogBytes = 16 << 20
)

var errLogQueueFull = errors.New("the log queue is full")

// LogQueue is the output of a node's logger. It writes on a goroutine of its own, because the event loop logs, and
// the reader of a pipe can stall. It is safe for concurrent use.
type LogQueue struct {
	output io.Writer
	// records ends with nil, after which isFinished is closed.
	records                   chan []byte
	isFinished                chan struct{}
	queuedBytes, omittedCount atomic.Int64
}

// StartLogQueue returns a queue that writes JSON records to output. The caller must call Drain.
func StartLogQueue(output io.Writer) *LogQueue {
	q := &LogQueue{output: output, records: make(chan []byte, maxQueuedLogCount), isFinished: make(chan struct{})}
	go q.writeRecords()
	return q
}

// Write queues one nonempty record, or omits it and returns an error. It does not block.
func (q *LogQueue) Write(record []byte) (int, error) {
	if q.queuedBytes.Add(int64(len(record))) <= maxQueuedLogBytes {
		select {
		case q.records <- slices.Clone(record):
			return len(record), nil
		default:
		}
	}
	q.queuedBytes.Add(-int64(len(record)))
	q.omittedCount.Add(1)
	return 0, errLogQueueFull
}

func (q *LogQueue) writeRecords() {
	defer close(q.isFinished)
	logger := slog.New(slog.NewJSONHandler(q.output, nil))
	for record := <-q.records; record != nil; record = <-q.records {
		if _, err := q.output.Write(record); err != nil {
			q.omittedCount.Add(1)
		} else if count := q.omittedCount.Swap(0); count > 0 {
			logger.Warn("omitted log records, because the output was blocked or failed", "record_count", count)
		}
		q.queuedBytes.Add(-int64(len(record)))
	}
}

// Drain ends the output after the queued records, and reports whether it has taken them within timeout.
func (q *LogQueue) Drain(timeout time.Duration) bool {
	go func() { q.records <- nil }()
	select {
	case <-q.isFinished:
		return true
	case <-time.After(timeout):
		return false
	}
}
