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
		isUnverifiedQuorumStart bool
		timeout                 time.Duration
		expectedTerm            uint64
	}{{false, timeouts.RejoinSilence, 7}, {true, timeouts.LateVoter, 7 + termGap}} {
		f := newFixture(t, 1)
		verifier := fixedVerifier{state: DiskState{IsVerified: true}}
		options := &Options{Verifier: verifier, Tombstones: verifier}
		c := &RejoinCheck{replicaState: &f.replicaState, host: f, options: options, group: f}
		c.start(false)
		report := &rpb.ReplicaReport{ReplicaId: 2, Term: 7, HasCheckedBucket: true, IsReady: !test.isUnverifiedQuorumStart}
		report.Round = &c.round
		report.Exclusion = &rpb.ExclusionRecord{ExcludedReplicaId: 3, PartnerReplicaId: 1, Id: 8, PartnerId: 9}
		c.addReport(report)
		f.now += test.timeout - 1
		c.addReport(report)
		if c.TryPass(c.buildView()) || !strings.Contains(c.describeWait(), "[node-3]") {
			t.Fatalf("%+v: the check does not wait for node-3: %q", test, c.describeWait())
		}
		f.now++
		c.readTombstones()
		hasPassed := c.TryPass(c.buildView())
		term, isUnverifiedQuorumStart := c.chooseStartTerm()
		if !hasPassed || term != test.expectedTerm || isUnverifiedQuorumStart != test.isUnverifiedQuorumStart {
			t.Errorf("%+v: hasPassed is %t, the term %d and isUnverifiedQuorumStart %t", test, hasPassed, term, isUnverifiedQuorumStart)
		}
	}
}
