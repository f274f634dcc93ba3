package history

import (
	"testing"
	"time"
)

func TestReplayRefusalIsValidOnlyAfterTheWindow(t *testing.T) {
	first := Operation{
		Kind: KindCommit, SessionID: "a", Call: Call{CallTime: 1, ReturnTime: 2},
		Request: Request{CommitID: "x", Messages: []uint64{1}}, Result: Result{Version: 1, NextIndex: 1},
	}
	retry := first
	retry.Call, retry.Result, retry.Error = Call{CallTime: 100, ReturnTime: 101}, Result{}, errorReplayed
	for window, expectedCount := range map[time.Duration]int{100: 0, 101: 1} {
		violations := Check([]Operation{first, retry}, Options{DedupWindow: window})
		if len(violations) != expectedCount {
			t.Errorf("window %v gives the violations %v, expected %d", window, violations, expectedCount)
		}
	}
	if len(Check([]Operation{retry}, Options{})) == 0 {
		t.Error("the refusal of a first attempt was accepted")
	}
}
