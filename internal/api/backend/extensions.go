package backend

import (
	"encoding/binary"
	"strings"
	"time"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// MaxTTL is 10 years.
const MaxTTL = 3653 * 24 * time.Hour

// MaxPipelinedSequenceCount bounds the incomplete sequences of a caller without OwnsEpoch. A session can compare the
// content of that many, so each can still be retried.
const MaxPipelinedSequenceCount = 8

// DefaultWriterInFlightCount is the default bound on the incomplete sequences of a writer object.
const DefaultWriterInFlightCount = 4

// FinalizationAdvice ends the refusal of ExtensionOptions by a cluster that is not finalized.
const FinalizationAdvice = "upgrade every node, and run qcommit upgrade finalize"

// IsUnfinalizedError reports whether err is that refusal.
func IsUnfinalizedError(err error) bool {
	return err != nil && strings.HasSuffix(ConvertError(err).GetMessage(), FinalizationAdvice)
}

// ExtensionOptions are the fields of a write that release 0.4.0 would ignore. Most read or change the session's
// format.Extensions.
type ExtensionOptions struct {
	// ExpectedCommitID is empty if the request does not have it.
	ExpectedCommitID string
	// Each is 0 if the request does not have it.
	WriterEpoch, Sequence uint64
	OriginalTime          int64
	// TTLMilliseconds is nil to keep the session's TTL, and 0 to remove it.
	TTLMilliseconds                   *uint64
	AcquiresWriter, Closes, OwnsEpoch bool
}

// GetExtensionOptions accepts nil. The result aliases request.
func GetExtensionOptions(request *pb.CommitRequest) ExtensionOptions {
	if request == nil {
		return ExtensionOptions{}
	}
	return ExtensionOptions{
		WriterEpoch: request.WriterEpoch, Sequence: request.Sequence, OriginalTime: request.OriginalTime,
		TTLMilliseconds: request.TtlMs, AcquiresWriter: request.AcquireWriter, Closes: request.Close,
		ExpectedCommitID: request.ExpectedCommitId, OwnsEpoch: request.OwnsEpoch,
	}
}

// HasAny reports whether the write needs clusterformat.SessionExtensions.
func (o ExtensionOptions) HasAny() bool { return o != ExtensionOptions{} }

// ValidateExtensionOptions checks their ranges and their combination.
func ValidateExtensionOptions(request *pb.CommitRequest) *pb.Error {
	if err := validateIdentifier("expected_commit_id", request.ExpectedCommitId, MaxCommitIDSize); err != nil {
		return err
	}
	switch {
	case request.GetTtlMs() > uint64(MaxTTL.Milliseconds()):
		return NewInvalidArgumentError("ttl_ms is %d; the limit is %d (10 years)",
			*request.TtlMs, MaxTTL.Milliseconds())
	case request.OriginalTime < 0:
		return NewInvalidArgumentError("original_time is %d microseconds; expected a time after 1970",
			request.OriginalTime)
	case request.Sequence == 0 && request.OwnsEpoch:
		return NewInvalidArgumentError("owns_epoch is set, but sequence is missing")
	case request.Sequence == 0:
	case request.AcquireWriter:
		return NewInvalidArgumentError("sequence (%d) and acquire_writer are mutually exclusive", request.Sequence)
	case request.WriterEpoch == 0:
		return NewInvalidArgumentError("sequence is %d, but writer_epoch is missing; a sequence requires both",
			request.Sequence)
	case request.CommitId != "":
		return NewInvalidArgumentError("sequence (%d) and commit_id (%.100q) are mutually exclusive",
			request.Sequence, request.CommitId)
	}
	return nil
}

// appendFingerprintInput appends nothing without options, so that other fingerprints are those of earlier releases.
func (o ExtensionOptions) appendFingerprintInput(input []byte) []byte {
	if !o.HasAny() {
		return input
	}
	input = binary.AppendUvarint(binary.AppendUvarint(append(input, 3), o.WriterEpoch), uint64(o.OriginalTime))
	if o.TTLMilliseconds != nil {
		input = binary.AppendUvarint(append(input, 1), *o.TTLMilliseconds)
	}
	if o.AcquiresWriter {
		input = append(input, 2)
	}
	if o.Closes {
		input = append(input, 3)
	}
	if o.ExpectedCommitID != "" {
		input = append(append(input, 4), o.ExpectedCommitID...)
	}
	return input
}

// MoveToVersionedField moves a write with ExtensionOptions to the field of request that release 0.4.0 refuses.
func MoveToVersionedField(request *pb.Request) {
	if GetExtensionOptions(request.Commit).HasAny() {
		request.CommitV3, request.Commit = request.Commit, nil
	} else if request.Delete.GetWriterEpoch() != 0 {
		request.DeleteV2, request.Delete = request.Delete, nil
	}
}

// MoveFromVersionedField undoes MoveToVersionedField.
func MoveFromVersionedField(request *pb.Request) {
	if request.CommitV3 != nil {
		request.Commit, request.CommitV3 = request.CommitV3, nil
	} else if request.DeleteV2 != nil {
		request.Delete, request.DeleteV2 = request.DeleteV2, nil
	}
}
