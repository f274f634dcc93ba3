package simulation

import (
	"fmt"
	"testing"
	"time"
)

// restartFollowerWithLag returns a second after C has restarted without the last 24 MiB of the log.
func (s *scenario) restartFollowerWithLag() {
	release := s.c.holdDown(false)
	for range 96 {
		request, message := s.newAppend(s.sessions[0].id), make([]byte, 256<<10)
		for index := range message {
			message[index] = byte(s.random.IntN(256))
		}
		request.commit.Messages = append(request.commit.Messages, message)
		s.requireWrite(request)
	}
	release()
	s.sleep(time.Second)
}

func keepLogUnflushed(s *settings) {
	s.BufferLimit, s.MemtableSize, s.SegmentSize, s.FragmentSize = 1<<30, 64<<20, 4<<20, 128<<10
}

func TestLaggingFollowerIsPacedUntilTheQuorumNeedsIt(t *testing.T) {
	for _, isNeeded := range []bool{false, true} {
		t.Run(fmt.Sprint("needed=", isNeeded), func(t *testing.T) {
			runScenario(t, keepLogUnflushed, func(s *scenario) {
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
