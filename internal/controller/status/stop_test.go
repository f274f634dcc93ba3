package status

import (
	"slices"
	"strings"
	"testing"

	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/gen/replicationpb"
)

// newStopObservations returns four healthy nodes, and one partition whose voters are the first three.
func newStopObservations() (o *fakeObservations) {
	buildTestStatus(4, func(observed *fakeObservations) { o = observed })
	group := o.clusterMap.Groups[0]
	o.clusterMap.Groups, group.Membership = []*clustermap.Group{group}, &replicationpb.Membership{}
	group.TargetNodeIds = []uint64{1, 2, 3}
	for id := uint64(1); id <= 4; id++ {
		member := &replicationpb.Member{ReplicaId: id, NodeId: id, IsLearner: id == 4}
		group.Membership.Members = append(group.Membership.Members, member)
		o.nodes[id].Groups = []*controllerpb.GroupReport{{LeaderNodeId: 3}}
	}
	return o
}

func TestStopNeedsQuorumOfOtherCurrentVoters(t *testing.T) {
	makeJoint := func(o *fakeObservations) {
		membership := o.clusterMap.Groups[0].Membership
		membership.Members[3].IsLearner, membership.IncomingReplicaId, membership.OutgoingReplicaId = false, 4, 2
	}
	for _, test := range []struct {
		expectedReason string
		safeIDs        []uint64
		injectFault    func(*fakeObservations)
	}{
		{"", []uint64{1, 2, 3, 4}, func(*fakeObservations) {}},
		{"", []uint64{1, 2, 3, 4}, makeJoint},
		{"node2:1 does not answer", []uint64{2, 4}, func(o *fakeObservations) { delete(o.nodes, 2) }},
		{"node4:1 does not answer", []uint64{2, 4}, func(o *fakeObservations) { makeJoint(o); delete(o.nodes, 4) }},
		{"node2:1 does not answer", []uint64{2, 4}, func(o *fakeObservations) { makeJoint(o); delete(o.nodes, 2) }},
		{"node2:1 lags", []uint64{2, 4}, func(o *fakeObservations) { o.leaders[0].LaggingNodeIds = []uint64{2} }},
		{"node2:1 lags", []uint64{2, 4}, func(o *fakeObservations) { o.nodes[2].Groups = nil }},
		{"node2:1 lags", []uint64{2, 4}, func(o *fakeObservations) { o.nodes[2].Groups[0].IsLoading = true }},
		{"has not rejoined", []uint64{2, 4}, func(o *fakeObservations) { o.nodes[2].Groups[0].WaitReason = "waits" }},
		{"has a full disk", []uint64{2, 4}, func(o *fakeObservations) { o.nodes[2].BufferFill = 2 }},
		{"has a failing disk", []uint64{2, 4}, func(o *fakeObservations) {
			o.nodes[2].Process = &controllerpb.ProcessReport{DiskError: "EIO"}
		}},
		{"not ready: shutting down", []uint64{2, 4}, func(o *fakeObservations) {
			o.nodes[2].Process = &controllerpb.ProcessReport{UnreadyReason: "shutting down"}
		}},
		{"node2:1 has no contact with node1:1", []uint64{1, 2, 4}, func(o *fakeObservations) {
			o.nodes[1].Groups[0].DisconnectedNodeIds = []uint64{2}
		}},
		{"no leader", []uint64{4}, func(o *fakeObservations) { clear(o.leaders) }},
		{"no leader", nil, func(o *fakeObservations) { clear(o.leaders); delete(o.nodes, 4) }},
	} {
		o := newStopObservations()
		test.injectFault(o)
		for id := uint64(1); id <= 4; id++ {
			reasons := strings.Join(ListStopReasons(o.clusterMap, o, []uint64{id}), "; ")
			isSafe := slices.Contains(test.safeIDs, id)
			if (reasons == "") != isSafe || !isSafe && !strings.Contains(reasons, test.expectedReason) {
				t.Errorf("node %d has the reasons %q; expected isSafe=%v, and otherwise %q",
					id, reasons, isSafe, test.expectedReason)
			}
		}
	}
}

func TestNodesThatStopTogetherCountTogether(t *testing.T) {
	o := newStopObservations()
	if reasons := ListStopReasons(o.clusterMap, o, []uint64{1, 4}); len(reasons) != 0 {
		t.Errorf("a voter and a learner have the reasons %q, expected none", reasons)
	}
	if reasons := ListStopReasons(o.clusterMap, o, []uint64{1, 2}); len(reasons) != 1 {
		t.Errorf("two voters have the reasons %q, expected one", reasons)
	}
}

// The controller continues its moves while the nodes shut down.
func TestStopNeedsQuorumAfterPendingMoves(t *testing.T) {
	for name, startMove := range map[string]func(*fakeObservations){
		"target": func(o *fakeObservations) { o.clusterMap.Groups[0].TargetNodeIds = []uint64{1, 4, 3} },
		"decommission": func(o *fakeObservations) {
			o.clusterMap.GetNode(2).State = controllerpb.NodeState_DECOMMISSIONING
		},
	} {
		for _, test := range []struct {
			stoppingIDs []uint64
			silentID    uint64
			isSafe      bool
		}{
			{[]uint64{4}, 0, true},
			{[]uint64{1}, 0, true},
			{[]uint64{2, 4}, 0, true},
			{[]uint64{4}, 2, true},
			{[]uint64{1, 4}, 0, false},
			{[]uint64{4}, 1, false},
		} {
			o := newStopObservations()
			startMove(o)
			delete(o.nodes, test.silentID)
			if reasons := ListStopReasons(o.clusterMap, o, test.stoppingIDs); (len(reasons) == 0) != test.isSafe {
				t.Errorf("%s: %+v has the reasons %q", name, test, reasons)
			}
		}
	}
}
