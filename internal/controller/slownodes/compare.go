package slownodes

import (
	"fmt"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/gen/controllerpb"
)

// measure is a latency that nodes report.
type measure struct {
	cause, name string
	getSummary  func(*controllerpb.NodeLatency) *controllerpb.LatencySummary
	// marginMicroseconds is a difference that does not matter.
	marginMicroseconds float64
	// minBackoff is the least time for which a node stays slow.
	minBackoff time.Duration
}

// measures starts with the CPU, because a slow CPU also raises the other two. It has a longer backoff,
// because it may be fast enough for a follower.
var measures = []measure{
	{"CPU", "event loop delay", (*controllerpb.NodeLatency).GetLoopDelay, 750, time.Minute},
	{"network", "round trip", (*controllerpb.NodeLatency).GetRoundTrip, 1250, recoveryTime},
	{"disk", "sync", (*controllerpb.NodeLatency).GetSync, 2000, recoveryTime},
}

// A limit is its factor times the sum of the typical value and the margin.
const medianFactor, p90Factor = 1.5, 2

func (m measure) getMedian(node Node) float64 {
	return float64(m.getSummary(node.Latency).GetMedianUs())
}
func (m measure) getP90(node Node) float64 { return float64(m.getSummary(node.Latency).GetP90Us()) }

// comparison is the result of comparing one node with the others.
type comparison struct {
	// excess is 0 at the typical latency and 1 at the limit, for the node's worst statistic.
	excess float64
	// reason and minBackoff are zero unless excess is above 1.
	reason     string
	minBackoff time.Duration
}

func (c *comparison) addStatistic(m measure, statistic string, value, typical, limit float64) {
	c.excess = max(c.excess, (value-typical)/(limit-typical))
	if value > limit && c.reason == "" {
		c.reason = fmt.Sprintf("%s: %s %s %.1f ms, typical %.1f ms",
			m.cause, statistic, m.name, value/1000, typical/1000)
		c.minBackoff = m.minBackoff
	}
}

func compareNodes(nodes []Node) []comparison {
	comparisons := make([]comparison, len(nodes))
	isHot := findHotNodes(nodes)
	for _, m := range measures {
		medians, p90s := getTypicalValues(nodes, m.getMedian), getTypicalValues(nodes, m.getP90)
		for index, node := range nodes {
			median, p90 := medians[node.Zone], p90s[node.Zone]
			if median == 0 || isHot[index] {
				continue
			}
			// A median below the typical p90 hardly affects the tail.
			medianLimit := max(p90, medianFactor*(median+m.marginMicroseconds))
			comparisons[index].addStatistic(m, "median", m.getMedian(node), median, medianLimit)
			comparisons[index].addStatistic(m, "p90", m.getP90(node), p90, p90Factor*(p90+m.marginMicroseconds))
		}
	}
	return comparisons
}

// A hot node has hotLoadFactor times the median load, which raises its utilization by hotUtilizationMargin.
const hotLoadFactor, hotUtilizationMargin = 2, 0.1

// findHotNodes returns which nodes have latencies that their load explains, as that of a hot session's leader. The next
// leader would have the same. Package balancer moves their other partitions.
func findHotNodes(nodes []Node) (isHot []bool) {
	var loads, utilizations []float64
	for _, node := range nodes {
		if node.Latency != nil {
			loads, utilizations = append(loads, node.Load), append(utilizations, node.Utilization)
		}
	}
	isHot = make([]bool, len(nodes))
	if len(loads) == 0 {
		return isHot
	}
	maxLoad, maxUtilization := hotLoadFactor*getLowerMedian(loads), getLowerMedian(utilizations)+hotUtilizationMargin
	for index, node := range nodes {
		isHot[index] = node.Load > maxLoad && node.Utilization > maxUtilization
	}
	return isHot
}

// getTypicalValues returns, by zone, the median of the nodes that are not slow, or that of the zone if it is
// higher, so that a distant zone is not slow. It ignores values of 0, and returns nil for fewer than three values.
func getTypicalValues(nodes []Node, getValue func(Node) float64) map[string]float64 {
	var fastValues []float64
	zoneValues, valueCount := map[string][]float64{}, 0
	for _, node := range nodes {
		value := getValue(node)
		if value == 0 {
			continue
		}
		valueCount++
		zoneValues[node.Zone] = append(zoneValues[node.Zone], value)
		if node.SlowReason == "" {
			fastValues = append(fastValues, value)
		}
	}
	if valueCount < 3 || len(fastValues) == 0 {
		return nil
	}
	typicalValues, clusterMedian := map[string]float64{}, getLowerMedian(fastValues)
	for zone, values := range zoneValues {
		typicalValues[zone] = clusterMedian
		if len(values) > 1 && len(zoneValues) > 1 {
			typicalValues[zone] = max(clusterMedian, getLowerMedian(values))
		}
	}
	return typicalValues
}

func getLowerMedian(values []float64) float64 {
	slices.Sort(values)
	return values[(len(values)-1)/2]
}
