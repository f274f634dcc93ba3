package simulation

import (
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// starveProcesses lets each process run for a fifth of the time, between pauses of up to maxPause.
func (s *scenario) starveProcesses(maxPause time.Duration) (stop func()) {
	isStopped := false
	tasks := sched.NewGroup(s.main, len(s.machines))
	for _, m := range s.machines {
		tasks.Go(func() error {
			for !isStopped {
				m.process.Pause()
				s.sleep(s.random.drawDuration(maxPause/4, maxPause))
				m.process.Resume()
				s.sleep(s.random.drawDuration(maxPause/16, maxPause/4))
			}
			return nil
		})
	}
	return func() {
		isStopped = true
		_ = tasks.Wait() // The tasks return no errors.
	}
}

// requireCommitsWithin commits to each session, with retries, and fails if one commit takes longer than timeout.
func (s *scenario) requireCommitsWithin(timeout time.Duration) {
	for _, committed := range s.sessions {
		start := s.scheduler.Elapsed()
		s.requireWrite(s.newAppend(committed.id))
		if duration := s.scheduler.Elapsed() - start; duration > timeout {
			s.fail("a commit to %s took %v, expected at most %v", committed.id, duration, timeout)
		}
	}
}

func TestStarvedNodesCommitAndRecover(t *testing.T) {
	for _, maxPause := range []time.Duration{100 * time.Millisecond, 400 * time.Millisecond, time.Second} {
		t.Run(maxPause.String(), func(t *testing.T) {
			runScenario(t, useThreePartitions, func(s *scenario) {
				stop := s.starveProcesses(maxPause)
				for end := s.scheduler.Elapsed() + time.Minute; s.scheduler.Elapsed() < end; s.sleep(time.Second) {
					s.requireCommitsWithin(timeouts.ClientCall)
				}
				stop()
				s.requireCommitsWithin(timeouts.ServerRequest)
			})
		})
	}
}
