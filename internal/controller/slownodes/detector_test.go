package slownodes

import (
	"slices"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/gen/controllerpb"
)

type cluster struct {
	detector Detector
	nodes    []Node
	now      time.Duration
}

func newCluster(zones string) *cluster {
	c := &cluster{}
	for index, zone := range zones {
		c.nodes = append(c.nodes, Node{ID: uint64(index), Zone: string(zone)})
	}
	return c
}

// reportRoundTrips returns the indexes of the slow nodes after duration.
func (c *cluster) reportRoundTrips(duration time.Duration, milliseconds ...int64) (slowIndexes []int) {
	for index, value := range milliseconds {
		summary := &controllerpb.LatencySummary{MedianUs: 1000 * value, P90Us: 1500 * value}
		c.nodes[index].Latency = &controllerpb.NodeLatency{RoundTrip: summary}
	}
	for end := c.now + duration; c.now < end; c.now += 500 * time.Millisecond {
		c.detector.UpdateNodes(c.nodes, c.now)
	}
	for index, node := range c.nodes {
		if node.SlowReason != "" {
			slowIndexes = append(slowIndexes, index)
		}
	}
	return slowIndexes
}

func TestNodesAreComparedWithEachOther(t *testing.T) {
	for name, test := range map[string]struct {
		zones        string
		milliseconds []int64
		expected     []int
	}{
		"one slow node":               {"aaaaa", []int64{3, 8, 3, 4, 3}, []int{1}},
		"one node per zone":           {"abc", []int64{1, 1, 6}, []int{2}},
		"overload":                    {"aaaaa", []int64{300, 400, 350, 280, 450}, nil},
		"negligible difference":       {"aaa", []int64{1, 1, 3}, nil},
		"distant zone":                {"aabbcc", []int64{1, 1, 1, 1, 30, 31}, nil},
		"slow node in a distant zone": {"aabbcc", []int64{1, 1, 1, 1, 30, 60}, []int{5}},
		"slow majority":               {"aaaaa", []int64{1, 1, 20, 20, 20}, nil},
		"fewer than half":             {"aaaaa", []int64{1, 10, 100, 1000, 10000}, []int{3, 4}},
		"too few measurements":        {"aaaaa", []int64{1, 20, 0, 0, 0}, nil},
	} {
		actual := newCluster(test.zones).reportRoundTrips(10*time.Minute, test.milliseconds...)
		if !slices.Equal(actual, test.expected) {
			t.Errorf("%s: the slow nodes are %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestShortSlowdownIsIgnored(t *testing.T) {
	c := newCluster("aaa")
	for range 10 {
		c.reportRoundTrips(6*time.Second, 1, 1, 1)
		if slow := c.reportRoundTrips(4*time.Second, 1, 1, 50); slow != nil {
			t.Fatalf("the slow nodes are %v", slow)
		}
	}
}

func TestNodeNearTheLimitStaysSlow(t *testing.T) {
	c := newCluster("aaa")
	c.reportRoundTrips(6*time.Second, 10, 10, 18)
	if slow := c.reportRoundTrips(time.Hour, 10, 10, 16); slow == nil {
		t.Fatal("the node recovered at 16 ms")
	}
	if slow := c.reportRoundTrips(11*time.Second, 10, 10, 12); slow != nil {
		t.Fatal("the node is still slow at 12 ms")
	}
}

// The node that leads a hot partition looks slow, whichever it is.
func TestLoadThatFollowsTheLeaderRarelyMoves(t *testing.T) {
	c, leader, moveCount := newCluster("aaa"), 0, 0
	for c.now < 3*time.Hour {
		milliseconds := []int64{1, 1, 1}
		milliseconds[leader] = 20
		if slices.Contains(c.reportRoundTrips(time.Second, milliseconds...), leader) {
			leader = (leader + 1) % 3
			if c.now > time.Hour {
				moveCount++
			}
		}
	}
	if moveCount > 5 {
		t.Errorf("the leader moved %d times in the last two hours, expected at most 5", moveCount)
	}
}

func TestBackoffOfOneNodeDoesNotHideAnother(t *testing.T) {
	c := newCluster("aaa")
	for range 3 {
		c.reportRoundTrips(2*time.Minute, 1, 1, 1)
		c.reportRoundTrips(6*time.Second, 20, 1, 1)
	}
	if slow := c.reportRoundTrips(time.Minute, 1, 1, 1); !slices.Equal(slow, []int{0}) {
		t.Fatalf("the slow nodes are %v during the backoff", slow)
	}
	if slow := c.reportRoundTrips(6*time.Second, 1, 20, 1); !slices.Equal(slow, []int{1}) {
		t.Fatalf("the slow nodes are %v, expected node 1", slow)
	}
}

func TestLoadExplainsLatencyOnlyIfItRaisesUtilization(t *testing.T) {
	for name, test := range map[string]struct {
		load, utilization float64
		expected          []int
	}{
		"hot session":           {400_000, 0.7, nil},
		"only leader, but idle": {400_000, 0.32, []int{0}},
		"less CPU":              {110_000, 0.7, []int{0}},
	} {
		c := newCluster("aaa")
		for index := range c.nodes {
			c.nodes[index].Load, c.nodes[index].Utilization = 100_000, 0.3
		}
		c.nodes[0].Load, c.nodes[0].Utilization = test.load, test.utilization
		if actual := c.reportRoundTrips(time.Minute, 8, 1, 1); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: the slow nodes are %v, expected %v", name, actual, test.expected)
		}
	}
}
