package server

import (
	"time"

	"github.com/qcommit/qcommit/internal/admission"
	"github.com/qcommit/qcommit/internal/security"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// The latency of a request above maxSampledSize depends on its size more than on the load.
const maxSampledSize = 64 << 10

// errOverloaded is short, because an overloaded node sends it more often than any other response.
var errOverloaded = &pb.Error{
	Code: pb.ErrorCode_ERROR_CODE_UNAVAILABLE, Message: "the node is overloaded", RetryAfterMs: 10,
}

// completeRequests returns count requests of about size bytes each to the concurrency limit of tenant.
func completeRequests(tenant *admission.Tenant, count, size int, startTime time.Time) {
	if size > maxSampledSize {
		tenant.Release(count)
		return
	}
	latency := time.Since(startTime)
	tenant.Complete(startTime.Sub(clockOrigin)+latency, latency, count)
}

// setTenant binds the stream to the token of its first batch.
func (s *stream) setTenant(principal *security.Principal) {
	if s.tenant == nil {
		s.tenant = s.server.tenants.GetTenant(principal.Name)
	}
}

func (s *stream) tryAcquireRequest() bool {
	return s.tenant.TryAcquire(s.outbox.requestCount.Load())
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
		}
	}
	s.server.metrics.overloadRefusals.Add(float64(overloadCount))
	s.outbox.Deliver(&pb.ResponseBatch{Responses: s.refusals})
	s.refusals = nil
}
