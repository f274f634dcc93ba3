package session

import (
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// Request is a write in the form that an Evaluator takes.
type Request struct {
	*backend.Write
	Key Key
	// IsFragmented marks an admitted write whose Payload lists its fragments.
	IsFragmented bool
}

// CommittedState is what an Evaluator uses of its partition. A lookup fails instead of reading the disk.
type CommittedState interface {
	GetHead(sessionID string, key Key) (format.Head, error)
	// GetMemtables returns those that are not spilled, oldest first.
	GetMemtables() []*Memtable
	// IsFirstInMemtable reports whether a record that is proposed now may be its session's first in its memtable.
	IsFirstInMemtable(key Key) bool
	IsUncertainVersion(version uint64) bool
	// FindIndexedDedupRecord and IsIndexedReplay search the spilled memtables and the flushed tree.
	FindIndexedDedupRecord(write *backend.Write) (format.DedupRecord, bool, error)
	IsIndexedReplay(write *backend.Write) (bool, error)
	// IsCommitIDExpired is true if the deduplication record of a commit ID with idTime may have expired.
	IsCommitIDExpired(idTime int64) bool
	GetDedupLoss() *formatpb.DedupLoss
	// MeasureWriteAge returns the time since firstSendTime, and the age up to which a retry is recognized.
	MeasureWriteAge(firstSendTime time.Time) (age, window time.Duration)
	// AreExtensionsEnabled reports whether clusterformat.SessionExtensions is active.
	AreExtensionsEnabled() bool
	GetHistoryVersion() uint64
	// GetEpochBase returns format.GetEpochBase for the cluster.
	GetEpochBase() uint64
	// AdmitWrite charges write to the buffer, or returns why it does not fit.
	AdmitWrite(write Request, head format.Head) *pb.Error
}

// Evaluator decides the result of each write, and neither responds nor proposes. It sees the committed state
// through an overlay of the proposed writes.
type Evaluator struct {
	state   CommittedState
	overlay overlay
	// extensionBlock is empty, and has the capacity for the next extensions.
	extensionBlock []byte
}

// NewEvaluator returns an Evaluator whose first write gets the version after lastVersion.
func NewEvaluator(state CommittedState, lastVersion uint64) *Evaluator {
	return &Evaluator{state: state, overlay: newOverlay(lastVersion)}
}

// AddProposedWrite makes the record that EvaluateWrite has filled visible to later evaluations.
func (e *Evaluator) AddProposedWrite(write Request, r *Record) { e.overlay.addWrite(write, r) }

// RemoveAppliedWrites takes the count oldest proposed writes once the committed state has their records.
func (e *Evaluator) RemoveAppliedWrites(count int) { e.overlay.removeOldestWrites(count) }

// EvaluationResult says why a write changes nothing. The zero value accepts it; otherwise exactly one field is set.
type EvaluationResult struct {
	// Refusal says nothing about session state, so it needs no barrier.
	Refusal *pb.Error
	// Response was derived from session state, so it must wait until that is committed and known to be current.
	Response *pb.Response
	// IndexError is that of a lookup. After a page miss, the write is evaluated again.
	IndexError error
}

func (r EvaluationResult) IsAccepted() bool {
	return r.Refusal == nil && r.Response == nil && r.IndexError == nil
}

func newStateErrorResult(write Request, err *pb.Error) EvaluationResult {
	return EvaluationResult{Response: &pb.Response{Id: write.RequestID, Error: err}}
}

// EvaluateWrite fills r if it accepts write. now bounds the time of its commit ID, and commitTime dates r.
func (e *Evaluator) EvaluateWrite(
	write Request, now, commitTime int64, r *Record,
) EvaluationResult {
	if !e.hasAcceptedPredecessors(write) {
		return EvaluationResult{Refusal: errOutOfOrder}
	}
	if write.HasCommitID {
		if result := e.checkCommitID(write, now); !result.IsAccepted() {
			return result
		}
	}
	head, isProposed := e.overlay.findHead(write.Key)
	if !isProposed {
		var err error
		head, err = e.state.GetHead(write.SessionID, write.Key)
		if err != nil {
			return EvaluationResult{IndexError: err}
		}
	}
	if err := e.checkLostDedupRecord(write, head); err != nil {
		return EvaluationResult{Refusal: err}
	}
	extensions := format.DecodeCurrentExtensions(head, e.state.GetHistoryVersion())
	if result := e.checkExtensions(write, head, &extensions); !result.IsAccepted() {
		return result
	}
	if err := e.checkExpectedCommit(write, head); err != nil {
		return newStateErrorResult(write, err)
	}
	if err := computeResult(write.Write, head, e.overlay.lastVersion+1, commitTime, &r.Result); err != nil {
		return newStateErrorResult(write, err)
	}
	if err := e.checkHiddenMetadata(write, head); err != nil {
		return newStateErrorResult(write, err)
	}
	e.setMetadata(write, head, r)
	e.setExtensions(write, head, &extensions, r)
	if write.IsFragmented {
		r.Flags |= IsFragmented
	} else if err := e.state.AdmitWrite(write, head); err != nil {
		return EvaluationResult{Refusal: err}
	}
	if write.HasCommitID {
		r.Flags |= HasCommitID
		r.DedupKey, r.Fingerprint = write.DedupKey, write.Fingerprint
	}
	if write.CommitIDTime != 0 {
		r.Flags |= HasCommitIDTime
		r.CommitIDTime = write.CommitIDTime
	}
	return EvaluationResult{}
}

// checkCommitID accepts only a new commit ID. A retry gets the response of its first attempt.
func (e *Evaluator) checkCommitID(write Request, now int64) EvaluationResult {
	earlier, isFound, err := e.findDedupRecord(write)
	switch {
	case err != nil:
		return EvaluationResult{IndexError: err}
	case isFound && earlier.Fingerprint == write.Fingerprint:
		return EvaluationResult{Response: e.FillResponse(&ResponseStorage{}, write, earlier)}
	case isFound:
		return newStateErrorResult(write, pb.NewError(pb.ErrorCode_ERROR_CODE_COMMIT_ID_REUSED,
			"commit_id was already used for a different request to session %q", write.SessionID))
	case write.CommitIDTime == 0:
		// The age comes first, because the refusal of a replay says that this call had no effect.
		if err := e.checkWriteAge(write); err != nil {
			return EvaluationResult{Refusal: err}
		}
		return e.checkReplay(write)
	case e.state.IsCommitIDExpired(write.CommitIDTime):
		expiration := pb.NewError(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN,
			backend.ExpiredCommitIDMessagePrefix+"%s, before the deduplication window at %s; if the request is "+
				"new, correct the client's clock",
			time.UnixMicro(write.CommitIDTime).UTC().Format(time.RFC3339), backend.FormatClusterTime(now))
		expiration.IsExpired = true
		return EvaluationResult{Refusal: expiration}
	}
	// This refusal says that no attempt had an effect, so it comes last: the clocks may have jumped back since one.
	return EvaluationResult{Refusal: checkCommitIDTime(write.CommitIDTime, now)}
}

func (e *Evaluator) findDedupRecord(write Request) (format.DedupRecord, bool, error) {
	if earlier, ok := e.overlay.findDedupRecord(write.DedupKey); ok {
		return earlier, true, nil
	}
	for _, table := range e.state.GetMemtables() {
		if earlier, ok := table.findDedupRecord(write.Key, write.DedupKey, write.CommitIDTime); ok {
			return earlier, true, nil
		}
	}
	return e.state.FindIndexedDedupRecord(write.Write)
}
