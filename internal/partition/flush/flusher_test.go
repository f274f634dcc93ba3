package flush

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

func TestOversizedEditFailsItsJobWithoutAProposal(t *testing.T) {
	pending := &pendingEdit{
		edit:   &formatpb.Edit{OrphanKeys: slices.Repeat([]string{strings.Repeat("k", 70)}, 1_000_000)},
		result: sched.NewFuture[struct{}](sched.NewSystemRuntime()),
	}
	edits := editQueue{pending}
	edits.proposeEdits(nil)
	_, err := pending.result.Wait(t.Context(), 0)
	if err == nil || !strings.Contains(err.Error(), "72000002 bytes exceeds the limit") || len(edits) != 0 {
		t.Fatalf("the result is %v and %d edits remain, expected a refusal and none", err, len(edits))
	}
}

func TestSealConditions(t *testing.T) {
	for name, test := range map[string]struct {
		sealer     sealer
		conditions sealConditions
		expected   bool
	}{
		"small and new":                  {sealer{}, sealConditions{size: 99, canUpload: true}, false},
		"large while uploads are behind": {sealer{}, sealConditions{size: 100}, true},
		"old":                            {sealer{}, sealConditions{age: time.Second, canUpload: true}, true},
		"requested":                      {sealer{}, sealConditions{isRequested: true, canUpload: true}, true},
		"small while uploads are behind": {sealer{}, sealConditions{age: time.Hour, isRequested: true}, false},
		"first of the upper half":        {sealer{firstHash: 1 << 63}, sealConditions{size: 55}, true},
		"second of the upper half":       {sealer{firstHash: 1 << 63, sealIndex: 9}, sealConditions{size: 55}, false},
	} {
		test.conditions.sizeLimit, test.conditions.ageLimit = 100, time.Second
		if actual := test.sealer.isDue(test.conditions); actual != test.expected {
			t.Errorf("%s: isDue = %t", name, actual)
		}
	}
}

func TestUploadsAreProposedOnceAndInLogOrder(t *testing.T) {
	var proposed []*formatpb.Edit
	propose := func(edit *formatpb.Edit) uint64 {
		proposed = append(proposed, edit)
		return uint64(len(proposed))
	}
	first, second := &formatpb.Edit{}, &formatpb.Edit{}
	u := &uploader{uploads: []*upload{{}, {edit: second}}}
	u.proposeEdits(propose)
	u.uploads[0].edit = first
	u.proposeEdits(propose)
	u.proposeEdits(propose)
	if expected := []*formatpb.Edit{first, second}; !slices.Equal(proposed, expected) {
		t.Errorf("%d edits were proposed, expected the first and then the second", len(proposed))
	}
}

func TestEditCompletesOnlyOnceTheLocalTreeContainsIt(t *testing.T) {
	pending := &pendingEdit{edit: &formatpb.Edit{}, result: sched.NewFuture[struct{}](sched.NewSystemRuntime())}
	edits := editQueue{pending}
	edits.releaseEdits(6)
	edits.proposeEdits(func(*formatpb.Edit) uint64 { return 7 })
	edits.handleAppliedEdit(7, nil)
	edits.releaseEdits(6)
	if pending.result.IsSet() {
		t.Fatal("the edit with index 7 completed with the tree of index 6")
	}
	edits.releaseEdits(7)
	if _, err := pending.result.Wait(t.Context(), 0); err != nil || len(edits) != 0 {
		t.Errorf("the result is %v and %d edits remain, expected nil and none", err, len(edits))
	}
}

func TestSplitWaitsForTheCollectionOfAncestorsUpToItsLimit(t *testing.T) {
	const now = 0
	term := newTestFlusher(0, 0).flushTerm
	for _, test := range []struct {
		requestAge                      time.Duration
		hasCollectedAncestors, expected bool
	}{{0, true, false}, {0, false, true}, {timeouts.SplitDelay, false, false}} {
		s := &splitter{
			flushTerm: term,
			startedAt: now - 24*time.Hour, firstRequestAt: now - test.requestAge,
			hasCollectedAncestors: func() bool { return test.hasCollectedAncestors },
		}
		if actual := s.shouldDelaySplit(); actual != test.expected {
			t.Errorf("%+v: shouldDelaySplit = %t", test, actual)
		}
	}
}
