package simulation

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/disk"
	"github.com/qcommit/qcommit/internal/platform/memdisk"
)

// flushAndSettle returns once the maintenance has published its last manifest.
func (s *scenario) flushAndSettle() {
	s.waitForInitialSplits()
	s.commitToAllSessions()
	s.requireFlush()
	s.sleep(2 * time.Minute)
}

// damageLog flips a bit in the first occurrence of pattern in each file of the WAL.
func (m *machine) damageLog(pattern []byte) {
	for _, name := range slices.DeleteFunc(m.disk.ListFiles(), func(name string) bool { return !isLogFile(name) }) {
		data, err := disk.ReadFile(m.disk, name)
		if offset := bytes.Index(data, pattern); err == nil && offset >= 0 {
			err = m.disk.FlipBit(name, 8*uint64(offset))
		}
		if err != nil {
			m.sim.fail("damage %s on %s: %w", name, m.address, err)
		}
	}
}

func TestRecoverFromBucketKeepsDamagedLogsWithUnflushedCommits(t *testing.T) {
	runScenario(t, useExclusions, func(s *scenario) {
		s.flushAndSettle()
		damaged, intact := s.commitUnrecordedMarker(), s.commitUnrecordedMarker()
		var releases []func()
		for _, m := range s.machines {
			releases = append(releases, m.holdDown(false))
		}
		for index, m := range s.machines {
			m.mayRetire = true
			m.damageLog(appendMarker(nil, damaged))
			releases[index]()
		}
		s.sleep(10 * time.Second)
		s.recoverFromBucket()
		s.requireAbandonedCopies(intact, replicaCount)
	})
}

// B's copy is older than its position record, but newer than the log of the survivor A.
func TestOldDiskKeepsCommitThatSurvivorLacks(t *testing.T) {
	runScenario(t, useExclusions, func(s *scenario) {
		s.flushAndSettle()
		releaseA := s.a.holdDown(false)
		value := s.commitUnrecordedMarker()
		saved := snapshots{}.takeSnapshots(s.b)
		s.b.holdDown(false)()
		s.sleep(5 * time.Second)
		s.b.mayRetire = true
		s.c.replaceDisk(s.newDisk())
		s.b.replaceDisk(saved[s.b])
		releaseA()
		s.sleep(10 * time.Second)
		s.requireSuccess(s.recoverWithoutFollowers())
		s.requireAbandonedCopies(value, 1)
	})
}

// B and C cannot reach A, so only the bucket keeps them from forming a second quorum.
func TestLatePutOfPositionRecordDoesNotUndoRevocation(t *testing.T) {
	runScenario(t, useExclusions, func(s *scenario) {
		s.flushAndSettle()
		releaseA := s.a.holdDown(false)
		value := s.commitUnrecordedMarker()
		releaseB, releaseC := s.b.holdDown(false), s.c.holdDown(false)
		records := map[string]string{}
		for _, key := range []string{s.b.getPositionRecordKey(), s.c.getPositionRecordKey()} {
			data, err := s.store.content.Get(context.Background(), key, 0, objstore.WholeObject)
			s.requireSuccess(err)
			records[key] = string(data)
		}
		releaseA()
		s.sleep(4 * time.Second)
		s.requireSuccess(s.recoverWithoutFollowers())
		s.putObjects(records)
		reconnectA := s.isolateMachine(s.a)
		s.b.mayRetire, s.c.mayRetire = true, true
		releaseB()
		releaseC()
		s.sleep(10 * time.Second)
		if count := s.countAbandonedCopies(value); count != 2 {
			s.fail("%d revoked nodes have quarantined their logs, expected 2", count)
		}
		reconnectA()
		s.requireAbandonedCopies(value, 2)
	})
}

// startSnapshotsByMistake runs the machines from saved, and then returns them to their current disks.
func (s *scenario) startSnapshotsByMistake(saved snapshots, machines ...*machine) {
	current := map[*machine]*memdisk.Disk{}
	for _, m := range machines {
		m.stopProcess(true)
		current[m] = m.disk
	}
	s.store.intercept = nil
	for _, m := range machines {
		m.mayRetire = true
		m.replaceDisk(saved[m])
	}
	s.requireNoService(15 * time.Second)
	var releases []func()
	for _, m := range machines {
		releases = append(releases, s.shutDown(m))
	}
	for index, m := range machines {
		m.mayRetire = false
		m.replaceDisk(current[m])
		releases[index]()
	}
}

