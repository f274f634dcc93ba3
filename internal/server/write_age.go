package server

import (
	"time"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	// clockDriftDivisor gives the share of a connection's age by which two monotonic clocks may differ. Crystals
	// differ by less than a tenth of that.
	clockDriftDivisor = 1000
	// maxAgeMilliseconds keeps the sum of two ages within a time.Duration.
	maxAgeMilliseconds = 1 << 41
)

// getTransitTime returns how long ago the client sent a request with age. The node's end of the handshake precedes
// the client's, so the result errs toward a longer time.
func (s *stream) getTransitTime(age *pb.WriteAge, now time.Time) time.Duration {
	connectionAge := now.Sub(s.handshakeTime)
	ageAtSend := time.Duration(min(age.ConnectionMs, maxAgeMilliseconds)) * time.Millisecond
	return max(connectionAge-connectionAge/clockDriftDivisor-ageAtSend, 0)
}

// getFirstSendTime returns backend.Write.FirstSendTime for a request with age, which may be nil.
func (s *stream) getFirstSendTime(age *pb.WriteAge, now time.Time, frameSize int) (time.Time, *pb.Error) {
	if age == nil || s.handshakeTime.IsZero() {
		return time.Time{}, nil
	}
	transitTime := s.getTransitTime(age, now)
	// delay has no allowance for drift, which grows without a bound. A new connection resets the drift.
	delay := now.Sub(s.handshakeTime) - time.Duration(min(age.ConnectionMs, maxAgeMilliseconds))*time.Millisecond
	// delay includes the transfer of the frame, of which each chunk may take StallTimeout.
	if delay > s.server.options.StallTimeout*time.Duration(1+frameSize/transferChunkSize) {
		// If the client's clock stood still, as in a suspended machine, every later request appears late too.
		err := pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"the request was in transit for %v, so the connection ends", delay.Round(time.Millisecond))
		s.outbox.finish(err)
		s.cancelQueries()
		return time.Time{}, err
	}
	return now.Add(-transitTime - time.Duration(min(age.CallMs, maxAgeMilliseconds))*time.Millisecond), nil
}
