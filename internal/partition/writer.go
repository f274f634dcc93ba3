package partition

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/node/buffer"
	"github.com/qcommit/qcommit/internal/partition/logentry"
	"github.com/qcommit/qcommit/internal/partition/replica"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/session"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	// targetEntrySize ends an entry. A single larger commit has fragments or an entry of its own.
	targetEntrySize = 256 << 10
	// maxProposedBytes bounds the entries that are proposed and not yet committed.
	maxProposedBytes = 4 << 20
)

// queuedWrite is a write that has not been evaluated.
type queuedWrite struct {
	session.Request
	sink      backend.Sink
	arrivedAt time.Duration
	// pages is nil unless an earlier evaluation has missed the page cache.
	pages tree.Pages
}

// acceptedWrite is a write in a proposed entry.
type acceptedWrite struct {
	queuedWrite
	outcome format.DedupRecord
}

type proposal struct {
	index      uint64
	size       int
	proposedAt time.Duration
	writes     []acceptedWrite
	// syncedAt is 0 until the entry is durable on this node.
	syncedAt time.Duration
}

// writer proposes and answers the writes of one term. Its evaluator decides their results, and largeWrites and
// pageLoads hold those that must wait. These parts do not know each other.
type writer struct {
	partition *partition
	// The next four fields abbreviate those of partition.
	state   *replica.State
	shard   *Shard
	node    *replica.Node
	metrics *metrics

	committed committedState
	evaluator *session.Evaluator
	// lastHash shrinks when a split is proposed.
	lastHash uint64

	proposals     []proposal
	proposedBytes int
	// unsyncedCount counts the latest proposals that are not durable on this node, including completed ones.
	unsyncedCount int
	// syncCallback is recordSync, bound once to save an allocation per entry.
	syncCallback func()
	largeWrites  largeWrites
	pageLoads    pageLoads
}

func newWriter(p *partition) *writer {
	w := &writer{
		partition: p, state: p.state, shard: p.shard, node: p.shard.node, metrics: p.shard.manager.metrics,
		lastHash: p.state.Manifest.LastHash, committed: committedState{partition: p, state: p.state},
	}
	w.evaluator = session.NewEvaluator(&w.committed, max(p.state.LastVersion, p.state.Manifest.HistoryVersion))
	w.pageLoads = pageLoads{handler: w, wakeGroup: p.state.Group.Wake}
	w.syncCallback = w.recordSync
	return w
}

func (p *partition) processQueue() {
	// A quorum of one voter has one disk. Only an operator's recovery leaves a single voter.
	canServe := p.writer != nil && p.mayAcceptWrites() && p.state.Group.GetVoterCount() > 1
	switch {
	case len(p.queue) == 0:
	case canServe && p.writer.isStalled(), p.state.Group.IsBlocked():
		p.refuseQueue(p.newStalledError())
	case canServe && p.state.Group.CanPropose():
		consumedCount := 0
		for consumedCount < len(p.queue) && p.writer.hasCapacity() {
			consumedCount += p.writer.proposeEntry(p.queue[consumedCount:])
		}
		p.queue = slices.Delete(p.queue, 0, consumedCount)
	case p.state.Group.ShouldHoldRequest(p.queue[0].arrivedAt):
	case !p.state.Group.IsElected():
		p.refuseQueue(p.shard.newNotLeaderError(p.state.Group.ID()))
	case p.shard.host.Now()-p.queue[0].arrivedAt > timeouts.WriteQueue:
		p.refuseQueue(p.newUnreadyError())
	}
}

func (p *partition) refuseQueue(err *pb.Error) {
	for _, write := range p.queue {
		p.shard.respond(write.sink, &pb.Response{Id: write.RequestID, Error: err})
	}
	p.queue = nil
}

// IsWritingFragments implements flush.Writer.
func (w *writer) IsWritingFragments() bool { return w.largeWrites.current != nil }

// LimitRange implements flush.Writer.
func (w *writer) LimitRange(lastHash uint64) { w.lastHash = lastHash }

func (w *writer) hasCapacity() bool {
	return w.proposedBytes < maxProposedBytes && len(w.proposals) < w.node.MaxProposalCount
}

func (w *writer) isStalled() bool {
	now := w.shard.host.Now()
	return !w.hasCapacity() && now-w.proposals[0].proposedAt > timeouts.Proposal ||
		w.largeWrites.window.getOldestAge(now) > timeouts.Proposal
}

// proposeEntry evaluates a prefix of queue, proposes the accepted writes and returns the prefix's length.
func (w *writer) proposeEntry(queue []queuedWrite) (consumedCount int) {
	now := w.state.Group.GetCommitTime().UnixMicro()
	baseTime := w.state.Group.LimitCommitTime(now)
	entry := logentry.AppendWritesHeader(w.shard.entryBuffer[:0], baseTime)
	accepted := make([]acceptedWrite, 0, min(len(queue), 256))
	quorumLevel := w.state.Group.GetQuorumLevel()
	for offset, write := range queue {
		if offset%session.PrefetchCount == 0 {
			w.partition.prefetchWrites(queue[offset:])
		}
		if w.deferWrite(write) {
			consumedCount++
			continue
		}
		if len(accepted) > 0 && len(entry)+len(write.Payload) > targetEntrySize {
			break
		}
		consumedCount++
		var r session.Record
		if !w.acceptWrite(write, now, baseTime, quorumLevel, &r) {
			continue
		}
		entry = logentry.AppendRecord(entry, baseTime, &r, write.SessionID, write.Payload)
		accepted = append(accepted, acceptedWrite{write, r.GetDedupRecord()})
		w.evaluator.AddProposedWrite(write.Request, &r)
	}
	w.shard.entryBuffer = entry
	if len(accepted) > 0 {
		w.proposals = append(w.proposals, proposal{
			index: w.state.Propose(entry), size: len(entry), proposedAt: w.shard.host.Now(), writes: accepted,
		})
		w.unsyncedCount++
		w.shard.host.AfterSync(w.syncCallback)
		w.proposedBytes += len(entry)
		w.metrics.queueDuration.Observe((w.shard.host.Now() - accepted[0].arrivedAt).Seconds())
	}
	return consumedCount
}

