package simulation

import (
	"encoding/binary"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/qcommit/qcommit/internal/controller/ownership"
	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/network/transport"
)

// The simulation fails if an original node retires.

func TestCopiesOfAllDisksAreRefusedBesideRunningCluster(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.commitToAllSessions()
		var duplicates []*machine
		for _, original := range []*machine{s.a, s.b, s.c} {
			duplicate := s.newMachine("copy-" + original.address)
			duplicate.disk, duplicate.expectedRefusal = original.disk.Clone(), ownership.ErrDuplicateNode
			duplicate.startProcess()
			duplicates = append(duplicates, duplicate)
		}
		s.sleep(10 * time.Second)
		s.commitToAllSessions()
		for _, duplicate := range duplicates {
			if !errors.Is(duplicate.exitError, ownership.ErrDuplicateNode) {
				s.fail("%s has the exit error %v, expected a refusal", duplicate.address, duplicate.exitError)
			}
			duplicate.removePermanently()
		}
		s.loseAllPower()
	})
}

func TestIsolatedCopiesOfAllDisksDoNotStart(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.waitForInitialSplits()
		var duplicates []*machine
		for _, original := range []*machine{s.a, s.b, s.c} {
			duplicate := s.addMachine()
			s.isolateMachine(duplicate)
			duplicate.isLeaving = true
			duplicate.replaceDisk(original.disk.Clone())
			duplicates = append(duplicates, duplicate)
		}
		s.sleep(5 * time.Minute)
		for _, duplicate := range duplicates {
			if duplicate.node != nil {
				s.fail("%s has started although its cluster runs", duplicate.address)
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
				duplicate.Position.BootId, duplicate.Nonce, duplicate.EchoedNonce = copyBootID, 1, 0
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

func TestIdleOriginalReplacesPositionRecordOfCopy(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.waitForInitialSplits()
		s.sleep(5 * time.Minute)
		s.store.intercept = func(call storeCall) storeOutcome {
			return storeOutcome{isFailure: call.isPut("init/takeover")}
		}
		duplicate := s.addMachine()
		s.isolateMachine(duplicate)
		duplicate.isLeaving, duplicate.mayRetire = true, true
		duplicate.replaceDisk(s.b.disk.Clone())
		s.sleep(10 * time.Second)
		// An isolated copy of this release writes no record, but one of an earlier release does.
		log := duplicate.node.Log()
		position := &rpb.Position{BootId: log.BootID(), Sequence: log.SyncedSequence()}
		record, err := (&rpb.PositionRecord{FormatVersion: 1, Position: position}).MarshalVT()
		s.requireSuccess(err)
		record = binary.LittleEndian.AppendUint64(record, xxhash.Sum64(record))
		s.putObjects(map[string]string{s.b.getPositionRecordKey(): string(record)})
		duplicate.removePermanently()
		s.sleep(70 * time.Second)
		s.loseAllPower()
	})
}

func TestStaleDirectoryAtEarlierAddressDoesNotChangeClusterMap(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.waitForInitialSplits()
		startStaleCopy := s.b.holdDown(false)
		moved := s.newMachine("moved-" + s.b.address)
		moved.disk, moved.recorder, s.b.disk = s.b.disk, s.b.recorder, s.b.disk.Clone()
		s.b.recorder = s.newMachine("").recorder
		s.machines[slices.Index(s.machines, s.b)] = moved
		moved.startProcess()
		s.waitUntil("the readiness of the moved node", moved.checkReadiness)
		s.sleep(5 * time.Second)
		s.store.outageCount++
		startStaleCopy()
		for range 100 {
			s.sleep(137 * time.Millisecond)
			if !s.isRegistered(moved) {
				s.fail("the cluster map has lost the address %s", moved.address)
			}
		}
		s.b.removePermanently()
		s.store.outageCount--
	})
}
