package extract

import (
	"bytes"
	"fmt"
	"runtime"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/qcommit/qcommit/internal/api/payload"
	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/partition/logentry"
	"github.com/qcommit/qcommit/internal/platform/disk"
	"github.com/qcommit/qcommit/internal/platform/memdisk"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
	"github.com/qcommit/qcommit/internal/session"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// testReplica is a log with one session in each of the entries 2 to lastIndex.
type testReplica struct {
	id, lastIndex uint64
	// damagedIndex, unless 0, is the entry with a wrong bit in its data, or else in its record's header.
	damagedIndex    uint64
	isHeaderDamaged bool
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func encodeWrite(index uint64) []byte {
	record := session.Record{}
	record.Head, record.MessageCount = session.Head{Version: index, NextIndex: 1}, 1
	return logentry.AppendRecord(logentry.AppendWritesHeader(nil, 0), 0, &record,
		fmt.Sprint("session/", index), payload.Append(nil, [][]byte{[]byte("message")}))
}

func (r testReplica) openLog(t *testing.T, membership *rpb.Membership) *logstore.ReadOnlyStore {
	return r.openLogAfterSnapshot(t, membership, 0, encodeWrite)
}

// openLogAfterSnapshot replaces the entries up to snapshotIndex, unless that is 0, by a blocked leader's snapshot.
func (r testReplica) openLogAfterSnapshot(
	t *testing.T, membership *rpb.Membership, snapshotIndex uint64, encodeEntry func(index uint64) []byte,
) *logstore.ReadOnlyStore {
	device := memdisk.New(memdisk.Options{Runtime: sched.NewSystemRuntime()})
	options := logstore.Options{FS: device, Runtime: sched.NewSystemRuntime(), SegmentSize: 128 << 10}
	log := requireValue(logstore.Open(options))
	log.SetMetadata("identity", requireValue(proto.Marshal(&rpb.Identity{NodeId: r.id, ClusterId: 1})))
	manifest, checkpointIndex := format.NewManifest(1, 0, keyspace.AllHashes.Last), max(1, snapshotIndex)
	manifest.LogIndex = snapshotIndex
	state := format.EncodeManifest(manifest)
	group := log.CreateGroup(0, logstore.GroupState{
		Metadata: requireValue(proto.Marshal(&rpb.ReplicaMetadata{ReplicaId: r.id})),
		Snapshot: &raftpb.Snapshot{
			Data:     requireValue(proto.Marshal(&rpb.Checkpoint{Membership: membership, State: state})),
			Metadata: &raftpb.SnapshotMetadata{Index: &checkpointIndex, Term: new(min(checkpointIndex, 2))},
		},
	})
	for index := checkpointIndex + 1; index <= r.lastIndex; index++ {
		group.Append(nil, []*raftpb.Entry{{Index: new(index), Term: new(uint64(2)), Data: encodeEntry(index)}})
		// A damaged header hides the rest of its batch.
		for sequence := log.Submit(); index%50 == 0 && log.SyncedSequence() < sequence; {
			runtime.Gosched()
		}
	}
	requireValue(0, log.Close())
	for _, name := range device.ListFiles() {
		if offset := bytes.Index(requireValue(disk.ReadFile(device, name)), encodeWrite(r.damagedIndex)); offset > 0 {
			if r.isHeaderDamaged {
				offset--
			}
			requireValue(0, device.FlipBit(name, 8*uint64(offset)))
		}
	}
	opened := requireValue(logstore.OpenReadOnly(options))
	t.Cleanup(func() { requireValue(0, opened.Close()) })
	return opened
}

func requireExtraction(t *testing.T, logs []*logstore.ReadOnlyStore, isComplete bool, expectedCount int) {
	t.Helper()
	isPublished := func(*format.Manifest) (bool, error) { return false, nil }
	stored, commitCount := requireValue(FindStoredRanges(logs, isPublished))[0], 0
	for _, session := range requireValue(stored.ExtractSessions()) {
		requireValue(0, session.ReadCommits(func(commit format.Commit) error {
			commitCount++
			_, err := commit.DecodeMessages()
			return err
		}))
	}
	if stored.IsComplete() != isComplete || commitCount != expectedCount {
		t.Errorf("IsComplete = %t with %d commits; expected %t with %d",
			stored.IsComplete(), commitCount, isComplete, expectedCount)
	}
}

func TestRangeIsCompleteOnlyWithEveryAcknowledgedWrite(t *testing.T) {
	members := []*rpb.Member{{ReplicaId: 1}, {ReplicaId: 2}, {ReplicaId: 3}, {ReplicaId: 4, IsLearner: true}}
	for name, test := range map[string]struct {
		replicas     []testReplica
		isComplete   bool
		sessionCount int
	}{
		"two voters":       {[]testReplica{{1, 5, 0, false}, {2, 200, 0, false}}, true, 199},
		"learner":          {[]testReplica{{1, 5, 0, false}, {4, 5, 0, false}}, false, 4},
		"removed voter":    {[]testReplica{{1, 5, 0, false}, {9, 3, 0, false}}, false, 4},
		"distinct damage":  {[]testReplica{{1, 200, 7, false}, {2, 200, 8, false}}, true, 199},
		"equal damage":     {[]testReplica{{1, 200, 7, false}, {2, 200, 7, false}}, false, 198},
		"lost records":     {[]testReplica{{1, 200, 7, true}, {2, 190, 0, false}}, false, 199},
		"two intact logs":  {[]testReplica{{1, 200, 7, true}, {2, 190, 0, false}, {3, 9, 0, false}}, true, 189},
		"only copy damage": {[]testReplica{{1, 200, 7, false}, {2, 5, 0, false}}, false, 198},
	} {
		t.Run(name, func(t *testing.T) {
			var logs []*logstore.ReadOnlyStore
			for _, replica := range test.replicas {
				logs = append(logs, replica.openLog(t, &rpb.Membership{Index: 1, Members: members}))
			}
			requireExtraction(t, logs, test.isComplete, test.sessionCount)
		})
	}
}

func TestRangeWithUnpublishedSnapshotNeedsReplacedEntries(t *testing.T) {
	const snapshotIndex, lastIndex = 20, 25
	membership := &rpb.Membership{Index: 1, Members: []*rpb.Member{{ReplicaId: 1}, {ReplicaId: 2}, {ReplicaId: 3}}}
	for name, test := range map[string]struct {
		otherLastIndex uint64
		publishedIndex byte
		isComplete     bool
		sessionCount   int
	}{
		"leader":        {snapshotIndex + 2, snapshotIndex - 1, true, 23},
		"lagging voter": {10, snapshotIndex - 1, false, 13},
		"published":     {10, snapshotIndex, true, 4},
	} {
		t.Run(name, func(t *testing.T) {
			encodeEntry := func(index uint64) []byte {
				if index == lastIndex {
					return append(logentry.AppendHeader(nil, logentry.Published), test.publishedIndex)
				}
				return encodeWrite(index)
			}
			full, other := testReplica{id: 1, lastIndex: lastIndex}, testReplica{id: 2, lastIndex: test.otherLastIndex}
			requireExtraction(t, []*logstore.ReadOnlyStore{
				full.openLogAfterSnapshot(t, membership, snapshotIndex, encodeEntry), other.openLog(t, membership),
			}, test.isComplete, test.sessionCount)
		})
	}
}
