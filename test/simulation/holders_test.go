package simulation

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func (sim *simulatedCluster) recoverWithoutNodes(caller *machine, lost ...*machine) error {
	return sim.recoverWithoutNames(caller, listAddresses(lost)...)
}

func (sim *simulatedCluster) recoverWithoutNames(caller *machine, names ...string) error {
	_, err := callMachine(sim, caller, 2*time.Minute, func(ctx context.Context) (*pb.RecoverResponse, error) {
		return caller.node.Agent().Recover(ctx, &pb.RecoverRequest{LostNodes: names, Force: true})
	})
	return err
}

func isSilentHolderRefusal(err error, holder *machine) bool {
	return err != nil && strings.Contains(err.Error(), "may hold the newest replica") &&
		strings.Contains(err.Error(), holder.address)
}

func (s *scenario) requireSilentHolderRefusal(err error, holder *machine) {
	if !isSilentHolderRefusal(err, holder) {
		s.fail("recover returned %v, expected a refusal that names %s", err, holder.address)
	}
}

// useQuickReplacement keeps the partitions unsplit, so that no manifest shows a survivor to be outdated.
func useQuickReplacement(s *settings) {
	s.partitionCount, s.DeadNodeTimeout, s.oldBinaryProbability = 8, 8*time.Second, 0
}

// waitUntilReplicasLeave returns when no group has a replica on the stopped machine.
func (s *scenario) waitUntilReplicasLeave(stopped *machine) {
	s.waitUntil("the replacement of "+stopped.address, func() error {
		for _, view := range s.inspectGroups() {
			for _, member := range view.membership.Members {
				if member.NodeId == stopped.lastNodeID || member.IsLearner {
					return fmt.Errorf("group %016x has the member %v", view.id, member)
				}
			}
		}
		return nil
	})
	s.sleep(5 * time.Second)
}

func (s *scenario) getClaimKey() string { return bucket.GetClaimKey(s.readMarker()) }

func (s *scenario) readClaim() *controllerpb.ClusterRecord {
	data, err := s.store.content.Get(context.Background(), s.getClaimKey(), 0, objstore.WholeObject)
	s.requireSuccess(err)
	claim := &controllerpb.ClusterRecord{}
	s.requireSuccess(clustermap.DecodeRecord(data, claim))
	return claim
}

func (s *scenario) writeClaim(claim *controllerpb.ClusterRecord) {
	s.requireSuccess(s.store.content.Put(context.Background(), s.getClaimKey(), clustermap.EncodeRecord(claim)))
}

// moveReplicasBehindSurvivor rebuilds the replicas of A, which is down, on the machine that startHolder returns. It
// then destroys the disks of B and C, stops the holder and starts A.
func (s *scenario) moveReplicasBehindSurvivor(startHolder func() *machine) (holder *machine, releaseHolder func()) {
	s.sleep(10 * time.Second) // A stores its map.
	releaseA := s.a.holdDown(false)
	holder = startHolder()
	s.waitUntilReplicasLeave(s.a)
	s.commitToAllSessions()
	s.sleep(time.Second)
	releaseHolder = holder.holdDown(false)
	s.emptyFollowerDisks()
	releaseA()
	s.sleep(5 * time.Second)
	return holder, releaseHolder
}

func TestRecoverWaitsForHolderThatSurvivorDoesNotKnow(t *testing.T) {
	for name, hasNodeIDs := range map[string]bool{"current claim": true, "claim of release 0.5.0": false} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, useQuickReplacement, func(s *scenario) {
				holder, release := s.moveReplicasBehindSurvivor(s.addMachine)
				if claim := s.readClaim(); !hasNodeIDs {
					claim.Nodes = nil
					s.writeClaim(claim)
				}
				s.requireSilentHolderRefusal(s.recoverWithoutFollowers(), holder)
				release()
				s.sleep(5 * time.Second)
				s.requireSuccess(s.recoverWithoutNodes(holder, s.b, s.c))
				s.readAllSessions()
			})
		})
	}
}

func TestRecoverRevokesNamedHolderThatSurvivorDoesNotKnow(t *testing.T) {
	runScenario(t, useQuickReplacement, func(s *scenario) {
		holder, release := s.moveReplicasBehindSurvivor(s.addMachine)
		s.operations = nil // The operator gives up the holder's commits.
		s.requireSuccess(s.recoverWithoutNodes(s.a, s.b, s.c, holder))
		s.commitToAllSessions()
		holder.mayRetire = true
		release()
		s.waitForProblemCode("abandoned_log")
		s.removeAbandonedLogs()
	})
}

func TestRecoverWaitsForHolderThatSurvivorKnowsAsDead(t *testing.T) {
	runScenario(t, useQuickReplacement, func(s *scenario) {
		added := s.addMachine()
		s.waitUntil("the join of "+added.address, s.checkMachines)
		releaseAdded := added.holdDown(false)
		s.sleep(30 * time.Second)
		s.waitUntilReplicasLeave(added)
		_, release := s.moveReplicasBehindSurvivor(func() *machine {
			releaseAdded()
			return added
		})
		s.requireSilentHolderRefusal(s.recoverWithoutFollowers(), added)
		release()
		s.sleep(5 * time.Second)
		s.requireSuccess(s.recoverWithoutNodes(added, s.b, s.c))
		s.readAllSessions()
	})
}

