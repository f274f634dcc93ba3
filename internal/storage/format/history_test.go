package format

import (
	"math"
	"testing"
)

func TestHistoryVersionsRiseAndStayExactInJavaScript(t *testing.T) {
	var version uint64
	restoreCount := 0
	for range 2000 {
		next := DrawHistoryVersion(version, math.MaxUint64)
		if next <= version || next >= 1<<53 {
			t.Fatalf("history version after %d is %d, expected a higher one below 2^53", version, next)
		}
		if version <= MaxRestorableVersion {
			restoreCount++
			if lowest := DrawHistoryVersion(version, 0); lowest != version+1<<40 || next-lowest != 1<<43-1 {
				t.Fatalf("history versions after %d are %d to %d, expected 2^43 values", version, lowest, next)
			}
		}
		version = next
	}
	if restoreCount < 850 {
		t.Errorf("a chain ends after %d restores, expected at least 850", restoreCount)
	}
}
