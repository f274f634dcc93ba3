package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
)

// In each of these tests, one disk is rolled back and the other holders of a commit are down.

// failPutsExceptTombstones leaves the bucket without a position record or a manifest that reveals an old disk.
func failPutsExceptTombstones(call storeCall) storeOutcome {
	return storeOutcome{isFailure: call.isPut("") && !call.isPut("revoked/")}
}

func TestOldDiskOfSoleVoterServesNothing(t *testing.T) {
	for name, isAnnounced := range map[string]bool{"before the learners": false, "after the announcement": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, useExclusions, func(s *scenario) {
				s.flushAndSettle()
				g := s.selectGroup(0)
				s.requireFlush()
				releaseB, releaseC := s.b.holdDown(false), s.c.holdDown(false)
				s.b.replaceDisk(s.newDisk())
				s.c.replaceDisk(s.newDisk())
				s.requireSuccess(s.recoverWithoutFollowers())
				s.sleep(10 * time.Second)
				s.store.intercept = func(call storeCall) storeOutcome {
					if call.isPut("revoked/") { // The promotion waits for the response.
						return storeOutcome{effectDelay: time.Millisecond, responseDelay: 3 * time.Second}
					}
					return storeOutcome{isFailure: call.isPut("witness/")}
				}
				saved := snapshots{}.takeSnapshots(s.a)
				releaseB()
				if isAnnounced {
					g.waitForState("a learner", func() bool { return len(s.a.getReplica(0).Membership().Members) > 1 })
					g.waitForState("an announcement", func() bool { return len(s.a.getAnnouncedVoterIDs()) > 0 })
					s.sleep(time.Second)
					saved.takeSnapshots(s.a)
				}
				g.waitForState("a promotion", func() bool { return s.a.getReplica(0).GetVoterCount() > 1 })
				releaseC()
				s.waitUntil("the repair of all groups", s.checkReplication)
				s.store.intercept = failPutsExceptTombstones
				s.commitToAllSessions()
				releaseB, releaseC = s.b.holdDown(true), s.c.holdDown(true)
				s.a.mayRetire = true
				s.a.replaceDisk(saved[s.a])
				s.requireNoService(20 * time.Second)
				s.store.intercept = nil
				releaseB()
				releaseC()
			})
		})
	}
}

func (m *machine) getAnnouncedVoterIDs() []uint64 {
	var metadata rpb.ReplicaMetadata
	if err := metadata.UnmarshalVT(m.getReplica(0).Log().Metadata()); err != nil {
		m.sim.fail("decode the metadata of group 0 on %s: %w", m.address, err)
	}
	return metadata.AnnouncedVoterIds
}

// B misses the move from the promotion on, and A returns to a disk from before it. C answers that it has no replica.
func TestOldDiskWaitsForVoterThatReplacedAnsweringNode(t *testing.T) {
	runScenario(t, useExclusions, func(base *scenario) {
		s := &moveScenario{groupScenario: base.selectGroup(0), stepNumber: slices.Index(moveSteps, "promotion")}
		s.store.intercept = func(call storeCall) storeOutcome { return storeOutcome{isFailure: call.isPut("witness/")} }
		saved := snapshots{}.takeSnapshots(s.a)
		var unblock func()
		s.filterFromStep(func(_, to *machine, _ *rpb.RaftMessage) bool {
			if unblock == nil {
				s.store.intercept = failPutsExceptTombstones
				unblock = s.blockLinks(func(_, to *machine) bool { return to == s.b })
			}
			return to != s.b
		})
		added := s.startMove()
		s.waitForState("the deletion of the replica", func() bool { return s.c.getReplica(0) == nil })
		s.commitToAllSessions()
		// No map reveals the move.
		s.network.dropsControlMessage = func(*controllerpb.ControlMessage) bool { return true }
		releaseAdded := added.holdDown(true)
		s.b.holdDown(true)()
		s.c.holdDown(true)()
		s.a.mayRetire = true
		s.a.replaceDisk(saved[s.a])
		s.filter = nil
		unblock()
		s.requireNoService(20 * time.Second)
		s.store.intercept, s.network.dropsControlMessage = nil, nil
		releaseAdded()
		s.waitForMoveEnd()
	})
}
