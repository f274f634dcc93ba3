package simulation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/controller/ownership"
	"github.com/qcommit/qcommit/internal/objstore/memstore"
)

// startOutageWithBacklog leaves commits in the bucket, in spill tables and in memtables.
func (s *scenario) startOutageWithBacklog() {
	s.spillEarlierWrites()
	s.requireFlush()
	s.store.outageCount++
	s.commitToAllSessions()
	s.spillEarlierWrites()
}

// requireServiceWithoutEachMember shows that every pair of members has all commits.
func (s *scenario) requireServiceWithoutEachMember() {
	for _, m := range s.getMembers() {
		release := m.holdDown(true)
		s.readAllSessions()
		s.commitToAllSessions()
		release()
		s.waitUntil("the repair of all groups", s.checkReplication)
	}
}

func (s *scenario) isRegistered(m *machine) bool {
	status, err := s.getStatus(s.a)
	s.requireSuccess(err)
	for _, registered := range status.GetNodes() {
		if registered.Address == m.address {
			return true
		}
	}
	return false
}

func TestEmptiedDiskIsRebuiltDuringOutage(t *testing.T) {
	for name, hasSeeds := range map[string]bool{"with seeds": true, "without seeds": false} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, useBacklog, func(s *scenario) {
				s.startOutageWithBacklog()
				s.loseAllPower() // No node can compare its disk with its position record.
				s.resumeWithoutStore()
				s.waitUntil("the readiness of all nodes", s.checkReadiness)
				for _, m := range []*machine{s.a, s.b, s.c} {
					m.isSpare = !hasSeeds
					s.replaceDiskUntilReady(m)
				}
				s.requireServiceWithoutEachMember()
				s.store.outageCount--
			})
		})
	}
}

func TestLostMachineIsReplacedAtNewAddressDuringOutage(t *testing.T) {
	runScenario(t, func(s *settings) { useBacklog(s); s.DeadNodeTimeout = 5 * time.Second }, func(s *scenario) {
		s.startOutageWithBacklog()
		lostNodeID := s.a.node.Host().NodeID()
		s.a.removePermanently()
		s.waitForReplacement(s.addMachine(), lostNodeID)
		s.requireServiceWithoutEachMember()
		s.store.outageCount--
		s.waitForDecommission(s.a)
	})
}

// Two such nodes could be a quorum that a restore neither finds nor fences.
func TestSecondNewAddressWaitsForStore(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.store.outageCount++
		first := s.addMachine()
		s.waitUntil("the readiness of the first node", first.checkReadiness)
		s.replaceDiskUntilReady(first)
		second := s.addMachine()
		s.sleep(20 * time.Second)
		if s.isRegistered(second) {
			s.fail("%s is registered beside %s, and the store records neither", second.address, first.address)
		}
		s.requireErrorText(second.checkReadiness(), "only one new address")
		s.store.outageCount--
		s.waitUntil("the readiness of the second node", second.checkReadiness)
		s.sleep(15 * time.Second) // The first node reaches the store too.
		s.store.outageCount++
		s.waitUntil("the readiness of a node in the next outage", s.addMachine().checkReadiness)
		s.store.outageCount--
	})
}

// useEmptyStore gives m an empty store that is down, and returns it.
func (s *scenario) useEmptyStore(m *machine) *objectStore {
	empty := *s.store
	empty.content, empty.pendingCounts, empty.outageCount = memstore.New(), map[string]int{}, 1
	empty.intercept = func(call storeCall) storeOutcome {
		if call.method != "get" && call.method != "list" {
			s.fail("%s has called %s for %s in a store of no cluster", call.address, call.method, call.key)
		}
		return storeOutcome{}
	}
	m.copiedStore, m.expectedRefusal = &empty, ownership.ErrWrongStore
	return &empty
}

func (m *machine) restartWithClusterStore() {
	m.copiedStore = nil
	m.holdDown(false)()
}

func TestNodeWithOtherStoreLocationDoesNotJoinDuringOutage(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.useEmptyStore(s.c)
		s.c.replaceDisk(s.newDisk())
		s.sleep(20 * time.Second)
		if clusterID := s.c.node.Host().ClusterID(); clusterID != 0 {
			s.fail("%s has joined cluster %016x with another store location", s.c.address, clusterID)
		}
		s.c.restartWithClusterStore()
	})
}

// One URL can name different stores on two machines, as localhost does.
func TestNodeThatJoinedDuringOutageWritesNothingToWrongStore(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		empty := s.useEmptyStore(s.c)
		s.c.sharesStoreLocation = true
		s.replaceDiskUntilReady(s.c)
		s.commitToAllSessions()
		empty.outageCount--
		s.waitUntil("the exit of the node", func() error {
			if !errors.Is(s.c.exitError, ownership.ErrWrongStore) {
				return fmt.Errorf("the last exit had the error %w", s.c.exitError)
			}
			return nil
		})
		s.c.restartWithClusterStore()
	})
}

func TestNodeThatJoinsRestoredClusterDuringOutageHasItsOrigin(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.writeFlushedAndUnflushed()
		r := s.startRestoration()
		r.completeRestore(true)
		r.finishRestore()
		s.assignRoles()
		s.store.outageCount++
		s.replaceDiskUntilReady(s.c)
		if originID := s.c.node.Agent().GetOriginID(); originID != r.originID {
			s.fail("%s has origin %016x, expected %016x", s.c.address, originID, r.originID)
		}
		s.store.outageCount--
	})
}

func TestReplacementThatRestartsIsRebuiltDuringOutage(t *testing.T) {
	runScenario(t, useBacklog, func(s *scenario) {
		s.startOutageWithBacklog()
		s.b.replaceDisk(s.newDisk())
		for s.b.getReplica(0) == nil {
			s.sleep(time.Millisecond)
		}
		s.sleep(4 * s.settings.syncLatency)
		s.b.holdDown(false)()
		s.waitUntil("the repair of all groups", s.checkReplication)
		s.store.outageCount--
	})
}
