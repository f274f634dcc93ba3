package client

import (
	"github.com/qcommit/qcommit/internal/api/readcursor"
	"github.com/qcommit/qcommit/internal/router"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// Error has the details of a failed request: Code, Message, RetryAfterMs, CurrentVersion and IsFenced.
// Get it with errors.As.
type Error = pb.Error

// The error of a failed request matches exactly one of these with errors.Is. Only ErrOutcomeUnknown
// leaves open whether a change took effect.
var (
	ErrInvalidArgument  error = router.CodeError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT)
	ErrTooLarge         error = router.CodeError(pb.ErrorCode_ERROR_CODE_TOO_LARGE)
	ErrUnauthenticated  error = router.CodeError(pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED)
	ErrPermissionDenied error = router.CodeError(pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED)
	ErrNotFound         error = router.CodeError(pb.ErrorCode_ERROR_CODE_NOT_FOUND)
	ErrVersionConflict  error = router.CodeError(pb.ErrorCode_ERROR_CODE_VERSION_CONFLICT)
	ErrCommitIDReused   error = router.CodeError(pb.ErrorCode_ERROR_CODE_COMMIT_ID_REUSED)
	ErrBufferFull       error = router.CodeError(pb.ErrorCode_ERROR_CODE_BUFFER_FULL)
	ErrUnavailable      error = router.CodeError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE)
	ErrStoreUnavailable error = router.CodeError(pb.ErrorCode_ERROR_CODE_STORE_UNAVAILABLE)
	ErrOutcomeUnknown   error = router.CodeError(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN)
	ErrDataLoss         error = router.CodeError(pb.ErrorCode_ERROR_CODE_DATA_LOSS)
	ErrWriterFenced     error = router.CodeError(pb.ErrorCode_ERROR_CODE_WRITER_FENCED)
	ErrSessionClosed    error = router.CodeError(pb.ErrorCode_ERROR_CODE_SESSION_CLOSED)
	ErrSequenceGap      error = router.CodeError(pb.ErrorCode_ERROR_CODE_SEQUENCE_GAP)
)

// ErrClosed is also matched by the error of a request that Close interrupted, as the context's
// error is by that of a request that timed out or was canceled.
var ErrClosed = router.ErrClosed

// ErrHistoryChanged is returned by ReadPages and Watch when the session was deleted or truncated
// between two pages, or when unread messages were trimmed.
var ErrHistoryChanged = readcursor.ErrHistoryChanged
