package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/api/clustersettings"
	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/platform/memdisk"
	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// waitUntilBucketIsIdle returns when no manifest follows without a write, so that a stopped node can be a survivor.
func (s *scenario) waitUntilBucketIsIdle() {
	s.waitForInitialSplits()
	s.commitToAllSessions()
	s.requireFlush()
	s.sleep(2 * time.Minute) // The maintenance publishes its last manifest.
	s.assignRoles()
}

func (s *scenario) uploadFlushWithoutManifest() {
	s.store.intercept = func(call storeCall) storeOutcome {
		return storeOutcome{isFailure: call.isPut(format.ManifestPrefix) || call.isPut("latest/")}
	}
	_ = s.flushSessions("", 3) // It fails without the manifests.
	s.sleep(time.Second)
}

func TestRecoverRefusesSurvivorThatLacksUploadedFlush(t *testing.T) {
	for name, isDeposedLeader := range map[string]bool{"stopped follower": false, "deposed leader": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, useCurrentBinaries, func(s *scenario) {
				s.waitUntilBucketIsIdle()
				unblock := s.isolateMachine(s.a)
				for index := 0; isDeposedLeader && index < 10; index++ { // They take the versions of the flush.
					s.submitWrites(s.a, time.Duration(index)*time.Millisecond, s.newAppend(s.sessions[0].id))
				}
				s.sleep(time.Second)
				release := s.a.holdDown(false)
				s.commitRepeatedly(2)
				s.uploadFlushWithoutManifest()
				s.emptyFollowerDisks()
				unblock()
				release()
				s.sleep(5 * time.Second)
				s.requireErrorText(s.recoverWithoutFollowers(), "of the uploaded flush")
				s.recoverFromBucket()
				s.removeAbandonedLogs()
				s.readAllSessions()
			})
		})
	}
}

// After its power loss, the survivor may not know that the writes of the flush are committed.
func TestRecoverAcceptsSurvivorWithWritesOfUploadedFlush(t *testing.T) {
	runScenario(t, useCurrentBinaries, func(s *scenario) {
		s.waitForInitialSplits()
		s.commitToAllSessions()
		s.sleep(5 * time.Millisecond)
		release := s.a.holdDown(true)
		s.uploadFlushWithoutManifest()
		s.emptyFollowerDisks()
		release()
		s.sleep(5 * time.Second)
		s.requireSuccess(s.recoverWithoutFollowers())
		s.readAllSessions()
	})
}

// loseCommitOfWaitingGroups returns the pages of all sessions. The first has the version of a commit that only C and
// the replaced disk of B had.
func (s *scenario) loseCommitOfWaitingGroups() (lost pageCache) {
	s.waitUntilBucketIsIdle()
	lost = s.readPageCache()
	s.store.outageCount++
	id, operationCount := s.sessions[0].id, len(s.operations)
	saved, releaseA := snapshots{}.takeSnapshots(s.b), s.a.holdDown(false)
	lost[id].Version = s.requireWrite(s.newAppend(id)).Commit.Version
	s.operations = s.operations[:operationCount]
	s.c.removePermanently()
	s.c.isDeclaredLost, s.b.mayRetire = true, true
	s.b.replaceDisk(saved[s.b])
	s.sleep(time.Second)
	releaseA()
	s.store.outageCount--
	s.requireNoService(20 * time.Second)
	return lost
}

func TestRecoverOfWaitingGroupsInvalidatesVersionsOfLostCommits(t *testing.T) {
	// A or B loses its power at one disk operation of the recovery, or at none.
	for operationNumber := range 4 {
		t.Run(fmt.Sprint(operationNumber), func(t *testing.T) {
			runScenario(t, useCurrentBinaries, func(s *scenario) {
				id, lost := s.sessions[0].id, s.loseCommitOfWaitingGroups()
				drawElement(s.random, s.a, s.b).runDiskFault(func(device *memdisk.Disk) {
					device.CrashAtOperation(operationNumber)
					_ = s.recoverWithoutNodes(s.a, s.c)
					device.CrashAtOperation(0)
				})
				s.waitUntil("the repeated recovery", func() error {
					if operationNumber == 0 {
						return nil
					}
					return s.recoverWithoutNodes(s.a, s.c)
				})
				s.checkNewHistory(lost)
				if version := s.requireWrite(s.newAppend(id)).Commit.Version; version <= lost[id].Version {
					s.fail("the version after the recovery is %d, expected more than %d", version, lost[id].Version)
				}
				s.addMachine()
				s.requireFlush()
			})
		})
	}
}

