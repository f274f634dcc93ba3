package replication

import (
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/api/clusterformat"
	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

func TestRejoinWithoutTheLastVoter(t *testing.T) {
	for _, test := range []struct {
		isUnverified bool
		timeout      time.Duration
		expectedTerm uint64
	}{{false, timeouts.RejoinSilence, 7}, {true, timeouts.LateVoter, 7 + TermGap}} {
		f := newFixture(t, 1)
		c := startRejoinCheck(f)
		report := &rpb.ReplicaReport{ReplicaId: 2, Term: 7, HasCheckedBucket: true, IsReady: !test.isUnverified}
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
		term, isUnverified := c.chooseStartTerm()
		if !hasPassed || term != test.expectedTerm || isUnverified != test.isUnverified {
			t.Errorf("%+v: hasPassed is %t, the term %d and isUnverified %t", test, hasPassed, term, isUnverified)
		}
	}
}

func startRejoinCheck(f *fixture) *RejoinCheck {
	verifier := fixedVerifier{state: DiskState{IsVerified: true}}
	options := &Options{Verifier: verifier, Tombstones: verifier, Formats: &clusterformat.Gate{}}
	c := &RejoinCheck{replicaState: &f.replicaState, host: f, options: options, group: f}
	c.start(false)
	return c
}

func TestRejoinNeedsReportOfPendingVoter(t *testing.T) {
	f := newFixture(t, 1)
	c := startRejoinCheck(f)
	c.addReport(&rpb.ReplicaReport{
		ReplicaId: 2, Round: &c.round, PendingVoters: []*rpb.Member{{ReplicaId: 4, NodeId: 4}},
	})
	c.addReport(&rpb.ReplicaReport{ReplicaId: 3, Round: &c.round})
	if c.TryPass(c.buildView()) {
		t.Fatal("the check has passed without the report of replica 4")
	}
	c.addReport(&rpb.ReplicaReport{ReplicaId: 4, Round: &c.round, Term: 9, LastTerm: 9, LastIndex: 100})
	if !c.TryPass(c.buildView()) || c.AdoptedTerm() != 9 {
		t.Errorf("the check is %+v, expected that it has passed in term 9", c.Check)
	}
	c.addReport(&rpb.ReplicaReport{
		ReplicaId: 2, Round: &c.round, PendingVoters: []*rpb.Member{{ReplicaId: 4, NodeId: 4}},
	})
	c.addReport(&rpb.ReplicaReport{ReplicaId: 3, Round: &c.round})
	if !c.MayVote(c.buildView(), 10, f.getLogEnd().toRejoinLogEnd()) {
		t.Error("the log of replica 4, which cannot campaign, prevents an election")
	}
	c.addReport(&rpb.ReplicaReport{
		ReplicaId: 4, Round: &c.round, Term: 9, LastTerm: 9, LastIndex: 100,
		PendingVoters: []*rpb.Member{{ReplicaId: 4, NodeId: 4}, {ReplicaId: 4, NodeId: 4}},
	})
	if c.MayVote(c.buildView(), 10, f.getLogEnd().toRejoinLogEnd()) {
		t.Error("the log of replica 4 does not count, although it has the end of the joint membership")
	}
}

func TestRejoinDiscardsReportsOnlyIfVotersChange(t *testing.T) {
	for _, isLearner := range []bool{false, true} {
		f := newFixture(t, 1)
		c := startRejoinCheck(f)
		c.addReport(&rpb.ReplicaReport{ReplicaId: 2, Round: &c.round})
		f.knownMembership = f.membership.CloneVT()
		f.knownMembership.Members = append(f.knownMembership.Members,
			&rpb.Member{ReplicaId: 4, NodeId: 4, IsLearner: isLearner})
		c.addReport(&rpb.ReplicaReport{ReplicaId: 3, Round: &c.round})
		c.addReport(&rpb.ReplicaReport{ReplicaId: 4, Round: &c.round})
		if hasPassed := c.TryPass(c.buildView()); hasPassed != isLearner {
			t.Errorf("TryPass = %t after the addition of a member with isLearner=%t", hasPassed, isLearner)
		}
	}
}

func TestRejoinOfTwoVotersNeedsLearnerUntilClusterIsFinalized(t *testing.T) {
	for _, version := range []clusterformat.Version{clusterformat.Oldest, clusterformat.Exclusions} {
		f := newFixture(t, 1)
		findMember(f.membership, 3).IsLearner = true
		c := startRejoinCheck(f)
		c.options.Formats.RaiseVersions(version, version)
		c.addReport(&rpb.ReplicaReport{ReplicaId: 2, Round: &c.round, HasCheckedBucket: true})
		if hasPassed := c.TryPass(c.buildView()); hasPassed != (version == clusterformat.Exclusions) {
			t.Errorf("TryPass = %t without the learner's report in format version %d", hasPassed, version)
		}
	}
}
