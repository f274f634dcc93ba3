package backend

import (
	"context"
	"errors"
	"fmt"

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

// NewOutcomeUnknownError is for commit or, if that is nil, deletion. retryError is nil, or the result of a retry that
// says nothing about the attempt before it.
func NewOutcomeUnknownError(
	commit *pb.CommitRequest, deletion *pb.DeleteRequest, reason string, retryError *pb.Error,
) *pb.Error {
	remedy := fmt.Sprintf("retry with commit_id %q", commit.GetCommitId()+deletion.GetCommitId())
	isFenced := commit.GetSequence() != 0 &&
		(retryError.GetCode() == pb.ErrorCode_ERROR_CODE_WRITER_FENCED || retryError.GetIsFenced())
	if isFenced {
		remedy = "its writer is fenced, so only a read can tell"
	} else if commit.GetSequence() != 0 {
		remedy = fmt.Sprintf("retry with sequence %d", commit.Sequence)
	}
	err := pb.NewError(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN,
		"the change may have taken effect; %s: %s", remedy, reason)
	err.IsFenced = isFenced
	return err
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
