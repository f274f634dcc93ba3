package partition

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/platform/sched"
)

func TestDominantSessionCountsCommitsAndBytes(t *testing.T) {
	for _, test := range []struct {
		commitCount, payloadSize int
		expected                 bool
	}{{9, 0, false}, {11, 0, true}, {1, 1 << 20, true}} {
		table := newMemtable(0, nil)
		addCommit := func(sessionID string, payloadSize int) {
			r := record{sessionID: []byte(sessionID), payload: make([]byte, payloadSize)}
			r.head.Version = table.lastVersion + 1
			table.size += table.addRecord(1, &r, getSessionKeyOfBytes(r.sessionID))
		}
		for index := range 10 {
			addCommit(fmt.Sprint("cold-", index), 0)
		}
		for range test.commitCount {
			addCommit("hot", test.payloadSize)
		}
		if actual := hasDominantSession(table, nil); actual != test.expected {
			t.Errorf("%+v: hasDominantSession = %v", test, actual)
		}
	}
}

func TestOversizedEditFailsItsJobWithoutAProposal(t *testing.T) {
	pending := &pendingEdit{
		edit:   &formatpb.Edit{OrphanKeys: slices.Repeat([]string{strings.Repeat("k", 70)}, 1_000_000)},
		result: sched.NewFuture[struct{}](sched.NewSystemRuntime()),
	}
	f := &flusher{edits: []*pendingEdit{pending}}
	f.proposeEdits()
	_, err := pending.result.Wait(t.Context(), 0)
	if err == nil || !strings.Contains(err.Error(), "72000002 bytes exceeds the limit") || len(f.edits) != 0 {
		t.Fatalf("the result is %v and %d edits remain, expected a refusal and none", err, len(f.edits))
	}
}
