package directack

import "testing"

// member is a voter if positive and a learner if negative.
type member int

func (m member) GetReplicaId() uint64 { return uint64(max(m, -m)) }
func (m member) GetIsLearner() bool   { return m < 0 }

func TestNameVoters(t *testing.T) {
	for _, test := range []struct {
		members          []member
		hasPendingChange bool
		expected         Voters
	}{
		{[]member{1, 2, 3}, false, Voters{1, 2, 3}},
		{[]member{1, -4, 2, 3}, false, Voters{1, 2, 3}},
		{[]member{1, 2, 3}, true, Voters{}},
		{[]member{1, 2, -3}, false, Voters{}},
		{[]member{1, 2, 3, 4}, false, Voters{}},
	} {
		if voters := NameVoters(test.members, test.hasPendingChange); voters != test.expected {
			t.Errorf("%+v: NameVoters returned %v", test, voters)
		}
	}
}

func TestOnlyNamedVoterInEntryTermAcknowledges(t *testing.T) {
	for replicaID := uint64(1); replicaID <= 4; replicaID++ {
		for replicaTerm := uint64(7); replicaTerm <= 8; replicaTerm++ {
			expected := replicaID != 4 && replicaTerm == 7
			if (Voters{1, 2, 3}).MayAcknowledge(replicaID, replicaTerm, 7) != expected {
				t.Errorf("replica %d in term %d: expected %t", replicaID, replicaTerm, expected)
			}
			if (Voters{}).MayAcknowledge(replicaID, replicaTerm, 7) {
				t.Errorf("replica %d acknowledges an entry that names no voter", replicaID)
			}
		}
	}
}

func TestTallyNeedsTwoReplicasAndOneEntry(t *testing.T) {
	for second, expected := range map[Statement]bool{
		{ReplicaID: 2}:               true,
		{ReplicaID: 1}:               false,
		{ReplicaID: 2, Partition: 1}: false,
		{ReplicaID: 2, Term: 1}:      false,
		{ReplicaID: 2, Index: 1}:     false,
	} {
		var tally Tally
		if tally.AddStatement(Statement{ReplicaID: 1}) {
			t.Fatal("one statement proved a commit")
		}
		if tally.AddStatement(second) != expected {
			t.Errorf("second statement %+v: expected %t", second, expected)
		}
	}
}

func TestRuleDoesNotAllocate(t *testing.T) {
	members := []member{1, 2, 3}
	var tally Tally
	allocationCount := testing.AllocsPerRun(10, func() {
		if NameVoters(members, false).MayAcknowledge(1, 1, 1) {
			tally.AddStatement(Statement{ReplicaID: 1})
		}
	})
	if allocationCount != 0 {
		t.Errorf("%v allocations, expected 0", allocationCount)
	}
}
