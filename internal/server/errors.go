package server

import (
	"context"
	"errors"
	"net/http"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

var (
	errDraining      = pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the node is shutting down")
	errUninitialized = pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
		"the node has no partition map: it is starting, or the cluster is not initialized (see qcommit init)")
)

// errorStatuses maps each error code to its status in both protocols.
var errorStatuses = map[pb.ErrorCode]struct {
	http int
	grpc codes.Code
}{
	pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT:  {http.StatusBadRequest, codes.InvalidArgument},
	pb.ErrorCode_ERROR_CODE_TOO_LARGE:         {http.StatusRequestEntityTooLarge, codes.OutOfRange},
	pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED:   {http.StatusUnauthorized, codes.Unauthenticated},
	pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED: {http.StatusForbidden, codes.PermissionDenied},
	pb.ErrorCode_ERROR_CODE_NOT_FOUND:         {http.StatusNotFound, codes.NotFound},
	pb.ErrorCode_ERROR_CODE_VERSION_CONFLICT:  {http.StatusConflict, codes.Aborted},
	pb.ErrorCode_ERROR_CODE_COMMIT_ID_REUSED:  {http.StatusConflict, codes.AlreadyExists},
	pb.ErrorCode_ERROR_CODE_BUFFER_FULL:       {http.StatusTooManyRequests, codes.ResourceExhausted},
	pb.ErrorCode_ERROR_CODE_UNAVAILABLE:       {http.StatusServiceUnavailable, codes.Unavailable},
	pb.ErrorCode_ERROR_CODE_STORE_UNAVAILABLE: {http.StatusServiceUnavailable, codes.Unavailable},
	pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN:   {http.StatusGatewayTimeout, codes.DeadlineExceeded},
	pb.ErrorCode_ERROR_CODE_NOT_LEADER:        {http.StatusServiceUnavailable, codes.Unavailable},
	pb.ErrorCode_ERROR_CODE_DATA_LOSS:         {http.StatusInternalServerError, codes.DataLoss},
}

// convertError returns the API error for err, or nil. Any other error becomes UNAVAILABLE, so a
// submitted write must report its own OUTCOME_UNKNOWN.
func convertError(err error) *pb.Error {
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

// convertToGRPCError returns a status error with the API error in its details, or nil.
func convertToGRPCError(err error) error {
	apiError := convertError(err)
	if apiError == nil {
		return nil
	}
	result, detailsError := status.New(errorStatuses[apiError.Code].grpc, apiError.Error()).WithDetails(apiError)
	if detailsError != nil {
		return status.Error(codes.Unknown, apiError.Error())
	}
	return result.Err()
}
