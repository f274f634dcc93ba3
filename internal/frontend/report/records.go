package report

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/security"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	// Each token gets SlowLogRate records per second in the slow log, and denialLogRate for its denied requests in
	// the audit log. So do all callers without a valid token together.
	SlowLogRate   = 1
	denialLogRate = 10
	// LogBurstSeconds is the time whose records may come at once.
	LogBurstSeconds = 10
)

// Request describes a request that has ended.
type Request struct {
	Operation string
	// SessionID may alias a request buffer.
	SessionID string
	Size      int
	// Removal is the result of GetRemoval.
	Removal string
	Err     *pb.Error
	// Duration includes the waits for execution, for the confirmation of the leader, and for response memory.
	Duration, QueueTime, ConfirmationTime, MemoryTime time.Duration
	// StartTime is on the clock of WriteTimes, which is zero unless this node has replicated the request.
	StartTime  time.Duration
	WriteTimes backend.WriteTimes
}

// RecordRequest records the end of a request in the metrics and the logs. It does not block.
func (r *Reporter) RecordRequest(origin *Origin, report Request) {
	r.metrics.observeRequest(origin, &report)
	switch {
	case isDenial(report.Err):
		if r.auditLog.admitRecord(origin.Token.denialLogLimit) {
			r.auditLog.addRecord(slog.LevelWarn, "denied request", report.getAttributes(origin)...)
		}
	case report.Removal != "" && report.mayHaveSucceeded():
		r.auditLog.addRecord(slog.LevelInfo, report.Removal, report.getAttributes(origin)...)
	}
	message := report.getSlowLogMessage(r.slowThreshold)
	if message == "" || !r.slowLog.admitRecord(origin.Token.slowLogLimit) {
		return
	}
	r.slowLog.addRecord(slog.LevelWarn, message, append(report.getAttributes(origin),
		slog.Int("request_bytes", report.Size),
		slog.Duration("duration", report.Duration),
		slog.Duration("queue", report.QueueTime),
		slog.Duration("confirmation", report.ConfirmationTime),
		slog.Duration("memory", report.MemoryTime),
		slog.Duration("execution", report.Duration-report.QueueTime-report.ConfirmationTime-report.MemoryTime),
		slog.GroupAttrs("stages", report.getStageAttributes()...),
	)...)
}

// getStageAttributes divides the execution of a replicated write. The leader's own sync runs beside the replication.
func (r *Request) getStageAttributes() []slog.Attr {
	times := r.WriteTimes
	if times.Applied == 0 {
		return nil
	}
	// The event loop reads its clock before it takes its submissions.
	proposedTime := max(times.Proposed, times.Submitted)
	attributes := []slog.Attr{
		slog.Duration("validation", times.Submitted-r.StartTime-r.QueueTime),
		slog.Duration("proposal", proposedTime-times.Submitted),
		slog.Duration("replication", times.Committed-proposedTime),
		slog.Duration("apply", times.Applied-times.Committed),
		slog.Duration("completion", r.StartTime+r.Duration-times.Applied),
	}
	if times.Synced != 0 {
		attributes = append(attributes, slog.Duration("own_sync", times.Synced-proposedTime))
	}
	return attributes
}

// GetRemoval returns the audit message of a write that can remove messages, and otherwise "". Both may be nil.
func GetRemoval(commit *pb.CommitRequest, deletion *pb.DeleteRequest) string {
	switch {
	case deletion != nil:
		return "delete"
	case commit != nil && commit.TruncateFrom != nil:
		return "truncation"
	case commit.GetTrimBefore() > 0:
		return "trim"
	}
	return ""
}

func (r *Request) mayHaveSucceeded() bool {
	return r.Err == nil || r.Err.Code == pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN
}

