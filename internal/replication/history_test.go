package replication

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/platform/memdisk"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
)

const firstRecoveryTerm, secondRecoveryTerm = 2 << historyShift, 3 << historyShift

func TestMembershipsAreOrderedByHistoryAndThenByIndex(t *testing.T) {
	for name, ascending := range map[string][2]*rpb.Membership{
		"one history":         {{Term: 5, Index: 10}, {Term: 5, Index: 11}},
		"recovery":            {{Term: 9, Index: 500}, {Term: firstRecoveryTerm, Index: 11}},
		"repeated recovery":   {{Term: firstRecoveryTerm + 7, Index: 500}, {Term: secondRecoveryTerm, Index: 11}},
		"unknown term":        {{Term: firstRecoveryTerm, Index: 11}, {Index: 12}},
		"right half of a map": {{Term: firstRecoveryTerm}, {Term: 5, Index: 10}},
		"none":                {nil, {Index: 1}},
	} {
		if CompareMemberships(ascending[0], ascending[1]) >= 0 || CompareMemberships(ascending[1], ascending[0]) <= 0 {
			t.Errorf("%s: %v does not precede %v", name, ascending[0], ascending[1])
		}
	}
}

func openTestStore(t *testing.T) *logstore.Store {
	runtime := sched.NewSystemRuntime()
	store, err := logstore.Open(logstore.Options{
		FS: memdisk.New(memdisk.Options{Runtime: runtime}).Mount(), Runtime: runtime, SegmentSize: 64 << 10,
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = store.Close() }) // No test reads the disk again.
	return store
}

func TestMembershipContinuesOnlyLogsThatItsHistoryContains(t *testing.T) {
	// The log ends at index 11 in term 5, and has committed index 10.
	log := openTestStore(t).CreateGroup(0, logstore.GroupState{
		Snapshot:  buildSnapshot(10, 5, &rpb.Membership{}, nil),
		HardState: &raftpb.HardState{Term: new(uint64(5)), Commit: new(uint64(10))},
		Entries:   []*raftpb.Entry{{Term: new(uint64(5)), Index: new(uint64(11))}},
	})
	recoverFrom := func(ends ...*rpb.EntryPosition) *rpb.Membership {
		return &rpb.Membership{Term: secondRecoveryTerm, Index: 100, RecoveredLogEnds: ends}
	}
	extendFrom := func(term, index uint64) *rpb.Membership {
		ends := []*rpb.EntryPosition{{Term: term, Index: index}}
		return &rpb.Membership{Term: term + extensionTermGap, Index: 100, RecoveredLogEnds: ends}
	}
	for name, test := range map[string]struct {
		membership *rpb.Membership
		expected   bool
	}{
		"later entry":              {&rpb.Membership{Term: 6, Index: 11}, true},
		"earlier entry":            {&rpb.Membership{Term: 4, Index: 9}, true},
		"replaced committed entry": {&rpb.Membership{Term: 6, Index: 10}, false},
		"entry of an earlier term": {&rpb.Membership{Term: 4, Index: 12}, false},
		"equal survivor":           {recoverFrom(&rpb.EntryPosition{Term: 5, Index: 11}), true},
		"survivor of a later term": {recoverFrom(&rpb.EntryPosition{Term: 6, Index: 11}), true},
		"shorter survivor":         {recoverFrom(&rpb.EntryPosition{Term: 5, Index: 10}), false},
		"unknown survivor":         {recoverFrom(), false},
		"extended equal log":       {extendFrom(5, 11), true},
		"extended shorter log":     {extendFrom(5, 10), false},
		"extended earlier term":    {extendFrom(4, 12), false},
		"second recovery": {recoverFrom(
			&rpb.EntryPosition{Term: 5, Index: 10}, &rpb.EntryPosition{Term: firstRecoveryTerm, Index: 50}), false},
	} {
		if actual := ContinuesLog(test.membership, log); actual != test.expected {
			t.Errorf("%s: ContinuesLog = %t, expected %t", name, actual, test.expected)
		}
	}
}

func TestSplitInheritsNoLaterRecoveryOfItsParent(t *testing.T) {
	parent := &rpb.Membership{RecoveredLogEnds: []*rpb.EntryPosition{{Index: 10}, {Index: 30}}}
	if ends := inheritRecoveries(&rpb.Membership{Index: 20}, parent).RecoveredLogEnds; len(ends) != 1 {
		t.Errorf("the split at index 20 has inherited %v, expected only index 10", ends)
	}
}
