package simulation

import (
	"slices"
	"testing"
	"time"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
)

// The follower with the longer log wins, and transfers the leadership to the planned successor. The repetitions vary
// the time of its next report to the controller.
func TestSuccessorDoesNotTransferBackToInterimLeader(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.warmUp()
		for _, m := range s.machines {
			m.delayNetwork(30 * time.Millisecond)
		}
		transferCount := 0
		for range 20 {
			s.sleep(10*time.Second + 50*time.Millisecond)
			leader := s.inspectGroups()[0].findLeader()
			term, successorID := leader.Term(), leader.GetSuccession()[1].ReplicaId
			s.network.filterFrame = func(_ link, frame *rpb.Frame) bool {
				frame.Messages = slices.DeleteFunc(frame.Messages, func(message *rpb.RaftMessage) bool {
					return message.GroupId == leader.ID() && message.Term == term && message.To == successorID &&
						len(message.Entries) > 0
				})
				return true
			}
			s.sleep(200 * time.Millisecond)
			release := leader.machine.holdDown(false)
			s.sleep(3 * time.Second)
			switch next := s.inspectGroups()[0].findLeader(); {
			case next.Group == nil || next.Term() > term+2:
				s.fail("expected a leader by term %d:\n%s", term+2, s.describeReplicas())
			case next.Term() == term+2:
				transferCount++
			}
			release()
		}
		if transferCount == 0 {
			s.fail("no election was followed by a transfer")
		}
	})
}
