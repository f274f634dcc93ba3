package server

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
	// slowRequestDuration is above the time of a read from the object store.
	slowRequestDuration = 250 * time.Millisecond
	// Each token gets slowLogRate records per second in the slow log, and denialLogRate for its denied requests in
	// the audit log. So do all callers without a valid token together.
	slowLogRate   = 1
	denialLogRate = 10
	// logBurstSeconds is the time whose records may come at once.
	logBurstSeconds = 10
)

// requestReport describes a request that has ended.
type requestReport struct {
	operation string
	// sessionID may alias a request buffer.
	sessionID string
	size      int
	// removal is the result of getRemoval.
	removal string
	err     *pb.Error
	// duration includes the waits for execution, for the confirmation of the leader, and for response memory.
	duration, queueTime, confirmationTime, memoryTime time.Duration
}

// reportRequest records the end of a request in the metrics and the logs. It does not block.
func (s *Server) reportRequest(c *caller, report requestReport) {
	s.metrics.observeRequest(c, &report)
	switch {
	case isDenial(report.err):
		if s.auditLog.admitRecord(c.token.denialLogLimit) {
			s.auditLog.addRecord(slog.LevelWarn, "denied request", report.getAttributes(c)...)
		}
	case report.removal != "" && report.mayHaveSucceeded():
		s.auditLog.addRecord(slog.LevelInfo, report.removal, report.getAttributes(c)...)
	}
	message := report.getSlowLogMessage()
	if message == "" || !s.slowLog.admitRecord(c.token.slowLogLimit) {
		return
	}
	s.slowLog.addRecord(slog.LevelWarn, message, append(report.getAttributes(c),
		slog.Int("request_bytes", report.size),
		slog.Duration("duration", report.duration),
		slog.Duration("queue", report.queueTime),
		slog.Duration("confirmation", report.confirmationTime),
		slog.Duration("memory", report.memoryTime),
		slog.Duration("execution", report.duration-report.queueTime-report.confirmationTime-report.memoryTime),
	)...)
}

// getRemoval returns the audit message of a write that can remove messages, and otherwise "". Both may be nil.
func getRemoval(commit *pb.CommitRequest, deletion *pb.DeleteRequest) string {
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

func (r *requestReport) mayHaveSucceeded() bool {
	return r.err == nil || r.err.Code == pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN
}

// getSlowLogMessage returns "" for a request that does not belong in the slow log.
func (r *requestReport) getSlowLogMessage() string {
	switch r.err.GetCode() {
	case pb.ErrorCode_ERROR_CODE_UNAVAILABLE, pb.ErrorCode_ERROR_CODE_BUFFER_FULL:
		return "refused request"
	case pb.ErrorCode_ERROR_CODE_STORE_UNAVAILABLE, pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN:
		return "failed request"
	}
	if r.duration >= slowRequestDuration && !isLongCall(r.operation) {
		return "slow request"
	}
	return ""
}

// getAttributes has neither the session ID nor the error's message, which may contain it. A delete erases the ID
// from the cluster, and could not erase it from a log.
func (r *requestReport) getAttributes(c *caller) []slog.Attr {
	attributes := []slog.Attr{
		slog.String("token", c.token.name), slog.String("address", c.tracked.RemoteAddr().String()),
		slog.String("protocol", c.protocol), slog.String("operation", r.operation),
	}
	if r.sessionID != "" {
		hash := fmt.Sprintf("%016x", keyspace.HashSessionID(r.sessionID))
		attributes = append(attributes, slog.String("session_hash", hash))
	}
	if r.err != nil {
		attributes = append(attributes, slog.String("error", r.err.Code.Name()))
	}
	return attributes
}

func isDenial(err *pb.Error) bool {
	code := err.GetCode()
	return code == pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED || code == pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED
}

// reportedError is the error of a unary or HTTP request that reportRequest has recorded.
type reportedError struct{ error }

// Unwrap lets backend.ConvertError find the API error.
func (e reportedError) Unwrap() error { return e.error }

// callReport describes a gRPC call, an HTTP request or a framed connection.
type callReport struct {
	// principal is nil unless the caller is authenticated.
	principal                    *security.Principal
	address, protocol, operation string
}

func (c callReport) getAttributes() []slog.Attr {
	var tokenName string
	if c.principal != nil {
		tokenName = c.principal.Name
	}
	return []slog.Attr{
		slog.String("token", tokenName), slog.String("address", c.address),
		slog.String("protocol", c.protocol), slog.String("operation", c.operation),
	}
}

// reportFailure records an error that ends a call or a connection, unless it is nil or a reportedError.
func (s *Server) reportFailure(call callReport, err error) {
	if _, isReported := errors.AsType[reportedError](err); isReported {
		return
	}
	apiError := backend.ConvertError(err)
	s.metrics.countError(apiError)
	if !isDenial(apiError) {
		return
	}
	limit := s.anonymousDenialLogLimit
	if call.principal != nil {
		limit = s.metrics.getToken(call.principal.Name).denialLogLimit
	}
	if s.auditLog.admitRecord(limit) {
		attributes := append(call.getAttributes(), slog.String("error", apiError.Error()))
		s.auditLog.addRecord(slog.LevelWarn, "denied request", attributes...)
	}
}

// reportAdminCall records an authorized call that can change the cluster, and its result err.
func (s *Server) reportAdminCall(call callReport, request proto.Message, err error) {
	attributes := append(call.getAttributes(), slog.String("request", prototext.MarshalOptions{}.Format(request)))
	if err != nil {
		attributes = append(attributes, slog.String("error", status.Convert(err).Message()))
	}
	s.auditLog.addRecord(slog.LevelInfo, "admin call", attributes...)
}
