package partition

import (
	"time"

	"github.com/qcommit/qcommit/internal/partition/logentry"
	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// evaluate fills r and returns true, or answers write without a change.
func (w *writer) evaluate(write queuedWrite, now int64, quorumFill float64, r *logentry.Record) bool {
	p, m := w.partition, w.partition.manager
	if write.SessionHash > w.lastHash {
		return w.refuse(write, m.newNotLeaderError(write.SessionHash))
	}
	if !w.hasAcceptedPredecessors(write) {
		return w.refuse(write, errOutOfOrder)
	}
	if !w.checkCommitIDTime(write, now) || write.HasCommitID && !w.checkCommitID(write) {
		return false
	}
	head, isProposed := w.overlay.heads[write.key]
	if !isProposed {
		var err error
		if head, err = p.getHead(write.SessionID, write.key, write.pages); err != nil {
			return w.handleIndexError(write, err)
		}
	}
	if err := computeResult(write.Write, head, w.overlay.lastVersion+1, now, &r.Result); err != nil {
		return w.respondAfterBarrier(write, &pb.Response{Id: write.RequestID, Error: err})
	}
	if write.isFragmented {
		r.Flags |= logentry.IsFragmented
	} else if err := m.admit(write.Write, head, p.getSessionBytes(&write), quorumFill); err != nil {
		return w.refuse(write, err)
	}
	if write.HasCommitID {
		r.Flags |= logentry.HasCommitID
		r.DedupKey, r.Fingerprint = write.DedupKey, write.Fingerprint
	}
	if write.CommitIDTime != 0 {
		r.Flags |= logentry.HasCommitIDTime
		r.CommitIDTime = write.CommitIDTime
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
		return w.respondAfterBarrier(
			write, &pb.Response{Id: write.RequestID, Error: pb.NewError(pb.ErrorCode_ERROR_CODE_COMMIT_ID_REUSED,
				"commit_id was already used for a different request to session %q", write.SessionID)})
	case write.CommitIDTime == 0:
		// The age comes first, because the refusal of a replay says that this call had no effect.
		return w.checkWriteAge(write) && w.checkReplay(write)
	case write.CommitIDTime <= w.partition.tree.Manifest().DedupWatermark:
		expiration := pb.NewError(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN,
			"commit_id was created at %s, before the deduplication window; if the request is new, "+
				"correct the client's clock",
			time.UnixMicro(write.CommitIDTime).UTC().Format(time.RFC3339))
		expiration.IsExpired = true
		return w.refuse(write, expiration)
	}
	return true
}

func (w *writer) findDedupRecord(write queuedWrite) (format.DedupRecord, bool, error) {
	if earlier, ok := w.overlay.dedupRecords[write.DedupKey]; ok {
		return earlier, true, nil
	}
	for _, table := range w.partition.memtables {
		if earlier, ok := table.findDedupRecord(write.key, write.DedupKey, write.CommitIDTime); ok {
			return earlier, true, nil
		}
	}
	flushed := w.partition.getCachedTree(write.pages)
	spilled := w.partition.backlog.index
	earlier, isFound, err := spilled.FindDedup(flushed, write.SessionHash, write.DedupKey, write.CommitIDTime)
	if isFound || err != nil {
		return earlier, isFound, err
	}
	return flushed.FindDedup(write.DedupKey, write.CommitIDTime)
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