// recordSync runs once for each proposal, in their order.
func (w *writer) recordSync() {
	if index := len(w.proposals) - w.unsyncedCount; index >= 0 {
		w.proposals[index].syncedAt = w.shard.host.Now()
	}
	w.unsyncedCount--
}

// acceptWrite fills r and returns true. Otherwise it answers write without a change, or starts to load its pages.
func (w *writer) acceptWrite(
	write queuedWrite, now, commitTime int64, quorumLevel buffer.Level, r *session.Record,
) bool {
	if uint64(write.SessionHash) > w.lastHash {
		w.refuse(write, w.shard.newNotLeaderError(uint64(write.SessionHash)))
		return false
	}
	if session.IsFutureCommitID(write.CommitIDTime, now) && !w.state.Group.IsCommitTimeConfirmed() {
		w.refuse(write, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"partition %016x has no second clock in contact to check the time of commit_id", w.state.Group.ID()))
		return false
	}
	w.committed.pages, w.committed.quorumLevel = write.pages, quorumLevel
	result := w.evaluator.EvaluateWrite(write.Request, now, commitTime, r)
	switch {
	case result.Refusal != nil:
		w.refuse(write, result.Refusal)
	case result.Response != nil:
		w.respondAfterBarrier(write, result.Response)
	case result.IndexError != nil:
		w.handleIndexError(write, result.IndexError)
	}
	return result.IsAccepted()
}

// refuse answers with an error that says nothing about session state.
func (w *writer) refuse(write queuedWrite, err *pb.Error) {
	w.shard.respond(write.sink, &pb.Response{Id: write.RequestID, Error: err})
}

func (w *writer) respondAfterBarrier(write queuedWrite, response *pb.Response) {
	w.state.Group.Barrier(func(isConfirmed bool) {
		if !isConfirmed {
			response = &pb.Response{Id: write.RequestID, Error: w.partition.newBarrierError(uint64(write.SessionHash))}
		}
		w.shard.respond(write.sink, response)
	})
}

// completeProposal acknowledges the writes of a committed entry, and removes them from the overlay.
// bufferedSize is what the entry takes in the buffer.
func (w *writer) completeProposal(index uint64, bufferedSize int64) {
	completed := w.proposals[0]
	if completed.index != index {
		w.shard.host.Fail(fmt.Errorf("partition %016x applied index %d, expected its proposal %d",
			w.state.Group.ID(), index, completed.index))
		return
	}
	w.proposals = slices.Delete(w.proposals, 0, 1)
	w.proposedBytes -= completed.size
	w.evaluator.RemoveAppliedWrites(len(completed.writes))
	responses := make([]session.ResponseStorage, len(completed.writes))
	times := backend.WriteTimes{
		Proposed: completed.proposedAt, Synced: completed.syncedAt,
		Committed: w.shard.host.Now(), Applied: w.node.Runtime.Elapsed(),
	}
	for offset, write := range completed.writes {
		bufferedSize -= getAdmissionSize(write.Write)
		response := w.evaluator.FillResponse(&responses[offset], write.Request, write.outcome)
		times.Submitted = write.arrivedAt
		w.shard.results.AddReplicatedWrite(write.sink, response, times)
	}
	w.node.Budget.ChargeOverhead(bufferedSize)
	w.partition.flushes.GetBacklogLimiter().ChargeBytes(bufferedSize)
	w.metrics.writes.Add(float64(len(completed.writes)))
	latency := w.shard.host.Now() - completed.proposedAt
	w.shard.pacer.addLatency(w.shard.host.Now(), latency)
	w.shard.cache.RecordLatency(latency)
	w.metrics.replicationDuration.Observe(latency.Seconds())
}

func (w *writer) abandonProposals() {
	w.pageLoads.refuseExpiredLoads(math.MaxInt64, w.shard.newNotLeaderError(w.state.Group.ID()))
	w.refuseLargeWrites(w.shard.newNotLeaderError(w.state.Group.ID()))
	err := pb.NewError(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN,
		"the leader of partition %016x stepped down before the write committed; retry with the same commit_id "+
			"or sequence",
		w.state.Group.ID())
	for _, abandoned := range w.proposals {
		for _, write := range abandoned.writes {
			w.refuse(write.queuedWrite, err)
		}
	}
}

// prefetchWrites loads what the evaluation of the first prefetchCount writes reads.
func (p *partition) prefetchWrites(writes []queuedWrite) {
	if len(writes) == 1 {
		return
	}
	keys := make([]session.Key, min(len(writes), session.PrefetchCount), session.PrefetchCount)
	for index := range keys {
		keys[index] = writes[index].Key
	}
	for _, table := range p.state.Memtables {
		table.PrefetchSessions(keys, true)
	}
	if p.state.LastReleased != nil {
		p.state.LastReleased.PrefetchSessions(keys, true)
	}
}
