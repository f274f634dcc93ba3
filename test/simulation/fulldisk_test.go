package simulation

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/platform/memdisk"
)

// keepDisksFull lets another file take all free space of targets, until release is called.
func (s *scenario) keepDisksFull(targets ...*machine) (release func()) {
	var devices []*memdisk.Disk
	for _, m := range targets {
		m.disk.SetCapacity(m.disk.GetUsedBytes())
		devices = append(devices, m.disk)
	}
	return func() {
		for _, device := range devices {
			device.SetCapacity(0)
		}
	}
}

func (s *scenario) submitLargeCommits(duration time.Duration) {
	for end := s.scheduler.Elapsed() + duration; s.scheduler.Elapsed() < end; s.sleep(200 * time.Millisecond) {
		for _, written := range s.sessions {
			s.submitToLeader(s.newLargeAppend(written.id), s.newAppend(written.id))
		}
	}
}

func useSmallSegments(s *settings) {
	useSmallFragments(s)
	s.SegmentSize, s.FragmentSize, s.DiskCacheSize = 32<<10, 8<<10, 0
}

// The simulation fails if a node stops.
func TestFullDisksStopNoNodeAndNoRestart(t *testing.T) {
	runScenario(t, useSmallSegments, func(s *scenario) {
		release := s.keepDisksFull(s.machines...)
		s.submitLargeCommits(2 * time.Second)
		for range 3 {
			s.loseAllPower()
			s.sleep(3 * time.Second)
		}
		release()
	})
}

func TestFollowerWithFullDiskKeepsRunningAndCatchesUp(t *testing.T) {
	runScenario(t, useSmallSegments, func(s *scenario) {
		restart := s.c.holdDown(false)
		s.submitLargeCommits(2 * time.Second)
		release := s.keepDisksFull(s.c)
		restart()
		s.sleep(3 * time.Second)
		s.requireFlush()
		s.waitUntil("the catch-up of the full follower", s.checkReplication)
		release()
	})
}

func TestRetiredLogThatFillsItsDiskIsRemoved(t *testing.T) {
	runScenario(t, useSmallSegments, func(s *scenario) {
		s.store.outageCount++
		s.submitLargeCommits(2 * time.Second)
		restart := s.c.holdDown(false)
		for _, bitIndex := range []uint64{0, 8 * 4096} {
			_ = s.c.disk.FlipBit("wal/control", bitIndex) // The retirement below proves the damage.
		}
		s.c.mayRetire = true
		release := s.keepDisksFull(s.c)
		s.store.outageCount--
		restart()
		s.sleep(2 * time.Second)
		s.waitUntil("the rebuild on the full disk", s.checkReplication)
		if s.c.mayRetire {
			s.fail("%s did not retire", s.c.address)
		}
		release()
	})
}

// A first start has no reserved space yet, so it may exit. It must leave nothing that stops a later one.
func TestFirstStartThatRunsOutOfSpaceCanBeRepeated(t *testing.T) {
	runScenario(t, useSmallSegments, func(s *scenario) {
		const blockSize = 4 << 10
		s.commitToAllSessions()
		s.c.expectedRefusal = syscall.ENOSPC
		exitCount := 0
		for capacity := int64(blockSize); ; capacity += blockSize {
			device := s.newDisk()
			device.SetCapacity(capacity)
			s.c.exitError = nil
			s.c.replaceDisk(device)
			for s.c.exitError == nil && s.c.node == nil {
				s.sleep(time.Millisecond)
			}
			hasExited := errors.Is(s.c.exitError, syscall.ENOSPC)
			device.SetCapacity(0)
			s.waitUntil("the start of "+s.c.address, s.checkMachines)
			s.waitUntil("the repair of all groups", s.checkReplication)
			if !hasExited {
				break
			}
			exitCount++
		}
		if exitCount < 2 {
			s.fail("%d starts ran out of space, expected at least 2", exitCount)
		}
	})
}
