package status

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// fakeObservations starts as a healthy cluster.
type fakeObservations struct {
	nodes      map[uint64]*controllerpb.NodeReport
	leaders    map[uint64]*controllerpb.GroupReport
	clusterMap *clustermap.Map
}

func (o *fakeObservations) GetNodeReport(id uint64) *controllerpb.NodeReport { return o.nodes[id] }
func (o *fakeObservations) GetLeaderReport(group *clustermap.Group) *controllerpb.GroupReport {
	return o.leaders[group.FirstHash]
}
func (o *fakeObservations) GetSmoothedRates(*clustermap.Group) (_, _ float64) { return 0, 0 }

func buildTestStatus(nodeCount int, injectFault func(*fakeObservations)) *pb.ClusterStatus {
	observed := &fakeObservations{
		nodes: map[uint64]*controllerpb.NodeReport{}, leaders: map[uint64]*controllerpb.GroupReport{},
	}
	var nodes []*clustermap.Node
	for id := uint64(1); id <= uint64(nodeCount); id++ {
		nodes = append(nodes, &clustermap.Node{Id: id, Address: fmt.Sprintf("node%d:1", id)})
		observed.nodes[id] = &controllerpb.NodeReport{Node: nodes[id-1]}
	}
	clusterMap := clustermap.NewInitialMap(nodes, clustermap.NewEmptyManifests(1, nodeCount))
	for _, group := range clusterMap.Groups {
		observed.leaders[group.FirstHash] = &controllerpb.GroupReport{
			LeaderNodeId: group.TargetLeaderId, Usage: &pb.PartitionUsage{
				BufferedBytes: 10, OldestUnflushedAgeMs: 9000,
			},
		}
	}
	observed.clusterMap = clusterMap
	injectFault(observed)
	return BuildStatus(Input{
		ClusterID: 1, Map: clusterMap, Observations: observed, FlushInterval: 10 * time.Second,
		EraseDeadline: time.Hour,
	})
}

func TestHealthyClusterHasTotalsAndNoProblem(t *testing.T) {
	status := buildTestStatus(3, func(*fakeObservations) {})
	if !status.IsHealthy || status.Total.BufferedBytes != 30 || status.Total.OldestUnflushedAgeMs != 9000 ||
		status.Nodes[2].LeaderCount != 1 {
		t.Errorf("got %v", status)
	}
}

func TestEachFaultIsNamedWithItsSubject(t *testing.T) {
	for _, test := range []struct {
		code, subject string
		injectFault   func(*fakeObservations)
	}{
		{"partition_unavailable", "0000000000000000", func(o *fakeObservations) { delete(o.leaders, 0) }},
		{"controller_unavailable", "controller", func(o *fakeObservations) {
			delete(o.leaders, clustermap.ControllerID)
		}},
		{"node_unreachable", "node2:1", func(o *fakeObservations) { delete(o.nodes, 2) }},
		{"partition_underreplicated", "no report from node2:1", func(o *fakeObservations) { delete(o.nodes, 2) }},
		{"replica_waiting", "node2:1 (no answer)", func(o *fakeObservations) {
			o.nodes[2].Groups = []*controllerpb.GroupReport{{WaitReason: "no answer"}}
		}},
		{"buffer_full", "node3:1 (90%)", func(o *fakeObservations) { o.nodes[3].BufferFill = 0.9 }},
		{"store_failing", "access denied", func(o *fakeObservations) { o.leaders[0].StoreError = "access denied" }},
		{"flush_delayed", "1m0s", func(o *fakeObservations) { o.leaders[0].Usage.OldestUnflushedAgeMs = 60000 }},
		{"erasure_overdue", "2h0m0s", func(o *fakeObservations) {
			o.leaders[0].Usage.OldestPendingErasureAgeMs = 7200000
		}},
	} {
		status := buildTestStatus(3, test.injectFault)
		if status.IsHealthy || !slices.ContainsFunc(status.Problems, func(problem *pb.Problem) bool {
			return problem.Code == test.code && strings.Contains(problem.Message, test.subject) && problem.Action != ""
		}) {
			t.Errorf("got problems %v, expected %s with %q", status.Problems, test.code, test.subject)
		}
	}
}

