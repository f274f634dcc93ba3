package session

import (
	"unsafe"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// extensionBlockSize is that of the blocks which the extensions of proposed writes share.
const extensionBlockSize = 4 << 10

// A session must be able to compare every sequence that a client can have in flight.
const _ uint = format.MaxSequenceFingerprintCount - backend.MaxPipelinedSequenceCount

// errNotFinalized is not UNAVAILABLE, which SDKs would retry until their timeout.
var errNotFinalized = backend.NewInvalidArgumentError(
	"this request needs the cluster's format version 5; %s", backend.FinalizationAdvice)

// mayWriteExtensions also accepts the evidence of head, because a new leader can learn of the finalization later
// than its predecessor.
func (e *Evaluator) mayWriteExtensions(head format.Head) bool {
	return head.Extensions != "" || e.state.AreExtensionsEnabled()
}

func (e *Evaluator) checkExtensions(write Request, head format.Head, values *format.ExtensionValues) EvaluationResult {
	if write.Extensions.HasAny() && !e.mayWriteExtensions(head) {
		return EvaluationResult{Refusal: errNotFinalized}
	}
	return CheckWriter(write.Write, head, values)
}

// CheckWriter accepts write unless it is fenced, a duplicate, out of sequence, or an append to a closed session. values
// are those of head. docs/writers.md promises the order of the checks.
func CheckWriter(write *backend.Write, head format.Head, values *format.ExtensionValues) EvaluationResult {
	var err *pb.Error
	switch options := &write.Extensions; {
	case options.WriterEpoch != 0 && options.WriterEpoch != values.WriterEpoch:
		err = newFencedError(write, head, values)
	case options.Sequence != 0 && options.Sequence <= values.Sequence:
		if err = checkRepeatedContent(write, values); err != nil {
			break
		}
		return EvaluationResult{Response: &pb.Response{Id: write.RequestID, Commit: &pb.CommitResponse{
			Version: head.Version, FirstIndex: head.NextIndex, NextIndex: head.NextIndex,
			CommitTime: head.GetCommitTime(), Duplicate: true,
		}}}
	case values.IsClosed && (write.MessageCount > 0 || options.AcquiresWriter):
		err = pb.NewError(pb.ErrorCode_ERROR_CODE_SESSION_CLOSED,
			"session %q is closed, and accepts no messages and no new writer", write.SessionID)
	case options.Sequence > values.Sequence+1:
		err = pb.NewError(pb.ErrorCode_ERROR_CODE_SEQUENCE_GAP, "sequence is %d, but session %q expects %d",
			options.Sequence, write.SessionID, values.Sequence+1)
		err.ExpectedSequence = values.Sequence + 1
	default:
		return EvaluationResult{}
	}
	return EvaluationResult{Response: &pb.Response{Id: write.RequestID, Error: err}}
}

// checkRepeatedContent returns nil if the applied sequence of write is known to have had the content of write.
func checkRepeatedContent(write *backend.Write, values *format.ExtensionValues) *pb.Error {
	options, fingerprints := &write.Extensions, &values.Fingerprints
	isMatch, isFound := fingerprints.CompareFingerprint(values.Sequence-options.Sequence, uint32(write.Fingerprint))
	switch {
	case isMatch:
		return nil
	case fingerprints.GetCount() == 0:
		// A leader of release 0.5.0 has applied the sequence. Its writers must survive the rolling upgrade.
		return nil
	case isFound:
		return pb.NewError(pb.ErrorCode_ERROR_CODE_COMMIT_ID_REUSED,
			"sequence %d was already used for a different request to session %q, which expects %d",
			options.Sequence, write.SessionID, values.Sequence+1)
	case options.OwnsEpoch && fingerprints.GetCount() < format.MaxSequenceFingerprintCount:
		// Only a commit of the owner drops a fingerprint before that count.
		return nil
	}
	err := pb.NewError(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN,
		"sequence %d was already used, and session %q, which expects %d, can no longer compare its content; "+
			"nothing is applied now, and a read shows what is stored",
		options.Sequence, write.SessionID, values.Sequence+1)
	err.IsExpired = true
	return err
}

func newFencedError(write *backend.Write, head format.Head, values *format.ExtensionValues) *pb.Error {
	reason := "has another writer"
	if GetLiveVersion(head) == 0 {
		reason = "does not exist"
	} else if values.WriterEpoch == 0 {
		reason = "has no writer, as after its recreation or a restore"
	}
	return pb.NewError(pb.ErrorCode_ERROR_CODE_WRITER_FENCED, "writer_epoch %d is not current: session %q %s",
		write.Extensions.WriterEpoch, write.SessionID, reason)
}

// ApplyOptions changes values as the commit write does, which CheckWriter has accepted. newEpoch matters only for an
// acquisition.
func ApplyOptions(write *backend.Write, newEpoch uint64, values *format.ExtensionValues) {
	options := &write.Extensions
	switch {
	case options.AcquiresWriter:
		values.SetWriter(newEpoch)
	case options.Sequence != 0:
		maxCount := uint8(format.MaxSequenceFingerprintCount)
		if options.OwnsEpoch {
			// A gateway of release 0.5.0 drops OwnsEpoch from a retry, which then needs its fingerprint.
			maxCount = backend.DefaultWriterInFlightCount
		}
		values.Sequence = options.Sequence
		values.Fingerprints.AddFingerprint(options.Sequence, uint32(write.Fingerprint), maxCount)
	}
	if options.TTLMilliseconds != nil {
		values.TTLMilliseconds = *options.TTLMilliseconds
	}
	values.IsClosed, values.OriginalTime = values.IsClosed || options.Closes, options.OriginalTime
}

// setExtensions stores in r the extensions that its session has after write. head and values precede write. Every
// change of an extension passes here, so that none is written before the cluster is finalized.
func (e *Evaluator) setExtensions(write Request, head format.Head, values *format.ExtensionValues, r *Record) {
	r.Extensions = ""
	if write.IsDelete || !e.mayWriteExtensions(head) {
		return
	}
	ApplyOptions(write.Write, e.getWriterEpoch(write, r.Head.Version), values)
	countMessages(write, head, r, values)
	if GetLiveVersion(head) != 0 && r.Head.RewriteVersion != head.RewriteVersion {
		values.CreationVersion = head.GetCreationBound()
	}
	if sizeLimit := values.GetEncodedSizeLimit(); cap(e.extensionBlock) < sizeLimit {
		e.extensionBlock = make([]byte, 0, max(extensionBlockSize, sizeLimit))
	}
	// The string shares the block, whose used part never changes, so a commit needs no allocation of its own.
	encoded := values.AppendEncoding(e.extensionBlock)
	r.Extensions = format.Extensions(unsafe.String(unsafe.SliceData(encoded), len(encoded)))
	e.extensionBlock = encoded[len(encoded):]
}

// getWriterEpoch returns the epoch that write acquires as the commit with version, or 0. It is derived, so that the
// deduplication record of an acquisition needs no field for it.
func (e *Evaluator) getWriterEpoch(write Request, version uint64) uint64 {
	if !write.Extensions.AcquiresWriter {
		return 0
	}
	return e.state.GetEpochBase() + version
}
