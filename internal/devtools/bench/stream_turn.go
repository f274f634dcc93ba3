package bench

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

// deliveryPollInterval is the period at which a closed turn checks whether its watchers are complete.
const deliveryPollInterval = 100 * time.Millisecond

// streamTurn is one session of a stream workload, from its creation until its watchers have every delta.
type streamTurn struct {
	load         *streamLoad
	id           string
	hash         uint64
	deliveryKind latencyKind
	// endSignal is closed after the last call of scheduleDelta.
	endSignal chan struct{}
	// The first scheduledCount elements of scheduledTimes are immutable.
	scheduledTimes []time.Duration
	scheduledCount atomic.Uint64

	mutex sync.Mutex // guards the fields below
	// writer is nil until the session exists. Deltas that are due earlier wait, and that time counts as latency.
	writer TurnWriter
	unsent deltaSequence
	buffer [maxDeltaSize]byte

	// Only recordCommit changes these fields. Its calls are serial, and end before CloseTurn returns.
	uncommitted                    deltaSequence
	acknowledgedCount, lastVersion uint64
}

// endedTurn is what the final verifications need of a turn.
type endedTurn struct {
	id                           string
	hash                         uint64
	acknowledgedCount, sentCount uint64
}

func newStreamTurn(load *streamLoad, id string, hash uint64, length int) *streamTurn {
	return &streamTurn{
		load: load, id: id, hash: hash, deliveryKind: delivery, endSignal: make(chan struct{}),
		scheduledTimes: make([]time.Duration, length),
		unsent:         load.deltas.startSequence(hash), uncommitted: load.deltas.startSequence(hash),
	}
}

// scheduleDelta sends the next delta, and returns the number of those that remain.
func (t *streamTurn) scheduleDelta(scheduledTime time.Duration) int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.scheduledTimes[t.scheduledCount.Load()] = scheduledTime
	scheduledCount := t.scheduledCount.Add(1)
	t.sendDeltasLocked()
	return len(t.scheduledTimes) - int(scheduledCount)
}

func (t *streamTurn) sendDeltasLocked() {
	for t.writer != nil && t.unsent.nextIndex < t.scheduledCount.Load() {
		t.writer.AppendDelta(t.unsent.appendDelta(t.buffer[:0]))
	}
}

func (t *streamTurn) recordCommit(version uint64, err error) {
	run, index, offset := t.load.run, t.uncommitted.nextIndex, t.uncommitted.offset
	var buffer [maxDeltaSize]byte
	t.uncommitted.appendDelta(buffer[:0])
	scheduledTime := t.scheduledTimes[index]
	run.recorder.recordCommit(t.uncommitted.offset-offset+len(`""`), scheduledTime, run.getOffset(), err)
	if err != nil {
		return
	}
	if t.acknowledgedCount != index || version < t.lastVersion {
		t.reportViolation("commit", fmt.Errorf("delta %d has version %d, after %d acknowledgments up to version %d",
			index, version, t.acknowledgedCount, t.lastVersion))
	}
	if version != t.lastVersion && scheduledTime >= 0 {
		run.recorder.batchCount.Add(1)
	}
	t.acknowledgedCount, t.lastVersion = index+1, version
}

func (t *streamTurn) reportViolation(source string, violation error) {
	t.load.run.reportViolation(&session{id: t.id}, source, violation)
}

