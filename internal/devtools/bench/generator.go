package bench

import (
	"context"
	"math"
	"math/rand/v2"
	"time"

	"github.com/qcommit/qcommit/client"
)

const (
	// minSleep bounds a generator's wakeups. It delays a request by at most this long.
	minSleep = 50 * time.Microsecond
	// maxSleep bounds the time until a generator notices the end of its context.
	maxSleep = 100 * time.Millisecond
	never    = time.Duration(math.MaxInt64)
	// readDrawCount bounds the attempts to draw a session that has something to read.
	readDrawCount = 8
	// maxFullReadLength is the message count above which a session is not read in full during the load.
	maxFullReadLength = 10_000
)

// generator schedules one share of the load as a Poisson process.
type generator struct {
	run    *Run
	random *rand.Rand
	// index and count place the generator among those of its process.
	index, count int
	nextSequence uint64
	// requestsPerCommit is the ratio of all requests to commits.
	requestsPerCommit float64
}

func newGenerator(run *Run, index, count int) *generator {
	w := &run.workload
	return &generator{
		run: run, index: index, count: count, nextSequence: uint64(index),
		random: rand.New(
			rand.NewPCG(run.options.Seed, uint64(run.options.ProcessIndex)<<32|uint64(index+1))),
		requestsPerCommit: 1 + w.getTurnReadShare() + w.tailReadShare + w.fullReadShare + w.coldReadShare + w.listShare,
	}
}

func (g *generator) generateLoad(ctx context.Context) error {
	timer, err := newPreciseTimer()
	if err != nil {
		return err
	}
	defer timer.Close()
	options := &g.run.options
	// A process that starts late skips the missed part of the warmup.
	firstTime := min(0, max(-options.Warmup, g.run.getOffset()))
	requestTime, burstTime := g.drawNextTime(firstTime), never
	if options.BurstSize > 0 {
		burstTime = firstTime.Truncate(time.Second) + min(time.Second, options.Duration)/2
	}
	for ctx.Err() == nil {
		dueTime, now := min(requestTime, burstTime, options.Duration), g.run.getOffset()
		switch {
		case now < dueTime:
			if err := timer.Sleep(min(maxSleep, max(minSleep, dueTime-now))); err != nil {
				return err
			}
		case dueTime == options.Duration:
			return nil
		case dueTime == burstTime:
			g.sendBurst(burstTime)
			burstTime += time.Second
		default:
			g.sendRequest(requestTime, now)
			requestTime = g.drawNextTime(requestTime)
		}
	}
	return nil
}

func (g *generator) drawNextTime(previous time.Duration) time.Duration {
	options := &g.run.options
	rate := options.Rate * g.requestsPerCommit / float64(options.ProcessCount*g.count)
	rate *= g.run.workload.getRateFactor(previous+options.Warmup, options.Seed)
	if gap := g.random.ExpFloat64() / rate; gap < 2*maxDuration.Seconds() {
		return previous + time.Duration(gap*float64(time.Second))
	}
	return never
}

// sendBurst uses distinct sessions, because commits to one session of append wait for each other.
func (g *generator) sendBurst(scheduledTime time.Duration) {
	options := &g.run.options
	for index := options.ProcessIndex*g.count +
		g.index; index < options.BurstSize; index += options.ProcessCount * g.count {
		g.run.recorder.recordLatency(schedulingLag, scheduledTime, g.run.getOffset(), nil)
		g.sendCommit(scheduledTime, index%g.run.table.slotCount, g.drawClient(), true)
	}
}

func (g *generator) sendRequest(scheduledTime, now time.Duration) {
	w := &g.run.workload
	g.run.recorder.recordLatency(schedulingLag, scheduledTime, now, nil)
	switch choice := g.random.Float64()*g.requestsPerCommit - 1 - w.getTurnReadShare(); {
	case g.run.streams != nil:
		g.run.streams.sendDelta(g.run.slotDistribution.drawSlot(g.random), scheduledTime)
	case choice < 0 && w.maxTurnLength > 0:
		g.continueTurn(scheduledTime, g.run.slotDistribution.drawSlot(g.random))
	case choice < 0:
		g.sendCommit(scheduledTime, g.run.slotDistribution.drawSlot(g.random), g.drawClient(), false)
	case choice < w.tailReadShare:
		g.sendRead(tailRead, scheduledTime)
	case choice < w.tailReadShare+w.fullReadShare:
		g.sendRead(fullRead, scheduledTime)
	case choice < w.tailReadShare+w.fullReadShare+w.listShare:
		g.sendRead(listRequest, scheduledTime)
	default:
		g.run.startRead(coldRead, g.drawClient(), g.run.table.getNextStoredSession(), scheduledTime)
	}
}

func (g *generator) drawClient() *client.Client { return g.run.clients.getClient(g.drawClientIndex()) }

// drawClientIndex selects one of the generator's own clients, or a shared one if there are too few.
func (g *generator) drawClientIndex() int {
	index := g.index
	if clientCount := g.run.options.ClientCount; clientCount > g.count {
		index += g.count * g.random.IntN((clientCount-g.index+g.count-1)/g.count)
	}
	return index
}

// lockSession returns the session of a slot with its mutex locked, and deletes the one that it replaced.
func (g *generator) lockSession(slotIndex int, scheduledTime time.Duration) *session {
	current, deletable := g.run.table.lockSession(slotIndex, scheduledTime)
	if deletable != nil {
		g.run.startDeleteLocked(g.drawClient(), deletable)
	}
	return current
}

func (g *generator) sendCommit(scheduledTime time.Duration, slotIndex int, sender *client.Client, isBurst bool) {
	run, w := g.run, &g.run.workload
	commit := run.commitPool.Get().(*pendingCommit)
	commit.key, commit.sizeSeed = run.processTag<<sequenceBits|g.nextSequence, g.random.Uint64()
	g.nextSequence += uint64(g.count)
	commit.client, commit.scheduledTime, commit.isBurst = sender, scheduledTime, isBurst
	commit.messageCount, commit.largeMessageSize = run.messageCounts.drawValue(g.random.Uint64()), 0
	choice := g.random.Float64()
	if choice < w.largeCommitShare {
		commit.largeMessageSize = 1<<20 + g.random.IntN(maxMessageSize-1<<20)
	}
	commit.isReplacement = choice >= 1-w.replacementShare
	if choice < w.storedCommitShare {
		commit.session = run.table.getNextStoredSession()
		commit.session.mutex.Lock()
	} else {
		commit.session = g.lockSession(slotIndex, scheduledTime)
	}
	commit.submitAndUnlock()
}

// sendRead reads the tail of a session in proportion to its commit rate, and draws others uniformly.
func (g *generator) sendRead(kind latencyKind, scheduledTime time.Duration) {
	for range readDrawCount {
		slotIndex := g.random.IntN(g.run.table.slotCount)
		if kind == tailRead {
			slotIndex = g.run.slotDistribution.drawSlot(g.random)
		}
		session := g.lockSession(slotIndex, scheduledTime)
		length := session.nextIndex - session.firstIndex
		session.mutex.Unlock()
		if length > 0 && (kind != fullRead || length <= maxFullReadLength) {
			g.run.startRead(kind, g.drawClient(), session, scheduledTime)
			return
		}
	}
}