// The survivor's map has the address of the holder, with the ID of the node whose disk was emptied.
func TestRecoverWaitsForNewNodeAtKnownAddress(t *testing.T) {
	runScenario(t, useQuickReplacement, func(s *scenario) {
		added := s.addMachine()
		s.waitUntil("the join of "+added.address, s.checkMachines)
		names := []string{s.b.address, s.c.address, clustermap.FormatID(added.lastNodeID)}
		releaseAdded := added.holdDown(false)
		s.sleep(30 * time.Second)
		s.waitUntilReplicasLeave(added)
		_, release := s.moveReplicasBehindSurvivor(func() *machine {
			added.replaceDisk(s.newDisk())
			releaseAdded()
			return added
		})
		s.requireSilentHolderRefusal(s.recoverWithoutNames(s.a, names...), added)
		release()
		s.sleep(5 * time.Second)
		s.requireSuccess(s.recoverWithoutNodes(added, s.b, s.c))
		s.readAllSessions()
	})
}

// A and the snapshot of B are a quorum of a membership that the groups have left.
func TestRecoverOfWaitingGroupsWaitsForSilentHolder(t *testing.T) {
	runScenario(t, useQuickReplacement, func(s *scenario) {
		added := s.addMachine()
		s.waitUntil("the join of "+added.address, s.checkMachines)
		releaseAdded := added.holdDown(false)
		s.sleep(30 * time.Second)
		s.waitUntilReplicasLeave(added)
		s.store.outageCount++
		saved, releaseA := snapshots{}.takeSnapshots(s.b), s.a.holdDown(false)
		releaseAdded()
		s.waitUntilReplicasLeave(s.a)
		s.commitToAllSessions()
		s.sleep(time.Second)
		releaseAdded = added.holdDown(false)
		s.c.removePermanently()
		s.b.mayRetire = true
		s.b.replaceDisk(saved[s.b])
		s.store.outageCount--
		releaseA()
		s.requireNoService(20 * time.Second)
		s.requireSilentHolderRefusal(s.recoverWithoutNodes(s.a, s.c), added)
		s.requireNoService(20 * time.Second)
		releaseB := s.b.holdDown(false)
		s.b.replaceDisk(s.newDisk())
		releaseAdded()
		s.sleep(5 * time.Second)
		s.c.isDeclaredLost = true
		s.requireSuccess(s.recoverWithoutNodes(added, s.b, s.c))
		releaseB()
		s.readAllSessions()
	})
}

func TestClaimIsWrittenAgainAfterLatePut(t *testing.T) {
	runScenario(t, useQuickReplacement, func(s *scenario) {
		outdated := s.readClaim()
		s.addMachine()
		s.sleep(20 * time.Second)
		s.writeClaim(outdated)
		s.sleep(2 * time.Minute)
		if addresses := s.readClaim().Addresses; len(addresses) != len(s.machines) {
			s.fail("the claim has the addresses %v, expected %d", addresses, len(s.machines))
		}
	})
}

// Each seed moves the replicas of the stopped A to a machine that A does not know as a holder. It then destroys or
// rolls back the disks of B and C. The operator names only the destroyed ones, and starts what a refusal asks for.
func TestRandomRecoveryBehindMovedReplicas(t *testing.T) {
	runScenario(t, useQuickReplacement, func(s *scenario) {
		startHolder := s.addMachine
		if s.random.drawChance(0.6) {
			holder, isEmptied := s.addMachine(), s.random.drawChance(0.5)
			s.waitUntil("the join of "+holder.address, s.checkMachines)
			release := holder.holdDown(s.random.drawChance(0.5))
			s.sleep(30 * time.Second)
			s.waitUntilReplicasLeave(holder)
			startHolder = func() *machine {
				if isEmptied {
					holder.replaceDisk(s.newDisk())
				}
				release()
				return holder
			}
		}
		s.sleep(s.drawFaultDuration())
		saved, releaseA := snapshots{}.takeSnapshots(s.b), s.a.holdDown(s.random.drawChance(0.5))
		holder := startHolder()
		s.waitUntilReplicasLeave(s.a)
		s.commitToAllSessions()
		s.sleep(time.Second)
		releaseHolder, lost := holder.holdDown(s.random.drawChance(0.5)), []*machine{s.b, s.c}
		s.emptyFollowerDisks()
		if s.random.drawChance(0.4) {
			s.b.mayRetire, lost = true, lost[1:]
			s.b.replaceDisk(saved[s.b])
		}
		releaseA()
		s.requireNoService(5*time.Second + s.drawFaultDuration())
		if err := s.recoverWithoutNodes(s.a, lost...); err == nil {
			s.fail("recover succeeded without %s, which has the only copy of commits", holder.address)
		}
		s.b.replaceDisk(s.newDisk())
		releaseHolder()
		s.sleep(s.drawFaultDuration())
		s.waitUntil("the recovery", func() error {
			return s.recoverWithoutNodes(drawElement(s.random, s.a, holder), s.b, s.c)
		})
		s.readAllSessions()
	})
}
