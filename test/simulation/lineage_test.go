package simulation

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/disk"
	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// readObjects returns the content of the keys with any of prefixes.
func (s *scenario) readObjects(prefixes ...string) map[string]string {
	contents := map[string]string{}
	for _, prefix := range prefixes {
		for _, key := range s.listKeys(prefix) {
			data, _ := s.store.content.Get(context.Background(), key, 0, objstore.WholeObject)
			contents[key] = string(data)
		}
	}
	return contents
}

// expectUnchangedData returns a function that fails if a manifest or an object has changed since this call.
func (s *scenario) expectUnchangedData() (check func()) {
	s.sleep(4 * s.store.latency) // The calls of stopped processes take effect.
	expected := s.readObjects(format.ManifestPrefix, format.ObjectPrefix)
	return func() {
		if actual := s.readObjects(format.ManifestPrefix, format.ObjectPrefix); !maps.Equal(actual, expected) {
			s.fail("the bucket changed from %v to %v",
				slices.Sorted(maps.Keys(expected)), slices.Sorted(maps.Keys(actual)))
		}
	}
}

func (s *scenario) waitForProblemCode(code string) {
	s.waitUntil("the problem "+code, func() error {
		status, err := callMachine(s.simulatedCluster, s.a,
			5*time.Second, func(ctx context.Context) (*pb.ClusterStatus, error) {
				return s.a.node.Agent().GetStatus(ctx)
			})
		if !slices.ContainsFunc(status.GetProblems(), func(problem *pb.Problem) bool { return problem.Code == code }) {
			return fmt.Errorf("the status has the problems %v and the error %w", status.GetProblems(), err)
		}
		return nil
	})
}

// waitForInitialSplits returns when the controller has stopped changing the partitions.
func (s *scenario) waitForInitialSplits() {
	s.sleep(time.Minute)
	s.assignRoles()
}

// takeUnrecordedSnapshots lets only the manifests reveal that the snapshots are old.
func (s *scenario) takeUnrecordedSnapshots(machines ...*machine) snapshots {
	s.store.intercept = func(call storeCall) storeOutcome { return storeOutcome{isFailure: call.isPut("witness/")} }
	s.commitToAllSessions()
	s.requireFlush()
	s.commitToAllSessions()
	return snapshots{}.takeSnapshots(machines...)
}

func (s *scenario) publishChanges() {
	s.commitToAllSessions()
	s.deleteSession(0)
	s.requireFlush()
}

func getRestartDelay(*machine) time.Duration { return time.Second }

func TestOldDisksNeitherServeNorChangeBucket(t *testing.T) {
	for _, hasSplit := range []bool{false, true} {
		t.Run(fmt.Sprint("split=", hasSplit), func(t *testing.T) {
			runScenario(t, useShortErasure, func(s *scenario) {
				if !hasSplit {
					s.waitForInitialSplits()
				}
				saved := s.takeUnrecordedSnapshots(s.machines...)
				if hasSplit {
					s.waitForInitialSplits()
				}
				s.publishChanges()
				s.startFromSnapshots(saved, getRestartDelay)
				// The elections end before the first check does.
				s.store.intercept = func(call storeCall) (outcome storeOutcome) {
					if call.method == "list" && strings.HasPrefix(call.key, format.ManifestPrefix) {
						outcome = storeOutcome{effectDelay: time.Second, responseDelay: 2 * time.Second}
					}
					return outcome
				}
				checkBucket := s.expectUnchangedData()
				s.requireNoService(30 * time.Second)
				s.waitForProblemCode("log_behind_bucket")
				checkBucket()
				s.store.intercept = nil
				s.recoverFromBucket()
				s.removeAbandonedLogs()
			})
		})
	}
}

