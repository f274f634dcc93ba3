// Package history records what clients sent and received, and checks such a record against the
// promises of the system. It reads no clock, and its results are deterministic.
//
// A history must hold every write to the sessions that it names, from their creation on. Retries of
// a commit ID must lie within the deduplication window, unless an SDK generated the ID. The checks
// are fastest, and their diagnoses most precise, when every written message is unique.
package history

import (
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// Kind is the name of an operation.
type Kind string

// The kinds of operations. KindExport is a read of the bucket alone.
const (
	KindCommit Kind = "commit"
	KindDelete Kind = "delete"
	KindRead   Kind = "read"
	KindStat   Kind = "stat"
	KindList   Kind = "list"
	KindFlush  Kind = "flush"
	KindExport Kind = "export"
	// KindRecovery can end the writer epoch of each session once, at any time after its call.
	KindRecovery Kind = "recovery"
)

// The values of Operation.Error that the checks interpret. Any other means "no effect".
const (
	errorUnknown  = "outcome_unknown"
	errorNotFound = "not_found"
	errorConflict = "version_conflict"
	errorReused   = "commit_id_reused"
	errorInvalid  = "invalid_argument"
	// errorReplayed is commit_id_reused with is_expired: the same request was applied before.
	errorReplayed = "commit_id_replayed"
	errorFenced   = "writer_fenced"
	errorClosed   = "session_closed"
	errorGap      = "sequence_gap"
	// errorDuplicate is a success with duplicate, which has no effect either.
	errorDuplicate = "duplicate_sequence"
)

// Call says who called an operation and when. Times are nanoseconds on a clock common to all clients.
type Call struct {
	Client     int   `json:"client"`
	CallTime   int64 `json:"call_time"`
	ReturnTime int64 `json:"return_time"`
}

// Operation is one request with its result. Messages and metadata are represented by their XXH64 digests.
type Operation struct {
	Kind Kind `json:"kind"`
	Call
	// SessionID is empty for a list, an export and a flush of all sessions.
	SessionID string  `json:"session_id,omitempty"`
	Request   Request `json:"request,omitzero"`
	// Error is the code's name in the HTTP API, or empty for success.
	Error  string `json:"error,omitempty"`
	Result Result `json:"result,omitzero"`
}

// Request holds the request fields of all kinds.
type Request struct {
	CommitID        string   `json:"commit_id,omitempty"`
	Messages        []uint64 `json:"messages,omitempty"`
	ExpectedVersion *uint64  `json:"expected_version,omitempty"`
	TruncateFrom    *uint64  `json:"truncate_from,omitempty"`
	TrimBefore      *uint64  `json:"trim_before,omitempty"`
	FromIndex       *uint64  `json:"from_index,omitempty"`
	LastCount       *uint64  `json:"last_count,omitempty"`
	Limit           uint64   `json:"limit,omitempty"`
	Prefix          string   `json:"prefix,omitempty"`
	// AfterSessionID is the exclusive lower bound of a list page.
	AfterSessionID string `json:"after_session_id,omitempty"`
	// IsRecent marks the first page of a list in the order by recency.
	IsRecent bool `json:"recent,omitempty"`
	// Metadata is nil if a commit keeps that of its session.
	Metadata *uint64 `json:"metadata,omitempty"`

	// MessageSizes has the size of each of Messages.
	MessageSizes    []int   `json:"message_sizes,omitempty"`
	AcquiresWriter  bool    `json:"acquire_writer,omitempty"`
	WriterEpoch     uint64  `json:"writer_epoch,omitempty"`
	Sequence        uint64  `json:"sequence,omitempty"`
	Closes          bool    `json:"close,omitempty"`
	TTLMilliseconds *uint64 `json:"ttl_ms,omitempty"`
}

// Result holds the response fields of all kinds.
type Result struct {
	// Version is also the current version of a version_conflict.
	Version         uint64   `json:"version,omitempty"`
	FirstIndex      uint64   `json:"first_index,omitempty"`
	NextIndex       uint64   `json:"next_index,omitempty"`
	CommitTime      int64    `json:"commit_time,omitempty"`
	Messages        []uint64 `json:"messages,omitempty"`
	HasMore         bool     `json:"has_more,omitempty"`
	IsDeleted       bool     `json:"deleted,omitempty"`
	IsFlushed       bool     `json:"flushed,omitempty"`
	Metadata        uint64   `json:"metadata,omitempty"`
	IsClosed        bool     `json:"closed,omitempty"`
	TTLMilliseconds uint64   `json:"ttl_ms,omitempty"`
	WriterEpoch     uint64   `json:"writer_epoch,omitempty"`
	// Sequence is also the expected one of a sequence_gap.
	Sequence  uint64  `json:"sequence,omitempty"`
	SizeBytes *uint64 `json:"size_bytes,omitempty"`
	// CommitTimes is empty, or has an element for each message of a read.
	CommitTimes []int64 `json:"commit_times,omitempty"`
	// Sessions is the page of a list.
	Sessions []ListedSession `json:"sessions,omitempty"`
	// Commits is the output of an export, in its order.
	Commits []ExportedCommit `json:"commits,omitempty"`
}

// ListedSession is one row of a list page.
type ListedSession struct {
	SessionID  string `json:"session_id"`
	Version    uint64 `json:"version"`
	UpdateTime int64  `json:"update_time,omitempty"`
	Metadata   uint64 `json:"metadata,omitempty"`
}

// ExportedCommit is the live part of one commit in the bucket.
type ExportedCommit struct {
	SessionID       string   `json:"session_id"`
	Version         uint64   `json:"version"`
	FirstIndex      uint64   `json:"first_index"`
	Messages        []uint64 `json:"messages"`
	Metadata        uint64   `json:"metadata,omitempty"`
	IsClosed        bool     `json:"closed,omitempty"`
	TTLMilliseconds uint64   `json:"ttl_ms,omitempty"`
}

// NewExportedCommit describes a commit of an export.
func NewExportedCommit(sessionID string, commit format.Commit) (ExportedCommit, error) {
	messages, err := commit.DecodeMessages()
	return ExportedCommit{
		SessionID: sessionID, Version: commit.Version, FirstIndex: commit.FirstIndex,
		Messages: DigestMessages(messages), Metadata: DigestMetadata([]byte(commit.Metadata)),
		IsClosed: commit.Extensions.IsClosed(), TTLMilliseconds: commit.Extensions.Decode().TTLMilliseconds,
	}, err
}

// DigestMessages returns the digest of each message.
func DigestMessages(messages [][]byte) []uint64 {
	var digests []uint64
	for _, message := range messages {
		digests = append(digests, xxhash.Sum64(message))
	}
	return digests
}

// DigestMetadata returns 0 for empty metadata.
func DigestMetadata(metadata []byte) uint64 {
	if len(metadata) == 0 {
		return 0
	}
	return xxhash.Sum64(metadata)
}

// newOperation classifies err. An error that wraps no *pb.Error is an unknown outcome.
func newOperation(kind Kind, call Call, sessionID string, request Request, result Result, err error) Operation {
	operation := Operation{Kind: kind, Call: call, SessionID: sessionID, Request: request}
	protocolError, isProtocolError := errors.AsType[*pb.Error](err)
	switch {
	case err == nil || (isProtocolError && protocolError == nil):
		operation.Result = result
	case protocolError.GetIsExpired() && protocolError.Code == pb.ErrorCode_ERROR_CODE_COMMIT_ID_REUSED:
		operation.Error = errorReplayed
	case backend.IsUnfinalizedError(err):
		operation.Error = "not_finalized" // Unlike other invalid arguments, this one does not depend on the session.
	case isProtocolError:
		operation.Error, operation.Result.Version = protocolError.Code.Name(), protocolError.CurrentVersion
		operation.Result.Sequence = protocolError.ExpectedSequence
	default:
		operation.Error = errorUnknown
	}
	return operation
}

func clonePointer(value *uint64) *uint64 {
	if value == nil {
		return nil
	}
	return new(*value)
}

// NewCommit describes a commit whose messages are in request.Messages.
func NewCommit(call Call, request *pb.CommitRequest, response *pb.CommitResponse, err error) Operation {
	var metadata *uint64
	if request.Metadata != nil {
		metadata = new(DigestMetadata(request.Metadata))
	}
	operation := newOperation(KindCommit, call, request.SessionId, Request{
		CommitID: request.CommitId, Messages: DigestMessages(request.Messages), Metadata: metadata,
		ExpectedVersion: clonePointer(request.ExpectedVersion),
		TruncateFrom:    clonePointer(request.TruncateFrom), TrimBefore: clonePointer(request.TrimBefore),
		AcquiresWriter: request.AcquireWriter, WriterEpoch: request.WriterEpoch, Sequence: request.Sequence,
		Closes: request.Close, TTLMilliseconds: clonePointer(request.TtlMs),
	}, Result{
		Version: response.GetVersion(), FirstIndex: response.GetFirstIndex(), NextIndex: response.GetNextIndex(),
		CommitTime: response.GetCommitTime(), WriterEpoch: response.GetWriterEpoch(),
	}, err)
	for _, message := range request.Messages {
		operation.Request.MessageSizes = append(operation.Request.MessageSizes, len(message))
	}
	if operation.Error == "" && response.GetDuplicate() {
		operation.Error = errorDuplicate
	}
	return operation
}

// NewDelete describes a delete.
func NewDelete(call Call, request *pb.DeleteRequest, response *pb.DeleteResponse, err error) Operation {
	return newOperation(KindDelete, call, request.SessionId, Request{
		CommitID: request.CommitId, ExpectedVersion: clonePointer(request.ExpectedVersion),
		WriterEpoch: request.WriterEpoch,
	}, Result{IsDeleted: response.GetDeleted()}, err)
}

// NewRead describes one page of a read.
func NewRead(call Call, request *pb.ReadRequest, response *pb.ReadResponse, err error) Operation {
	return newOperation(KindRead, call, request.SessionId, Request{
		FromIndex: clonePointer(request.FromIndex), LastCount: clonePointer(request.LastCount), Limit: request.Limit,
	}, Result{
		Version: response.GetVersion(), FirstIndex: response.GetFirstIndex(), NextIndex: response.GetNextIndex(),
		Messages: DigestMessages(response.GetMessages()), HasMore: response.GetHasMore(),
		CommitTimes: response.GetCommitTimes(), IsClosed: response.GetClosed(),
	}, err)
}

// NewStat describes a stat.
func NewStat(call Call, sessionID string, response *pb.StatResponse, err error) Operation {
	var sizeBytes *uint64
	if response != nil {
		sizeBytes = clonePointer(response.SizeBytes)
	}
	return newOperation(KindStat, call, sessionID, Request{}, Result{
		Version: response.GetVersion(), FirstIndex: response.GetFirstIndex(), NextIndex: response.GetNextIndex(),
		IsFlushed: response.GetFlushed(), Metadata: DigestMetadata(response.GetMetadata()),
		IsClosed: response.GetClosed(), TTLMilliseconds: response.GetTtlMs(),
		WriterEpoch: response.GetWriterEpoch(), Sequence: response.GetSequence(), SizeBytes: sizeBytes,
	}, err)
}

// NewList describes a page that lists the sessions of all partitions with prefix and after afterSessionID.
func NewList(
	call Call, prefix, afterSessionID string, sessions []*pb.SessionSummary, hasMore bool, err error,
) Operation {
	result := Result{HasMore: hasMore}
	for _, session := range sessions {
		result.Sessions = append(result.Sessions, ListedSession{
			SessionID: session.SessionId, Version: session.Version, UpdateTime: session.UpdateTime,
			Metadata: DigestMetadata(session.Metadata),
		})
	}
	return newOperation(KindList, call, "", Request{Prefix: prefix, AfterSessionID: afterSessionID}, result, err)
}

// NewFlush describes a flush of one session, or of all if sessionID is empty.
func NewFlush(call Call, sessionID string, err error) Operation {
	return newOperation(KindFlush, call, sessionID, Request{}, Result{}, err)
}

// NewExport describes a complete export of the sessions with prefix.
func NewExport(call Call, prefix string, commits []ExportedCommit) Operation {
	return newOperation(KindExport, call, "", Request{Prefix: prefix}, Result{Commits: commits}, nil)
}

// NewRecovery describes a recover that can start a new history, but must lose no commit.
func NewRecovery(call Call) Operation { return Operation{Kind: KindRecovery, Call: call} }

func (o *Operation) isWrite() bool { return o.Kind == KindCommit || o.Kind == KindDelete }

// hasSameContent reports whether two writes differ at most in their commit IDs.
func (o *Operation) hasSameContent(other *Operation) bool {
	isEqual := func(a, b *uint64) bool { return (a == nil) == (b == nil) && (a == nil || *a == *b) }
	a, b := &o.Request, &other.Request
	return o.Kind == other.Kind && slices.Equal(a.Messages, b.Messages) &&
		isEqual(a.ExpectedVersion, b.ExpectedVersion) && isEqual(a.Metadata, b.Metadata) &&
		isEqual(a.TruncateFrom, b.TruncateFrom) && isEqual(a.TrimBefore, b.TrimBefore) &&
		a.AcquiresWriter == b.AcquiresWriter && a.WriterEpoch == b.WriterEpoch && a.Closes == b.Closes &&
		isEqual(a.TTLMilliseconds, b.TTLMilliseconds)
}
