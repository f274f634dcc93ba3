package replication

import (
	"testing"
	"time"
)

func TestShorterStallCountsAfterLongerOneExpires(t *testing.T) {
	var stall longestStall
	stall.recordStall(0, 160*time.Millisecond)
	stall.recordStall(5*time.Second, 150*time.Millisecond)
	for now, expected := range map[time.Duration]time.Duration{
		9 * time.Second: 160 * time.Millisecond, 11 * time.Second: 150 * time.Millisecond, 15 * time.Second: 0,
	} {
		if actual := stall.getDuration(now); actual != expected {
			t.Errorf("getDuration(%v) = %v, expected %v", now, actual, expected)
		}
	}
}
