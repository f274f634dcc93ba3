package simulation

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/platform/disk"
)

// damageLogAt flips a bit of the first occurrence of content in the WAL.
func (m *machine) damageLogAt(content []byte) {
	for _, name := range m.disk.ListFiles() {
		data, err := disk.ReadFile(m.disk, name)
		if offset := bytes.Index(data, content); err == nil && isLogFile(name) && offset >= 0 {
			if err := m.disk.FlipBit(name, 8*uint64(offset)); err == nil {
				return
			}
		}
	}
	m.sim.fail("the WAL of %s does not contain %q", m.address, content)
}

// Only A and B have the commit. B loses it unnoticed, and A starts long after the others.
func TestLateVoterKeepsCommitThatAnotherDiskHasLost(t *testing.T) {
	for name, test := range map[string]struct{ isRollback, isPowerLoss, followsShutdown, hasMoved bool }{
		"bit error":                {},
		"bit error and power loss": {isPowerLoss: true},
		"snapshot":                 {isRollback: true},
		"snapshot and power loss":  {isRollback: true, isPowerLoss: true},
		"bit error and return to an earlier machine": {hasMoved: true},
		"snapshot of a shutdown":                     {isRollback: true, followsShutdown: true},
		"bit error after shutdown":                   {isPowerLoss: true, followsShutdown: true},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, useUnfragmentedCommits, func(s *scenario) {
				s.waitForInitialSplits()
				s.selectGroup(0)
				if test.hasMoved {
					s.b.holdDown(false)()
				}
				start := func() {}
				if test.followsShutdown {
					start = s.shutDown(s.b)
				}
				s.store.intercept = func(call storeCall) storeOutcome {
					return storeOutcome{isFailure: call.isPut("witness/")}
				}
				backup := s.b.disk.Clone()
				start()
				s.sleep(5 * time.Second)
				releaseC := s.c.holdDown(false)
				content := appendMarker(nil, s.commitMarker())
				releaseA, releaseB := s.a.holdDown(test.isPowerLoss), s.b.holdDown(test.isPowerLoss)
				if s.b.mayRetire = true; test.isRollback {
					s.b.disk = backup
				} else {
					s.b.damageLogAt(content)
				}
				releaseB()
				releaseC()
				s.requireNoService(15 * time.Second)
				s.b.holdDown(false)()
				s.requireNoService(15 * time.Second)
				releaseA()
				if hasRetired := !s.b.mayRetire; hasRetired {
					// A later record has revealed the damage, so A has restarted beside a destroyed disk.
					s.store.intercept = nil
					s.startOperator()
				}
				s.readAllSessions()
				s.store.intercept = nil
			})
		})
	}
}

// shutDown stops the node cleanly, and keeps it down until release is called.
func (s *scenario) shutDown(m *machine) (release func()) {
	m.holdCount++
	s.restartCleanly(m)
	m.holdCount--
	return m.holdDown(false)
}

// rebootCleanly returns once the next boot has had time to reach its peers.
func (s *scenario) rebootCleanly(m *machine) {
	release := s.shutDown(m)
	m.stopProcess(true)
	release()
	s.sleep(5 * time.Second)
}

func TestDamagedPositionRecordIsRewrittenOnceAllVotersHaveReported(t *testing.T) {
	runScenario(t, useCurrentBinaries, func(s *scenario) {
		key := s.b.getPositionRecordKey()
		release := s.b.holdDown(false)
		s.sleep(time.Second) // A PUT in flight would repair the record.
		if err := s.store.content.Put(context.Background(), key, []byte("damaged")); err != nil {
			s.fail("put %s: %w", key, err)
		}
		release()
		s.assignRoles()
		s.sleep(5 * time.Second)
		defer s.a.holdDown(false)()
		s.sleep(exclusionDelay)
		s.crashMachines(false, s.b, s.c)
		s.commitToAllSessions()
	})
}

