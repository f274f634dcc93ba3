package simulation

import (
	"fmt"
	"testing"
	"time"
)

// restartFollowerWithLag returns a second after C has restarted without the last 24 MiB of the log.
func (s *scenario) restartFollowerWithLag() {
	release := s.c.holdDown(false)
	s.commitMebibytes(24)
	s.sleep(time.Second) // The leader counts a follower as lagging only after several ticks.
	release()
	s.sleep(time.Second)
}

func (s *scenario) commitMebibytes(count int) {
	for range 4 * count {
		request, message := s.newAppend(s.sessions[0].id), make([]byte, 256<<10)
		for index := range message {
			message[index] = byte(s.random.IntN(256))
		}
		request.commit.Messages = append(request.commit.Messages, message)
		s.requireWrite(request)
	}
}

func keepLogUnflushed(s *settings) {
	s.BufferLimit, s.MemtableSize, s.SegmentSize, s.FragmentSize = 1<<30, 64<<20, 4<<20, 128<<10
}

func TestLaggingFollowerIsPacedUntilTheQuorumNeedsIt(t *testing.T) {
	for _, isNeeded := range []bool{false, true} {
		t.Run(fmt.Sprint("needed=", isNeeded), func(t *testing.T) {
			runScenario(t, keepLogUnflushed, func(s *scenario) {
				// An automatic split would flush the log, and the follower would get a snapshot.
				s.store.intercept = func(call storeCall) storeOutcome {
					return storeOutcome{isFailure: call.isPut("objects/")}
				}
				defer func() { s.store.intercept = nil }()
				s.restartFollowerWithLag()
				s.sleep(time.Second)
				if s.checkReplication() == nil {
					s.fail("the follower received 24 MiB within 2 s, expected pacing")
				}
				start, limit := s.scheduler.Elapsed(), 10*time.Second
				if isNeeded {
					defer s.b.holdDown(false)()
					s.pinnedMachine = s.a
					s.commitToAllSessions()
					s.pinnedMachine = nil
					limit = time.Second
				} else {
					s.waitUntil("the catch-up", s.checkReplication)
				}
				if elapsed := s.scheduler.Elapsed() - start; elapsed > limit {
					s.fail("the follower needed another %v of virtual time, expected at most %v", elapsed, limit)
				}
			})
		})
	}
}

func TestSplitFlushesTheLogThatGrewDuringItsFirstFlush(t *testing.T) {
	runScenario(t, keepLogUnflushed, func(s *scenario) {
		s.commitToAllSessions()
		s.sleep(time.Second)
		s.store.outageCount++
		manager := s.a.node.Partitions()
		s.a.node.Host().Post(func() { manager.RequestSplit(0, 0) })
		s.sleep(100 * time.Millisecond)
		s.commitMebibytes(4)
		s.store.outageCount--
		s.waitUntil("the split", func() error {
			if groupCount := len(s.inspectGroups()); groupCount < 3 {
				return fmt.Errorf("the cluster has %d groups", groupCount)
			}
			return nil
		})
		for _, report := range manager.GetReports() {
			if report.BufferedBytes > 1<<20 {
				s.fail("partition %016x has %d unflushed bytes after the split", report.FirstHash, report.BufferedBytes)
			}
		}
	})
}
