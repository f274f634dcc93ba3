package server

import (
	"context"
	"time"

	"github.com/qcommit/qcommit/internal/admission"
	"github.com/qcommit/qcommit/internal/security"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// The latency of a request above maxSampledSize depends on its size more than on the load.
const maxSampledSize = 64 << 10

// concurrencyPollInterval is how often the first waiting unary request of a token checks its limit.
const concurrencyPollInterval = 500 * time.Microsecond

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

// waitForConcurrency admits a unary or HTTP request. Its caller has no SDK that absorbs a brief overload,
// so it waits in arrival order, for up to half of the request timeout.
func (s *Server) waitForConcurrency(ctx context.Context, tenant *admission.Tenant) bool {
	value, hasQueue := s.unaryQueues.Load(tenant)
	if !hasQueue {
		value, _ = s.unaryQueues.LoadOrStore(tenant, make(chan struct{}, 1))
	}
	queue := value.(chan struct{})
	if len(queue) == 0 && tenant.TryAcquire(1) {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, s.options.RequestTimeout/2)
	defer cancel()
	select {
	case queue <- struct{}{}:
		defer func() { <-queue }()
	case <-ctx.Done():
	}
	for ; ctx.Err() == nil; time.Sleep(concurrencyPollInterval) {
		if tenant.TryAcquire(1) {
			return true
		}
	}
	return false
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

func (s *stream) tryAcquireWrite() bool {
	if s.delaysWrites {
		s.tenant.AcquireBeyondLimit()
		return true
	}
	return s.tryAcquireRequest()
}

// waitForConcurrencyLimit blocks the receiver of a stream with delaysWrites while its token is at the limit.
func (s *stream) waitForConcurrencyLimit() {
	for s.ctx.Err() == nil {
		if s.tryAcquireRequest() {
			s.tenant.Release(1)
			return
		}
		time.Sleep(concurrencyPollInterval)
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
