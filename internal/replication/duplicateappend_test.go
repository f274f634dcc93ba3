package replication

import "testing"

func TestRepeatedAppendIsDroppedUntilTheNextTick(t *testing.T) {
	_, followers := newLeaderTracker(t)
	for tickCount := range 2 {
		for sentCount := range 3 {
			if isDropped := followers.shouldDrop(newAppend(3, 10, 1)); isDropped != (sentCount > 0) {
				t.Errorf("after %d ticks and %d equal appends, isDropped is %t", tickCount, sentCount, isDropped)
			}
		}
		followers.tick()
	}
}
