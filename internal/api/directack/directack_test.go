package directack

import (
	"math/bits"
	"testing"
)

// member is a voter if positive and a learner if negative.
type member int

func (m member) GetReplicaId() uint64 { return uint64(max(m, -m)) }
func (m member) GetIsLearner() bool   { return m < 0 }

func TestNameVoters(t *testing.T) {
	for _, test := range []struct {
		members  []member
		expected Voters
	}{
		{[]member{1, 2, 3}, Voters{1, 2, 3}},
		{[]member{1, -4, 2, 3}, Voters{1, 2, 3}},
		{[]member{1, 2, -3}, Voters{}},
		{[]member{1, 2, 3, 4}, Voters{}},
	} {
		if voters := NameVoters(test.members); voters != test.expected {
			t.Errorf("%+v: NameVoters returned %v", test, voters)
		}
	}
}

// Each set of replicas is a bit mask in which bit N is the replica with ID N+1.
func TestAcknowledgingPairIntersectsEveryQuorumAfterOneChange(t *testing.T) {
	const replicaCount = 6
	for applied := range uint(1 << replicaCount) {
		var members []member
		for bit := range replicaCount {
			if applied&(1<<bit) != 0 {
				members = append(members, member(bit+1))
			}
		}
		var acknowledging uint
		for bit := range uint64(replicaCount) {
			if NameVoters(members).MayAcknowledge(bit+1, 1, 1) {
				acknowledging |= 1 << bit
			}
		}
		for _, change := range []uint{0, 1, 2, 4, 8, 16, 32} {
			voters := applied ^ change
			for quorum := range uint(1 << replicaCount) {
				isQuorum := bits.OnesCount(quorum&voters) > bits.OnesCount(voters)/2
				if isQuorum && bits.OnesCount(acknowledging&^quorum) >= 2 {
					t.Fatalf("quorum %06b of the voters %06b omits two of %06b", quorum, voters, acknowledging)
				}
			}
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
		if NameVoters(members).MayAcknowledge(1, 1, 1) {
			tally.AddStatement(Statement{ReplicaID: 1})
		}
	})
	if allocationCount != 0 {
		t.Errorf("%v allocations, expected 0", allocationCount)
	}
}
