package rejoinmodel

import (
	"flag"
	"fmt"
	"strings"
	"testing"
)

var isLong = flag.Bool("long", false, "search larger bounds, which takes minutes and several GiB")

const allNodes nodeSet = 1<<maxNodeCount - 1

// The fields are the limits of terms, entries, restarts, delayed messages and exclusions.
var (
	minimalBounds   = bounds{2, 1, 0, 0, 0}
	restartBounds   = bounds{2, 1, 1, 0, 0}
	delayBounds     = bounds{2, 1, 0, 1, 0}
	exclusionBounds = bounds{2, 1, 0, 0, 2}
)

// moves has each role for B, whose disk is rolled back, and for A, the first leader.
var moves = []move{{nodeD, nodeA}, {nodeD, nodeB}, {nodeD, nodeC}, {nodeB, nodeA}, {nodeB, nodeC}}

func (r result) String() string {
	var description strings.Builder
	fmt.Fprintf(&description, "%v in %d states", r.violation, r.stateCount)
	for index, taken := range r.counterexample {
		fmt.Fprintf(&description, "\n%2d. %v", index+1, taken)
	}
	return description.String()
}

func requireViolation(t *testing.T, found result, expected violation) {
	t.Helper()
	if found.violation != expected {
		t.Fatalf("expected %v, found %v", expected, found)
	}
	t.Log(found)
}

func newExclusionModel(excluded nodeID, limits bounds) model {
	return model{bounds: limits, excludedNodes: 1 << excluded, forgetsPositions: true}
}

func newRevocationModel(excluded nodeID, limits bounds) model {
	m := newExclusionModel(excluded, limits)
	m.revokesRecords = true
	return m
}

func newDeletionModel(change move, limits bounds) model {
	return model{bounds: limits, move: change, deletesOutgoing: true, forgetsPositions: true}
}

func TestProtocolIsSafe(t *testing.T) {
	models := []model{
		{bounds: restartBounds},
		{bounds: delayBounds},
		{bounds: restartBounds, isDiskEmptied: true},
		{bounds: delayBounds, isDiskEmptied: true},
		{bounds: exclusionBounds, excludedNodes: allNodes, isDiskEmptied: true},
		{bounds: restartBounds, provingNodes: 1 << nodeA},
		newExclusionModel(nodeA, exclusionBounds),
		newExclusionModel(nodeB, bounds{1, 1, 0, 1, 2}),
		newExclusionModel(nodeC, bounds{1, 1, 0, 1, 2}),
		newRevocationModel(nodeA, bounds{1, 1, 0, 0, 2}),
		{bounds: bounds{1, 1, 0, 0, 0}, move: moves[0]},
		newDeletionModel(moves[0], bounds{1, 2, 0, 0, 0}),
	}
	if *isLong {
		models = append(models, listLongModels()...)
	}
	for _, m := range models {
		t.Run(fmt.Sprint(m), func(t *testing.T) {
			t.Parallel()
			requireViolation(t, m.search(noViolation), noViolation)
		})
	}
}

func listLongModels() (models []model) {
	for _, limits := range []bounds{{3, 2, 0, 0, 0}, {2, 1, 2, 0, 0}, {2, 2, 1, 0, 0}, {2, 1, 1, 1, 0}} {
		models = append(models, model{bounds: limits}, model{bounds: limits, isDiskEmptied: true})
	}
	for _, id := range []nodeID{nodeA, nodeB, nodeC} {
		for _, limits := range []bounds{{2, 2, 0, 0, 2}, {1, 1, 1, 0, 2}, {1, 1, 0, 1, 3}, {1, 1, 0, 0, 4}} {
			models = append(models, newExclusionModel(id, limits), newRevocationModel(id, limits))
		}
		models = append(models, model{bounds: restartBounds, provingNodes: allNodes &^ (1 << id)})
	}
	for _, change := range moves {
		models = append(models, model{bounds: minimalBounds, move: change})
		models = append(models, model{bounds: bounds{1, 2, 0, 0, 0}, move: change, deletesOutgoing: true})
		models = append(models, model{bounds: bounds{1, 1, 1, 0, 0}, move: change})
	}
	return append(models, model{bounds: exclusionBounds, excludedNodes: allNodes})
}

func TestRandomPathsAreSafe(t *testing.T) {
	pathCount := 2000
	if *isLong {
		pathCount = 200_000
	}
	for _, change := range append([]move{{}}, moves...) {
		for _, limits := range []bounds{{3, 3, 1, 0, 2}, {4, 4, 3, 2, 6}} {
			m := model{bounds: limits, excludedNodes: allNodes, move: change, forgetsPositions: limits.delayLimit == 0}
			m.deletesOutgoing, m.revokesRecords = true, limits.delayLimit == 0
			t.Run(fmt.Sprint(m), func(t *testing.T) {
				t.Parallel()
				requireViolation(t, m.walk(1, pathCount), noViolation)
			})
		}
	}
}