// getSlowLogMessage returns "" for a request that does not belong in the slow log.
func (r *Request) getSlowLogMessage(threshold time.Duration) string {
	switch r.Err.GetCode() {
	case pb.ErrorCode_ERROR_CODE_UNAVAILABLE, pb.ErrorCode_ERROR_CODE_BUFFER_FULL:
		return "refused request"
	case pb.ErrorCode_ERROR_CODE_STORE_UNAVAILABLE, pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN:
		return "failed request"
	}
	if r.Duration >= threshold && !IsLongCall(r.Operation) {
		return "slow request"
	}
	return ""
}

// getAttributes has neither the session ID nor the error's message, which may contain it. A delete erases the ID
// from the cluster, and could not erase it from a log.
func (r *Request) getAttributes(origin *Origin) []slog.Attr {
	attributes := []slog.Attr{
		slog.String("token", origin.Token.Name), slog.String("address", origin.Connection.GetAddress()),
		slog.String("protocol", origin.Protocol), slog.String("operation", r.Operation),
	}
	if r.SessionID != "" {
		hash := fmt.Sprintf("%016x", keyspace.HashSessionID(r.SessionID))
		attributes = append(attributes, slog.String("session_hash", hash))
	}
	if r.Err != nil {
		attributes = append(attributes, slog.String("error", r.Err.Code.Name()))
	}
	return attributes
}

func isDenial(err *pb.Error) bool {
	code := err.GetCode()
	return code == pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED || code == pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED
}

// RecordedError is the error of a unary or HTTP request that RecordRequest has recorded.
type RecordedError struct{ Cause *pb.Error }

func (e RecordedError) Error() string { return e.Cause.Error() }

// Unwrap lets backend.ConvertError find the API error.
func (e RecordedError) Unwrap() error { return e.Cause }

// Call describes a gRPC call, an HTTP request or a framed connection.
type Call struct {
	// Principal is nil unless the caller is authenticated.
	Principal                    *security.Principal
	Address, Protocol, Operation string
}

func (c Call) getAttributes() []slog.Attr {
	var tokenName string
	if c.Principal != nil {
		tokenName = c.Principal.Name
	}
	return []slog.Attr{
		slog.String("token", tokenName), slog.String("address", c.Address),
		slog.String("protocol", c.Protocol), slog.String("operation", c.Operation),
	}
}

// RecordFailure records an error that ends a call or a connection, unless it is nil or a RecordedError.
func (r *Reporter) RecordFailure(call Call, err error) {
	if _, isReported := errors.AsType[RecordedError](err); isReported {
		return
	}
	apiError := backend.ConvertError(err)
	r.metrics.countError(apiError)
	if !isDenial(apiError) {
		return
	}
	limit := r.anonymousDenialLogLimit
	if call.Principal != nil {
		limit = r.metrics.getToken(call.Principal.Name).denialLogLimit
	}
	if r.auditLog.admitRecord(limit) {
		attributes := append(call.getAttributes(), slog.String("error", apiError.Error()))
		r.auditLog.addRecord(slog.LevelWarn, "denied request", attributes...)
	}
}

// RecordAdminCall records an authorized call that can change the cluster, and its result err.
func (r *Reporter) RecordAdminCall(call Call, request proto.Message, err error) {
	attributes := append(call.getAttributes(), slog.String("request", prototext.MarshalOptions{}.Format(request)))
	if err != nil {
		attributes = append(attributes, slog.String("error", status.Convert(err).Message()))
	}
	r.auditLog.addRecord(slog.LevelInfo, "admin call", attributes...)
}

// RecordPrefixDelete records a request that may have deleted sessions. response is nil after err.
func (r *Reporter) RecordPrefixDelete(
	origin *Origin, request *pb.DeletePrefixRequest, response *pb.DeletePrefixResponse, err error,
) {
	report := Request{Operation: OperationDeletePrefix, Err: backend.ConvertError(err)}
	if !request.DryRun && report.mayHaveSucceeded() {
		r.auditLog.addRecord(slog.LevelInfo, "delete prefix", append(report.getAttributes(origin),
			slog.String("prefix_hash", fmt.Sprintf("%016x", keyspace.HashSessionID(request.Prefix))),
			slog.Uint64("deleted_count", response.GetDeletedCount()))...)
	}
}
