package fakestore

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"github.com/johannesboyne/gofakes3"
)

const maxHangDuration = 5 * time.Minute

// errSlowDown is missing from gofakes3.
const errSlowDown gofakes3.ErrorCode = "SlowDown"

func splitPath(request *http.Request) (bucket, key string) {
	bucket, key, _ = strings.Cut(strings.TrimPrefix(request.URL.Path, "/"), "/")
	return bucket, key
}

// getOperation returns the name of the request in the S3 API.
func getOperation(request *http.Request) string {
	bucket, key := splitPath(request)
	query := request.URL.Query()
	switch {
	case bucket == "":
		return "ListBuckets"
	case query.Has("uploads") || query.Has("uploadId"):
		return "MultipartUpload"
	case key == "" && query.Has("list-type"):
		return "ListObjectsV2"
	case key == "" && query.Has("delete"):
		return "DeleteObjects"
	case key == "":
		return cmp.Or(bucketOperations[request.Method], "Other")
	case request.Header.Get("X-Amz-Copy-Source") != "":
		return "CopyObject"
	}
	return cmp.Or(objectOperations[request.Method], "Other")
}

var (
	bucketOperations = map[string]string{
		"GET": "ListObjects", "HEAD": "HeadBucket", "PUT": "CreateBucket", "DELETE": "DeleteBucket",
	}
	objectOperations = map[string]string{
		"GET": "GetObject", "HEAD": "HeadObject", "PUT": "PutObject", "DELETE": "DeleteObject",
	}
)

// abortConnection ends the handler and closes the connection without completing the response.
func abortConnection() { panic(http.ErrAbortHandler) }

// sleepFor reports whether duration passed before ctx was canceled.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	if duration > 0 {
		select {
		case <-time.After(duration):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// beginCall counts a call and adds it to s.tasks.
func (s *Server) beginCall(operation string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ctx.Err() != nil {
		abortConnection()
	}
	s.calls[operation]++
	s.tasks.Add(1)
}

// recordFault counts a fault if isInjected, and returns isInjected.
func (s *Server) recordFault(kind string, isInjected bool) bool {
	if isInjected {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.injectedFaults[kind]++
	}
	return isInjected
}

func (s *Server) drawFault(kind string, probability float64) bool {
	return s.recordFault(kind, rand.Float64() < probability)
}

func (s *Server) drawDeleteKeyFailure() bool {
	return s.drawFault("delete_key_failure", s.policy.Load().DeleteKeyFailureRate)
}

func (s *Server) serveWithFaults(writer http.ResponseWriter, request *http.Request) {
	operation := getOperation(request)
	s.beginCall(operation)
	defer s.tasks.Done()
	ctx, current := request.Context(), s.policy.Load()
	if s.recordFault("down", current.Down) || !sleepFor(ctx, current.drawLatency()) {
		abortConnection()
	}
	callLimiter := current.writes
	if request.Method == http.MethodGet || request.Method == http.MethodHead {
		callLimiter = current.reads
	}
	limits := transfer{server: s, ctx: ctx, connection: newBandwidthLimiter(current.ConnectionBytesPerS)}
	request = request.WithContext(ctx) // A copy: net/http inspects the body of the original.
	request.Body = limitedBody{request.Body, limits}
	switch {
	case s.recordFault("slow_down", !callLimiter.Allow()):
		writeError(writer, errSlowDown)
	case s.drawFault("failure", current.FailureRate):
		_, _ = io.Copy(io.Discard, request.Body)
		writeError(writer, gofakes3.ErrInternal)
	case s.drawFault("hang", current.HangRate):
		_, _ = io.Copy(io.Discard, request.Body) // net/http notices a closed connection only after the body.
		sleepFor(ctx, maxHangDuration)
		abortConnection()
	case s.drawFault("lost_response", current.LostResponseRate):
		s.serveOperation(discardedResponse{http.Header{}}, request, operation)
		abortConnection()
	default:
		isTruncated := operation == "GetObject" && s.drawFault("truncated_get", current.TruncatedGetRate)
		s.serveOperation(&limitedResponse{ResponseWriter: writer, transfer: limits, isTruncated: isTruncated}, request,
			operation)
	}
}

func (s *Server) serveOperation(writer http.ResponseWriter, request *http.Request, operation string) {
	var err error
	switch {
	case operation == "PutObject" && isPlainPut(request):
		err = s.putObject(writer, request)
	case operation == "CopyObject":
		err = s.copyObject(writer, request)
	default:
		s.protocol.ServeHTTP(writer, request)
	}
	if err != nil {
		writeError(writer, err)
	}
}

func writeError(writer http.ResponseWriter, err error) {
	code := gofakes3.ErrInternal
	if protocolError, hasCode := errors.AsType[gofakes3.Error](err); hasCode {
		code = protocolError.ErrorCode()
	}
	status := code.Status()
	if code == errSlowDown {
		status = http.StatusServiceUnavailable
	}
	writer.Header().Set("Content-Type", "application/xml")
	writer.WriteHeader(status)
	// The only failure is a closed connection.
	_ = xml.NewEncoder(writer).Encode(gofakes3.ErrorResponse{Code: code, Message: err.Error()})
}
