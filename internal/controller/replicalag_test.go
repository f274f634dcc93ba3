package controller

import (
	"maps"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/controller/status"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
)

// Node 2 always reports an older index than node 1. Node 3 appends, but waits for a WAL read before it applies.
func TestOnlyReplicaThatStopsApplyingLags(t *testing.T) {
	nodes := []*clustermap.Node{{Id: 1, Address: "a:1"}, {Id: 2, Address: "b:1"}, {Id: 3, Address: "c:1"}}
	clusterMap, observed := clustermap.NewInitialMap(nodes, clustermap.NewEmptyManifests(1, 1)), newObservations()
	for second := range uint64(10) {
		for index, appliedIndex := range []uint64{second + 2, second + 1, 1} {
			replica := &controllerpb.GroupReport{LeaderNodeId: 1, LastIndex: second + 2, AppliedIndex: appliedIndex}
			observed.reports[nodes[index].Id] = &controllerpb.NodeReport{
				Node: nodes[index], Groups: []*controllerpb.GroupReport{replica, {FirstHash: GroupID, LeaderNodeId: 1}},
			}
		}
		observed.trackReplicaLag(clusterMap, time.Duration(second)*time.Second, 5*time.Second)
	}
	if expected := (status.ReplicaSet{{NodeID: 3}: true}); !maps.Equal(observed.laggingReplicas, expected) {
		t.Errorf("the lagging replicas are %v, expected %v", observed.laggingReplicas, expected)
	}
	if !status.MayMissRemovals(observed.reports[3], observed.laggingReplicas) {
		t.Error("node 3 does not count as a holder of removed bytes")
	}
}

// Node 3 has lagged for 9 s when the controller leader starts, and node 2 for 2 s.
func TestNewControllerLeaderKnowsEarlierLag(t *testing.T) {
	nodes := []*clustermap.Node{{Id: 1, Address: "a:1"}, {Id: 2, Address: "b:1"}, {Id: 3, Address: "c:1"}}
	clusterMap, observed := clustermap.NewInitialMap(nodes, clustermap.NewEmptyManifests(1, 1)), newObservations()
	var timer lagTimer
	for index, laggingNodeIDs := range [][]uint64{{2, 3}, {3}, {3}, {3}, {3}, {3}, {3}, {2, 3}, {2, 3}, {2, 3}} {
		observed.leaders[0] = &controllerpb.GroupReport{LeaderNodeId: 1, LaggingNodeIds: laggingNodeIDs}
		timer.addLagDurations([]*controllerpb.GroupReport{observed.leaders[0]}, time.Duration(index+1)*time.Second)
	}
	observed.trackReplicaLag(clusterMap, time.Minute, 5*time.Second)
	if expected := (status.ReplicaSet{{NodeID: 3}: true}); !maps.Equal(observed.laggingReplicas, expected) {
		t.Errorf("the lagging replicas are %v, expected %v", observed.laggingReplicas, expected)
	}
}