func TestTwoOldDisksDoNotServeBeforeIntactThirdStarts(t *testing.T) {
	runScenario(t, useShortErasure, func(s *scenario) {
		saved := s.takeUnrecordedSnapshots(s.a, s.b)
		s.publishChanges()
		release := s.c.holdDown(true)
		s.startFromSnapshots(saved, getRestartDelay)
		s.requireNoService(7 * time.Second)
		release()
		for range 20 {
			_, _ = s.readSession(&pb.ReadRequest{SessionId: s.sessions[0].id}, 3)
			s.sleep(time.Second)
		}
		s.store.intercept = nil
		s.recoverFromBucket()
		s.removeAbandonedLogs()
	})
}

func TestCommitOnOldDisksDuringStoreOutageIsKeptAndReported(t *testing.T) {
	for _, isRecorded := range []bool{false, true} {
		t.Run(fmt.Sprint("recorded=", isRecorded), func(t *testing.T) {
			runScenario(t, func(s *settings) { s.FragmentSize = 128 << 10 }, func(s *scenario) {
				saved := s.takeUnrecordedSnapshots(s.machines...)
				if isRecorded {
					s.store.intercept = nil
					s.sleep(2 * time.Minute)
				}
				s.publishChanges()
				s.sleep(time.Second)
				s.store.outageCount++
				s.startFromSnapshots(saved, getRestartDelay)
				checkBucket := s.expectUnchangedData()
				s.requireNoService(10 * time.Second)
				s.resumeWithoutStore()
				// The old disks cannot know the bucket's history, so their answers are omitted from it.
				operationCount := len(s.operations)
				var markers []marker
				for len(markers) == 0 {
					s.requireWrite(s.newAppend(s.sessions[1].id))
					markers = s.attempts[len(s.attempts)-1].markers
				}
				s.sleep(5 * time.Second)
				s.operations = s.operations[:operationCount]
				s.store.outageCount--
				s.sleep(3 * time.Second)
				s.requireNoService(70 * time.Second)
				checkBucket()
				s.store.intercept = nil
				s.recoverFromBucket()
				s.sleep(10 * time.Second)
				s.waitForProblemCode("abandoned_log")
				if count := s.countAbandonedCopies(markers[0]); count < 2 {
					s.fail("%d abandoned logs hold the acknowledged commit, expected at least 2", count)
				}
				s.removeAbandonedLogs()
			})
		})
	}
}

func (s *scenario) countAbandonedCopies(value marker) (count int) {
	for _, m := range s.machines {
		if slices.ContainsFunc(m.disk.ListFiles(), func(name string) bool {
			data, _ := disk.ReadFile(m.disk, name)
			return strings.Contains(name, "-wal-") && slices.Contains(slices.Collect(findMarkers(data)), value)
		}) {
			count++
		}
	}
	return count
}

func TestFailoverDoesNotWaitForStore(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.commitToAllSessions()
		s.store.intercept = func(storeCall) storeOutcome {
			return storeOutcome{responseDelay: 20 * time.Second, isFailure: true}
		}
		release, start := s.a.holdDown(false), s.scheduler.Elapsed()
		s.requireWrite(s.newAppend(s.sessions[0].id))
		if delay := s.scheduler.Elapsed() - start; delay > 2*time.Second {
			s.fail("the failover took %v of virtual time; the limit is 2s", delay)
		}
		s.store.intercept = nil
		release()
	})
}

// The copy has no contact with the cluster, so only the position record connects the two processes.
func TestCopyOfRunningDataDirectoryRetires(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.waitForInitialSplits()
		nodeID, duplicate := s.b.node.Host().NodeID(), s.addMachine()
		s.isolateMachine(duplicate)
		duplicate.isLeaving, duplicate.mayRetire = true, true
		s.store.intercept = func(call storeCall) storeOutcome {
			return storeOutcome{isFailure: call.isPut("init/takeover")} // The copy would otherwise not start.
		}
		duplicate.replaceDisk(s.b.disk.Clone())
		for range 2 {
			s.sleep(time.Minute)
			s.publishChanges()
		}
		s.sleep(5 * time.Second)
		if s.b.node.Host().NodeID() != nodeID || duplicate.node.Host().NodeID() == nodeID {
			s.fail("expected that only the original process keeps the node ID")
		}
		duplicate.removePermanently()
	})
}