// This is why exclusions start only after an upgrade from release 0.4.0 has been finalized.
func TestTrueDiskProofsAreUnsafeBesideExclusions(t *testing.T) {
	t.Parallel()
	m := newExclusionModel(nodeB, bounds{1, 1, 1, 0, 2})
	m.provingNodes = 1 << nodeA
	requireViolation(t, m.search(uncheckedSplit), uncheckedSplit)
}

func TestEveryRuleIsNecessary(t *testing.T) {
	for _, test := range []struct {
		name     string
		rule     rule
		model    model
		expected violation
	}{
		{"new identity", ruleNewIdentity, model{bounds: minimalBounds, isDiskEmptied: true}, regressedFollower},
		{"check", ruleRejoinCheck, model{bounds: minimalBounds}, lostEntry},
		{"peer position", rulePeerPosition, model{bounds: minimalBounds}, regressedFollower},
		{
			"sender report", ruleSenderReport,
			model{bounds: bounds{1, 1, 0, 0, 2}, excludedNodes: 1 << nodeB}, regressedFollower,
		},
		{"drop earlier boots", ruleDropEarlierBoots, model{bounds: delayBounds}, regressedFollower},
		{"adopt term", ruleAdoptTerm, model{bounds: restartBounds}, twoLeaders},
		{"abstain", ruleAbstain, model{bounds: restartBounds}, twoLeaders},
		{"vote bound", ruleVoteBound, model{bounds: minimalBounds}, lostEntry},
		{"vote bound for self", ruleVoteBoundForSelf, model{bounds: minimalBounds}, lostEntry},
		{"keep vote bound", ruleKeepVoteBound, model{bounds: minimalBounds}, lostEntry},
		{"report unsynced", ruleReportUnsynced, model{bounds: minimalBounds}, lostEntry},
		{"refresh vote bound", ruleRefreshVoteBound, model{bounds: bounds{1, 1, 2, 0, 0}}, noElectableNode},
		{"rounds", ruleRounds, model{bounds: restartBounds, provingNodes: allNodes}, lostEntry},
		{
			"acknowledge in term", ruleAcknowledgeInTerm,
			model{bounds: bounds{3, 1, 0, 0, 0}, isDiskEmptied: true}, lostEntry,
		},
		{
			"reports of membership", ruleReportsOfMembership,
			model{bounds: bounds{1, 2, 0, 0, 0}, move: moves[0]}, uncheckedSplit,
		},
		{
			"removal membership", ruleRemovalMembership,
			newDeletionModel(moves[0], bounds{1, 2, 0, 0, 0}), uncheckedSplit,
		},
		{"pending voters", rulePendingVoters, model{bounds: minimalBounds, move: moves[0]}, twoLeaders},
		{
			"own promotion", rulePendingOwnPromotion,
			model{bounds: bounds{1, 3, 0, 0, 0}, move: moves[4]}, uncheckedSplit,
		},
		{"pending log", rulePendingLog, model{bounds: bounds{1, 1, 2, 0, 0}, move: moves[0]}, noElectableNode},
		{"evidence", ruleEvidence, model{bounds: minimalBounds}, lostEntry},
		{"log with record", ruleLogWithRecord, newExclusionModel(nodeB, bounds{1, 1, 0, 0, 2}), uncheckedSplit},
		{"drop messages", ruleDropMessages, newExclusionModel(nodeA, exclusionBounds), lostEntry},
		{"mutual exclusion", ruleMutualExclusion, newExclusionModel(nodeC, bounds{1, 1, 1, 0, 2}), uncheckedSplit},
		{"exclude after catch-up", ruleExcludeAfterCatchUp, newExclusionModel(nodeA, exclusionBounds), lostEntry},
		{"offered term", ruleOfferedTerm, newExclusionModel(nodeB, exclusionBounds), twoLeaders},
		{"offered log", ruleOfferedLog, newExclusionModel(nodeB, exclusionBounds), lostEntry},
		{
			"offer names recipient", ruleOfferNamesRecipient,
			newExclusionModel(nodeB, bounds{1, 1, 0, 1, 2}), uncheckedSplit,
		},
		{"tombstone", ruleTombstone, newExclusionModel(nodeA, exclusionBounds), lostEntry},
		{
			"end unstored exclusion", ruleEndUnstoredExclusion,
			newExclusionModel(nodeB, bounds{1, 1, 0, 1, 2}), uncheckedSplit,
		},
		{"shared record", ruleSharedRecord, newExclusionModel(nodeA, bounds{1, 1, 1, 0, 2}), uncheckedSplit},
		{
			"revoke reported record", ruleRevokeReportedRecord,
			newRevocationModel(nodeA, bounds{1, 1, 1, 0, 2}), uncheckedSplit,
		},
	} {
		test.model.omittedRule = test.rule
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			requireViolation(t, test.model.search(test.expected), test.expected)
		})
	}
}