func TestRecoverOfGroupsWithLeaderKeepsHistory(t *testing.T) {
	runScenario(t, useCurrentBinaries, func(s *scenario) {
		s.waitForInitialSplits()
		s.commitToAllSessions()
		before := s.readPageCache()
		s.c.removePermanently()
		s.c.isDeclaredLost = true
		s.requireSuccess(s.recoverWithoutNodes(s.a, s.c))
		for id, page := range s.readPageCache() {
			if page.RewriteVersion != before[id].RewriteVersion {
				s.fail("session %q has rewrite_version %d, expected %d",
					id, page.RewriteVersion, before[id].RewriteVersion)
			}
		}
		s.addMachine()
	})
}

// The common restarts of B and C raise the epoch of their map, which A never sees.
func TestMapOfLostNodeDoesNotReplaceRecoveredMap(t *testing.T) {
	runScenario(t, useCurrentBinaries, func(s *scenario) {
		s.waitUntilBucketIsIdle()
		releaseA := s.a.holdDown(false)
		for range 3 {
			s.sleep(3 * exclusionDelay)
			s.crashMachines(false, s.b, s.c)
			s.sleep(20 * time.Second)
		}
		releaseB := s.b.holdDown(false)
		s.c.removePermanently()
		s.c.isDeclaredLost = true
		releaseA()
		s.sleep(5 * time.Second)
		s.requireSuccess(s.recoverWithoutFollowers())
		running := []*machine{s.a, s.addMachine(), s.addMachine()}
		s.commitToAllSessions()
		s.sleep(20 * time.Second)
		s.store.intercept = func(call storeCall) storeOutcome {
			return storeOutcome{isFailure: call.address == s.b.address}
		}
		var releases []func()
		for _, m := range running {
			releases = append(releases, m.holdDown(false))
		}
		s.b.mayRetire = true
		releaseB()
		for _, release := range releases {
			s.sleep(5 * time.Second)
			release()
		}
		s.sleep(30 * time.Second)
		s.store.intercept = nil
		s.requireSuccess(s.changeSettings(s.a, func(values *clustersettings.Values) { values.Retention = time.Hour }))
		s.waitUntil("the readiness of all nodes", func() error {
			isUnready := func(m *machine) bool { return m.checkReadiness() != nil }
			if index := slices.IndexFunc(running, isUnready); index >= 0 {
				return running[index].checkReadiness()
			}
			return nil
		})
		s.removeAbandonedLogs()
	})
}

func TestEmptyNodesTakeAddressesOfLostNodesDuringStoreOutage(t *testing.T) {
	runScenario(t, useCurrentBinaries, func(s *scenario) {
		s.waitForInitialSplits()
		releaseB, releaseC := s.b.holdDown(false), s.c.holdDown(false)
		s.emptyFollowerDisks()
		s.requireSuccess(s.recoverWithoutFollowers())
		s.sleep(5 * time.Second)
		s.store.outageCount++
		releaseB()
		releaseC()
		s.sleep(30 * time.Second)
		status, err := s.getStatus(s.a)
		s.requireSuccess(err)
		for _, m := range []*machine{s.b, s.c} {
			hasID := func(node *pb.NodeStatus) bool { return node.NodeId == clustermap.FormatID(m.lastNodeID) }
			if !slices.ContainsFunc(status.Nodes, hasID) {
				s.fail("the empty node at %s is not registered, although the store records its address", m.address)
			}
		}
		s.store.outageCount--
	})
}
