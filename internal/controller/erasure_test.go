package controller

import (
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// Merges put an ancestor's encrypted objects on the delete list, again and again.
func TestDeletionOfSharedObjectsDoesNotProlongErasure(t *testing.T) {
	group := &clustermap.Group{LastHash: 1<<63 - 1, Depth: 1, PendingErasureTime: 1}
	l := &leader{observations: newObservations(), erasure: newErasureTracker(), clusterMap: &clustermap.Map{}}
	l.clusterMap.Groups = []*clustermap.Group{group, {FirstHash: GroupID, LastHash: GroupID}}
	for second := range time.Duration(13) {
		report := &controllerpb.GroupReport{Depth: 1, HasAncestorObjects: second%2 == 1}
		if report.HasAncestorObjects {
			report.OldestAncestor = &formatpb.PartitionRange{LastHash: group.LastHash}
		}
		l.observations.leaders[0] = report
		step := erasureStep{now: second * time.Second, eraseInterval: testEraseInterval, wallTime: 2}
		group.PendingErasureTime = l.updateGroupErasure(group, step)
	}
	if group.PendingErasureTime != 0 {
		t.Errorf("pending_erasure_time is %d after the erase interval, expected 0", group.PendingErasureTime)
	}
}

func TestDeletionOfSharedObjectsStartsNoErasureRecord(t *testing.T) {
	group := &clustermap.Group{LastHash: 1<<63 - 1, Depth: 1}
	l := &leader{observations: newObservations(), erasure: newErasureTracker(), clusterMap: &clustermap.Map{}}
	l.clusterMap.Groups = []*clustermap.Group{group, {FirstHash: GroupID, LastHash: GroupID}}
	l.observations.leaders[0] = &controllerpb.GroupReport{
		Depth: 1, HasAncestorObjects: true, OldestAncestor: &formatpb.PartitionRange{LastHash: group.LastHash},
	}
	step := erasureStep{eraseInterval: testEraseInterval, wallTime: 5_000_000, pendingAge: time.Second}
	if pendingTime := l.updateGroupErasure(group, step); pendingTime != 0 {
		t.Errorf("pending_erasure_time is %d for another partition's removal, expected 0", pendingTime)
	}
}

func TestErasureRecordAdvancesWithShortUptimes(t *testing.T) {
	const eraseInterval, uptime = 6 * time.Hour, 2 * time.Minute
	node := &clustermap.Node{Id: 1, Address: "node:1", State: controllerpb.NodeState_ACTIVE, PendingErasureTime: 1}
	draft := &clustermap.Draft{}
	draft.Nodes = []*clustermap.Node{node}
	l := &leader{observations: newObservations(), erasure: newErasureTracker()}
	for now := time.Second; now < 3*eraseInterval; now += time.Second {
		l.observations.reports[node.Id] = &controllerpb.NodeReport{HasQuarantinedLog: now%uptime == 0}
		l.trackNodeErasure(draft, node, erasureStep{
			now: now, eraseInterval: eraseInterval, wallTime: now.Microseconds(), knowsHolders: true,
		})
		node = draft.Nodes[0]
		age := now - time.Duration(node.PendingErasureTime)*time.Microsecond
		if age > 5*eraseInterval/2 || len(node.ErasureCheckpoints) > maxErasureCheckpointCount+1 {
			t.Fatalf("the record has the age %v and %d checkpoints, with an erase interval of %v",
				age, len(node.ErasureCheckpoints), eraseInterval)
		}
	}
}

func TestNewLeaderAdvancesErasureRecordToOldestAncestor(t *testing.T) {
	const erasedUntil = 1000
	parent := &clustermap.Group{LastHash: 1<<63 - 1, Depth: 1, PendingErasureTime: 1}
	left := &clustermap.Group{LastHash: 1<<62 - 1, Depth: 2, PendingErasureTime: 1}
	newLeader := func(group *clustermap.Group) *leader {
		l := &leader{observations: newObservations(), erasure: newErasureTracker(), clusterMap: &clustermap.Map{}}
		l.clusterMap.Groups = []*clustermap.Group{group, {FirstHash: GroupID, LastHash: GroupID}}
		return l
	}
	first, step := newLeader(parent), erasureStep{eraseInterval: testEraseInterval, wallTime: 2 * erasedUntil}
	first.erasure.groupsErasedUntil[0] = erasedUntil
	left.PendingErasureTime = first.updateGroupErasure(left, step)

	second := newLeader(left)
	second.observations.leaders[0] = &controllerpb.GroupReport{
		Depth: left.Depth, HasAncestorObjects: true,
		OldestAncestor: &formatpb.PartitionRange{LastHash: parent.LastHash},
	}
	if pendingTime := second.updateGroupErasure(left, step); pendingTime != erasedUntil {
		t.Errorf("pending_erasure_time is %d, expected %d", pendingTime, erasedUntil)
	}
}

func TestErasureCheckpointCountsTheLocalIntervalOnce(t *testing.T) {
	const eraseInterval, unresolvedAge = 150 * time.Second, 100 * time.Second
	// The second age is that of a disk that is late, beyond which the record must not advance.
	for _, pendingAge := range []time.Duration{unresolvedAge + eraseInterval, 4 * eraseInterval} {
		node, now := &clustermap.Node{PendingErasureTime: 1}, time.Hour
		for range 20 {
			now += timeouts.ErasureSaveInterval
			erasureStep{
				eraseInterval: eraseInterval, wallTime: now.Microseconds(), pendingAge: pendingAge,
				resolvedUntil: (now - unresolvedAge).Microseconds(),
			}.addErasureCheckpoint(node, timeouts.ErasureSaveInterval)
		}
		age := now - time.Duration(node.PendingErasureTime)*time.Microsecond
		if age < pendingAge || age > pendingAge+timeouts.ErasureSaveInterval {
			t.Errorf("the record has the age %v, expected %v to %v",
				age, pendingAge, pendingAge+timeouts.ErasureSaveInterval)
		}
	}
}
