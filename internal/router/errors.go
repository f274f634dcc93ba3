package router

import (
	"errors"
	"fmt"
	"slices"

	"github.com/qcommit/qcommit/internal/api/backend"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// ErrClosed is the cause of the error of a call that Close has interrupted.
var ErrClosed = errors.New("client is closed")

// CodeError matches, with errors.Is, every error of a call that has this code.
type CodeError pb.ErrorCode

func (e CodeError) Error() string { return pb.ErrorCode(e).Name() }

// requestError makes errors.Is and errors.As find the details, their code and the cause.
type requestError struct {
	details *pb.Error
	cause   error
}

func (e *requestError) Error() string { return e.details.Error() }

func (e *requestError) Unwrap() []error {
	wrapped := []error{e.details, CodeError(e.details.Code)}
	if e.cause != nil {
		wrapped = append(wrapped, e.cause)
	}
	return wrapped
}

// NewRequestError returns the error of a call that has failed with details.
func NewRequestError(details *pb.Error) error { return &requestError{details: details} }

func newUnavailableError(format string, arguments ...any) *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, format, arguments...)
}

func isAccessError(details *pb.Error) bool {
	return hasCode(details, pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED, pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED)
}

// isLeaderError reports whether details means that the node cannot serve the partition now.
func isLeaderError(details *pb.Error) bool {
	return hasCode(details, pb.ErrorCode_ERROR_CODE_NOT_LEADER, pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
		pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN) && !isOverload(details) && !details.IsExpired && !details.IsFenced
}

// isOverload reports whether a node refused a request, without effect, because it has too much work.
func isOverload(details *pb.Error) bool {
	return hasCode(details, pb.ErrorCode_ERROR_CODE_UNAVAILABLE) && details.RetryAfterMs > 0
}

func isBackpressure(details *pb.Error) bool {
	return hasCode(details, pb.ErrorCode_ERROR_CODE_BUFFER_FULL) || isOverload(details)
}

func hasCode(details *pb.Error, codes ...pb.ErrorCode) bool {
	return slices.Contains(codes, details.GetCode())
}

// newInterruptionError returns the error of a call that ends without a final response.
// lastError, which may be nil, is the reason for the most recent retry.
func (call *call) newInterruptionError(cause error, lastError *pb.Error) error {
	reason := cause.Error()
	if lastError != nil {
		reason = fmt.Sprintf("%v (last error: %v)", cause, lastError)
	}
	details := newUnavailableError("%s", reason)
	if call.isOutcomeUnknown {
		details = backend.NewOutcomeUnknownError(call.request.Commit, call.request.Delete, reason, nil)
	} else if isBackpressure(lastError) {
		details = lastError
	}
	return &requestError{details: details, cause: cause}
}

// newFailedRetryError is for an error that says nothing about an earlier attempt with an unknown outcome.
func (call *call) newFailedRetryError(details *pb.Error) error {
	return NewRequestError(backend.NewOutcomeUnknownError(call.request.Commit, call.request.Delete,
		"a retry failed with "+details.Error(), details))
}

// newExpirationError is for details with IsExpired. The message starts with backend.ExpiredCommitIDMessagePrefix only
// if no attempt of call can have taken effect.
func (call *call) newExpirationError(details *pb.Error) error {
	if call.isOutcomeUnknown && details.Code == pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN {
		details = details.CloneVT()
		details.Message = "an earlier attempt may have taken effect: " + details.Message
	}
	return NewRequestError(details)
}

// isConclusive reports whether details proves that no attempt of the write has taken effect and
// that none still can. A delayed attempt could yet succeed after any other error.
func (call *call) isConclusive(details *pb.Error) bool {
	expectedVersion := max(call.request.Commit.GetExpectedVersion(), call.request.Delete.GetExpectedVersion())
	if details.Code == pb.ErrorCode_ERROR_CODE_VERSION_CONFLICT {
		return expectedVersion > 0 && (details.CurrentVersion > expectedVersion || details.CurrentVersion == 0)
	}
	if hasCode(details, pb.ErrorCode_ERROR_CODE_WRITER_FENCED, pb.ErrorCode_ERROR_CODE_SESSION_CLOSED) {
		return call.isConclusiveForWriter(details)
	}
	// Without IsExpired, the refusal lasts only until the other request leaves the deduplication window.
	return details.Code == pb.ErrorCode_ERROR_CODE_COMMIT_ID_REUSED && details.IsExpired
}
