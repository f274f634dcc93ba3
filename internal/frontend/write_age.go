package frontend

import (
	"time"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	// TransferChunkSize is the amount that a client must send or receive within Options.StallTimeout.
	TransferChunkSize = 1 << 20
	// clockDriftDivisor gives the share of a connection's age by which two monotonic clocks may differ. Crystals
	// differ by less than a tenth of that.
	clockDriftDivisor = 1000
	// maxAgeMilliseconds keeps the sum of two ages within a time.Duration.
	maxAgeMilliseconds = 1 << 41
)

// getFirstSendTime returns backend.Write.FirstSendTime for r. An error ends the stream.
func (s *Stream) getFirstSendTime(r *request, age *pb.WriteAge) (time.Time, *pb.Error) {
	// The delay includes the transfer of the frame, of which each chunk may take StallTimeout.
	maxDelay := s.pipeline.Options.StallTimeout * time.Duration(1+len(*r.batch.buffer.Data)/TransferChunkSize)
	callAge, err := getCallAge(age, r.startTime-s.handshakeTime, maxDelay)
	return s.pipeline.runtime.Now().Add(-callAge - r.getAge()), err
}

// getCallAge returns how long ago a client started the call of a request that has just arrived. The node's end of the
// handshake precedes the client's, so the result errs toward a longer time.
func getCallAge(age *pb.WriteAge, connectionAge, maxDelay time.Duration) (time.Duration, *pb.Error) {
	// delay has no allowance for drift, which grows without a bound. A new connection resets the drift.
	delay := connectionAge - time.Duration(min(age.ConnectionMs, maxAgeMilliseconds))*time.Millisecond
	if delay > maxDelay {
		// If the client's clock stood still, as in a suspended machine, every later request appears late too.
		return 0, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"the request was in transit for %v, so the connection ends", delay.Round(time.Millisecond))
	}
	transitTime := max(delay-connectionAge/clockDriftDivisor, 0)
	return transitTime + time.Duration(min(age.CallMs, maxAgeMilliseconds))*time.Millisecond, nil
}
