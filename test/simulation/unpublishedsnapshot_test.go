package simulation

import (
	"fmt"
	"math"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/partition/logentry"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// Beside a full voter, a leader of release 0.4.0 sent a snapshot of its whole log before it published the manifest.
// The functions of this file reproduce that message, and the disk that it left.

// commitWithoutB stops s.b, so that only s.a and s.c have the last commits.
func (s *scenario) commitWithoutB() (restartB func()) {
	s.commitToAllSessions()
	restartB = s.b.holdDown(false)
	s.sleep(exclusionDelay)
	s.commitToAllSessions()
	return restartB
}

// buildUnpublishedSnapshot makes every PUT of a manifest fail, flushes the first session, and returns a snapshot of
// the whole log of s.a.
func (s *scenario) buildUnpublishedSnapshot() (snapshot *raftpb.Snapshot) {
	s.store.intercept = func(call storeCall) storeOutcome {
		return storeOutcome{isFailure: call.isPut(format.ManifestPrefix)}
	}
	s.waitUntil("the edit of a flush", func() error {
		_ = s.flushSessions(s.sessions[0].id, 1) // The publication fails.
		replica := s.getFirstReplica(s.a)
		index, checkpoint, manifest, err := readCheckpoint(replica.Log())
		s.requireSuccess(err)
		entries, err := replica.Log().Entries(index+1, replica.AppliedIndex()+1, math.MaxUint64)
		s.requireSuccess(err)
		for _, entry := range entries {
			kind, _ := logentry.DecodeKind(entry.Data) // An empty entry has no kind.
			if entry.GetType() == raftpb.EntryNormal && kind == logentry.Edit && entry.GetIndex() > manifest.LogIndex {
				edit := &formatpb.Edit{}
				s.requireSuccess(edit.UnmarshalVT(entry.Data[logentry.HeaderSize:]))
				manifest, err = format.ApplyEdit(manifest, edit, entry.GetIndex())
				s.requireSuccess(err)
			}
		}
		if manifest.FlushedIndex <= index {
			return fmt.Errorf("the flushed index is %d, expected more than %d", manifest.FlushedIndex, index)
		}
		snapshot, err = replica.Log().Snapshot()
		s.requireSuccess(err)
		last := entries[len(entries)-1]
		snapshot = proto.CloneOf(snapshot)
		snapshot.Metadata.Index, snapshot.Metadata.Term = new(last.GetIndex()), new(last.GetTerm())
		checkpoint.State = format.EncodeManifest(manifest)
		snapshot.Data, err = checkpoint.MarshalVT()
		return err
	})
	return snapshot
}

// installUnpublishedSnapshot replaces the log of s.c by the result of buildUnpublishedSnapshot.
func (s *scenario) installUnpublishedSnapshot() {
	snapshot, replica := s.buildUnpublishedSnapshot(), s.getFirstReplica(s.c)
	s.unpublishedSnapshotIndexes = map[uint64]uint64{replica.ID(): snapshot.Metadata.GetIndex()}
	hardState := &raftpb.HardState{
		Term: new(replica.Term()), Vote: new(s.getFirstReplica(s.a).ReplicaID()), Commit: snapshot.Metadata.Index,
	}
	restartC := s.c.holdDown(false)
	s.requireSuccess(s.c.editStoppedLog(func(store *logstore.Store) {
		for _, log := range store.Groups() {
			if log.ID() == replica.ID() {
				log.InstallSnapshot(snapshot, hardState)
			}
		}
	}))
	restartC()
	s.sleep(5 * time.Second)
}

// checkpointChecker fails if s.c installs the snapshot.
func TestFollowerIgnoresUncommittedSnapshotOfOldLeader(t *testing.T) {
	runScenario(t, useSmallDisks, func(s *scenario) {
		s.commitToAllSessions()
		g, offerCount := s.selectGroup(0), 0
		g.filter = func(_, to *machine, message *rpb.RaftMessage) bool { return to != s.c || len(message.Entries) == 0 }
		snapshot := s.buildUnpublishedSnapshot()
		encoded, err := proto.Marshal(snapshot)
		s.requireSuccess(err)
		g.filter = func(_, to *machine, message *rpb.RaftMessage) bool {
			if to == s.c && len(message.Entries) > 0 {
				message.Type, message.Entries = uint32(raftpb.MsgSnap), nil
				message.Snapshot, message.Context = encoded, []byte("uncommitted")
				offerCount++
			}
			return true
		}
		g.waitForState("several snapshots", func() bool { return offerCount > 5 })
		g.filter, s.store.intercept = nil, nil
	})
}
