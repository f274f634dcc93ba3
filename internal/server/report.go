package server

import (
	"errors"
	"time"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// requestReport describes a request that has ended.
type requestReport struct {
	operation string
	// sessionID may alias a request buffer.
	sessionID string
	size      int
	isDelete  bool
	err       *pb.Error
	// duration includes the waits for execution, for the confirmation of the leader, and for response memory.
	duration, queueTime, confirmationTime, memoryTime time.Duration
}

// reportRequest records the end of a request. It does not block.
func (s *Server) reportRequest(c *caller, report requestReport) {
	s.metrics.observeRequest(c, &report)
}

// reportedError is the error of a unary or HTTP request that reportRequest has recorded.
type reportedError struct{ error }

// Unwrap lets convertError find the API error.
func (e reportedError) Unwrap() error { return e.error }

// reportFailure records an error that ends a call or a connection, unless it is nil or a reportedError.
func (s *Server) reportFailure(err error) {
	if _, isReported := errors.AsType[reportedError](err); !isReported {
		s.metrics.countError(convertError(err))
	}
}
