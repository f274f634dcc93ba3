package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/platform/memdisk"
	"github.com/qcommit/qcommit/internal/replication"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// flushFirstSessionOutOfMemory leaves the head of the first session only in index files.
func (s *scenario) flushFirstSessionOutOfMemory() {
	s.commitToAllSessions()
	s.commitToLongSessions()
	s.requireFlush()
	s.requireWrite(s.newAppend(s.sessions[1].id))
	s.requireFlush()
	s.sleep(time.Second) // The replicas open the flushed tree.
}

// commitToLongSessions commits to sessions that need many index pages.
func (s *scenario) commitToLongSessions() {
	for index := range 30 {
		s.requireWrite(s.newAppend(getIncompressibleSessionID(index)))
	}
}

func useSmallPageCache(s *settings) { s.MemoryCacheSize = 28 << 10 }

func TestDamagedIndexFileIsRepairedDuringOutage(t *testing.T) {
	runScenario(t, useSmallPageCache, func(s *scenario) {
		s.flushFirstSessionOutOfMemory()
		s.store.outageCount++
		for _, name := range s.a.disk.ListFiles() {
			if strings.HasPrefix(name, "index/") {
				s.requireSuccess(s.a.disk.FlipBit(name, 200))
			}
		}
		s.commitToLongSessions()
		s.store.outageCount--
	})
}

func TestLeaderThatCannotReadIndexFilesHandsOver(t *testing.T) {
	runScenario(t, useSmallPageCache, func(s *scenario) {
		s.flushFirstSessionOutOfMemory()
		s.a.disk.SetFaultInjector(func(operation memdisk.Operation, name string) error {
			if operation == memdisk.OperationRead && strings.HasPrefix(name, "index/") {
				return syscall.EIO
			}
			return nil
		})
		s.readAllSessions()
		s.commitToLongSessions()
		s.waitUntilNotLeading(s.a)
		s.a.disk.SetFaultInjector(nil)
	})
}

func (s *scenario) waitUntilNotLeading(m *machine) {
	s.waitUntil("the handover by "+m.address, func() error {
		for _, group := range m.node.Host().Groups() {
			if group.IsElected() {
				return fmt.Errorf("it leads group %016x", group.ID())
			}
		}
		return nil
	})
}

func TestLeaderThatCannotStoreIndexFilesHandsOver(t *testing.T) {
	runScenario(t, useThreePartitions, func(s *scenario) {
		defer s.failIndexFiles(s.a)()
		s.flushFirstSessionOutOfMemory()
		s.waitUntilNotLeading(s.a)
		s.waitForProblemText("disk_failing", s.a.address)
		s.commitToAllSessions()
	})
}

func TestLeaderWithoutStoreHandsOver(t *testing.T) {
	for _, method := range []string{"", "put"} {
		t.Run("failing calls "+method+"*", func(t *testing.T) {
			runScenario(t, useThreePartitions, func(s *scenario) {
				s.store.intercept = func(call storeCall) storeOutcome {
					isSelected := strings.HasPrefix(call.method, method)
					return storeOutcome{isFailure: isSelected && call.address == s.a.address}
				}
				s.commitToAllSessions()
				s.requireFlush()
				s.store.intercept = nil
			})
		})
	}
}

func TestLeaderWhoseLargeUploadsFailHandsOver(t *testing.T) {
	runScenario(t, useThreePartitions, func(s *scenario) {
		s.store.maxPutSizes = map[string]int{s.a.address: 1 << 10}
		for _, written := range s.sessions {
			for range 5 {
				s.requireWrite(s.newLargeAppend(written.id))
			}
		}
		s.requireFlush()
		s.waitUntilNotLeading(s.a)
		s.store.maxPutSizes = nil
	})
}

func TestFollowerWithoutStoreReleasesItsBuffer(t *testing.T) {
	runScenario(t, useThreePartitions, func(s *scenario) {
		s.store.intercept = func(call storeCall) storeOutcome {
			return storeOutcome{isFailure: call.address == s.c.address}
		}
		s.commitToAllSessions()
		lastIndex := s.a.getReplica(0).AppliedIndex()
		s.requireFlush()
		s.waitForSyncedCheckpoints(lastIndex)
		s.store.intercept = nil
	})
}

