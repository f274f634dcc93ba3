package twohopmodel

import (
	"flag"
	"maps"
	"testing"
)

var isLong = flag.Bool("long", false, "search larger bounds, which takes minutes and up to 20 GiB")

var (
	oneCommit      = []operationKind{firstCommit}
	oneWriter      = []operationKind{firstCommit, nextCommit}
	twoWriters     = []operationKind{firstCommit, otherCommit}
	commitToDelete = []operationKind{firstCommit, deletion}
)

func TestProtocolIsSafe(t *testing.T) {
	models := map[string]model{
		"one commit":  {operations: oneCommit, termLimit: 3},
		"one writer":  {operations: oneWriter, termLimit: 2},
		"two writers": {operations: twoWriters, termLimit: 2, canRetry: true},
		"delete":      {operations: commitToDelete, termLimit: 2},
	}
	if *isLong {
		maps.Copy(models, map[string]model{
			"membership change":              {operations: oneCommit, termLimit: 2, canChangeMembership: true},
			"one writer with retries":        {operations: oneWriter, termLimit: 2, canRetry: true},
			"one writer, 3 terms":            {operations: oneWriter, termLimit: 3},
			"two writers, 3 terms":           {operations: twoWriters, termLimit: 3},
			"two commits and another writer": {operations: []operationKind{firstCommit, nextCommit, otherCommit}, termLimit: 2},
			"epoch passes to another writer": {operations: []operationKind{firstCommit, otherCommit, nextCommit}, termLimit: 2},
			"delete and recreation":          {operations: []operationKind{firstCommit, deletion, otherCommit}, termLimit: 2, canRetry: true},
			"one writer, membership change":  {operations: oneWriter, termLimit: 2, canChangeMembership: true},
			"two writers, membership change": {operations: twoWriters, termLimit: 2, canChangeMembership: true},
		})
	}
	for name, m := range models {
		t.Run(name, func(t *testing.T) {
			found := m.searchStates(anyViolation)
			if found.violation != noViolation {
				t.Fatalf("found violations %07b, expected none:\n%s", found.violation, found.counterexample)
			}
			t.Logf("%d states", found.stateCount)
		})
	}
}

func TestEveryRuleIsNecessary(t *testing.T) {
	election := model{operations: oneCommit, termLimit: 2}
	change := model{operations: oneCommit, termLimit: 2, canChangeMembership: true}
	conflict := model{operations: twoWriters, termLimit: 1}
	for _, test := range []struct {
		name     string
		rule     rule
		model    model
		expected violation
	}{
		{"use epoch once", ruleUseEpochOnce, model{operations: oneWriter, termLimit: 2}, lostCommit},
		{"require leader", ruleRequireLeader, conflict, staleRead},
		{"match term", ruleMatchTerm, election, lostCommit},
		{"match voter", ruleMatchVoter, change, lostCommit},
		{"refusal is unknown", ruleRefusalIsUnknown, election, appliedRefusal},
		{"check epoch", ruleCheckEpoch, conflict, reusedVersion},
		{"leader record", ruleLeaderRecord, election, singleDisk},
		{"stable membership", ruleStableMembership, change, lostCommit},
		{"raise counter", ruleRaiseCounter, conflict, reusedVersion},
		{"propose before read", ruleProposeBeforeRead, election, staleRead},
		{"propose before change", ruleProposeBeforeChange, change, lostCommit},
		{"commit in term", ruleCommitInTerm, model{operations: twoWriters, termLimit: 3}, lostCommit},
		{"collect quorum", ruleCollectQuorum, election, lostCommit},
		{"collect in term", ruleCollectInTerm, election, lostCommit},
		{"collect before change", ruleCollectBeforeChange, change, lostCommit},
		{"check replay epoch", ruleCheckReplayEpoch, model{operations: commitToDelete, termLimit: 2}, repeatedCommit},
		{"drop when applied", ruleDropWhenApplied, model{operations: oneCommit, termLimit: 3}, lostCommit},
	} {
		t.Run(test.name, func(t *testing.T) {
			test.model.omittedRule = test.rule
			found := test.model.searchStates(test.expected)
			if found.violation != test.expected {
				t.Fatalf("found no violation %07b in %d states", test.expected, found.stateCount)
			}
			t.Logf("%d states:\n%s", found.stateCount, found.counterexample)
		})
	}
}
