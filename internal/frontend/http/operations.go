package http

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/grpcwire"
	"github.com/qcommit/qcommit/internal/frontend"
	"github.com/qcommit/qcommit/internal/frontend/capacity"
	"github.com/qcommit/qcommit/internal/frontend/report"
	"github.com/qcommit/qcommit/internal/frontend/sockets"
	"github.com/qcommit/qcommit/internal/platform/bulk"
	"github.com/qcommit/qcommit/internal/security"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func (s *Server) newOperationHandler(decodeJSON requestDecoder) httpHandler {
	decoders := map[string]requestDecoder{
		jsonContentType: decodeJSON, protobufContentType: newProtobufDecoder(decodeJSON),
	}
	return func(writer http.ResponseWriter, request *http.Request, principal *security.Principal) error {
		// A browser sends these types to another origin only after a preflight.
		mediaType := getMediaType(request)
		decode := decoders[mediaType]
		if decode == nil {
			return backend.NewInvalidArgumentError("Content-Type is %.200q; expected %s or %s",
				request.Header.Get("Content-Type"), jsonContentType, protobufContentType)
		}
		// An ignored dry_run or expected_version would remove data. The query is not quoted: it can have a credential.
		if request.URL.RawQuery != "" {
			return backend.NewInvalidArgumentError("the URL has a query string; %s takes its fields only in the body",
				request.URL.Path)
		}
		call := s.pipeline.StartCall(report.ProtocolHTTP, getConnection(request.Context()), principal)
		defer call.Close()
		response, encoding, err := s.executeOperation(writer, request, decode, call)
		if err != nil {
			return err
		}
		buffer := grpcwire.BufferPool.Get(estimateJSONSize(response))
		defer grpcwire.BufferPool.Put(buffer)
		var body []byte
		bulk.RunIfLarge(len(*buffer), func() { body, err = encodeResponse(*buffer, response, encoding) })
		if err != nil {
			return err
		}
		output := &getConnection(request.Context()).Output
		output.StartTransfer()
		defer output.EndTransfer()
		s.writeBody(writer, http.StatusOK, mediaType, body)
		return nil
	}
}

// encodeResponse requires a buffer of estimateJSONSize bytes.
func encodeResponse(buffer []byte, response backend.Message, encoding messageEncoding) ([]byte, error) {
	if encoding != encodingProtobuf {
		return appendResponse(buffer[:0], response, encoding)
	}
	size, err := response.MarshalToSizedBufferVT(buffer)
	return buffer[len(buffer)-size:], err
}

func (s *Server) executeOperation(
	writer http.ResponseWriter, request *http.Request, decode requestDecoder, call *frontend.Call,
) (backend.Message, messageEncoding, error) {
	timeout, err := parseTimeoutHeader(request)
	if err != nil {
		return nil, "", err
	}
	ctx := request.Context()
	upload := &uploadContext{Context: ctx, body: request.Body, startTime: time.Now(), timeout: timeout}
	body, err := s.readBody(upload, writer, request, call)
	if err != nil {
		return nil, "", err
	}
	if deadline, hasDeadline := upload.Deadline(); hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, deadline)
		defer cancel()
	}
	var operation backend.Message
	var encoding messageEncoding
	bulk.RunIfLarge(len(body), func() { operation, encoding, err = decode(body) })
	if err != nil {
		return nil, "", err
	}
	response, err := call.Execute(ctx, operation)
	return response, encoding, err
}

// parseTimeoutHeader returns 0 unless the caller has stated its timeout.
func parseTimeoutHeader(request *http.Request) (time.Duration, error) {
	const name = "Qcommit-Timeout-Ms"
	value := request.Header.Get(name)
	if value == "" {
		return 0, nil
	}
	timeoutMs, err := strconv.ParseUint(value, 10, 32)
	if err != nil || timeoutMs == 0 {
		return 0, backend.NewInvalidArgumentError("%s is %.200q; expected a positive 32-bit integer", name, value)
	}
	return time.Duration(timeoutMs) * time.Millisecond, nil
}

// readBody returns the body in the request buffer of call, which it acquires once the first HeadSize bytes have
// arrived. After an error, call holds no buffer.
func (s *Server) readBody(
	upload *uploadContext, writer http.ResponseWriter, request *http.Request, call *frontend.Call,
) ([]byte, error) {
	if request.ContentLength > backend.MaxRequestSize {
		return nil, backend.NewTooLargeError("the request body", int(request.ContentLength),
			backend.MaxRequestSize, "bytes")
	}
	if coding := request.Header.Get("Content-Encoding"); coding != "" && coding != "identity" {
		return nil, backend.NewInvalidArgumentError("Content-Encoding is %.200q; expected identity", coding)
	}
	headLimit := sockets.HeadSize
	if request.ContentLength < 0 {
		// Beyond its head, a body of unknown length reserves backend.MaxRequestSize.
		headLimit = capacity.SmallSizeLimit
	}
	head, err := io.ReadAll(io.LimitReader(upload, int64(headLimit)))
	if err != nil {
		return nil, newBodyError(len(head), err)
	}
	maxSize := len(head)
	if len(head) == headLimit {
		maxSize = int(request.ContentLength)
		if maxSize < 0 {
			maxSize = backend.MaxRequestSize
		}
	}
	call.Body, err = getConnection(upload).ReceiveBody(upload, &call.Caller, sockets.Body{
		Head: head, Rest: &bodyReader{source: upload, size: len(head)}, Size: maxSize, BufferedSize: len(head),
		SetReadDeadline: http.NewResponseController(writer).SetReadDeadline,
	})
	if err != nil {
		return nil, err
	}
	return *call.Body.Data, nil
}

// uploadContext reads a request's body, and has a deadline that excludes the time of those reads. The deadline bounds
// the waits for memory, and does not close Done.
type uploadContext struct {
	context.Context
	body      io.Reader
	startTime time.Time
	// timeout is 0 for none.
	timeout      time.Duration
	readDuration atomic.Int64
}

// Deadline implements context.Context.
func (c *uploadContext) Deadline() (time.Time, bool) {
	return c.startTime.Add(c.timeout + time.Duration(c.readDuration.Load())), c.timeout > 0
}

// Read implements io.Reader.
func (c *uploadContext) Read(buffer []byte) (int, error) {
	startTime := time.Now()
	count, err := c.body.Read(buffer)
	c.readDuration.Add(int64(time.Since(startTime)))
	return count, err
}

// bodyReader converts the errors of source, and fails if that continues after backend.MaxRequestSize bytes.
type bodyReader struct {
	source io.Reader
	size   int
}

// Read implements io.Reader.
func (r *bodyReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	r.size += count
	if err == nil && r.size == backend.MaxRequestSize {
		var excess int64
		if excess, err = io.CopyN(io.Discard, r.source, maxDiscardedSize); excess > 0 {
			return 0, backend.NewTooLargeError("the request body", r.size+int(excess), backend.MaxRequestSize, "bytes")
		}
	}
	if err != nil && !errors.Is(err, io.EOF) {
		err = newBodyError(r.size, err)
	}
	return count, err
}

func newBodyError(size int, err error) error {
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the request body has stalled after %d bytes", size)
	}
	return backend.NewInvalidArgumentError("the request body is incomplete after %d bytes: %v", size, err)
}
