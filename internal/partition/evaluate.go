package partition

import (
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/partition/logentry"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// committedState is what an evaluator uses of its partition. An error of a lookup can be a *tree.PageMissError.
type committedState interface {
	getHead(sessionID string, key sessionKey, pages tree.Pages) (format.Head, error)
	// getMemtables returns those that are not spilled, oldest first.
	getMemtables() []*memtable
	// isFirstInMemtable reports whether a record that is proposed now may be its session's first in its memtable.
	isFirstInMemtable(key sessionKey) bool
	isUncertainVersion(version uint64) bool
	// findIndexedDedupRecord and isIndexedReplay search the spilled memtables and the flushed tree.
	findIndexedDedupRecord(write *backend.Write, pages tree.Pages) (format.DedupRecord, bool, error)
	isIndexedReplay(write *backend.Write, pages tree.Pages) (bool, error)
	// isCommitIDExpired is true if the deduplication record of a commit ID with idTime may have expired.
	isCommitIDExpired(idTime int64) bool
	getDedupLoss() *formatpb.DedupLoss
	// measureWriteAge returns the time since firstSendTime, and the age up to which a retry is recognized.
	measureWriteAge(firstSendTime time.Time) (age, window time.Duration)
	// admitWrite charges write to the buffer, or returns why it does not fit.
	admitWrite(write queuedWrite, head format.Head, quorumFill float64) *pb.Error
}

// evaluator decides the result of each write, and neither responds nor proposes. It sees the committed state
// through an overlay of the proposed writes.
type evaluator struct {
	state   committedState
	overlay overlay
}

// verdict says why a write changes nothing. The zero value accepts it; otherwise exactly one field is set.
type verdict struct {
	// refusal says nothing about session state, so it needs no barrier.
	refusal *pb.Error
	// response was derived from session state, so it must wait until that is committed and known to be current.
	response *pb.Response
	// indexError is that of a lookup. After a page miss, the write is evaluated again.
	indexError error
}

func (v verdict) isAccepted() bool {
	return v.refusal == nil && v.response == nil && v.indexError == nil
}

func newStateErrorVerdict(write queuedWrite, err *pb.Error) verdict {
	return verdict{response: &pb.Response{Id: write.RequestID, Error: err}}
}

// evaluateWrite fills r if it accepts write. now bounds the time of its commit ID, and commitTime dates r.
func (e *evaluator) evaluateWrite(
	write queuedWrite, now, commitTime int64, quorumFill float64, r *logentry.Record,
) verdict {
	if !e.hasAcceptedPredecessors(write) {
		return verdict{refusal: errOutOfOrder}
	}
	if err := checkCommitIDTime(write.CommitIDTime, now); err != nil {
		return verdict{refusal: err}
	}
	if write.HasCommitID {
		if result := e.checkCommitID(write, now); !result.isAccepted() {
			return result
		}
	}
	head, isProposed := e.overlay.heads[write.key]
	if !isProposed {
		var err error
		head, err = e.state.getHead(write.SessionID, write.key, write.pages)
		if err != nil {
			return verdict{indexError: err}
		}
	}
	if err := e.checkLostDedupRecord(write, head); err != nil {
		return verdict{refusal: err}
	}
	if err := computeResult(write.Write, head, e.overlay.lastVersion+1, commitTime, &r.Result); err != nil {
		return newStateErrorVerdict(write, err)
	}
	if err := e.checkHiddenMetadata(write, head); err != nil {
		return newStateErrorVerdict(write, err)
	}
	e.setMetadata(write, head, r)
	if write.isFragmented {
		r.Flags |= logentry.IsFragmented
	} else if err := e.state.admitWrite(write, head, quorumFill); err != nil {
		return verdict{refusal: err}
	}
	if write.HasCommitID {
		r.Flags |= logentry.HasCommitID
		r.DedupKey, r.Fingerprint = write.DedupKey, write.Fingerprint
	}
	if write.CommitIDTime != 0 {
		r.Flags |= logentry.HasCommitIDTime
		r.CommitIDTime = write.CommitIDTime
	}
	return verdict{}
}

// checkCommitID accepts only a new commit ID. A retry gets the response of its first attempt.
func (e *evaluator) checkCommitID(write queuedWrite, now int64) verdict {
	earlier, isFound, err := e.findDedupRecord(write)
	switch {
	case err != nil:
		return verdict{indexError: err}
	case isFound && earlier.Fingerprint == write.Fingerprint:
		response := &responseStorage{}
		return verdict{response: response.fill(write.RequestID, write.IsDelete, earlier)}
	case isFound:
		return newStateErrorVerdict(write, pb.NewError(pb.ErrorCode_ERROR_CODE_COMMIT_ID_REUSED,
			"commit_id was already used for a different request to session %q", write.SessionID))
	case write.CommitIDTime == 0:
		// The age comes first, because the refusal of a replay says that this call had no effect.
		if err := e.checkWriteAge(write); err != nil {
			return verdict{refusal: err}
		}
		return e.checkReplay(write)
	case e.state.isCommitIDExpired(write.CommitIDTime):
		expiration := pb.NewError(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN,
			backend.ExpiredCommitIDMessagePrefix+"%s, before the deduplication window at %s; if the request is "+
				"new, correct the client's clock",
			time.UnixMicro(write.CommitIDTime).UTC().Format(time.RFC3339), backend.FormatClusterTime(now))
		expiration.IsExpired = true
		return verdict{refusal: expiration}
	}
	return verdict{}
}

func (e *evaluator) findDedupRecord(write queuedWrite) (format.DedupRecord, bool, error) {
	if earlier, ok := e.overlay.dedupRecords[write.DedupKey]; ok {
		return earlier, true, nil
	}
	for _, table := range e.state.getMemtables() {
		if earlier, ok := table.findDedupRecord(write.key, write.DedupKey, write.CommitIDTime); ok {
			return earlier, true, nil
		}
	}
	return e.state.findIndexedDedupRecord(write.Write, write.pages)
}
