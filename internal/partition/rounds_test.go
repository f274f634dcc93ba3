package partition

import (
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
)

func TestRoundsArePacedOnlyUnderLoad(t *testing.T) {
	const latency = 2 * time.Millisecond
	for _, test := range []struct {
		submissionsPerMillisecond, clientCount int
		isPaced, limitsDirectAck               bool
	}{{1, 1, false, false}, {10, 2, true, false}, {10, 10, true, true}} {
		var pacer roundPacer
		var submissions []backend.Submission
		for index := range test.submissionsPerMillisecond {
			writes := []backend.Write{{ClientID: uint64(1 + index%test.clientCount)}}
			submissions = append(submissions, backend.Submission{Writes: writes})
		}
		for now := time.Duration(0); now < time.Second; now += time.Millisecond {
			pacer.addSubmissions(now, submissions)
			pacer.latency.Add(latency)
			if now%(10*time.Millisecond) == 0 {
				pacer.latency.Add(time.Second)
			}
		}
		interval := time.Duration(pacer.interval.Load())
		if (interval > 0) != test.isPaced || interval > latency*2/3 || pacer.limitsDirectAck != test.limitsDirectAck {
			t.Errorf("%+v: interval is %v and limitsDirectAck is %v", test, interval, pacer.limitsDirectAck)
		}
	}
}
