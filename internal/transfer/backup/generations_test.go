package backup

import (
	"testing"

	"github.com/qcommit/qcommit/internal/storage/format"
)

func TestRecoveredPartitionIsNoPartialRestore(t *testing.T) {
	older := &format.Manifest{Generation: 1, LogIndex: 5}
	restored, recovered := &format.Manifest{Generation: 2}, &format.Manifest{Generation: 3, LogIndex: 9}
	if !hasPartialRestore([]*format.Manifest{restored, older}) {
		t.Error("hasPartialRestore = false for the first manifest of a restore beside an older one")
	}
	if hasPartialRestore([]*format.Manifest{recovered, restored}) {
		t.Error("hasPartialRestore = true for a recovered partition beside a restored one")
	}
}
