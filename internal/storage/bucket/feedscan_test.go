package bucket

import (
	"testing"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/storage/format"
)

func TestRunWithoutVersionsDoesNotHideEarlierRuns(t *testing.T) {
	// The upload of the third run started before the second was in the manifest.
	runs := []*formatpb.Run{
		{LastVersion: 5}, {CompleteAfterVersion: 5, LastVersion: 9}, {CompleteAfterVersion: 5, LastVersion: 5},
	}
	for version, expected := range map[uint64]int{4: 0, 5: 1, 8: 1, 9: 1} {
		if actual := format.CountRunsUpTo(runs, version); actual != expected {
			t.Errorf("version %d: %d received runs; expected %d", version, actual, expected)
		}
	}
	merged := &formatpb.Run{}
	for _, run := range runs {
		format.ExtendVersionInterval(merged, run)
	}
	if merged.CompleteAfterVersion != 0 || merged.LastVersion != 9 {
		t.Errorf("the merged interval is (%d, %d]; expected (0, 9]", merged.CompleteAfterVersion, merged.LastVersion)
	}
}
