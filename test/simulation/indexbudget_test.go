package simulation

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/api/clustersettings"
	"github.com/qcommit/qcommit/internal/platform/memdisk"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func useGrowingIndex(s *settings) {
	s.MemtableSize, s.SegmentSize, s.DiskCacheSize, s.FlushInterval = 32<<10, 32<<10, 0, 300*time.Millisecond
	s.DedupWindow, s.Layout.FullRunWeight = 3*time.Second, 64<<10
}

func getLongSessionID(index int) string { return fmt.Sprint(strings.Repeat("x", 500), index) }

// fillIndex commits to the sessions of getSessionID until the index refuses one.
func (s *scenario) fillIndex(getSessionID func(index int) string) {
	for index := 0; ; index++ {
		_, err := s.writeSession(s.newAppend(getSessionID(index)), 1)
		if err != nil && strings.Contains(err.Error(), "the index has reached its limit") {
			return
		}
		if index == 20000 {
			s.fail("the index has not limited %d new sessions; the last error is %v", index, err)
		}
	}
}

func TestIndexStaysWithinItsShareOfDisk(t *testing.T) {
	runScenario(t, useGrowingIndex, func(s *scenario) {
		for _, m := range s.machines {
			m.disk.SetCapacity(3 << 20)
		}
		s.fillIndex(getLongSessionID)
		s.waitForProblemText("index_large", "%")
		s.requireWrite(s.newAppend(getLongSessionID(1)))
		deletion := &pb.DeleteRequest{SessionId: getLongSessionID(2), CommitId: s.generateCommitID()}
		s.requireWrite(writeRequest{delete: deletion})
		for _, m := range s.machines {
			m.disk.SetCapacity(0)
		}
	})
}

// getIncompressibleSessionID returns an ID that shares no long prefix with its neighbors in the index.
func getIncompressibleSessionID(index int) string { return fmt.Sprint(index, strings.Repeat("x", 900)) }

func (s *scenario) requireRefusalOfNewSessions() {
	for index := range 30 {
		s.waitUntil("the refusal of a new session", func() error {
			_, err := s.writeSession(s.newAppend(fmt.Sprint("new/", index)), 1)
			if err == nil {
				s.fail("a partition has admitted session %d beside a full index", index)
			} else if strings.Contains(err.Error(), "the index has reached its limit") {
				return nil
			}
			return err
		})
	}
}

// storeLargeIndex returns the size of a node's index, which exceeds 1 MiB, once no merge is running.
func (s *scenario) storeLargeIndex() int64 {
	for index := range 800 {
		s.requireWrite(s.newAppend(getIncompressibleSessionID(index)))
	}
	s.sleep(3 * time.Minute)
	_, size := s.c.getFileBytes("index/")
	return int64(size)
}

func TestIndexLimitChangesWithoutRestart(t *testing.T) {
	runScenario(t, useGrowingIndex, func(s *scenario) {
		setLimit := func(limit int64) {
			s.requireSuccess(s.changeSettings(s.a, func(values *clustersettings.Values) { values.IndexLimit = limit }))
			s.sleep(3 * time.Second) // Every node applies the revision.
		}
		setLimit(s.storeLargeIndex() * 3 / 2)
		s.waitForProblemText("index_large", "%")
		s.requireWrite(s.newAppend("after the warning"))
		setLimit(1 << 20)
		s.requireRefusalOfNewSessions()
		setLimit(0)
		s.requireWrite(s.newAppend("after the limit"))
	})
}

func TestFullIndexOfOneNodeLimitsAllItsPartitions(t *testing.T) {
	runScenario(t, func(s *settings) { useGrowingIndex(s); s.partitionCount = 3 }, func(s *scenario) {
		indexSize := s.storeLargeIndex()
		// The index is full once the writable space is a quarter of its size. It must stay full when the WAL releases
		// a segment.
		for freeSize := indexSize; s.c.node.Log().GetWritableBytes() > indexSize/10; freeSize -= indexSize / 32 {
			s.c.disk.SetCapacity(s.c.disk.GetUsedBytes() + freeSize)
			s.sleep(3 * time.Second)
		}
		s.waitForProblemText("index_large", s.c.address)
		s.requireRefusalOfNewSessions()
		s.c.disk.SetCapacity(0)
	})
}

func TestCommitDoesNotWaitForIndexFileInBucket(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		isRefusing := true
		for _, m := range s.machines {
			m.disk.SetFaultInjector(func(_ memdisk.Operation, name string) error {
				if isRefusing && strings.HasPrefix(name, "index/") {
					return syscall.ENOSPC
				}
				return nil
			})
		}
		s.commitToAllSessions()
		s.requireFlush()
		s.sleep(2 * time.Second) // The replicas open the flushed tree.
		s.loseAllPower()         // No session's head stays in memory.
		s.waitUntil("the refusal of a commit", func() error {
			_, err := s.writeSession(s.newAppend(s.sessions[0].id), 1)
			if err == nil {
				s.fail("a commit has read its session's index page from the bucket")
			} else if strings.Contains(err.Error(), "only in the bucket") {
				return nil
			}
			return err
		})
		s.deleteSession(1)
		isRefusing = false
		s.commitToAllSessions()
	})
}