func (t *streamTurn) runTurn(writerIndex int, watcherIndexes []int) {
	load, run := t.load, t.load.run
	ctx, stopWatchers := context.WithCancel(context.Background())
	defer stopWatchers()
	startTime := run.getOffset()
	writer, err := load.service.OpenTurn(ctx, writerIndex, t.id, t.recordCommit)
	run.recorder.recordRequest(openTurn, startTime, run.getOffset(), err)
	if err != nil {
		writer, watcherIndexes = failedWriter{t, err}, nil
	}
	watchers := make([]turnWatcher, len(watcherIndexes))
	var watching sync.WaitGroup
	for index := range watchers {
		watchers[index].turn, watchers[index].deltas = t, load.deltas.startSequence(t.hash)
		watching.Go(func() { watchers[index].watchTurn(ctx, watcherIndexes[index]) })
	}
	t.mutex.Lock()
	t.writer = writer
	t.sendDeltasLocked()
	t.mutex.Unlock()
	load.opening.Done()

	<-t.endSignal
	startTime = run.getOffset()
	err = writer.CloseTurn(ctx)
	run.recorder.recordRequest(closeTurn, startTime, run.getOffset(), err)
	deadline := time.Now().Add(run.options.Client.Timeout)
	for index := range watchers {
		for watchers[index].isIncomplete() && time.Now().Before(deadline) {
			time.Sleep(deliveryPollInterval)
		}
	}
	stopWatchers()
	watching.Wait()
	for index := range watchers {
		watchers[index].recordMissingDeltas()
	}
	if isInSample(t.hash, 1-run.options.UnverifiedShare) {
		load.mutex.Lock()
		defer load.mutex.Unlock()
		load.ended = append(load.ended, endedTurn{t.id, t.hash, t.acknowledgedCount, t.scheduledCount.Load()})
	}
}

// failedWriter fails the deltas of a turn that could not be opened.
type failedWriter struct {
	turn *streamTurn
	err  error
}

func (w failedWriter) AppendDelta([]byte)              { w.turn.recordCommit(0, w.err) }
func (w failedWriter) CloseTurn(context.Context) error { return nil }

// turnWatcher verifies and times the deliveries to one watcher.
type turnWatcher struct {
	turn   *streamTurn
	deltas deltaSequence
	// deliveredCount stops at the first violation.
	deliveredCount atomic.Uint64
	hasViolation   bool
	hasEnded       atomic.Bool
	// err is nil if the watch has reported the end of the session.
	err error
}

var errNotDelivered = errors.New("a watcher has not received an acknowledged delta within the timeout")

func (w *turnWatcher) watchTurn(ctx context.Context, clientIndex int) {
	w.err = w.turn.load.service.WatchTurn(ctx, clientIndex, w.turn.id, w.recordDeltas)
	if w.err != nil && ctx.Err() != nil {
		w.err = errNotDelivered
	}
	w.hasEnded.Store(true)
}

func (w *turnWatcher) recordDeltas(firstIndex uint64, deltas [][]byte) {
	turn, run := w.turn, w.turn.load.run
	if w.hasViolation {
		return
	}
	if violation := w.deltas.verifyDeltas(firstIndex, deltas, turn.scheduledCount.Load()); violation != nil {
		w.hasViolation = true
		turn.reportViolation("watch", violation)
		return
	}
	now := run.getOffset()
	for _, scheduledTime := range turn.scheduledTimes[firstIndex:w.deltas.nextIndex] {
		run.recorder.recordLatency(turn.deliveryKind, scheduledTime, now, nil)
	}
	w.deliveredCount.Store(w.deltas.nextIndex)
}

// isIncomplete requires that the turn's writer is closed.
func (w *turnWatcher) isIncomplete() bool {
	return w.deliveredCount.Load() < w.turn.acknowledgedCount && !w.hasEnded.Load()
}

func (w *turnWatcher) recordMissingDeltas() {
	turn, deliveredCount := w.turn, w.deliveredCount.Load()
	if deliveredCount >= turn.acknowledgedCount || w.hasViolation {
		return
	}
	if w.err == nil {
		turn.reportViolation("watch", fmt.Errorf("it ended after %d of %d acknowledged deltas", deliveredCount,
			turn.acknowledgedCount))
		return
	}
	for _, scheduledTime := range turn.scheduledTimes[deliveredCount:turn.acknowledgedCount] {
		turn.load.run.recorder.recordRequest(turn.deliveryKind, scheduledTime, scheduledTime, w.err)
	}
}
