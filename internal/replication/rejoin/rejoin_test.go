package rejoin

import "testing"

// Package rejoinmodel searches the states of three voters. These tests cover the other memberships.

func TestCheckPassesWithoutSilentVotersOnlyForVerifiedMajority(t *testing.T) {
	checked := Report[uint64]{HasCheckedBucket: true}
	kinds := map[rune]Voter[uint64]{
		'v': {Report: checked, HasReported: true},
		'u': {HasReported: true},
		's': {IsSilent: true, IsCovered: true},
		'p': {},
	}
	for _, test := range []struct {
		otherVoters         string // verified, unverified, silent or pending
		isLearner, expected bool
	}{
		{"", false, true},
		{"s", false, false},
		{"vs", false, true},
		{"vp", false, false},
		{"us", false, false},
		{"uuu", false, true},
		{"vss", false, false},
		{"vvs", false, true},
		{"vs", true, false},
		{"vvs", true, true},
	} {
		view := View[uint64]{Own: checked, IsLearner: test.isLearner}
		for _, kind := range test.otherVoters {
			view.OtherVoters = append(view.OtherVoters, kinds[kind])
		}
		var check Check[uint64]
		check.Start()
		if check.TryPass(view) != test.expected || check.IsPending() == test.expected {
			t.Errorf("%+v: the check is %+v", test, check)
		}
	}
}

func TestCheckAppliesReportsWithoutAllocating(t *testing.T) {
	reported := LogEnd[uint64]{Term: 4, Index: 20}
	allocationCount := testing.AllocsPerRun(10, func() {
		var voters [2]Voter[uint64]
		var check Check[uint64]
		check.Start()
		voters[0].AddReport(Report[uint64]{Term: 5})
		voters[1].AddReport(Report[uint64]{Term: 4, LogEnd: reported})
		view := View[uint64]{OtherVoters: voters[:]}
		if !check.MayPredateBoot(21) || !check.TryPass(view) || check.TryEndVoteRestriction(view) {
			t.Error("expected a passed check with a vote bound")
		}
		if !check.MayVote(view, 6, reported) || check.MayVote(view, 5, reported) ||
			check.MayVote(view, 6, view.Own.LogEnd) {
			t.Error("expected a vote only above term 5 and for the reported log")
		}
		if !check.MayPredateBoot(20) || check.MayPredateBoot(21) {
			t.Error("expected that only indexes up to 20 may predate the boot")
		}
	})
	if allocationCount != 0 {
		t.Errorf("%v allocations, expected 0", allocationCount)
	}
}

func TestOnlyNewLearnerOmitsSilentVoterWithoutBucket(t *testing.T) {
	for _, view := range []View[uint64]{
		{}, {IsLearner: true}, {IsNewReplica: true}, {IsLearner: true, IsNewReplica: true},
	} {
		view.OtherVoters = []Voter[uint64]{{HasReported: true}, {HasReported: true}, {IsSilent: true}}
		var check Check[uint64]
		check.Start()
		if expected := view.IsLearner && view.IsNewReplica; check.TryPass(view) != expected {
			t.Errorf("%+v: TryPass returned %t", view, !expected)
		}
	}
}

func TestRestartedLearnerFollowsButDoesNotVoteBesideSilentVoter(t *testing.T) {
	checked := Report[uint64]{HasCheckedBucket: true, LogEnd: LogEnd[uint64]{Term: 1, Index: 5}}
	verified := Voter[uint64]{Report: checked, HasReported: true}
	view := View[uint64]{
		Own: Report[uint64]{HasCheckedBucket: true}, IsLearner: true,
		OtherVoters: []Voter[uint64]{verified, verified, {IsSilent: true}},
	}
	var check Check[uint64]
	check.Start()
	if !check.TryPass(view) || check.MayVote(view, 2, checked.LogEnd) {
		t.Error("expected a passed check that permits no vote")
	}
	if view.OtherVoters[2].IsLost = true; !check.MayVote(view, 2, checked.LogEnd) {
		t.Error("expected a vote once the silent voter is lost")
	}
}

// An idle group would never apply the deposed leader's last index, and would check the children of later splits.
func TestTailOfDeposedLeaderDoesNotPredateBootOfCurrentLog(t *testing.T) {
	deposed := Voter[uint64]{Report: Report[uint64]{LogEnd: LogEnd[uint64]{Term: 4, Index: 20}}, HasReported: true}
	view := View[uint64]{Own: Report[uint64]{Term: 5, LogEnd: LogEnd[uint64]{Term: 5, Index: 11}}}
	view.OtherVoters = []Voter[uint64]{deposed}
	var check Check[uint64]
	check.Start()
	if !check.TryPass(view) || !check.TryEndVoteRestriction(view) || !check.MayPredateBoot(11) ||
		check.MayPredateBoot(12) {
		t.Errorf("the check is %+v, expected that only indexes up to 11 may predate the boot", check)
	}
}

func TestOnlyLearnerBesideVerifiedMajorityNeedsNoPositionRecord(t *testing.T) {
	verified := Voter[uint64]{Report: Report[uint64]{HasCheckedBucket: true}, HasReported: true}
	unverified, silent := Voter[uint64]{HasReported: true}, Voter[uint64]{IsSilent: true, IsCovered: true}
	for _, test := range []struct {
		otherVoters         []Voter[uint64]
		isLearner, expected bool
	}{
		{[]Voter[uint64]{verified, silent}, false, false},
		{[]Voter[uint64]{verified, silent, silent}, true, false},
		{[]Voter[uint64]{verified, unverified, silent}, true, false},
		{[]Voter[uint64]{verified, verified, silent}, true, true},
	} {
		view := View[uint64]{IsLearner: test.isLearner, OtherVoters: test.otherVoters}
		var check Check[uint64]
		check.Start()
		if actual := check.TryPass(view); actual != test.expected {
			t.Errorf("%+v: TryPass returned %t, expected %t", view, actual, test.expected)
		}
	}
}