// B returns to a copy that agrees with its position record.
func TestCurrentPositionRecordReplacesNoReport(t *testing.T) {
	runScenario(t, useUnfragmentedCommits, func(s *scenario) {
		s.waitForInitialSplits()
		s.selectGroup(0)
		releaseC := s.shutDown(s.c)
		s.commitMarker()
		s.sleep(5 * time.Second)
		s.store.intercept = func(call storeCall) storeOutcome { return storeOutcome{isFailure: call.isPut("")} }
		backup := s.b.disk.Clone()
		s.commitMarker()
		releaseA, releaseB := s.a.holdDown(false), s.b.holdDown(true)
		s.b.disk, s.b.mayRetire, s.store.intercept = backup, true, nil
		releaseB()
		releaseC()
		s.requireNoService(20 * time.Second)
		releaseA()
		s.readAllSessions()
	})
}

// B moves with a copy of its directory and commits with A. Its earlier directory then starts beside C, which has
// missed that boot, so only the position record can reveal it.
func TestStaleDirectoryFormsNoQuorumWithoutStore(t *testing.T) {
	runScenario(t, useExclusions, func(s *scenario) {
		s.waitForInitialSplits()
		s.selectGroup(0)
		s.sleep(5 * time.Second)
		reconnectC := s.isolateMachine(s.c)
		s.sleep(exclusionDelay)
		startB := s.b.holdDown(false)
		backup := s.b.disk.Clone()
		startB()
		s.sleep(15 * time.Second)
		s.commitMarker()
		releaseA, releaseB := s.a.holdDown(false), s.b.holdDown(true)
		s.b.disk, s.b.mayRetire = backup, true
		s.store.outageCount++
		s.sleep(5 * time.Second)
		reconnectC()
		releaseB()
		s.requireNoService(20 * time.Second)
		s.store.outageCount--
		releaseA()
		s.readAllSessions()
	})
}

func TestOldDisksWaitForStore(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		saved := s.takeUnrecordedSnapshots(s.machines...)
		s.publishChanges()
		s.sleep(time.Second)
		s.store.outageCount++
		s.startFromSnapshots(saved, getRestartDelay)
		s.requireNoService(20 * time.Second)
		s.crashMachines(false, s.machines...)
		s.requireNoService(20 * time.Second)
		s.store.outageCount--
		s.requireNoService(20 * time.Second)
		s.store.intercept = nil
		s.recoverFromBucket()
		s.removeAbandonedLogs()
	})
}

// B's disk returns to a copy of an earlier boot. No later boot of B could write to the bucket, C has restarted,
// and only A has the last commit.
func TestCopyFromEarlierBootFormsNoQuorum(t *testing.T) {
	for name, test := range map[string]struct{ isShutdown, isVoterAbsent bool }{
		"directory on an earlier machine":        {},
		"snapshot of a shutdown":                 {isShutdown: true},
		"later boot has only reached the leader": {isShutdown: true, isVoterAbsent: true},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, useExclusions, func(s *scenario) {
				s.waitForInitialSplits()
				s.selectGroup(0)
				var startB, releaseC func()
				if test.isVoterAbsent {
					releaseC = s.c.holdDown(false)
				}
				if test.isShutdown {
					startB = s.shutDown(s.b)
				} else {
					startB = s.b.holdDown(false)
				}
				s.store.intercept = func(call storeCall) storeOutcome {
					return storeOutcome{isFailure: call.isPut("witness/")}
				}
				backup := s.b.disk.Clone()
				startB()
				if !test.isVoterAbsent {
					s.sleep(5 * time.Second)
					releaseC = s.c.holdDown(false)
				}
				s.commitMarker()
				releaseA, releaseB := s.a.holdDown(false), s.b.holdDown(true)
				s.b.disk, s.b.mayRetire = backup, true
				releaseB()
				releaseC()
				s.requireNoService(20 * time.Second)
				releaseA()
				s.readAllSessions()
				s.store.intercept = nil
			})
		})
	}
}

