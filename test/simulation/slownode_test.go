package simulation

import (
	"errors"
	"strings"
	"testing"
	"time"
)

// useEqualMachines replaces the drawn latencies by those of one data center.
func (s *scenario) useEqualMachines() {
	s.network.latency, s.settings.syncLatency = 500*time.Microsecond, time.Millisecond
	for _, m := range s.machines {
		m.delaySyncs(0)
	}
}

// startSteadyLoad commits to each session about 10 times a second.
func (s *scenario) startSteadyLoad() {
	s.isWorkloadRunning = true
	for _, written := range s.sessions {
		c := s.newClient()
		s.startWorkloadTask(func() {
			for ; s.isWorkloadRunning; s.sleep(100 * time.Millisecond) {
				_, _ = c.writeSession(c.newAppend(written.id), 5) // the history check verifies the result
			}
		})
	}
}

func (sim *simulatedCluster) countLedPartitions(m *machine) (count int) {
	views := sim.inspectGroups()
	for _, view := range views[:len(views)-1] {
		if view.findLeader().machine == m {
			count++
		}
	}
	return count
}

func (s *scenario) sumTerms() (sum uint64) {
	for _, view := range s.inspectGroups() {
		var term uint64
		for _, replica := range view.replicas {
			term = max(term, replica.Term())
		}
		sum += term
	}
	return sum
}

func (s *scenario) requireNoElection(duration time.Duration) {
	before := s.sumTerms()
	s.sleep(duration)
	if count := s.sumTerms() - before; count != 0 {
		s.fail("%d elections in %v, expected none", count, duration)
	}
}

func (s *scenario) getSlowReasons() map[string]string {
	status, err := s.getStatus(s.b)
	if err != nil {
		s.fail("get the status: %w", err)
	}
	reasons := map[string]string{}
	for _, node := range status.GetNodes() {
		if node.SlowReason != "" {
			reasons[node.Address] = node.SlowReason
		}
	}
	return reasons
}

func useThreePartitions(s *settings) { s.partitionCount = 3 }

var slowdowns = map[string]func(*machine) func(){
	"network": func(m *machine) func() { return m.delayNetwork(5 * time.Millisecond) },
	"disk":    func(m *machine) func() { return m.delaySyncs(10 * time.Millisecond) },
	"CPU":     func(m *machine) func() { return m.throttleCPU(50 * time.Millisecond) },
}

func TestSlowNodeDoesNotLeadUntilItRecovers(t *testing.T) {
	for cause, slowDown := range slowdowns {
		t.Run(cause, func(t *testing.T) {
			runScenario(t, useThreePartitions, func(s *scenario) {
				s.useEqualMachines()
				s.startSteadyLoad()
				s.sleep(5 * time.Second)
				restore := slowDown(s.a)
				s.sleep(10 * time.Second)
				if count := s.countLedPartitions(s.a); count > 0 {
					s.fail("the slow node leads %d partitions after 10 s", count)
				}
				if reasons := s.getSlowReasons(); len(reasons) != 1 || !strings.HasPrefix(reasons[s.a.address], cause) {
					s.fail("the slow nodes are %v, expected %s because of its %s", reasons, s.a.address, cause)
				}
				s.requireNoElection(30 * time.Second)
				restore()
				s.waitUntil("a leadership of the recovered node", func() error {
					if s.countLedPartitions(s.a) == 0 {
						return errors.New("it leads no partition")
					}
					return nil
				})
				if reasons := s.getSlowReasons(); len(reasons) > 0 {
					s.fail("the slow nodes are %v after the recovery", reasons)
				}
			})
		})
	}
}

func TestUniformlySlowClusterKeepsItsLeaders(t *testing.T) {
	for cause, slowDown := range slowdowns {
		t.Run(cause, func(t *testing.T) {
			runScenario(t, useThreePartitions, func(s *scenario) {
				s.useEqualMachines()
				s.startSteadyLoad()
				s.sleep(10 * time.Second)
				var restores []func()
				for _, m := range s.machines {
					restores = append(restores, slowDown(m))
					s.sleep(30 * time.Millisecond)
				}
				s.requireNoElection(30 * time.Second)
				for _, restore := range restores {
					restore()
				}
			})
		})
	}
}

func TestNewControllerLeaderKeepsSlowNodeFromLeading(t *testing.T) {
	runScenario(t, useThreePartitions, func(s *scenario) {
		s.useEqualMachines()
		s.startSteadyLoad()
		s.a.delayNetwork(5 * time.Millisecond)
		s.sleep(10 * time.Second)
		s.loseAllPower()
		s.sleep(8 * time.Second)
		s.requireNoElection(20 * time.Second)
		if count := s.countLedPartitions(s.a); count > 0 {
			s.fail("the slow node leads %d partitions", count)
		}
	})
}
