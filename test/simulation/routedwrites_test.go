package simulation

import (
	"testing"

	"github.com/qcommit/qcommit/internal/devtools/history"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func TestDeniedDeleteMayOnlyRepeatEarlierResult(t *testing.T) {
	newDelete := func(commitID string, callTime int64, isDeleted bool) *attempt {
		return &attempt{
			request:   writeRequest{delete: &pb.DeleteRequest{SessionId: "a", CommitId: commitID}},
			operation: history.Operation{Call: history.Call{CallTime: callTime, ReturnTime: callTime + 2}},
			outcome:   &pb.Response{Delete: &pb.DeleteResponse{Deleted: isDeleted}},
		}
	}
	for name, test := range map[string]struct {
		earlier  *attempt
		expected bool
	}{
		"replay":            {newDelete("reset", 0, true), true},
		"another commit ID": {newDelete("other", 0, true), false},
		"another result":    {newDelete("reset", 0, false), false},
		"concurrent call":   {newDelete("reset", 9, true), false},
	} {
		denied := newDelete("reset", 10, true)
		denied.isDenied = true
		sim := &simulatedCluster{attempts: []*attempt{test.earlier, denied}}
		if actual := sim.repeatsEarlierResult(denied); actual != test.expected {
			t.Errorf("%s: repeatsEarlierResult returned %t, expected %t", name, actual, test.expected)
		}
	}
}
