package http

import (
	"cmp"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/qcommit/qcommit/internal/frontend"
	"github.com/qcommit/qcommit/internal/frontend/capacity"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// httpStatuses has the HTTP status of each error code.
var httpStatuses = map[pb.ErrorCode]int{
	pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT:  http.StatusBadRequest,
	pb.ErrorCode_ERROR_CODE_TOO_LARGE:         http.StatusRequestEntityTooLarge,
	pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED:   http.StatusUnauthorized,
	pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED: http.StatusForbidden,
	pb.ErrorCode_ERROR_CODE_NOT_FOUND:         http.StatusNotFound,
	pb.ErrorCode_ERROR_CODE_VERSION_CONFLICT:  http.StatusConflict,
	pb.ErrorCode_ERROR_CODE_COMMIT_ID_REUSED:  http.StatusConflict,
	pb.ErrorCode_ERROR_CODE_BUFFER_FULL:       http.StatusTooManyRequests,
	pb.ErrorCode_ERROR_CODE_UNAVAILABLE:       http.StatusServiceUnavailable,
	pb.ErrorCode_ERROR_CODE_STORE_UNAVAILABLE: http.StatusServiceUnavailable,
	pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN:   http.StatusGatewayTimeout,
	pb.ErrorCode_ERROR_CODE_NOT_LEADER:        http.StatusServiceUnavailable,
	pb.ErrorCode_ERROR_CODE_DATA_LOSS:         http.StatusInternalServerError,
	pb.ErrorCode_ERROR_CODE_WRITER_FENCED:     http.StatusConflict,
	pb.ErrorCode_ERROR_CODE_SESSION_CLOSED:    http.StatusConflict,
	pb.ErrorCode_ERROR_CODE_SEQUENCE_GAP:      http.StatusConflict,
}

// writeError uses the status of the error's code if httpStatus is 0.
func (s *Server) writeError(writer http.ResponseWriter, request *http.Request, err *pb.Error, httpStatus int) {
	if err.RetryAfterMs > 0 || err.Code == pb.ErrorCode_ERROR_CODE_BUFFER_FULL {
		writer.Header().Set("Retry-After", strconv.Itoa(max(1, (int(err.RetryAfterMs)+999)/1000)))
	}
	if err.Code == pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED {
		writer.Header().Set("WWW-Authenticate", getChallenge(request))
	}
	// Many clients read the response only after they have sent the whole body, and would see a reset
	// connection instead of the error.
	controller := http.NewResponseController(writer)
	isLarge := (request.ContentLength < 0 || request.ContentLength > int64(capacity.SmallSizeLimit)) &&
		controller.EnableFullDuplex() == nil
	if isLarge {
		writer.Header().Set("Connection", "close")
	}
	httpStatus = cmp.Or(httpStatus, httpStatuses[err.Code], http.StatusInternalServerError)
	if getMediaType(request) == protobufContentType {
		s.writeBody(writer, httpStatus, protobufContentType, encodeProtobufError(err))
	} else {
		s.writeBody(writer, httpStatus, jsonContentType, encodeError(err))
	}
	if isLarge && controller.Flush() == nil {
		_, _ = io.CopyN(io.Discard, request.Body, maxDiscardedSize)
	}
}

func (s *Server) writeBody(writer http.ResponseWriter, httpStatus int, contentType string, body []byte) {
	writer.Header().Set("Content-Type", contentType)
	writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
	writer.WriteHeader(httpStatus)
	_ = s.writeChunks(writer, body) // After a failed write, net/http closes the connection.
}

// writeChunks fails if the client does not read TransferChunkSize bytes within the stall timeout.
func (s *Server) writeChunks(writer http.ResponseWriter, body []byte) error {
	controller := http.NewResponseController(writer)
	for chunk := range slices.Chunk(body, frontend.TransferChunkSize) {
		_ = controller.SetWriteDeadline(time.Now().Add(s.pipeline.Options.StallTimeout))
		if _, err := writer.Write(chunk); err != nil {
			return err
		}
	}
	return nil
}
