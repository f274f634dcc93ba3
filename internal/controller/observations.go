package controller

import (
	"math"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/controller/status"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// observations implements clustermap.Observations from the reports of the reachable nodes.
type observations struct {
	reports map[uint64]*controllerpb.NodeReport
	// leaders holds the report of each group's leader by group ID.
	leaders map[uint64]*controllerpb.GroupReport
	rates   map[uint64]smoothedRates
	// totalRequests and totalBytes are the smoothed rates of all partitions.
	totalRequests, totalBytes float64
	// progress and laggingReplicas are empty except on the controller leader.
	progress        map[status.Replica]replicaProgress
	laggingReplicas status.ReplicaSet
	// overdueNodes is status.Input.OverdueNodes.
	overdueNodes map[uint64]bool
}

// smoothedRates is an exponential moving average. Dividing by weight removes its initial bias.
type smoothedRates struct {
	depth                   uint32
	requests, bytes, weight float64
}

func newObservations() *observations {
	return &observations{
		reports:      map[uint64]*controllerpb.NodeReport{},
		leaders:      map[uint64]*controllerpb.GroupReport{},
		rates:        map[uint64]smoothedRates{},
		overdueNodes: map[uint64]bool{},
	}
}

func (o *observations) GetNodeReport(nodeID uint64) *controllerpb.NodeReport {
	return o.reports[nodeID]
}

func (o *observations) GetLeaderReport(group *clustermap.Group) *controllerpb.GroupReport {
	if report := o.leaders[group.FirstHash]; report != nil && report.Depth == group.Depth {
		return report
	}
	return nil
}

// getRequestRate returns the requests per second in the last report of the leader of group, or 0.
func (o *observations) getRequestRate(group *clustermap.Group) float64 {
	report := o.GetLeaderReport(group)
	return report.GetUsage().GetCommitsPerS() + report.GetReadsPerS()
}

// GetSmoothedRates assumes that the load was even over the hash space before the first sample. The noise of a
// new controller leader's first samples therefore moves nothing.
func (o *observations) GetSmoothedRates(group *clustermap.Group) (requestsPerSecond, bytesPerSecond float64) {
	rates := o.rates[group.FirstHash]
	if rates.depth != group.Depth {
		rates = smoothedRates{}
	}
	assumedShare := (1 - rates.weight) * clustermap.GetWidth(group)
	return rates.requests + assumedShare*o.totalRequests, rates.bytes + assumedShare*o.totalBytes
}

// followReports applies the reported splits and memberships to draft, and finds each group's leader.
// Every replica reports only committed state, so followers count too.
func (o *observations) followReports(draft *clustermap.Draft) {
	clear(o.leaders)
	for _, node := range draft.Nodes {
		if clustermap.IsExcluded(node) {
			continue
		}
		for _, report := range o.reports[node.Id].GetGroups() {
			if draft.ObserveGroup(report) == nil || !report.IsLeading {
				continue
			}
			known := o.leaders[report.FirstHash]
			if known == nil || report.Depth > known.Depth || report.Term > known.Term {
				o.leaders[report.FirstHash] = report
			}
		}
	}
}

// smoothRates adds the leaders' current rates, as a sample of length elapsed, to the averages.
func (o *observations) smoothRates(clusterMap *clustermap.Map, elapsed time.Duration) {
	decay := math.Exp(-elapsed.Seconds() / timeouts.RateTimeConstant.Seconds())
	o.totalRequests, o.totalBytes = 0, 0
	for _, group := range clusterMap.GetPartitions() {
		report, rates := o.GetLeaderReport(group), o.rates[group.FirstHash]
		if rates.depth != group.Depth {
			rates = smoothedRates{depth: group.Depth}
		}
		if report.GetSampleSeconds() > 0 {
			rates.requests = decay*rates.requests + (1-decay)*o.getRequestRate(group)
			rates.bytes = decay*rates.bytes + (1-decay)*report.Usage.GetWrittenBytesPerS()
			rates.weight = decay*rates.weight + (1 - decay)
		}
		o.rates[group.FirstHash] = rates
		if rates.weight > 0 {
			o.totalRequests += rates.requests / rates.weight
			o.totalBytes += rates.bytes / rates.weight
		}
	}
}

// correctMap returns clusterMap with the reported splits and memberships, under the same version.
func (o *observations) correctMap(clusterMap *clustermap.Map) *clustermap.Map {
	draft := clusterMap.NewDraft()
	o.followReports(draft)
	draft.Version = clusterMap.Version
	return &draft.Map
}

// getClusterTime returns the time that dates and ages the map's erasure records. It is localTime, unless that
// differs from the median of the reported clocks by more than maxReportAge. Of two middle clocks the later counts,
// so that a slow one cannot make a removal look overdue.
func (o *observations) getClusterTime(localTime time.Time, maxReportAge time.Duration) time.Time {
	var wallTimes []int64
	for _, report := range o.reports {
		if report.WallTime != 0 {
			wallTimes = append(wallTimes, report.WallTime)
		}
	}
	if len(wallTimes) == 0 {
		return localTime
	}
	slices.Sort(wallTimes)
	if medianTime := time.UnixMicro(wallTimes[len(wallTimes)/2]); localTime.Sub(medianTime).Abs() > maxReportAge {
		return medianTime
	}
	return localTime
}

// hasNewerMap reports whether a node has received a later version than that of clusterMap.
func (o *observations) hasNewerMap(clusterMap *clustermap.Map) bool {
	for _, report := range o.reports {
		isSameEpoch := report.MapEpoch == clusterMap.Epoch
		if report.MapEpoch > clusterMap.Epoch || isSameEpoch && report.MapVersion > clusterMap.Version {
			return true
		}
	}
	return false
}
