package replication

import (
	"strings"
	"testing"
	"time"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

func TestRejoinWithoutTheLastVoter(t *testing.T) {
	for _, test := range []struct {
		isColdStart  bool
		timeout      time.Duration
		expectedTerm uint64
	}{{false, timeouts.RejoinSilence, 7}, {true, timeouts.LateVoter, 7 + termGap}} {
		f := newFixture(t, 1)
		f.isWitnessVerified, f.hasDiskProof = true, true
		c := &rejoinCheck{replicaState: &f.replicaState, host: f, getLogEnd: f.getLogEnd}
		c.start()
		report := &rpb.ReplicaReport{ReplicaId: 2, Term: 7, HasCheckedBucket: true, IsReady: !test.isColdStart}
		c.addReport(report)
		f.now += test.timeout - 1
		c.addReport(report)
		if c.TryPass(c.buildView()) || !strings.Contains(c.describeWait(), "[node-3]") {
			t.Fatalf("%+v: the check does not wait for node-3: %q", test, c.describeWait())
		}
		f.now++
		hasPassed := c.TryPass(c.buildView())
		term, isColdStart := c.chooseStartTerm()
		if !hasPassed || term != test.expectedTerm || isColdStart != test.isColdStart {
			t.Errorf("%+v: hasPassed is %t, the term %d and isColdStart %t", test, hasPassed, term, isColdStart)
		}
	}
}
