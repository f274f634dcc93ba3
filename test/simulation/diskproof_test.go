package simulation

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/disk"
)

// freezePositionFiles gives every later start of the machines their current position file, which is a false proof
// for a snapshot of this moment. So does the machine that a node has left, for the directory that remains there.
func freezePositionFiles(machines ...*machine) {
	for _, m := range machines {
		m.stalePosition = slices.Clone(m.positionFile.content)
	}
}

// requireWaitFor requires that nothing is served, and that B names the command that declares silent lost.
func (s *scenario) requireWaitFor(silent *machine) {
	s.requireNoService(30 * time.Second)
	reason := s.b.getReplica(0).GetStatus().WaitReason
	if !strings.Contains(reason, fmt.Sprintf("qcommit recover %016x", silent.lastNodeID)) {
		s.fail("%s waits because %q, expected the command for %s", s.b.address, reason, silent.address)
	}
	s.waitForProblemCode("replica_waiting")
}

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

// Only A and B have the commit. B loses it without any witness, and A starts long after the others.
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
					freezePositionFiles(s.b)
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
				s.b.holdDown(false)() // The next boot has a position file that matches the disk.
				s.requireNoService(15 * time.Second)
				releaseA()
				if hasRetired := !s.b.mayRetire; hasRetired && test.isPowerLoss {
					// A later record has revealed the damage, so A has lost its power beside a destroyed disk.
					s.store.intercept = nil
					s.startOperator()
				}
				s.readAllSessions()
				s.store.intercept = nil
			})
		})
	}
}

func TestRestartBesideDeadNodeNeedsNoOperator(t *testing.T) {
	for name, restart := range map[string]func(*scenario){
		"kill":         func(s *scenario) { s.b.holdDown(false)() },
		"kill of both": func(s *scenario) { s.crashMachines(false, s.b, s.c) },
		"shutdown and reboot": func(s *scenario) {
			release := s.shutDown(s.b)
			s.b.stopProcess(true)
			release()
		},
		"late witness record": func(s *scenario) {
			key := s.b.getWitnessKey()
			earlier, _ := s.store.content.Get(context.Background(), key, 0, objstore.WholeObject)
			release := s.shutDown(s.b)
			s.b.stopProcess(true)
			_ = s.store.content.Put(context.Background(), key, earlier) // A store in memory does not fail.
			release()
		},
		"first start after a reboot has no store": func(s *scenario) {
			release := s.shutDown(s.b)
			s.b.stopProcess(true)
			s.store.outageCount++
			release()
			s.sleep(5 * time.Second)
			s.b.holdDown(false)()
			s.store.outageCount--
		},
		"kills during the start": func(s *scenario) {
			for count := range time.Duration(40) {
				s.b.holdDown(false)()
				s.sleep(count * s.settings.syncLatency / 2)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, nil, func(s *scenario) {
				s.loseAllPower()
				s.commitToAllSessions()
				s.assignRoles()
				s.sleep(time.Second)
				defer s.a.holdDown(true)()
				for range 3 {
					s.commitToAllSessions()
					restart(s)
				}
				s.commitToAllSessions()
			})
		})
	}
}

func TestPowerLossBesideDeadNodeWaitsUntilItIsDeclaredLost(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.commitToAllSessions()
		s.c.removePermanently()
		s.b.holdDown(true)()
		s.requireWaitFor(s.c)
		s.startOperator()
		s.commitToAllSessions()
		s.addMachine()
	})
}

// shutDown stops the node cleanly, and keeps it down until release is called.
func (s *scenario) shutDown(m *machine) (release func()) {
	m.holdCount++
	s.restartCleanly(m)
	m.holdCount--
	return m.holdDown(false)
}

func TestDamagedWitnessRecordIsRewrittenOnceAllVotersHaveReported(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		key := s.b.getWitnessKey()
		release := s.b.holdDown(false)
		s.sleep(time.Second) // A PUT in flight would repair the record.
		if err := s.store.content.Put(context.Background(), key, []byte("damaged")); err != nil {
			s.fail("put %s: %w", key, err)
		}
		release()
		s.assignRoles()
		s.sleep(5 * time.Second)
		defer s.a.holdDown(false)()
		s.crashMachines(false, s.b, s.c)
		s.commitToAllSessions()
	})
}
