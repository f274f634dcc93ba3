package simulation

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/api/clustersettings"
	"github.com/qcommit/qcommit/internal/platform/disk"
	"github.com/qcommit/qcommit/internal/platform/memdisk"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// useBacklog spills every few commits at once, and keeps few index pages in memory.
func useBacklog(s *settings) {
	s.BufferLimit, s.MemtableSize, s.SegmentSize, s.MemoryCacheSize = 0, 4<<10, 32<<10, 64<<10
	s.SpillDelay, s.oldBinaryProbability = time.Millisecond, 0
	s.thinkTime, s.removalProbability, s.clientsFlush = 150*time.Millisecond, 0.1, false
}

// runWorkloadFor returns once the random workload has ended.
func (s *scenario) runWorkloadFor(duration time.Duration) {
	s.startWorkload()
	s.sleep(duration)
	s.isWorkloadRunning = false
	_ = s.workload.Wait() // the tasks return no errors
}

// spillEarlierWrites fills the active memtables of all partitions with other sessions.
func (s *scenario) spillEarlierWrites() {
	for index := range 200 {
		s.requireWrite(s.newAppend(fmt.Sprint("filler/", index)))
	}
	s.sleep(time.Second)
}

func (m *machine) getFileBytes(namePart string) (count, size int) {
	_ = m.visitFiles(func(location string, data []byte) error { // The caller checks the totals.
		if strings.Contains(location, namePart) {
			count, size = count+1, size+len(data)
		}
		return nil
	})
	return count, size
}

// During the drain, reads meet tables that are partly flushed.
func TestWorkloadContinuesThroughOutageRestartAndDrain(t *testing.T) {
	runScenario(t, func(s *settings) { useBacklog(s); useShortErasure(s) }, func(s *scenario) {
		s.settings.largeMessageProbability = 0.05
		s.store.outageCount++
		s.runWorkloadFor(10 * time.Second)
		s.loseAllPower()
		s.resumeWithoutStore()
		s.readAllSessions()
		s.runWorkloadFor(5 * time.Second)
		if s.eventCounts["spill table"] == 0 || s.eventCounts["archive file"] == 0 {
			s.fail("the events %v lack a table or an archive", s.eventCounts)
		}
		s.store.outageCount--
		s.runWorkloadFor(10 * time.Second)
	})
}

func TestSpilledWritesAreDeduplicatedAndListed(t *testing.T) {
	runScenario(t, useBacklog, func(s *scenario) {
		s.commitToAllSessions()
		s.requireFlush()
		s.store.outageCount++
		s.deleteSession(2)
		requests := []writeRequest{s.newAppend(s.sessions[0].id), s.newOpaqueAppend(1, "own")}
		versions := []uint64{s.requireWrite(requests[0]).Commit.Version, s.requireWrite(requests[1]).Commit.Version}
		deletion := writeRequest{delete: &pb.DeleteRequest{SessionId: "missing", CommitId: "own"}}
		s.requireWrite(deletion)
		s.spillEarlierWrites()
		s.loseAllPower()
		s.resumeWithoutStore()
		s.requireWrite(s.newAppend("missing"))
		if s.requireWrite(deletion).Delete.Deleted {
			s.fail("the retry of a delete has removed a later commit")
		}
		for index, request := range requests {
			if version := s.requireWrite(request).Commit.Version; version != versions[index] {
				s.fail("the retry has version %d, expected %d", version, versions[index])
			}
		}
		s.waitUntil("a list", func() error { return s.listSessions("", "", 1000, 1) })
		s.store.outageCount--
	})
}

func TestTruncationOfSpilledCommit(t *testing.T) {
	runScenario(t, useBacklog, func(s *scenario) {
		s.store.outageCount++
		for index := range uint64(3) {
			request := s.newAppend(s.sessions[0].id)
			request.commit.TruncateFrom = &index
			s.requireWrite(request)
			s.readAllSessions()
			s.spillEarlierWrites()
			s.readAllSessions()
		}
		s.store.outageCount--
	})
}

func TestPartlyFlushedTableStaysReadable(t *testing.T) {
	runScenario(t, useBacklog, func(s *scenario) {
		s.store.outageCount++
		for range 50 {
			s.commitToAllSessions()
		}
		s.sleep(time.Second)
		uploadCount := 0
		s.store.intercept = func(call storeCall) storeOutcome {
			if call.method != "put" || !strings.HasSuffix(call.key, ".data") {
				return storeOutcome{}
			}
			uploadCount++
			return storeOutcome{isFailure: uploadCount > 3}
		}
		s.store.outageCount--
		s.sleep(10 * time.Second)
		s.readAllSessions()
		s.store.intercept = nil
	})
}

func TestSpilledDeleteStopsReplayOfFlushedCommit(t *testing.T) {
	runScenario(t, func(s *settings) { useBacklog(s); useShortDedupWindow(s) }, func(s *scenario) {
		request := s.newOpaqueAppend(0, "own")
		s.requireWrite(request)
		s.waitForDedupExpiry()
		s.store.outageCount++
		s.deleteSession(0)
		s.spillEarlierWrites()
		s.requireWrite(s.newAppend(s.sessions[0].id))
		s.spillEarlierWrites()
		s.requireRefusedReplays(request)
		s.store.outageCount--
	})
}

