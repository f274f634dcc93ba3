package backend

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/qcommit/qcommit/internal/api/payload"
	"github.com/qcommit/qcommit/internal/keyspace"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// An SDK-generated commit ID is commitIDPrefix, commitIDTimeDigits hexadecimal digits, "-" and a suffix.
const (
	commitIDPrefix     = "qc1-"
	commitIDTimeDigits = 14
)

// PrepareCommit validates request and encodes its messages. The Write's Payload and options may alias
// request; its SessionID does not, so that retaining it retains no network buffer.
func PrepareCommit(request *pb.CommitRequest) (Write, *pb.Error) {
	write := Write{
		Payload:         request.Payload,
		ExpectedVersion: request.ExpectedVersion,
		TruncateFrom:    request.TruncateFrom,
		TrimBefore:      request.TrimBefore,
		Extensions:      GetExtensionOptions(request),
	}
	if err := ValidateExtensionOptions(request); err != nil {
		return Write{}, err
	}
	if err := write.setIdentifiers(request.SessionId, request.CommitId); err != nil {
		return Write{}, err
	}
	summary, err := summarizeContent(request)
	if err != nil {
		return Write{}, err
	}
	if len(request.Payload) == 0 {
		write.Payload = payload.Append(nil, request.Messages)
	}
	if request.Metadata != nil {
		if err := ValidateMetadataSize(request.Metadata); err != nil {
			return Write{}, err
		}
		write.Metadata = new(string(request.Metadata))
	}
	write.MessageCount, write.MessagesSize = uint32(summary.MessageCount), uint32(summary.Size)
	write.setFingerprint(summary.Hash)
	return write, nil
}

// summarizeContent validates the messages or the payload of request.
func summarizeContent(request *pb.CommitRequest) (payload.Summary, *pb.Error) {
	if len(request.Payload) == 0 {
		return payload.Summarize(request.Messages), ValidateMessages(request.Messages)
	}
	if len(request.Messages) > 0 {
		return payload.Summary{}, NewInvalidArgumentError(
			"messages (%d elements) and payload (%d bytes) are mutually exclusive",
			len(request.Messages), len(request.Payload))
	}
	summary, err := payload.Inspect(request.Payload)
	if errors.Is(err, payload.ErrTooLarge) {
		return summary, pb.NewError(pb.ErrorCode_ERROR_CODE_TOO_LARGE, "%v", err)
	} else if err != nil {
		return summary, NewInvalidArgumentError("payload (%d bytes): %v", len(request.Payload), err)
	}
	return summary, nil
}

// PrepareDelete validates request. The Write's SessionID does not alias request.
func PrepareDelete(request *pb.DeleteRequest) (Write, *pb.Error) {
	write := Write{IsDelete: true, ExpectedVersion: request.ExpectedVersion, IgnoresAppends: request.IgnoresAppends}
	write.Extensions.WriterEpoch = request.WriterEpoch
	if err := write.setIdentifiers(request.SessionId, request.CommitId); err != nil {
		return Write{}, err
	}
	write.setFingerprint(0)
	return write, nil
}

// setIdentifiers validates both IDs and sets the fields that derive from them. DedupKey is stored in
// the bucket, so its derivation is part of the storage format.
func (w *Write) setIdentifiers(sessionID, commitID string) *pb.Error {
	if err := ValidateSessionID(sessionID); err != nil {
		return err
	}
	if err := validateIdentifier("commit_id", commitID, MaxCommitIDSize); err != nil {
		return err
	}
	w.SessionID = strings.Clone(sessionID)
	w.SessionHash = keyspace.HashSessionID(sessionID)
	if commitID == "" {
		return nil
	}
	// A session ID contains no NUL, so the concatenation is unambiguous.
	input := append(append(append(make([]byte, 0, 256), sessionID...), 0), commitID...)
	digest := sha256.Sum256(input)
	w.HasCommitID = true
	w.DedupKey = [16]byte(digest[:16])
	w.CommitIDTime = parseCommitIDTime(commitID)
	return nil
}

// setFingerprint combines contentHash with the operation and its options. Fingerprint is stored in the
// bucket, so its derivation is part of the storage format.
func (w *Write) setFingerprint(contentHash uint64) {
	if !w.HasCommitID && w.Extensions.Sequence == 0 {
		return
	}
	input := binary.LittleEndian.AppendUint64(make([]byte, 0, 128), contentHash)
	for _, option := range [...]*uint64{w.ExpectedVersion, w.TruncateFrom, w.TrimBefore} {
		if option == nil {
			input = append(input, 0)
		} else {
			input = binary.LittleEndian.AppendUint64(append(input, 1), *option)
		}
	}
	if w.IsDelete {
		input = append(input, 1)
	}
	if w.Metadata != nil {
		input = binary.LittleEndian.AppendUint64(append(input, 2), xxhash.Sum64String(*w.Metadata))
	}
	// IgnoresAppends is omitted, so that a retry has the same fingerprint on a node that does not know it.
	w.Fingerprint = xxhash.Sum64(w.Extensions.appendFingerprintInput(input))
}

// NewCommitID returns a random commit ID in the SDKs' format.
func NewCommitID(creationTime time.Time) string { return FormatCommitID(creationTime, rand.Text()) }

// FormatCommitID returns a commit ID in the SDKs' format, which is as unique as suffix.
func FormatCommitID(creationTime time.Time, suffix string) string {
	return fmt.Sprintf("%s%0*x-%s", commitIDPrefix, commitIDTimeDigits, creationTime.UnixMicro(), suffix)
}

// parseCommitIDTime returns the creation time in an SDK-generated commit ID, or 0 for any other ID.
func parseCommitIDTime(commitID string) int64 {
	remainder, hasPrefix := strings.CutPrefix(commitID, commitIDPrefix)
	if !hasPrefix || len(remainder) <= commitIDTimeDigits || remainder[commitIDTimeDigits] != '-' {
		return 0
	}
	digits := remainder[:commitIDTimeDigits]
	creationTime, err := strconv.ParseUint(digits, 16, 64)
	if err != nil || strings.ToLower(digits) != digits {
		return 0
	}
	return int64(creationTime)
}
