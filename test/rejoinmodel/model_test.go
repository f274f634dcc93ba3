package rejoinmodel

import (
	"flag"
	"fmt"
	"strings"
	"testing"
)

var isLong = flag.Bool("long", false, "search larger bounds, which takes minutes and several GiB")

// Each variable is a fault model. The protocol claims safety in all of them.
var (
	// Any rollback, where every voter answers. The bucket is not used.
	allVotersAnswer = model{fault: anyRollback}
	// A witnessed rollback, where a voter can be silent at any time or forever. This includes "all
	// restart and one never returns" and "the only other holder is down".
	voterIsSilent = model{fault: witnessedRollback, canReadBucket: true, hasFalseProof: true}
	diskIsEmptied = model{fault: emptiedDisk, canReadBucket: true}
	// A rollback that no bucket record and no reachable peer witnessed, where a voter is silent.
	rollbackIsUnwitnessed = model{fault: anyRollback, canReadBucket: true}
)

var (
	minimalBounds = bounds{termLimit: 2, logLengthLimit: 1}
	restartBounds = bounds{termLimit: 2, logLengthLimit: 1, restartLimit: 1}
	delayBounds   = bounds{termLimit: 2, logLengthLimit: 1, delayLimit: 1}
	longBounds    = []bounds{{3, 2, 0, 0}, {2, 1, 2, 0}, {2, 2, 1, 0}, {3, 1, 1, 0}, {2, 1, 1, 1}}
)

func (r result) String() string {
	var description strings.Builder
	fmt.Fprintf(&description, "%v in %d states", r.violation, r.stateCount)
	for index, taken := range r.counterexample {
		fmt.Fprintf(&description, "\n%2d. %v", index+1, taken)
	}
	return description.String()
}

func checkModel(t *testing.T, m model, limits bounds, expected violation) {
	t.Parallel()
	m.bounds = limits
	found := m.search(expected)
	if found.violation != expected {
		t.Fatalf("expected %v, found %v", expected, found)
	}
	t.Log(found)
}

func TestProtocolIsSafe(t *testing.T) {
	allBounds := []bounds{restartBounds, delayBounds}
	if *isLong {
		allBounds = append(allBounds, longBounds...)
	}
	for name, m := range map[string]model{
		"all voters answer": allVotersAnswer, "voter is silent": voterIsSilent, "disk is emptied": diskIsEmptied,
		"rollback is unwitnessed": rollbackIsUnwitnessed,
	} {
		for _, limits := range allBounds {
			t.Run(fmt.Sprintf("%s %+v", name, limits), func(t *testing.T) { checkModel(t, m, limits, noViolation) })
		}
	}
}

// This is the limit that docs/guarantees.md states.
func TestUnwitnessedRollbackWithFalseProofLosesEntry(t *testing.T) {
	checkModel(t, model{fault: anyRollback, canReadBucket: true, hasFalseProof: true}, minimalBounds, lostEntry)
}

func TestEveryRuleIsNecessary(t *testing.T) {
	for _, test := range []struct {
		name     string
		rule     rule
		model    model
		bounds   bounds
		expected violation
	}{
		{"new identity", ruleNewIdentity, diskIsEmptied, minimalBounds, lostEntry},
		{"check", ruleRejoinCheck, allVotersAnswer, minimalBounds, lostEntry},
		{"all reports", ruleAllReports, allVotersAnswer, minimalBounds, lostEntry},
		{"peer witness", rulePeerWitness, allVotersAnswer, minimalBounds, regressedFollower},
		{"sender report", ruleSenderReport, voterIsSilent, minimalBounds, regressedFollower},
		{"drop earlier boots", ruleDropEarlierBoots, allVotersAnswer, delayBounds, regressedFollower},
		{"adopt term", ruleAdoptTerm, voterIsSilent, minimalBounds, twoLeaders},
		{"abstain", ruleAbstain, allVotersAnswer, restartBounds, twoLeaders},
		{"vote bound", ruleVoteBound, allVotersAnswer, minimalBounds, lostEntry},
		{"vote bound for self", ruleVoteBoundForSelf, allVotersAnswer, minimalBounds, lostEntry},
		{"keep vote bound", ruleKeepVoteBound, allVotersAnswer, minimalBounds, lostEntry},
		{"report unsynced", ruleReportUnsynced, allVotersAnswer, minimalBounds, lostEntry},
		{
			"refresh vote bound", ruleRefreshVoteBound, allVotersAnswer, bounds{
				termLimit: 1, logLengthLimit: 1, restartLimit: 2,
			}, noElectableNode,
		},
		{"bucket witness", ruleBucketWitness, voterIsSilent, minimalBounds, lostEntry},
		{"reporter bucket witness", ruleReporterBucketWitness, voterIsSilent, restartBounds, lostEntry},
		{"disk proof", ruleDiskProof, rollbackIsUnwitnessed, minimalBounds, lostEntry},
		{"inherit missing proof", ruleInheritMissingProof, rollbackIsUnwitnessed, restartBounds, lostEntry},
		{"proof after catch-up", ruleProofAfterCatchUp, rollbackIsUnwitnessed, minimalBounds, lostEntry},
		{"rounds", ruleRounds, rollbackIsUnwitnessed, restartBounds, lostEntry},
		{"check before write", ruleCheckBeforeWrite, voterIsSilent, minimalBounds, lostEntry},
		{
			"acknowledge in term", ruleAcknowledgeInTerm, diskIsEmptied, bounds{termLimit: 3, logLengthLimit: 1},
			lostEntry,
		},
	} {
		test.model.omittedRule = test.rule
		t.Run(test.name, func(t *testing.T) { checkModel(t, test.model, test.bounds, test.expected) })
	}
}
