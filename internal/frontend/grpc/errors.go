package grpc

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/qcommit/qcommit/internal/api/backend"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// statusCodes has the gRPC status of each error code.
var statusCodes = map[pb.ErrorCode]codes.Code{
	pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT:  codes.InvalidArgument,
	pb.ErrorCode_ERROR_CODE_TOO_LARGE:         codes.OutOfRange,
	pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED:   codes.Unauthenticated,
	pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED: codes.PermissionDenied,
	pb.ErrorCode_ERROR_CODE_NOT_FOUND:         codes.NotFound,
	pb.ErrorCode_ERROR_CODE_VERSION_CONFLICT:  codes.Aborted,
	pb.ErrorCode_ERROR_CODE_COMMIT_ID_REUSED:  codes.AlreadyExists,
	pb.ErrorCode_ERROR_CODE_BUFFER_FULL:       codes.ResourceExhausted,
	pb.ErrorCode_ERROR_CODE_UNAVAILABLE:       codes.Unavailable,
	pb.ErrorCode_ERROR_CODE_STORE_UNAVAILABLE: codes.Unavailable,
	pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN:   codes.DeadlineExceeded,
	pb.ErrorCode_ERROR_CODE_NOT_LEADER:        codes.Unavailable,
	pb.ErrorCode_ERROR_CODE_DATA_LOSS:         codes.DataLoss,
	pb.ErrorCode_ERROR_CODE_WRITER_FENCED:     codes.FailedPrecondition,
	pb.ErrorCode_ERROR_CODE_SESSION_CLOSED:    codes.FailedPrecondition,
	pb.ErrorCode_ERROR_CODE_SEQUENCE_GAP:      codes.FailedPrecondition,
}

// ConvertError returns a status error with the API error in its details, or nil.
func ConvertError(err error) error {
	apiError := backend.ConvertError(err)
	if apiError == nil {
		return nil
	}
	result, detailsError := status.New(statusCodes[apiError.Code], apiError.Error()).WithDetails(apiError)
	if detailsError != nil {
		return status.Error(codes.Unknown, apiError.Error())
	}
	return result.Err()
}
