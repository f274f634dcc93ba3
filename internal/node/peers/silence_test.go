package peers

import (
	"testing"
	"time"
)

func TestShorterStallCountsAfterLongerOneExpires(t *testing.T) {
	var stall LongestStall
	stall.RecordStall(0, 160*time.Millisecond)
	stall.RecordStall(5*time.Second, 150*time.Millisecond)
	for now, expected := range map[time.Duration]time.Duration{
		9 * time.Second: 160 * time.Millisecond, 11 * time.Second: 150 * time.Millisecond, 15 * time.Second: 0,
	} {
		if actual := stall.GetDuration(now); actual != expected {
			t.Errorf("GetDuration(%v) = %v, expected %v", now, actual, expected)
		}
	}
}
