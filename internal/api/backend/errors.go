package backend

import (
	"context"
	"errors"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// NewInvalidArgumentError returns an INVALID_ARGUMENT error with a formatted message.
func NewInvalidArgumentError(format string, arguments ...any) *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, format, arguments...)
}

// NewTooLargeError returns a TOO_LARGE error for a field that has count units, more than limit.
func NewTooLargeError(field string, count, limit int, unit string) *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_TOO_LARGE, "%s has %d %s; the limit is %d", field, count, unit, limit)
}

// NewMessageCountError returns the error for a commit of count messages, more than MaxMessageCount.
func NewMessageCountError(count int) *pb.Error {
	return NewTooLargeError("messages", count, MaxMessageCount, "elements")
}

// ConvertError returns the API error for err, or nil. Any other error becomes UNAVAILABLE, so a
// submitted write must report its own OUTCOME_UNKNOWN.
func ConvertError(err error) *pb.Error {
	if err == nil {
		return nil
	}
	if apiError, ok := errors.AsType[*pb.Error](err); ok {
		return apiError
	}
	if errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the request did not complete: %v", err)
	}
	return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "%v", err)
}

// FutureCommitIDMessagePrefix starts the refusal of a commit ID that is dated in the future, in every release.
const FutureCommitIDMessagePrefix = "commit_id is dated "

// ExpiredCommitIDMessagePrefix starts a leader's refusal of an expired generated commit ID, in every release.
const ExpiredCommitIDMessagePrefix = "commit_id was created at "
