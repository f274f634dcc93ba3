package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	// deltasPerSession is the mean number of deltas per second of one live session.
	deltasPerSession = 20
	// A slot opens its next turn while turnLeadLength deltas remain, which stands for the time to the first token.
	turnLeadLength = 20
	maxDeltaCount  = 4000
	// A turn has 1 to maxWatcherCount watchers, unless it belongs to one of the fanOutSlotCount slots of a run.
	maxWatcherCount = 3
	fanOutSlotCount = 4
)

// StreamService is the system that stores and delivers the turns of a stream workload. A peer can implement it.
type StreamService interface {
	// OpenTurn creates a session. Its writer calls onCommit once for each delta, in order, with the commit's version.
	OpenTurn(ctx context.Context, clientIndex int, sessionID string, onCommit func(uint64, error)) (TurnWriter, error)
	// WatchTurn passes the session's deltas to deliver, until the session is closed or ctx ends.
	WatchTurn(ctx context.Context, clientIndex int, sessionID string, deliver DeltaVisitor) error
}

// DeltaVisitor receives consecutive deltas, which are valid only during the call.
type DeltaVisitor func(firstIndex uint64, deltas [][]byte)

// TurnWriter appends the deltas of one turn.
type TurnWriter interface {
	// AppendDelta does not wait for the commit, and does not use delta after it returns.
	AppendDelta(delta []byte)
	// CloseTurn returns after onCommit has been called for every delta.
	CloseTurn(ctx context.Context) error
}

// streamSlot holds one live turn after another.
type streamSlot struct {
	mutex         sync.Mutex
	turnCount     int
	current, next *streamTurn
}

// streamLoad is one process's part of a stream workload. A turn's writer and watchers are in one process, on different
// clients, so that deliveries are timed on one clock.
type streamLoad struct {
	run         *Run
	service     StreamService
	deltas      deltaCodec
	turnLengths *quantileTable
	slots       []streamSlot
	// opening counts the turns without a writer, and running those whose results are not recorded yet.
	opening, running sync.WaitGroup

	mutex sync.Mutex
	// ended is guarded by mutex. It holds the turns for the final verifications.
	ended []endedTurn
}

func newStreamLoad(run *Run) *streamLoad {
	load := &streamLoad{
		run: run, service: run.options.StreamService,
		deltas:      deltaCodec{corpus: run.codec.corpus, sizes: run.workload.messageSize.buildTable(maxDeltaSize)},
		turnLengths: run.workload.turnLength.buildTable(maxDeltaCount),
		slots:       make([]streamSlot, max(1, run.options.SessionCount/run.options.ProcessCount)),
	}
	rate := run.options.Rate / float64(run.options.ProcessCount)
	run.slotDistribution = run.workload.buildSlotDistribution(len(load.slots), rate, run.options.Seed)
	return load
}

// openFirstTurns returns when every slot has a writer.
func (s *streamLoad) openFirstTurns() {
	const batchLength = 256
	for index := range s.slots {
		s.slots[index].current = s.openTurn(index)
		if index%batchLength == batchLength-1 {
			s.opening.Wait()
		}
	}
	s.opening.Wait()
}

// openTurn requires exclusive access to the slot.
func (s *streamLoad) openTurn(slotIndex int) *streamTurn {
	options, slot := &s.run.options, &s.slots[slotIndex]
	globalIndex := slotIndex*options.ProcessCount + options.ProcessIndex
	random := rand.New(rand.NewPCG(mixHash(options.Seed, uint64(globalIndex)), uint64(slot.turnCount)))
	length := s.turnLengths.drawValue(random.Uint64())
	if slot.turnCount == 0 {
		length = 1 + random.IntN(length) // The load starts in the middle of the first turns.
	}
	id := fmt.Sprintf("%s%d/%d", s.run.table.prefix, globalIndex, slot.turnCount)
	slot.turnCount++
	turn := newStreamTurn(s, id, xxhash.Sum64String(id), length)
	watcherCount := 1 + random.IntN(maxWatcherCount)
	if fanOut := s.run.workload.fanOut; fanOut > 0 && globalIndex < fanOutSlotCount {
		watcherCount, turn.deliveryKind = fanOut, fanOutDelivery
	}
	writerIndex := random.IntN(options.ClientCount)
	watcherIndexes := make([]int, watcherCount)
	for index := range watcherIndexes {
		watcherIndexes[index] = (writerIndex + 1 + random.IntN(max(1, options.ClientCount-1))) % options.ClientCount
	}
	s.opening.Add(1)
	s.running.Go(func() { turn.runTurn(writerIndex, watcherIndexes) })
	return turn
}

func (s *streamLoad) sendDelta(slotIndex int, scheduledTime time.Duration) {
	slot := &s.slots[slotIndex]
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	remainingCount := slot.current.scheduleDelta(scheduledTime)
	if remainingCount <= turnLeadLength && slot.next == nil {
		slot.next = s.openTurn(slotIndex)
	}
	if remainingCount == 0 {
		close(slot.current.endSignal)
		slot.current, slot.next = slot.next, nil
	}
}

// endTurns closes the live turns after the load, and waits for their commits and deliveries.
func (s *streamLoad) endTurns() {
	// Closing all turns at once would delay the last deltas, which are still timed.
	time.Sleep(min(s.run.options.Duration, time.Second))
	for index := range s.slots {
		for _, turn := range []*streamTurn{s.slots[index].current, s.slots[index].next} {
			if turn != nil {
				close(turn.endSignal)
			}
		}
	}
	s.running.Wait()
}
