package clustermap

import "testing"

func TestSuccessorsShareByCapacity(t *testing.T) {
	for name, test := range map[string]struct {
		slowReason               string
		isSaturated              bool
		shedCount, expectedCount int
	}{
		"healthy":            {"", false, 0, 2},
		"returning":          {"", false, 4, 4},
		"slow":               {"CPU", false, 0, 1},
		"slow and relieved":  {"CPU", false, 2, 0},
		"slow and evacuated": {"CPU", false, 4, 0},
		"saturated":          {"", true, 2, 0},
	} {
		draft := newTestMap(5, 20).NewDraft()
		first := draft.Groups[0]
		leaderID, followerID := first.TargetNodeIds[0], first.TargetNodeIds[2]
		follower := draft.EditNode(draft.GetNode(followerID))
		follower.SlowReason, follower.IsSaturated = test.slowReason, test.isSaturated
		shedCount := 0
		for _, group := range draft.GetPartitions() {
			if group.TargetLeaderId == followerID && shedCount < test.shedCount {
				draft.SetTargetLeader(group, group.TargetNodeIds[1])
				shedCount++
			}
		}
		inheritedCount := 0
		for id, order := range draft.GetSuccessions() {
			if id != ControllerID && order[0] == leaderID && order[1] == followerID {
				inheritedCount++
			}
		}
		if inheritedCount != test.expectedCount {
			t.Errorf("a follower that is %s inherits %d of 4 partitions, expected %d",
				name, inheritedCount, test.expectedCount)
		}
	}
}