// B cannot write its position record, and C misses its next boot. B then returns to a snapshot of its shutdown, and
// must not continue with C unless that has every commit.
func TestSnapshotOfShutdownLosesNoCommit(t *testing.T) {
	for name, missBoot := range map[string]func(s *scenario, startB func()) (releaseC func()){
		"voter is down": func(s *scenario, startB func()) func() {
			defer startB()
			return s.c.holdDown(false)
		},
		"voter crashes before its sync": func(s *scenario, startB func()) func() {
			s.c.isLogSyncStalled = true
			defer func() { s.c.isLogSyncStalled = false }()
			for range 10 { // These batches occupy all writers, so later records stay in memory.
				s.c.node.Host().Post(func() { s.c.node.Log().SetMetadata("padding", []byte{1}) })
				s.sleep(100 * time.Millisecond)
			}
			startB()
			s.sleep(5 * time.Second)
			return s.c.holdDown(false)
		},
		"voter has a full disk": func(s *scenario, startB func()) func() {
			defer s.keepDisksFull(s.c)()
			s.submitLargeCommits(5 * time.Second)
			startB()
			s.sleep(5 * time.Second)
			return s.c.holdDown(false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, useSmallSegments, func(s *scenario) {
				s.waitForInitialSplits()
				s.commitToAllSessions()
				s.store.intercept = func(call storeCall) storeOutcome {
					return storeOutcome{isFailure: call.isPut("")}
				}
				startB := s.shutDown(s.b)
				s.sleep(time.Second)
				backup := s.b.disk.Clone()
				releaseC := missBoot(s, startB)
				s.sleep(15 * time.Second)
				_, _ = s.writeSession(s.newAppend(s.sessions[0].id), 5) // The history checks either result.
				releaseA, releaseB := s.a.holdDown(false), s.b.holdDown(true)
				s.b.disk, s.b.mayRetire, s.store.intercept = backup, true, nil
				releaseB()
				releaseC()
				s.sleep(20 * time.Second)
				releaseA()
				s.readAllSessions()
			})
		})
	}
}

func TestCleanRestartBesideStalledLogIsServed(t *testing.T) {
	for _, isOutage := range []bool{false, true} {
		t.Run(fmt.Sprint("isOutage=", isOutage), func(t *testing.T) {
			runScenario(t, nil, func(s *scenario) {
				s.waitForInitialSplits()
				s.commitToAllSessions()
				s.c.isLogSyncStalled = true
				defer func() { s.c.isLogSyncStalled = false }()
				startB := s.shutDown(s.b)
				if isOutage {
					s.store.outageCount++
					defer func() { s.store.outageCount-- }()
				}
				startB()
				s.commitToAllSessions()
				s.b.holdDown(true)()
				s.commitToAllSessions()
			})
		})
	}
}

// Only C can reveal that B has returned to a snapshot. B reaches it, and is killed before it receives a report.
func TestInterruptedBootHidesNoEarlierBoot(t *testing.T) {
	runScenario(t, useUnfragmentedCommits, func(s *scenario) {
		s.waitForInitialSplits()
		s.selectGroup(0)
		startB := s.shutDown(s.b)
		backup := s.b.disk.Clone()
		s.store.outageCount++
		startB()
		s.sleep(10 * time.Second)
		releaseC := s.c.holdDown(false)
		s.commitMarker()
		releaseA, releaseB := s.a.holdDown(false), s.b.holdDown(true)
		s.b.disk, s.b.mayRetire = backup, true
		s.store.outageCount--
		s.network.filterFrame = func(_ link, frame *rpb.Frame) bool { return len(frame.Reports) == 0 }
		releaseB()
		releaseC()
		s.sleep(2 * time.Second)
		releaseB = s.b.holdDown(false)
		s.network.filterFrame = nil
		releaseB()
		s.requireNoService(20 * time.Second)
		releaseA()
		s.readAllSessions()
	})
}