func TestLeaderWhoseDiskReadsHangHandsOver(t *testing.T) {
	runScenario(t, useSmallPageCache, func(s *scenario) {
		s.flushFirstSessionOutOfMemory()
		s.a.readLatency = time.Minute
		startTime := s.scheduler.Elapsed()
		s.commitToLongSessions()
		if duration := s.scheduler.Elapsed() - startTime; duration >= s.a.readLatency/2 {
			s.fail("the commits took %v, so one has waited for a read of the leader's disk", duration)
		}
		s.a.readLatency = 0
	})
}

func TestRetiredLogIsRemovedWhileItsNodeLeads(t *testing.T) {
	runScenario(t, func(s *settings) { useSmallSegments(s); s.partitionCount = 6 }, func(s *scenario) {
		restart := s.c.holdDown(false)
		for _, bitIndex := range []uint64{0, 8 * 4096} {
			s.requireSuccess(s.c.disk.FlipBit("wal/control", bitIndex))
		}
		s.c.mayRetire = true
		// The rebuild of the first partition does not finish.
		s.network.filterFrame = func(route link, frame *rpb.Frame) bool {
			frame.Messages = slices.DeleteFunc(frame.Messages, func(message *rpb.RaftMessage) bool {
				return route.to == s.c.address && message.GroupId == 0
			})
			return true
		}
		restart()
		s.waitUntil("a leadership of "+s.c.address, func() error {
			if s.c.node == nil || !slices.ContainsFunc(s.c.node.Host().Groups(), (*replication.Group).IsLeading) {
				return errors.New("it leads no group")
			}
			return nil
		})
		if _, size := s.c.getFileBytes("retired-wal-"); size == 0 {
			s.fail("%s has no retired log", s.c.address)
		}
		defer s.keepDisksFull(s.machines...)()
		s.waitUntil("the removal of the retired log", func() error {
			if _, size := s.c.getFileBytes("retired-wal-"); size > 0 {
				return fmt.Errorf("it has %d bytes", size)
			}
			return nil
		})
		s.network.filterFrame = nil
	})
}

func TestStoppingLeaderDoesNotBlameTheStore(t *testing.T) {
	runScenario(t, func(s *settings) { s.DiskCacheSize = 0 }, func(s *scenario) {
		s.commitToAllSessions()
		s.requireFlush()
		s.sleep(2 * time.Second) // The replicas release their buffers.
		s.loseAllPower()
		s.waitUntil("the readiness of all nodes", s.checkReadiness)
		s.assignRoles()
		hasFailed := false
		s.store.intercept = func(call storeCall) storeOutcome {
			if call.address != s.a.address || call.method != "get" || !strings.HasSuffix(call.key, ".data") {
				return storeOutcome{}
			}
			if stopped := s.a.node; !hasFailed {
				hasFailed = true
				s.a.process.Go(func() { _ = stopped.Stop() })
			}
			return storeOutcome{effectDelay: time.Second, responseDelay: time.Second}
		}
		// The process can exit before the read returns.
		var err error = errUnreachable
		s.a.process.Go(func() {
			_, err = s.a.node.Backend().Read(context.Background(), &pb.ReadRequest{SessionId: s.sessions[0].id})
		})
		s.sleep(5 * time.Second)
		if !hasFailed || !isErrorCode(err, pb.ErrorCode_ERROR_CODE_UNAVAILABLE) {
			s.fail("hasFailed is %t and the read returned %v, expected unavailable", hasFailed, err)
		}
		s.store.intercept = nil
	})
}

// No read reaches timeouts.PageLoad.
func TestLeaderWithSlowDiskReadsHandsOverUntilTheyAreFast(t *testing.T) {
	runScenario(t, useSmallPageCache, func(s *scenario) {
		s.flushFirstSessionOutOfMemory()
		s.a.readLatency = 1200 * time.Millisecond
		s.waitUntil("the handover", func() error {
			if s.commitToLongSessions(); s.getFirstReplica(s.a).IsLeading() {
				s.flushFirstSessionOutOfMemory()
				return errors.New("the node with slow reads leads")
			}
			return nil
		})
		for range 90 {
			if s.sleep(time.Second); s.getFirstReplica(s.a).IsLeading() {
				s.fail("the leadership has returned to the node with slow reads")
			}
		}
		s.waitForProblemCode("disk_failing")
		s.a.readLatency = 0
		s.waitUntil("a healthy status", s.checkStatus)
	})
}
