package simulation

import (
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/platform/memdisk"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// loseCommitWithFollowers returns the page after a commit that only the destroyed disks of B and C had.
func (s *scenario) loseCommitWithFollowers() (lost *pb.ReadResponse) {
	id := s.sessions[0].id
	s.loseWithFollowers(func() {
		s.requireWrite(s.newAppend(id))
		lost = s.readPageCache()[id]
	})
	return lost
}

// loseWithFollowers flushes, and then destroys the only disks that have the writes of commit.
func (s *scenario) loseWithFollowers(commit func()) {
	s.commitToAllSessions()
	s.requireFlush()
	s.sleep(2 * time.Minute) // The maintenance publishes its last manifest.
	operationCount := len(s.operations)
	release := s.a.holdDown(true)
	commit()
	s.b.replaceDisk(s.newDisk())
	s.c.replaceDisk(s.newDisk())
	s.sleep(time.Second)
	release()
	s.sleep(4 * time.Second)
	s.operations = s.operations[:operationCount]
}

func TestRecoverInvalidatesVersionsOfLostCommits(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.waitForInitialSplits()
		// The survivor loses its power at one disk operation of the recovery, or at none.
		for operationNumber := range 6 {
			id, lost := s.sessions[0].id, s.loseCommitWithFollowers()
			s.a.runDiskFault(func(device *memdisk.Disk) {
				device.CrashAtOperation(operationNumber)
				_ = s.recoverWithoutFollowers()
				device.CrashAtOperation(0)
			})
			s.waitUntil("the repeated recovery", func() error {
				_ = s.recoverWithoutFollowers() // It is refused if the first one has finished.
				return s.checkReplication()
			})
			s.loseAllPower()
			s.checkNewHistory(pageCache{id: lost})
			if version := s.requireWrite(s.newAppend(id)).Commit.Version; version <= lost.Version {
				s.fail("the version after the recovery is %d, expected more than %d", version, lost.Version)
			}
			s.requireFlush()
			s.checkNewHistory(pageCache{id: lost})
		}
	})
}

func TestSurvivorServesNoReadBeforeItsNewHistory(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.waitForInitialSplits()
		id, lost := s.sessions[0].id, s.loseCommitWithFollowers()
		s.a.disk.SetLatency(time.Millisecond, 150*time.Millisecond)
		s.main.Go(func() { _ = s.recoverWithoutFollowers() })
		s.pinnedMachine = s.a
		page, err := s.readSession(&pb.ReadRequest{SessionId: id}, 2000)
		if err != nil || page.RewriteVersion == lost.RewriteVersion {
			s.fail("the first read has rewrite_version %d and the error %v, expected a version other than %d",
				page.GetRewriteVersion(), err, lost.RewriteVersion)
		}
		s.pinnedMachine = nil
		s.a.disk.SetLatency(0, time.Millisecond)
	})
}
