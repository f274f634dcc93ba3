package server

import (
	"math"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/security"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func TestFirstSendTimeIncludesTransitAndToleratesDrift(t *testing.T) {
	const day = 24 * time.Hour
	for _, test := range []struct {
		connectionAge, ageAtSend time.Duration
		callMs                   uint64
		frameSize                int
		expectedAge              time.Duration
		endsConnection           bool
	}{
		{connectionAge: time.Second, ageAtSend: time.Second, callMs: 700, expectedAge: 700 * time.Millisecond},
		{connectionAge: 10 * time.Second, ageAtSend: 4 * time.Second, callMs: 10, expectedAge: 6 * time.Second},
		{connectionAge: 100 * day, ageAtSend: 100*day - 15*time.Second},
		{connectionAge: 100 * day, ageAtSend: 100*day - 15*time.Minute, endsConnection: true},
		{callMs: math.MaxUint64, expectedAge: maxAgeMilliseconds * time.Millisecond},
		{connectionAge: time.Minute, callMs: 60, frameSize: 12 << 20, expectedAge: time.Minute},
		{connectionAge: time.Hour, ageAtSend: time.Minute, endsConnection: true},
	} {
		now := time.Now()
		server := &Server{options: Options{StallTimeout: defaultStallTimeout}}
		s := server.newStream(t.Context(), nil, security.Credential{}, func(bool) {})
		s.handshakeTime = now.Add(-test.connectionAge)
		age := &pb.WriteAge{CallMs: test.callMs, ConnectionMs: uint64(test.ageAtSend.Milliseconds())}
		firstSendTime, err := s.getFirstSendTime(age, now, test.frameSize)
		isFinished, _ := s.outbox.getFinalError()
		if isFinished != test.endsConnection || (err != nil) != isFinished ||
			err == nil && now.Sub(firstSendTime) != test.expectedAge {
			t.Errorf("%+v: age = %v, error = %v", test, now.Sub(firstSendTime), err)
		}
	}
}
