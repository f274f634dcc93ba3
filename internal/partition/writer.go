package partition

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/directack"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	// targetEntrySize ends an entry. A single larger commit has fragments or an entry of its own.
	targetEntrySize = 256 << 10
	// maxProposedBytes bounds the entries that are proposed and not yet committed.
	maxProposedBytes = 4 << 20
	// queueTimeout bounds the wait of a write for an elected leader to start serving.
	queueTimeout = time.Second
	// proposalTimeout is the age of the oldest uncommitted entry at which writes that cannot be
	// proposed are refused. They would otherwise use up the node's limit for all partitions.
	proposalTimeout = 2 * time.Second
	// maxDeleteFill leaves deletes a reserve beyond the buffer limit.
	maxDeleteFill = 1.02
)

// queuedWrite is a write that has not been evaluated.
type queuedWrite struct {
	*backend.Write
	key       sessionKey
	sink      backend.Sink
	arrivedAt time.Duration
	// isFragmented marks an admitted write whose Payload is a fragmentList.
	isFragmented bool
	// pages is nil unless an earlier evaluation has missed the page cache.
	pages tree.Pages
}

// acceptedWrite is a write in a proposed entry.
type acceptedWrite struct {
	queuedWrite
	outcome format.DedupRecord
}

type proposal struct {
	index       uint64
	size        int
	proposedAt  time.Duration
	writes      []acceptedWrite
	fastCommits []*fastCommit
}

// writer evaluates writes for one term. It sees the committed state through an overlay of the
// proposed writes, which is discarded with the writer.
type writer struct {
	partition *partition

	heads        map[sessionKey]format.Head
	dedupRecords map[[16]byte]format.DedupRecord
	lastVersion  uint64
	// hasProposedRemoval holds the sessions of heads that a write has deleted, trimmed or truncated.
	hasProposedRemoval map[sessionKey]bool
	// lastHash shrinks when a split is proposed.
	lastHash uint64

	proposals     []proposal
	proposedBytes int
	largeWrites   largeWrites
	pageLoads     pageLoads
	// fast is nil without experiment.HasFastPath.
	fast *fastLeader
}

func newWriter(p *partition) *writer {
	return &writer{
		partition: p, heads: map[sessionKey]format.Head{}, dedupRecords: map[[16]byte]format.DedupRecord{},
		lastVersion: max(p.lastVersion, p.manifest.HistoryVersion), lastHash: p.manifest.LastHash,
		hasProposedRemoval: map[sessionKey]bool{},
	}
}

func (p *partition) processQueue() {
	canServe := p.writer != nil && p.mayAcceptWrites() && directack.MayAcceptWrites(p.group.GetVoterCount())
	canServe = canServe && !p.writer.fast.isRecovering()
	switch {
	case len(p.queue) == 0:
	case canServe && p.writer.isBlocked():
		p.refuseQueue(p.newStalledError())
	case canServe && p.group.CanPropose():
		consumedCount := 0
		for consumedCount < len(p.queue) && p.writer.hasCapacity() {
			consumedCount += p.writer.proposeEntry(p.queue[consumedCount:])
		}
		p.queue = slices.Delete(p.queue, 0, consumedCount)
	case p.group.ShouldHoldRequest(p.queue[0].arrivedAt):
	case !p.group.IsElected():
		p.refuseQueue(p.manager.newNotLeaderError(p.group.ID()))
	case p.manager.host.Now()-p.queue[0].arrivedAt > queueTimeout:
		p.refuseQueue(p.newUnreadyError())
	}
}

func (p *partition) newStalledError() *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "partition %016x cannot commit, because a quorum does not sync its log", p.group.ID())
}

func (p *partition) refuseQueue(err *pb.Error) {
	for _, write := range p.queue {
		p.manager.respond(write.sink, &pb.Response{Id: write.RequestID, Error: err})
	}
	p.queue = nil
}

func (w *writer) hasCapacity() bool {
	return w.proposedBytes < maxProposedBytes && len(w.proposals) < w.partition.manager.options.MaxProposalCount
}

func (w *writer) isBlocked() bool {
	now := w.partition.manager.host.Now()
	return !w.hasCapacity() && now-w.proposals[0].proposedAt > proposalTimeout || w.largeWrites.window.getOldestAge(now) > proposalTimeout
}