func TestOutageOfLargeClusterGivesShortProblems(t *testing.T) {
	status := buildTestStatus(1000, func(o *fakeObservations) { clear(o.nodes); clear(o.leaders) })
	if len(status.Problems) != 3 || !strings.HasSuffix(status.Problems[0].Message, "and 995 more.") ||
		len(status.Problems[0].Message) > 500 {
		t.Errorf("got problems %v", status.Problems)
	}
}

func TestEqualStoreErrorsAreSummarizedOnce(t *testing.T) {
	for cause, expected := range map[string]string{
		"403, RequestID: %d, HostID: x, api error AccessDenied: Access Denied":       "(PUT: 403 AccessDenied).",
		"0, request send failed, dial tcp 127.0.0.1:%d: connect: connection refused": "(PUT: connection refused).",
	} {
		status := buildTestStatus(3, func(o *fakeObservations) {
			for id, report := range o.leaders {
				report.StoreError = fmt.Sprintf("upload: put s3://b/data/%x: attempt 8: "+
					"operation error S3: PutObject, https response error StatusCode: "+cause, id, id)
			}
		})
		message := status.Problems[0].Message
		if strings.Count(message, "(") != 1 || !strings.HasSuffix(message, expected) {
			t.Errorf("message = %q; expected one %s", message, expected)
		}
	}
}

func TestDamageMessageCountsSessionsOfAllPartitions(t *testing.T) {
	status := buildTestStatus(12, func(o *fakeObservations) {
		for id, report := range o.leaders {
			if id != clustermap.ControllerID {
				report.Damage = &pb.BucketDamage{
					SessionCount: 100, SessionIds: slices.Repeat([]string{"chat"}, 20),
					ObjectCount: 1, ObjectKeys: []string{"key"},
				}
			}
		}
	})
	message := status.Problems[0].Message
	for _, expected := range []string{"1200 sessions (", `"chat" and 1180 more)`, "12 objects (", `"key" and 7 more)`} {
		if !strings.Contains(message, expected) {
			t.Errorf("message = %q; expected %q in it", message, expected)
		}
	}
	if codes := status.Partitions[11].ProblemCodes; !slices.Equal(codes, []string{"data_damaged"}) {
		t.Errorf("the last partition has the problems %q; expected data_damaged", codes)
	}
}

func TestNodeWithOtherTokensIsNamedInLargeCluster(t *testing.T) {
	status := buildTestStatus(100, func(o *fakeObservations) {
		for _, report := range o.nodes {
			report.Process = &controllerpb.ProcessReport{TokenSetDigest: 1}
		}
		o.nodes[1].Process = nil // It runs an earlier release.
		o.nodes[77].Process.TokenSetDigest = 2
	})
	if len(status.Problems) != 1 || !strings.Contains(status.Problems[0].Message, ": node77:1 (") {
		t.Errorf("got problems %v, expected tokens_differ with node77:1 first", status.Problems)
	}
}

func TestCapacityDividesTheWorkAmongTheSurvivors(t *testing.T) {
	status := buildTestStatus(7, func(o *fakeObservations) {
		delete(o.nodes, 7)
		for id, report := range o.nodes {
			report.Utilization, report.Node.Zone = 0.75, fmt.Sprint(id%3)
		}
	})
	capacity := status.Capacity
	if capacity.Utilization != 0.75 || capacity.UtilizationAfterNodeLoss != 0.9 ||
		capacity.UtilizationAfterZoneLoss != 1.125 {
		t.Errorf("got capacity %v, expected the work of 4.5 nodes on 6, 5 and 4", capacity)
	}
	if status := buildTestStatus(3, func(o *fakeObservations) {
		o.nodes[1].Utilization = 0.5
	}); status.Capacity != nil {
		t.Errorf("got capacity %v, although two nodes report no utilization", status.Capacity)
	}
}
