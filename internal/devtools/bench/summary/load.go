package summary

import (
	"slices"

	"github.com/qcommit/qcommit/internal/devtools/bench"
)

// baselineSeconds before a fault give the load with which AddedLoad compares.
const baselineSeconds = 11

// AddedLoad is the largest relative increase on any survivor during a fault; 1 is twice the load.
type AddedLoad struct {
	// RequestShare compares the survivor's share of the requests that all nodes answered.
	RequestShare float64 `json:"request_share"`
	CPU          float64 `json:"cpu"`
}

// nodeLoad is the mean load of a node between two samples.
type nodeLoad struct{ requestsPerSecond, coreCount float64 }

// computeLoad returns the mean load over consecutive samples. It skips the intervals with a restart.
func computeLoad(samples []bench.NodeSample) nodeLoad {
	var seconds, requestCount, cpuSeconds float64
	for index := 1; index < len(samples); index++ {
		previous, current := samples[index-1], samples[index]
		if current.CPUSeconds >= previous.CPUSeconds && current.RequestCount >= previous.RequestCount {
			seconds += current.UnixSeconds - previous.UnixSeconds
			requestCount += float64(current.RequestCount - previous.RequestCount)
			cpuSeconds += current.CPUSeconds - previous.CPUSeconds
		}
	}
	if seconds == 0 {
		return nodeLoad{}
	}
	return nodeLoad{requestCount / seconds, cpuSeconds / seconds}
}

// computeLoads returns the load of each node between two Unix times, and the sum of their request rates.
func computeLoads(nodes []bench.NodeSamples, start, end float64) (loads []nodeLoad, totalRate float64) {
	for _, node := range nodes {
		samples := slices.DeleteFunc(slices.Clone(node.Samples), func(sample bench.NodeSample) bool {
			return sample.UnixSeconds < start || sample.UnixSeconds > end
		})
		load := computeLoad(samples)
		loads = append(loads, load)
		totalRate += load.requestsPerSecond
	}
	return loads, totalRate
}

func computeAddedLoad(nodes []bench.NodeSamples, fault Fault) *AddedLoad {
	before, rateBefore := computeLoads(nodes, fault.StartUnixSeconds-baselineSeconds, fault.StartUnixSeconds)
	during, rateDuring := computeLoads(nodes, fault.StartUnixSeconds+failoverSeconds, fault.EndUnixSeconds)
	var shareRatios, cpuRatios []float64
	for index := range nodes {
		hasBaseline := before[index].requestsPerSecond > 0 && before[index].coreCount > 0
		if !hasBaseline || rateDuring == 0 || slices.Contains(fault.NodeIndexes, index) {
			continue
		}
		shareBefore := before[index].requestsPerSecond / rateBefore
		shareRatios = append(shareRatios, during[index].requestsPerSecond/rateDuring/shareBefore)
		cpuRatios = append(cpuRatios, during[index].coreCount/before[index].coreCount)
	}
	if len(shareRatios) == 0 {
		return nil
	}
	return &AddedLoad{RequestShare: slices.Max(shareRatios) - 1, CPU: slices.Max(cpuRatios) - 1}
}