// proposeEntry evaluates a prefix of queue, proposes the accepted writes and returns the prefix's length.
func (w *writer) proposeEntry(queue []queuedWrite) (consumedCount int) {
	p, m := w.partition, w.partition.manager
	header := writesHeader{baseTime: p.group.GetCommitTime().UnixMicro(), voterIDs: p.getDirectAckVoters()}
	buffer := appendWritesHeader(m.entryBuffer[:0], header)
	accepted := make([]acceptedWrite, 0, min(len(queue), 256))
	quorumFill := p.group.GetQuorumFill()
	for offset, write := range queue {
		if offset%prefetchCount == 0 {
			p.prefetchWrites(queue[offset:])
		}
		if w.deferWrite(write) {
			consumedCount++
			continue
		}
		if len(accepted) > 0 && len(buffer)+len(write.Payload) > targetEntrySize {
			break
		}
		consumedCount++
		var r record
		if !w.evaluate(write, header.baseTime, quorumFill, &r) {
			continue
		}
		if write.isFragmented {
			buffer[0] = fragmentEntryVersion
		}
		buffer = appendRecord(buffer, header.baseTime, &r, write.SessionID, write.Payload)
		outcome := r.getDedupRecord()
		if write.HasCommitID {
			w.dedupRecords[write.DedupKey] = outcome
		}
		if r.head.Version != 0 {
			w.heads[write.key], w.lastVersion = r.head, r.head.Version
		}
		if r.flags&hasRemoval != 0 {
			w.hasProposedRemoval[write.key] = true
		}
		accepted = append(accepted, acceptedWrite{write, outcome})
	}
	m.entryBuffer = buffer
	if len(accepted) > 0 {
		w.proposals = append(w.proposals, proposal{p.propose(buffer), len(buffer), m.host.Now(), accepted, nil})
		w.proposedBytes += len(buffer)
		m.metrics.queueDuration.Observe((m.host.Now() - accepted[0].arrivedAt).Seconds())
	}
	return consumedCount
}

// propose requires that Group.CanPropose was true in this iteration.
func (p *partition) propose(data []byte) uint64 {
	index, ok := p.group.Propose(data)
	if !ok {
		p.manager.host.Fail(fmt.Errorf("partition %016x: raft dropped a proposal of its leader", p.group.ID()))
	}
	return index
}

// evaluate fills r and returns true, or answers write without a change.
func (w *writer) evaluate(write queuedWrite, now int64, quorumFill float64, r *record) bool {
	p, m := w.partition, w.partition.manager
	if write.SessionHash > w.lastHash {
		return w.refuse(write, m.newNotLeaderError(write.SessionHash))
	}
	if !w.hasAcceptedPredecessors(write) {
		return w.refuse(write, errOutOfOrder)
	}
	if write.HasCommitID && !w.checkCommitID(write) {
		return false
	}
	head, isProposed := w.heads[write.key]
	if !isProposed {
		var err error
		if head, err = p.getHead(write.SessionID, write.key, write.pages); err != nil {
			return w.handleIndexError(write, err)
		}
	}
	if err := computeResult(write.Write, head, w.lastVersion+1, now, &r.result); err != nil {
		return w.respondAfterBarrier(write, &pb.Response{Id: write.RequestID, Error: err})
	}
	if write.isFragmented {
		r.flags |= isFragmented
	} else if err := m.admit(write.Write, p.getSessionBytes(write.key), quorumFill); err != nil {
		return w.refuse(write, err)
	}
	if write.HasCommitID {
		r.flags |= hasCommitID
		r.dedupKey, r.fingerprint = write.DedupKey, write.Fingerprint
	}
	if write.CommitIDTime != 0 {
		r.flags |= hasCommitIDTime
		r.commitIDTime = write.CommitIDTime
	}
	// The status reports a pending erasure once the leader has applied the removal, so only its response counts.
	if write.ClientID != 0 && r.flags&hasRemoval == 0 && !write.RequestsGrant {
		r.flags |= hasClient
		r.clientID, r.requestID = write.ClientID, write.RequestID
	}
	return true
}

