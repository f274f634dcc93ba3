package simulation

import (
	"strings"
	"testing"
	"time"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// flushToAllReplicas returns when no replica has a commit in its log.
func (s *scenario) flushToAllReplicas() {
	s.requireFlush()
	s.sleep(2 * time.Second)
}

// writeFlushedHistories gives each session commits in several flushes, and replaces the last message of the first.
func (s *scenario) writeFlushedHistories() {
	for range 4 {
		s.commitToAllSessions()
		last := s.requireWrite(s.newAppend(s.sessions[0].id))
		s.requireFlush()
		replacement := s.newAppend(s.sessions[0].id)
		replacement.commit.TruncateFrom = new(last.Commit.NextIndex - 1)
		s.requireWrite(replacement)
	}
	s.flushToAllReplicas()
}

// requireWholeSessions reads all messages. The history check verifies them.
func (s *scenario) requireWholeSessions() {
	for _, read := range s.sessions {
		s.waitUntil("a read of "+read.id, func() error {
			_, err := s.readSession(&pb.ReadRequest{SessionId: read.id}, 1)
			return err
		})
	}
}

func failDataReads(call storeCall) storeOutcome {
	return storeOutcome{isFailure: call.method == "get" && strings.HasSuffix(call.key, ".data")}
}

func TestSuccessorReadsMergedSessionsWithoutStore(t *testing.T) {
	configure := func(s *settings) {
		useDiskCache(s)
		s.partitionCount = replicaCount // The halves of a split would keep its objects for long.
	}
	runScenario(t, configure, func(s *scenario) {
		var firstKey string
		s.store.intercept = func(call storeCall) storeOutcome {
			if firstKey == "" && call.method == "put" && strings.HasSuffix(call.key, ".data") {
				firstKey = call.key
			}
			return storeOutcome{}
		}
		s.writeFlushedHistories()
		s.sleep(2 * time.Minute)
		s.requireAbsence(firstKey)
		s.assignRoles()
		s.store.intercept = failDataReads
		restart := s.a.holdDown(true)
		s.requireWholeSessions()
		s.store.intercept = nil
		restart()
	})
}

func TestSessionsStayReadableThroughOutageAndRollingRestart(t *testing.T) {
	runScenario(t, useDiskCache, func(s *scenario) {
		s.writeFlushedHistories()
		s.store.outageCount++
		for _, m := range s.machines {
			restart := m.holdDown(s.random.drawChance(0.5))
			s.requireWholeSessions()
			restart()
			s.commitToAllSessions()
			s.sleep(3 * time.Second)
		}
		s.requireWholeSessions()
		s.store.outageCount--
	})
}

// The disk cache gets the first memtable of an outage, and with it a rewrite version that the tree does not have.
func TestSessionStaysReadableAfterTruncationInOutage(t *testing.T) {
	runScenario(t, useDiskCache, func(s *scenario) {
		s.writeFlushedHistories()
		last := s.requireWrite(s.newAppend(s.sessions[0].id))
		s.flushToAllReplicas()
		s.assignRoles()
		s.store.outageCount++
		replacement := s.newAppend(s.sessions[0].id)
		replacement.commit.TruncateFrom = new(last.Commit.NextIndex - 1)
		s.requireWrite(replacement)
		s.sleep(s.settings.FlushInterval + 2*time.Second)
		restart := s.a.holdDown(true)
		s.requireWholeSessions()
		s.store.outageCount--
		restart()
	})
}

// runRollingRestart calls duringDowntime while each of the machines is down.
func (s *scenario) runRollingRestart(duringDowntime func()) {
	for _, m := range s.machines {
		restart := m.holdDown(s.random.drawChance(0.5))
		duringDowntime()
		restart()
		s.sleep(5 * time.Second)
	}
}

func TestReturnedReplicaDownloadsWhatItMissed(t *testing.T) {
	runScenario(t, useDiskCache, func(s *scenario) {
		s.runRollingRestart(s.writeFlushedHistories)
		s.sleep(10 * time.Second)
		s.store.outageCount++
		for _, m := range s.machines[1:] {
			restart := m.holdDown(false)
			if err := m.disk.Remove("cache"); err != nil {
				s.fail("remove the cache files: %w", err)
			}
			restart()
			s.sleep(5 * time.Second)
		}
		s.requireWholeSessions()
		s.store.outageCount--
	})
}

// No replica can download what it missed, so each has a different gap in each session.
func TestReadJoinsCachesOfAllReplicas(t *testing.T) {
	runScenario(t, useDiskCache, func(s *scenario) {
		s.store.intercept = failDataReads
		s.runRollingRestart(func() {
			for range 3 {
				s.commitToAllSessions()
				s.flushToAllReplicas()
			}
		})
		s.store.outageCount++
		s.runRollingRestart(s.requireWholeSessions)
		s.store.outageCount--
		s.store.intercept = nil
	})
}

func TestDrainedBacklogIsReadableInNextOutage(t *testing.T) {
	configure := func(s *settings) {
		useDiskCache(s)
		s.FlushInterval, s.SpillDelay = 300*time.Millisecond, 100*time.Millisecond
		// The first memtable is copied before its spill, so the outage needs several.
		s.MemtableSize = 4 << 10
	}
	runScenario(t, configure, func(s *scenario) {
		s.store.intercept = failDataReads // No replica can download what it does not copy.
		defer func() { s.store.intercept = nil }()
		s.store.outageCount++
		for range 3 {
			s.commitToAllSessions()
			s.sleep(2 * time.Second)
		}
		s.store.outageCount--
		s.flushToAllReplicas()
		s.assignRoles()
		s.store.outageCount++
		restart := s.a.holdDown(true)
		s.requireWholeSessions()
		s.store.outageCount--
		restart()
	})
}

func TestResumedSessionsStayReadableAfterTheyLeaveMemory(t *testing.T) {
	configure := func(s *settings) {
		useDiskCache(s)
		s.MemoryCacheSize = 16 << 10
		s.partitionCount = replicaCount // A split would move leaderships.
	}
	runScenario(t, configure, func(s *scenario) {
		s.writeFlushedHistories()
		s.sleep(16 * time.Minute) // No replica warms sessions of this age.
		for _, m := range s.machines {
			restart := m.holdDown(false)
			if err := m.disk.Remove("cache"); err != nil {
				s.fail("remove the cache files: %w", err)
			}
			restart()
			s.sleep(30 * time.Second) // The leaderships return.
		}
		s.requireWholeSessions()
		s.sleep(3 * time.Second)
		s.store.intercept = failDataReads
		s.requireWholeSessions()
		s.store.intercept = nil
	})
}

func TestLeaderOfCongestedNodeFillsItsCache(t *testing.T) {
	configure := func(s *settings) {
		useDiskCache(s)
		s.largeMessageProbability, s.MemoryCacheSize = 0, 16<<10
	}
	runScenario(t, configure, func(s *scenario) {
		s.useEqualMachines()
		for range 5 { // A node is congested only while it has commits in every 50 ms.
			s.startSteadyLoad()
			s.sleep(20 * time.Millisecond)
		}
		s.sleep(10 * time.Second)
		s.network.latency *= 20
		s.sleep(2 * time.Second)
		id := s.sessions[0].id
		written := s.requireWrite(s.newAppend(id))
		for range 3 { // The later flushes displace the first from the memory cache.
			s.flushToAllReplicas()
		}
		s.isWorkloadRunning = false
		s.store.intercept = func(call storeCall) storeOutcome {
			if failDataReads(call).isFailure {
				s.fail("the leader has fetched %s", call.key)
			}
			return storeOutcome{}
		}
		_, err := s.readSession(&pb.ReadRequest{SessionId: id, FromIndex: &written.Commit.FirstIndex}, 1)
		s.requireSuccess(err)
		s.store.intercept = nil
	})
}
