package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/controller"
	rpb "github.com/qcommit/qcommit/internal/replication/replicationpb"
	"github.com/qcommit/qcommit/internal/transport"
)

// The simulation fails if an original node retires.

func TestCopiesOfAllDisksAreRefusedBesideRunningCluster(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.commitToAllSessions()
		var duplicates []*machine
		for _, original := range []*machine{s.a, s.b, s.c} {
			duplicate := s.newMachine("copy-" + original.address)
			duplicate.disk, duplicate.expectedRefusal = original.disk.Clone(), controller.ErrDuplicateNode
			duplicate.startProcess()
			duplicates = append(duplicates, duplicate)
		}
		s.sleep(10 * time.Second)
		s.commitToAllSessions()
		for _, duplicate := range duplicates {
			if !errors.Is(duplicate.exitError, controller.ErrDuplicateNode) {
				s.fail("%s has the exit error %v, expected a refusal", duplicate.address, duplicate.exitError)
			}
			duplicate.removePermanently()
		}
		s.loseAllPower()
	})
}

// A copy with the original's --advertise can send frames, but the answers reach the original.
func TestFramesOfCopyWithSameAddressDoNotDisturbOriginal(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		const copyBootID = 1
		s.network.filterFrame = func(route link, frame *rpb.Frame) bool {
			if route.from == s.a.address && frame.Position.BootId != copyBootID {
				duplicate := frame.CloneVT()
				duplicate.Position.BootId, duplicate.Token, duplicate.EchoedToken = copyBootID, 1, 0
				s.a.endpoint.Send(transport.Replication, route.to, duplicate)
			}
			return true
		}
		term := s.a.getReplica(0).Term()
		s.commitToAllSessions()
		if actual := s.b.getReplica(0).Term(); actual != term {
			s.fail("the term is %d, expected %d", actual, term)
		}
		s.a.holdDown(false)()
		s.sleep(5 * time.Second)
		s.network.filterFrame = nil
	})
}