func TestCurrentDisksResumeAfterSnapshotsHaveStarted(t *testing.T) {
	for _, count := range []int{2, replicaCount} {
		t.Run(fmt.Sprint(count, " snapshots"), func(t *testing.T) {
			configure := func(s *settings) {
				useExclusions(s)
				s.sessionCount = 24 // Each partition has a session, and so a manifest that the snapshots lack.
			}
			runScenario(t, configure, func(s *scenario) {
				s.waitForInitialSplits()
				machines := s.machines[:count]
				saved := s.takeUnrecordedSnapshots(machines...)
				s.commitToAllSessions()
				s.requireFlush()
				s.commitToAllSessions()
				s.startSnapshotsByMistake(saved, machines...)
				s.commitToAllSessions()
			})
		})
	}
}

// The bucket reveals none of the snapshots, and they overwrite the commit before A returns to its current disk.
func TestCurrentDiskKeepsCommitThatSnapshotsHaveOverwritten(t *testing.T) {
	runScenario(t, useExclusions, func(s *scenario) {
		s.flushAndSettle()
		s.store.intercept = failPutsExceptTombstones
		saved := snapshots{}.takeSnapshots(s.machines...)
		value := s.commitUnrecordedMarker()
		current := snapshots{}.takeSnapshots(s.a)
		s.startFromSnapshots(saved, getRestartDelay)
		s.store.intercept = nil
		for range 10 {
			s.commitToAllSessions()
		}
		s.requireFlush()
		s.a.replaceDisk(current[s.a])
		s.requireAbandonedCopies(value, 1)
	})
}

// The nodes that leave for recover --from-bucket cause such an election, and a log that counts needs an operator.
func TestOnlyUnappliedWritesCountAsUnflushed(t *testing.T) {
	runScenario(t, useExclusions, func(s *scenario) {
		s.waitForInitialSplits()
		g := s.selectGroup(0)
		s.requireFlush()
		s.sleep(2 * time.Minute) // The maintenance publishes its last manifest.
		s.assignRoles()
		requireUnflushedWrites := func(m *machine, expected bool) {
			status := m.getReplica(0).GetStatus()
			if actual := m.node.Partitions().HasUnflushedWrites(); actual != expected ||
				status.AppliedIndex == status.LastIndex {
				s.fail("HasUnflushedWrites = %t with the status %+v, expected %t", actual, status, expected)
			}
		}
		g.filter = func(_, _ *machine, message *rpb.RaftMessage) bool { return !hasType(message, raftpb.MsgAppResp) }
		release := s.a.holdDown(false)
		winner := g.waitForElection(s.b, s.c)
		requireUnflushedWrites(winner, false)
		g.filter = nil
		release()
		s.assignRoles()
		s.sleep(10 * time.Second)
		s.assignRoles()
		g.filter = func(_, _ *machine, message *rpb.RaftMessage) bool { return !hasType(message, raftpb.MsgAppResp) }
		g.proposeCommit()
		requireUnflushedWrites(s.a, true)
		g.filter = nil
	})
}

// The lost record is that of the last committed entry, whose term is then unknown.
func TestLogWithLostRecordIsDeletedAfterItsReplacement(t *testing.T) {
	runScenario(t, useExclusions, func(s *scenario) {
		s.flushAndSettle()
		g := s.selectGroup(0)
		lostIndex := g.getLastIndex(s.b)
		g.filter = func(_, to *machine, message *rpb.RaftMessage) bool {
			if to == s.b {
				message.Commit = min(message.Commit, lostIndex)
			}
			return true
		}
		s.commitToAllSessions()
		s.sleep(time.Second)
		// The label of an entry's record has these fields in this order.
		var label []byte
		for _, field := range []uint64{s.b.getReplica(0).Log().GetIncarnation(), lostIndex, s.b.getReplica(0).Term()} {
			label = binary.LittleEndian.AppendUint64(label, field)
		}
		release := s.b.holdDown(false)
		s.b.damageLog(label)
		s.b.mayRetire, g.filter = true, nil
		release()
		g.waitForState("the retirement", func() bool { return !s.b.mayRetire })
		g.waitForState("the deletion of the retired log", func() bool {
			return !slices.ContainsFunc(s.b.disk.ListFiles(), func(name string) bool {
				return strings.Contains(name, "-wal-")
			})
		})
	})
}
