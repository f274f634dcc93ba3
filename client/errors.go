package client

import (
	"errors"
	"fmt"
	"slices"

	"github.com/qcommit/qcommit/internal/api/readcursor"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// Error has the details of a failed request: Code, Message, RetryAfterMs and CurrentVersion.
// Get it with errors.As.
type Error = pb.Error

// The error of a failed request matches exactly one of these with errors.Is. Only ErrOutcomeUnknown
// leaves open whether a change took effect.
var (
	ErrInvalidArgument  error = codeError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT)
	ErrTooLarge         error = codeError(pb.ErrorCode_ERROR_CODE_TOO_LARGE)
	ErrUnauthenticated  error = codeError(pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED)
	ErrPermissionDenied error = codeError(pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED)
	ErrNotFound         error = codeError(pb.ErrorCode_ERROR_CODE_NOT_FOUND)
	ErrVersionConflict  error = codeError(pb.ErrorCode_ERROR_CODE_VERSION_CONFLICT)
	ErrCommitIDReused   error = codeError(pb.ErrorCode_ERROR_CODE_COMMIT_ID_REUSED)
	ErrBufferFull       error = codeError(pb.ErrorCode_ERROR_CODE_BUFFER_FULL)
	ErrUnavailable      error = codeError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE)
	ErrStoreUnavailable error = codeError(pb.ErrorCode_ERROR_CODE_STORE_UNAVAILABLE)
	ErrOutcomeUnknown   error = codeError(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN)
	ErrDataLoss         error = codeError(pb.ErrorCode_ERROR_CODE_DATA_LOSS)
)

// ErrClosed is also matched by the error of a request that Close interrupted, as the context's
// error is by that of a request that timed out or was canceled.
var ErrClosed = errors.New("client is closed")

// ErrHistoryChanged is returned by ReadPages and Watch when the session was deleted or truncated
// between two pages, or when unread messages were trimmed.
var ErrHistoryChanged = readcursor.ErrHistoryChanged

type codeError pb.ErrorCode

func (e codeError) Error() string { return pb.ErrorCode(e).Name() }

// requestError makes errors.Is and errors.As find the details, their code and the cause.
type requestError struct {
	details *Error
	cause   error
}

func (e *requestError) Error() string { return e.details.Error() }

func (e *requestError) Unwrap() []error {
	wrapped := []error{e.details, codeError(e.details.Code)}
	if e.cause != nil {
		wrapped = append(wrapped, e.cause)
	}
	return wrapped
}

func newRequestError(details *Error) error { return &requestError{details: details} }

func newUnavailableError(format string, arguments ...any) *Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, format, arguments...)
}

// explainUnknownOperation rewords the answer of a node before version 0.3.0 to a newer field. details may be nil.
func explainUnknownOperation(details *Error) {
	if details.GetMessage() == "the Request has 0 operations; expected 1" {
		details.Message = "prefix deletes, metadata, commit times and the order by recency " +
			"need version 0.3.0 or later on every node"
	}
}

func isAccessError(details *Error) bool {
	return hasCode(details, pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED, pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED)
}

// isLeaderError reports whether details means that the node cannot serve the partition now.
func isLeaderError(details *Error) bool {
	return hasCode(details, pb.ErrorCode_ERROR_CODE_NOT_LEADER, pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
		pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN) && !isOverload(details) && !details.IsExpired
}

// isOverload reports whether a node refused a request, without effect, because it has too much work.
func isOverload(details *Error) bool {
	return hasCode(details, pb.ErrorCode_ERROR_CODE_UNAVAILABLE) && details.RetryAfterMs > 0
}

func isBackpressure(details *Error) bool {
	return hasCode(details, pb.ErrorCode_ERROR_CODE_BUFFER_FULL) || isOverload(details)
}

func hasCode(details *Error, codes ...pb.ErrorCode) bool {
	return slices.Contains(codes, details.GetCode())
}

// newInterruptionError returns the error of a call that ends without a final response.
// lastError, which may be nil, is the reason for the most recent retry.
func (call *call) newInterruptionError(cause error, lastError *Error) error {
	reason := cause.Error()
	if lastError != nil {
		reason = fmt.Sprintf("%v (last error: %v)", cause, lastError)
	}
	details := newUnavailableError("%s", reason)
	if call.isOutcomeUnknown {
		details = call.newOutcomeUnknownError(reason)
	} else if isBackpressure(lastError) {
		details = lastError
	}
	return &requestError{details: details, cause: cause}
}

func (call *call) newOutcomeUnknownError(reason string) *Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN,
		"the change may have taken effect; retry with commit_id %q: %s", call.getCommitID(), reason)
}

// newFailedRetryError is for an error that says nothing about an earlier attempt with an unknown outcome.
func (call *call) newFailedRetryError(details *Error) error {
	return newRequestError(call.newOutcomeUnknownError("a retry failed with " + details.Error()))
}

// newExpirationError is for details with IsExpired. The message starts with backend.ExpiredCommitIDMessagePrefix only
// if no attempt of call can have taken effect.
func (call *call) newExpirationError(details *Error) error {
	if call.isOutcomeUnknown && details.Code == pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN {
		details = details.CloneVT()
		details.Message = "an earlier attempt may have taken effect: " + details.Message
	}
	return newRequestError(details)
}

// isConclusive reports whether details proves that no attempt of the write has taken effect and
// that none still can. A delayed attempt could yet succeed after any other error.
func (call *call) isConclusive(details *Error) bool {
	expectedVersion := max(call.request.Commit.GetExpectedVersion(), call.request.Delete.GetExpectedVersion())
	if details.Code == pb.ErrorCode_ERROR_CODE_VERSION_CONFLICT {
		return expectedVersion > 0 && (details.CurrentVersion > expectedVersion || details.CurrentVersion == 0)
	}
	// Without IsExpired, the refusal lasts only until the other request leaves the deduplication window.
	return details.Code == pb.ErrorCode_ERROR_CODE_COMMIT_ID_REUSED && details.IsExpired
}
