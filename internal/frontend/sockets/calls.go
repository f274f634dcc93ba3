package sockets

import (
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// subtractReserve returns 7/8 of count.
func subtractReserve(count int) int { return count - count/8 }

// getCallLimitLocked returns the number of connections that s can have besides its event streams.
func (s *Set) getCallLimitLocked() int { return min(s.limit, s.pool.limit-s.streamCount) }

// StartCall charges c to a token until EndCall, or returns the refusal. Calls get 7/8 of the set's connections, so that
// probes always find one. A token gets 7/8 of what the other tokens leave of that.
func (c *Connection) StartCall(tokenName string) *pb.Error {
	s := c.set
	s.pool.mutex.Lock()
	defer s.pool.mutex.Unlock()
	tokenCount := s.callCounts[tokenName]
	if tokenCount >= subtractReserve(subtractReserve(s.getCallLimitLocked())-(s.callCount-tokenCount)) {
		refusal := pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"the node is overloaded: no capacity for more than %d concurrent HTTP calls of the token", tokenCount)
		refusal.RetryAfterMs = uint32(timeouts.OverloadRetryDelay.Milliseconds())
		return refusal
	}
	s.callCount++
	s.callCounts[tokenName]++
	return nil
}

// EndCall follows a successful StartCall.
func (c *Connection) EndCall(tokenName string) {
	s := c.set
	s.pool.mutex.Lock()
	defer s.pool.mutex.Unlock()
	s.callCount--
	s.callCounts[tokenName]--
}

// IsNearlyFull reports whether less than 1/16 of the connections of s are free.
func (s *Set) IsNearlyFull() bool {
	s.pool.mutex.Lock()
	defer s.pool.mutex.Unlock()
	limit := s.getCallLimitLocked()
	return len(s.connections)-s.streamCount > limit-limit/16
}
