package frontend

import (
	"math"
	"testing"
	"time"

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
		runPipeline(t, 1, func(f *fixture) {
			stream := f.openStream()
			stream.handshakeTime -= test.connectionAge
			commit := newCommit(1, 0)
			commit.Commit.Messages = [][]byte{make([]byte, test.frameSize)}
			commit.Age = &pb.WriteAge{CallMs: test.callMs, ConnectionMs: uint64(test.ageAtSend.Milliseconds())}
			f.sendRequests(stream, commit)
			err := f.receiveResponses(stream, 1)[0].Error
			isFinished, _ := stream.GetFinalError()
			if isFinished != test.endsConnection || (err != nil) != isFinished || isFinished != (f.writes == nil) {
				t.Errorf("%+v: isFinished = %t, error = %v", test, isFinished, err)
			} else if err == nil && f.writeAges[0] != test.expectedAge {
				t.Errorf("%+v: age = %v", test, f.writeAges[0])
			}
		})
	}
}
