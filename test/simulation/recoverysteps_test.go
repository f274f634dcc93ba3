package simulation

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/qcommit/qcommit/internal/devtools/history"
	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/platform/memdisk"
	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// Each seed loses two disks at one step of the survivor's catch-up, and injects faults at steps of the recovery.
func TestRandomFaultsAtRecoverySteps(t *testing.T) {
	t.Parallel()
	for offset := range max(1, *seedCount/3) {
		seed := *firstSeed + offset
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if _, err := runScript(seed, getLogOutput(), (*simulatedCluster).runRecoveryWithFaults); err != nil {
				t.Error(err)
			}
		})
	}
}

func (sim *simulatedCluster) runRecoveryWithFaults() {
	sim.settings.nodeCount, sim.settings.BufferLimit, sim.settings.DeadNodeTimeout = replicaCount, 64<<20, time.Hour
	sim.settings.thinkTime = sim.random.drawDuration(20*time.Millisecond, 200*time.Millisecond)
	sim.startCluster()
	s := &scenario{client: sim.newClient(), a: sim.machines[0], b: sim.machines[1], c: sim.machines[2]}
	s.timeout = 3 * time.Second
	s.sleep(time.Minute) // The initial splits end.
	s.startWorkload()
	s.sleep(time.Second)
	cache := s.readPageCache()
	s.loseFollowersDuringCatchUp()
	s.isWorkloadRunning, s.isRecovering = false, true
	s.requireSuccess(s.workload.Wait())
	s.waitUntil("the arrival of the delayed requests", func() error {
		if s.delayedWriteCount > 0 {
			return fmt.Errorf("%d batches are in transit", s.delayedWriteCount)
		}
		return nil
	})
	s.requireSuccess(s.checkHistory())
	s.operations = nil // The recovery may lose any unflushed commit.
	for range s.random.IntN(3) {
		s.recoverWithFault()
	}
	s.waitUntil("the recovery", func() error {
		err := s.recoverWithoutFollowers()
		// A late manifest can arrive between an interruption and the first publication of the new generation.
		status, _ := s.getStatus(s.a)
		isBehindBucket := slices.ContainsFunc(status.GetProblems(), func(problem *pb.Problem) bool {
			return problem.Code == "log_behind_bucket"
		})
		if err != nil && (isBehindBucket || strings.Contains(err.Error(), "--from-bucket")) {
			s.recoverFromBucket()
		}
		s.sleep(3 * time.Second)
		if replicationError := s.checkReplication(); replicationError != nil {
			return errors.Join(replicationError, err)
		}
		return nil
	})
	s.removeAbandonedLogs()
	s.checkNewHistory(cache)
	s.checkEmptiedSessions()
}

// loseFollowersDuringCatchUp stops A, and destroys the disks of B and C when A has received a random number of
// snapshots and appends of each group. Their last manifests can arrive at any later time.
func (s *scenario) loseFollowersDuringCatchUp() {
	putDelay := s.random.drawDuration(200*time.Millisecond, 5*time.Second)
	manifestOutcome := storeOutcome{}
	s.store.intercept = func(call storeCall) storeOutcome {
		if call.isPut(format.ObjectPrefix) {
			return storeOutcome{effectDelay: putDelay, responseDelay: putDelay}
		} else if call.isPut(format.ManifestPrefix) {
			return manifestOutcome
		}
		return storeOutcome{}
	}
	release := s.a.holdDown(s.random.drawChance(0.5))
	s.sleep(s.drawFaultDuration())
	if s.random.drawChance(0.4) {
		manifestOutcome = storeOutcome{effectDelay: s.random.drawDuration(5*time.Second, time.Minute), isFailure: true}
	}
	if s.random.drawChance(0.2) {
		s.splitPartition(s.b)
	}
	for _, flushed := range s.sessions {
		c := s.newClient()
		s.startWorkloadTask(func() { _ = c.flushSessions(flushed.id, 3) }) // It fails if the manifests are late.
	}
	s.sleep(3 * putDelay)
	// Rejected and repeated appends do not count as steps.
	stepLimit, stepCounts := drawElement(s.random, 0, 1, 1, 2, 5), map[uint64]int{}
	lastIndexes := map[uint64]uint64{}
	s.dropMessages(s.a, func(message *rpb.RaftMessage) bool {
		if len(message.Entries) == 0 && !hasType(message, raftpb.MsgSnap) {
			return false
		} else if s.a.node == nil || s.a.node.Host().GetGroup(message.GroupId) == nil {
			return true
		}
		if index := s.a.getReplica(message.GroupId).GetStatus().LastIndex; index != lastIndexes[message.GroupId] {
			lastIndexes[message.GroupId] = index
			stepCounts[message.GroupId]++
		}
		return stepCounts[message.GroupId] > stepLimit
	})
	manifestOutcome.isFailure = true
	release()
	s.sleep(s.random.drawDuration(500*time.Millisecond, 3*time.Second))
	s.b.replaceDisk(s.newDisk())
	s.c.replaceDisk(s.newDisk())
	s.store.intercept, s.network.filterFrame = nil, nil
}

// recoverWithFault calls recover with a fault at one of the survivor's PUTs or disk operations, which are the steps
// that change durable state.
func (s *scenario) recoverWithFault() {
	stepNumber := 1 + s.random.IntN(8)
	if s.random.drawChance(0.3) {
		s.a.runDiskFault(func(device *memdisk.Disk) {
			device.CrashAtOperation(stepNumber)
			_ = s.recoverWithoutFollowers()
			device.CrashAtOperation(0)
		})
		s.crashMachines(true, s.a)
		return
	}
	injectFault := drawElement(s.random,
		func(m *machine) { s.crashMachines(true, m) }, func(m *machine) { s.crashMachines(false, m) },
		s.pauseProcess, s.stopStore, s.degradeStore, s.stallDisk)
	s.store.intercept = func(call storeCall) storeOutcome {
		if call.address == s.a.address && call.isPut("") {
			if stepNumber--; stepNumber == 0 {
				s.startWorkloadTask(func() { injectFault(s.a) })
			}
		}
		return storeOutcome{}
	}
	_ = s.recoverWithoutFollowers()
	s.store.intercept = nil
	s.requireSuccess(s.workload.Wait())
}

// checkEmptiedSessions deletes all sessions, and runs a workload whose history starts from that state.
func (s *scenario) checkEmptiedSessions() {
	for index := range s.sessions {
		s.deleteSession(index)
	}
	_ = s.flushSessions("", 3) // A flush that is skipped must show as lost data, not as a timeout.
	s.operations, s.isWorkloadRunning = nil, true
	for range s.settings.clientCount {
		s.startWorkloadTask(s.newClient().runWorkload)
	}
	s.sleep(3 * time.Second)
	s.finishWorkload()
	// These exports can precede the flush of the deletes. The final checks make another.
	s.operations = slices.DeleteFunc(s.operations, func(operation history.Operation) bool {
		return operation.Kind == history.KindExport
	})
	lastArrivalTime := s.scheduler.Elapsed()
	for _, arrivalTime := range s.store.latePuts {
		lastArrivalTime = max(lastArrivalTime, arrivalTime)
	}
	s.sleep(lastArrivalTime - s.scheduler.Elapsed())
}
