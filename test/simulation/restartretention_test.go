package simulation

import (
	"testing"
	"time"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// restartAllProcesses keeps the machines running.
func (s *scenario) restartAllProcesses(downtime time.Duration) {
	for _, m := range s.machines {
		s.scheduler.AfterFunc(downtime, m.holdDown(false))
	}
	s.sleep(downtime)
}

func TestRestartsNeitherPostponeNorAdvanceRetention(t *testing.T) {
	// A process runs for less than the 30 s that precede the first scan of a new replica.
	const retention, uptime, downtime, jump = 2 * time.Minute, 20 * time.Second, 20 * time.Second, 48 * time.Hour
	runScenario(t, func(s *settings) { s.Retention = retention }, func(s *scenario) {
		// The history has no record of a retention delete, so the session is not part of it.
		operationCount := len(s.operations)
		s.requireWrite(s.newAppend("expiring"))
		s.requireFlush()
		s.jumpAllClocks(jump)
		defer s.jumpAllClocks(-jump)
		s.sleep(uptime)
		var err error
		for age := uptime; age < 2*retention; {
			s.restartAllProcesses(downtime)
			s.sleep(uptime)
			age += downtime + uptime
			if _, err = s.statSession("expiring", 100); err != nil && age < retention {
				s.fail("stat of a session that is %v old: %v", age, err)
			}
		}
		if !isErrorCode(err, pb.ErrorCode_ERROR_CODE_NOT_FOUND) {
			s.fail("stat returned the error %v after twice the retention time, expected not_found", err)
		}
		s.operations = s.operations[:operationCount]
	})
}

func TestRebootsNeitherPostponeNorAdvanceRetention(t *testing.T) {
	const retention, uptime, jump = 20 * time.Minute, 50 * time.Second, 48 * time.Hour
	for name, reboot := range map[string]func(s *scenario, index int){
		"all machines": func(s *scenario, _ int) {
			for _, m := range s.machines {
				s.scheduler.AfterFunc(time.Second, m.holdDown(true))
			}
		},
		"one machine at a time": func(s *scenario, index int) {
			defer s.machines[index%len(s.machines)].holdDown(true)()
			s.sleep(4 * time.Minute)
		},
	} {
		t.Run(name, func(t *testing.T) {
			configure := func(s *settings) { s.Retention, s.DeadNodeTimeout = retention, time.Hour }
			runScenarioWithin(t, 3*retention, configure, func(s *scenario) {
				// The history has no record of a retention delete, so the session is not part of it.
				operationCount, startTime := len(s.operations), s.scheduler.Elapsed()
				s.requireWrite(s.newAppend("expiring"))
				s.requireFlush()
				s.jumpAllClocks(jump)
				defer s.jumpAllClocks(-jump)
				for index, isExpired := 0, false; !isExpired; index++ {
					reboot(s, index)
					s.sleep(uptime)
					_, err := s.statSession("expiring", 100)
					isExpired = isErrorCode(err, pb.ErrorCode_ERROR_CODE_NOT_FOUND)
					age := s.scheduler.Elapsed() - startTime
					if isExpired && age < retention || !isExpired && age > 3*retention/2 {
						s.fail("stat of a session that is %v old returned the error %v, with a retention of %v",
							age, err, retention)
					}
				}
				s.operations = s.operations[:operationCount]
			})
		})
	}
}
