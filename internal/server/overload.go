package server

import (
	"github.com/qcommit/qcommit/internal/security"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// errOverloaded is short, because an overloaded node sends it more often than any other response.
var errOverloaded = &pb.Error{
	Code: pb.ErrorCode_ERROR_CODE_UNAVAILABLE, Message: "the node is overloaded", RetryAfterMs: 10,
}

// setTenant binds the stream to the token of its first batch.
func (s *stream) setTenant(principal *security.Principal) {
	if s.tenant == "" {
		s.tenant = principal.Name
	}
}

// deliverRefusals answers the refused requests of a batch together.
func (s *stream) deliverRefusals() {
	if len(s.refusals) == 0 {
		return
	}
	overloadCount := 0
	for _, response := range s.refusals {
		s.server.metrics.countError(response.Error)
		if response.Error == errOverloaded { //nolint:errorlint // It is never wrapped.
			overloadCount++
			response.Error = s.server.gateway.getLayout().overloadError
		}
	}
	s.server.metrics.overloadRefusals.Add(float64(overloadCount))
	s.outbox.Deliver(&pb.ResponseBatch{Responses: s.refusals})
	s.refusals = nil
}
