package replication

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/platform/memdisk"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
)

// An entry is appended twice if another leader has overwritten it meanwhile, or if a crash has kept only its metadata.
func TestRepeatedPromotionIsNoLaterMembership(t *testing.T) {
	store, err := logstore.Open(logstore.Options{
		FS: memdisk.New(memdisk.Options{}).Mount(), Runtime: sched.NewSystemRuntime(),
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = store.Close() })
	f := newFixture(t, 4)
	f.addMember(4).IsLearner = true
	log := store.CreateGroup(0, logstore.GroupState{Snapshot: buildSnapshot(10, 5, f.membership, nil)})
	voters := pendingVoters{replicaState: &f.replicaState, log: log, metadata: &rpb.ReplicaMetadata{}}
	newMembershipEntry := func(index, term uint64) *raftpb.Entry {
		membership := f.membership.CloneVT()
		membership.Members[3].IsLearner = false
		data, err := proto.Marshal(&raftpb.ConfChangeV2{Context: encode(membership)})
		if err != nil {
			t.Fatal(err)
		}
		return &raftpb.Entry{Type: raftpb.EntryConfChangeV2.Enum(), Index: &index, Term: &term, Data: data}
	}
	for stepIndex, step := range []struct {
		entry         *raftpb.Entry
		expectedCount int
	}{
		{newMembershipEntry(11, 5), 1},
		{&raftpb.Entry{Index: new(uint64(11)), Term: new(uint64(6))}, 0},
		{newMembershipEntry(11, 5), 1},
		{newMembershipEntry(12, 7), 2},
	} {
		entries := []*raftpb.Entry{step.entry}
		if err := voters.recordEntries(entries); err != nil {
			t.Fatal(err)
		}
		log.Append(nil, entries)
		if count := len(voters.listMembers()); count != step.expectedCount {
			t.Errorf("after step %d, replica 4 is listed %d times, expected %d", stepIndex, count, step.expectedCount)
		}
	}
}
