package clustermap

import (
	"testing"

	"github.com/qcommit/qcommit/internal/replication"
)

func TestRecoveryEpochExceedsEpochsOfLostNodes(t *testing.T) {
	const term = 5*replication.TermGap + 3
	for _, earlierEpoch := range []uint64{0, GetRecoveryEpoch(1) + 1} {
		if lost, recovered := GetTermEpoch(earlierEpoch, term), GetRecoveryEpoch(2); lost >= recovered {
			t.Errorf("a lost node has epoch %d, expected less than %d", lost, recovered)
		}
	}
}

// A controller that has kept its quorum continues with low terms, and a forced one with those of its generation.
func TestTermGapRaisesEpochAfterRecovery(t *testing.T) {
	epoch := GetRecoveryEpoch(3) + 1
	for _, term := range []uint64{7, 2<<generationShift + 7} {
		if next := GetTermEpoch(epoch, term); next > epoch {
			t.Errorf("term %d gives epoch %d without a gap, expected at most %d", term, next, epoch)
		}
		if next := GetTermEpoch(epoch, term+replication.TermGap); next <= epoch {
			t.Errorf("a gap after term %d gives epoch %d, expected more than %d", term, next, epoch)
		}
	}
}