func TestDamagedTablesOfAllReplicasAreRebuiltWithoutStore(t *testing.T) {
	runScenario(t, useBacklog, func(s *scenario) {
		s.store.outageCount++
		s.commitToAllSessions()
		s.spillEarlierWrites()
		for _, m := range s.machines {
			m.damageBacklogTables()
		}
		s.loseAllPower()
		s.resumeWithoutStore()
		s.readAllSessions()
		s.commitToAllSessions()
		s.store.outageCount--
	})
}

// The follower cannot fetch index files, so its backlog has edits, publications and a split.
func TestRestartKeepsManifestEditsOfSpilledEntries(t *testing.T) {
	runScenario(t, useBacklog, func(s *scenario) {
		s.store.intercept = func(call storeCall) storeOutcome {
			isIndexRead := call.method == "get" && strings.Contains(call.key, ".index")
			return storeOutcome{isFailure: isIndexRead && call.address == s.c.address}
		}
		s.spillEarlierWrites()
		s.splitPartition(s.a)
		s.spillEarlierWrites()
		s.c.holdDown(true)()
		s.spillEarlierWrites()
		s.store.intercept = nil
		s.waitUntil("the repair of all groups", s.checkReplication)
		release := s.a.holdDown(false)
		s.commitToAllSessions()
		s.requireFlush()
		release()
		s.waitUntil("the removal of the tables", func() error {
			if count, _ := s.c.getFileBytes("backlog/"); count > 0 {
				return fmt.Errorf("%d tables remain", count)
			}
			return nil
		})
	})
}

func TestTablesBesideOlderWALAreIgnored(t *testing.T) {
	runScenario(t, useBacklog, func(s *scenario) {
		s.store.outageCount++
		backup := s.c.disk.Clone()
		s.spillEarlierWrites()
		for _, name := range s.c.disk.ListFiles() {
			if data, err := disk.ReadFile(s.c.disk, name); err == nil && isBacklogTable(name) {
				_ = disk.WriteFileAtomically(backup, name, data) // The disk has no fault.
			}
		}
		s.c.mayRetire = true
		s.c.replaceDisk(backup)
		s.store.outageCount--
	})
}

func TestLostReplicaIsRebuiltOnAnotherNodeDuringOutage(t *testing.T) {
	runScenario(t, func(s *settings) {
		useBacklog(s)
		s.nodeCount, s.DeadNodeTimeout, s.largeMessageProbability = 4, 2*time.Second, 0.1
	}, func(s *scenario) {
		s.spillEarlierWrites()
		s.requireFlush()
		s.store.outageCount++
		s.commitToAllSessions()
		s.spillEarlierWrites()
		s.a.removePermanently()
		s.waitUntil("the repair of all groups", s.checkReplication)
		for _, m := range s.getMembers() {
			release := m.holdDown(true)
			s.readAllSessions()
			s.commitToAllSessions()
			release()
			s.waitUntil("the repair of all groups", s.checkReplication)
		}
		s.store.outageCount--
		s.waitForDecommission(s.a)
	})
}

func TestFailingSpillsLimitBufferByMemory(t *testing.T) {
	runScenario(t, func(s *settings) { useBacklog(s); s.ResidentLimit = 256 << 10 }, func(s *scenario) {
		s.store.outageCount++
		isFailing := true
		for _, m := range s.machines {
			m.disk.SetFaultInjector(func(_ memdisk.Operation, name string) error {
				if isFailing && isBacklogTable(name) {
					return errors.New("injected failure")
				}
				return nil
			})
		}
		s.requireBufferFull()
		isFailing = false
		s.spillEarlierWrites()
		s.store.outageCount--
	})
}

func (s *scenario) requireBufferFull() {
	for index := range 300 {
		_, err := s.writeSession(s.newLargeAppend(fmt.Sprint("large/", index)), 1)
		if isErrorCode(err, pb.ErrorCode_ERROR_CODE_BUFFER_FULL) {
			return
		}
	}
	s.fail("no commit was refused with buffer_full")
}

func TestBufferLimitChangesDuringOutage(t *testing.T) {
	runScenario(t, func(s *settings) { useBacklog(s); s.BufferLimit = 256 << 10 }, func(s *scenario) {
		s.store.outageCount++
		s.requireBufferFull()
		// The change takes effect, but reports that the bucket lacks its copy.
		_ = s.changeSettings(s.a, func(values *clustersettings.Values) { values.BufferLimitOverride = 64 << 20 })
		s.spillEarlierWrites()
		s.waitUntil("a forecast", func() error {
			s.commitToAllSessions()
			status, err := s.getStatus(s.a)
			if err == nil && status.Nodes[0].Disk.GetSecondsUntilFull() < 60 {
				return fmt.Errorf("the disk status is %v", status.Nodes[0].Disk)
			}
			return err
		})
		s.store.outageCount--
	})
}
