package simulation

import (
	"fmt"
	"testing"
	"time"
)

func TestLeadershipsMoveToVoterThatReachesAllMembers(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.waitForInitialSplits()
		s.assignControllerRoles()
		defer s.blockLinks(func(from, to *machine) bool { return from != s.a && to != s.a })()
		checkLeaders := func() error {
			for _, partition := range s.requireClusterStatus(s.a).Partitions {
				if partition.LeaderAddress != s.a.address {
					return fmt.Errorf("the leader of %v is not %s", partition, s.a.address)
				}
			}
			return nil
		}
		s.waitUntil("the transfers", checkLeaders)
		s.sleep(10 * time.Second) // A transfer for balance may precede the reports of the failed link.
		for range 30 {
			s.sleep(time.Second)
			s.requireSuccess(checkLeaders())
		}
	})
}
