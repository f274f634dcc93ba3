package placement

import (
	"cmp"
	"slices"
)

const (
	// bytesPerCommit converts written bytes to commits of equal cost.
	bytesPerCommit = 2048
	// The load in commits per second at which measurements and range widths count equally.
	significantLoadPerNode = 500
	// A partition with less load, in commits per second, never splits because of it.
	minimumSplitLoad = 5000
	// maxShare is the largest part of the load or of the hash space, times the node count, that a
	// partition holds without splitting.
	maxShare = 1.5
	// minimumSplitWidth, divided by the node count, ends the splitting around a few hot sessions.
	minimumSplitWidth = 0.3
)

// Range describes one partition's range and its measured use.
type Range struct {
	// Width is the fraction of the hash space.
	Width                            float64
	CommitsPerSecond, BytesPerSecond float64
	// IsLoadIndivisible reports that one session may have most of the load.
	IsLoadIndivisible bool
	// IsSplitting reports that a split is requested. CanSplit permits requesting one.
	IsSplitting, CanSplit bool
}

func (r Range) getLoad() float64 { return r.CommitsPerSecond + r.BytesPerSecond/bytesPerCommit }

// ComputeWeights returns each range's share of the load. The share is the range's width in an idle
// cluster and approaches the measured share as load grows, so that a trickle of commits moves nothing.
func ComputeWeights(ranges []Range, nodeCount int) []float64 {
	assumedLoad := float64(significantLoadPerNode * max(1, nodeCount))
	totalLoad := assumedLoad
	for _, r := range ranges {
		totalLoad += r.getLoad()
	}
	weights := make([]float64, len(ranges))
	for index, r := range ranges {
		weights[index] = (r.getLoad() + assumedLoad*r.Width) / totalLoad
	}
	return weights
}

// PlanSplits returns the indexes of the ranges to split: while there are fewer partitions than
// nodes, and when one holds too much of the hash space or the load. Stored data causes no split,
// because it enlarges no job, whereas each partition adds store calls.
func PlanSplits(ranges []Range, nodeCount int) []int {
	weights := ComputeWeights(ranges, nodeCount)
	var candidates, splits []int
	splittingCount := 0
	for index, r := range ranges {
		if r.IsSplitting {
			splittingCount++
		} else if r.CanSplit {
			candidates = append(candidates, index)
		}
	}
	slices.SortStableFunc(candidates, func(a, b int) int {
		return cmp.Or(cmp.Compare(ranges[b].Width, ranges[a].Width), cmp.Compare(weights[b], weights[a]))
	})
	nodes := float64(nodeCount)
	for _, index := range candidates {
		if splittingCount+len(splits) >= max(4, nodeCount/8) {
			break
		}
		r, partitionCount := ranges[index], len(ranges)+splittingCount+len(splits)
		isTooWide := r.Width*nodes > maxShare || partitionCount < nodeCount && r.Width*nodes > 1
		// Each active partition costs store calls, which bounds the partitions that load can create.
		isTooBusy := weights[index]*nodes > maxShare && r.getLoad() > minimumSplitLoad && !r.IsLoadIndivisible &&
			r.Width*nodes > minimumSplitWidth && partitionCount < nodeCount+nodeCount/4+8
		if isTooWide || isTooBusy {
			splits = append(splits, index)
		}
	}
	return splits
}