// checkCommitID answers a retry and returns false, or returns true for a new commit ID.
func (w *writer) checkCommitID(write queuedWrite) bool {
	earlier, isFound, err := w.findDedupRecord(write)
	switch {
	case err != nil:
		return w.handleIndexError(write, err)
	case isFound && earlier.Fingerprint == write.Fingerprint:
		response := &responseStorage{}
		return w.respondAfterBarrier(write, response.fill(write.RequestID, write.IsDelete, earlier))
	case isFound:
		return w.respondAfterBarrier(write, &pb.Response{Id: write.RequestID, Error: pb.NewError(pb.ErrorCode_ERROR_CODE_COMMIT_ID_REUSED,
			"commit_id was already used for a different request to session %q", write.SessionID)})
	case write.CommitIDTime == 0:
		// The age comes first, because the refusal of a replay says that this call had no effect.
		return w.checkWriteAge(write) && w.checkReplay(write)
	case write.CommitIDTime <= w.partition.tree.Manifest().DedupWatermark:
		expiration := pb.NewError(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN,
			"commit_id was created at %s, before the deduplication window; if the request is new, correct the client's clock",
			time.UnixMicro(write.CommitIDTime).UTC().Format(time.RFC3339))
		expiration.IsExpired = true
		return w.refuse(write, expiration)
	}
	return true
}

func (w *writer) findDedupRecord(write queuedWrite) (format.DedupRecord, bool, error) {
	if earlier, ok := w.dedupRecords[write.DedupKey]; ok {
		return earlier, true, nil
	}
	for _, table := range w.partition.memtables {
		if earlier, ok := table.findDedupRecord(write.key, write.DedupKey, write.CommitIDTime); ok {
			return earlier, true, nil
		}
	}
	return w.partition.getCachedTree(write.pages).FindDedup(write.DedupKey, write.CommitIDTime)
}

func newIndexError(err error) *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "cannot read an index file: %v", err)
}

// refuse answers with an error that says nothing about session state. It returns false.
func (w *writer) refuse(write queuedWrite, err *pb.Error) bool {
	w.partition.manager.respond(write.sink, &pb.Response{Id: write.RequestID, Error: err})
	return false
}

// respondAfterBarrier delays a response that was derived from session state until that state is
// committed and known to be current. It returns false.
func (w *writer) respondAfterBarrier(write queuedWrite, response *pb.Response) bool {
	p := w.partition
	p.group.Barrier(func(isConfirmed bool) {
		if !isConfirmed {
			response = &pb.Response{Id: write.RequestID, Error: p.newBarrierError(write.SessionHash)}
		}
		p.manager.respond(write.sink, response)
	})
	return false
}

// completeProposal acknowledges the writes of a committed entry, and removes them from the overlay.
// bufferedSize is what the entry takes in the buffer.
func (w *writer) completeProposal(index uint64, bufferedSize int64) {
	m, completed := w.partition.manager, w.proposals[0]
	if completed.index != index {
		m.host.Fail(fmt.Errorf("partition %016x applied index %d, expected its proposal %d", w.partition.group.ID(), index, completed.index))
		return
	}
	w.proposals = slices.Delete(w.proposals, 0, 1)
	w.proposedBytes -= completed.size
	responses := make([]responseStorage, len(completed.writes))
	for offset, write := range completed.writes {
		if head := w.heads[write.key]; head.Version == write.outcome.Version {
			delete(w.heads, write.key)
			delete(w.hasProposedRemoval, write.key)
			if write.RequestsGrant && !write.IsDelete {
				responses[offset].response.Grant = w.fast.issueGrant(write.key, head)
			}
		}
		delete(w.dedupRecords, write.DedupKey)
		bufferedSize -= getAdmissionSize(write.Write)
		m.respond(write.sink, responses[offset].fill(write.RequestID, write.IsDelete, write.outcome))
	}
	if len(completed.fastCommits) > 0 {
		bufferedSize -= w.fast.completeCommits(completed.fastCommits)
	}
	m.admission.ChargeOverhead(bufferedSize)
	m.metrics.writes.Add(float64(len(completed.writes)))
	m.pacer.latency.Add(m.host.Now() - completed.proposedAt)
	m.metrics.replicationDuration.Observe((m.host.Now() - completed.proposedAt).Seconds())
}

func (w *writer) abandonProposals() {
	if w.fast != nil {
		w.fast.abandonCollections()
	}
	w.refusePageLoads(math.MaxInt64, w.partition.manager.newNotLeaderError(w.partition.group.ID()))
	w.refuseLargeWrites(w.partition.manager.newNotLeaderError(w.partition.group.ID()))
	err := pb.NewError(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN,
		"the leader of partition %016x stepped down before the write committed; retry with the same commit_id", w.partition.group.ID())
	for _, abandoned := range w.proposals {
		for _, write := range abandoned.writes {
			w.refuse(write.queuedWrite, err)
		}
	}
}
