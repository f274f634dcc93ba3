package rejoin

import "testing"

// Package rejoinmodel searches the states of three voters. These tests cover the other memberships.

func TestGateOpensWithoutSilentVotersOnlyForVerifiedMajority(t *testing.T) {
	checked := Report[uint64]{HasCheckedBucket: true}
	kinds := map[rune]Voter[uint64]{
		'v': {Report: checked, HasReported: true},
		'u': {HasReported: true},
		's': {IsSilent: true},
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
		var gate Gate[uint64]
		gate.Close()
		if gate.TryOpen(view) != test.expected || gate.IsClosed() == test.expected {
			t.Errorf("%+v: the gate is %+v", test, gate)
		}
	}
}

func TestCheckAppliesReportsWithoutAllocating(t *testing.T) {
	reported := LogEnd[uint64]{Term: 4, Index: 20}
	allocationCount := testing.AllocsPerRun(10, func() {
		var voters [2]Voter[uint64]
		var gate Gate[uint64]
		gate.Close()
		voters[0].AddReport(Report[uint64]{Term: 5})
		voters[1].AddReport(Report[uint64]{Term: 4, LogEnd: reported})
		view := View[uint64]{OtherVoters: voters[:]}
		if !gate.MayPredateBoot(21) || !gate.TryOpen(view) || gate.TryReleaseFloor(view) {
			t.Error("expected an open gate with a floor")
		}
		if !gate.MayVote(view, 6, reported) || gate.MayVote(view, 5, reported) || gate.MayVote(view, 6, view.Own.LogEnd) {
			t.Error("expected a vote only above term 5 and for the reported log")
		}
		if !gate.MayPredateBoot(20) || gate.MayPredateBoot(21) {
			t.Error("expected that only indexes up to 20 may predate the boot")
		}
	})
	if allocationCount != 0 {
		t.Errorf("%v allocations, expected 0", allocationCount)
	}
}
