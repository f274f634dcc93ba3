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

// A recovery's edit precedes the flushes of older memtables, whose truncations have versions below its own.
func TestCacheVersionDiffersAcrossTruncationBeforeRecovery(t *testing.T) {
	manifest := &Manifest{HistoryVersion: 1000}
	for head, expected := range map[Head]uint64{
		{Version: 5, RewriteVersion: 1}:       0,
		{Version: 6, RewriteVersion: 6}:       0,
		{Version: 1001, RewriteVersion: 6}:    1000,
		{Version: 1002, RewriteVersion: 1002}: 1002,
	} {
		if actual := GetCacheVersion(manifest, head); actual != expected {
			t.Errorf("the cache version of %+v is %d, expected %d", head, actual, expected)
		}
	}
}
