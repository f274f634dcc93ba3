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
	// busyLoad takes about half of the event loop of a partition's leader.
	busyLoad = 100_000
	// maxShare is the largest part of the load or of the hash space, times the intended partition count,
	// that a partition holds without splitting.
	maxShare = 1.5
	// minimumSplitWidth, divided by that count, ends the splitting around a few hot sessions.
	minimumSplitWidth = 0.3
	// With maxPartitionsPerNode, the loss of a node adds a quarter to the load of four others. Each active
	// partition costs store calls, so a cluster has several per node only up to partitionBudget in all.
	maxPartitionsPerNode, partitionBudget = 4, 500
)

// Range describes one partition's range and its measured use.
type Range struct {
	// Width is the fraction of the hash space.
	Width float64
	// RequestsPerSecond counts commits and reads.
	RequestsPerSecond, BytesPerSecond float64
	// IsLoadIndivisible reports that one session may have most of the load.
	IsLoadIndivisible bool
	// IsSplitting reports that a split is requested. CanSplit permits requesting one.
	IsSplitting, CanSplit bool
}

func (r Range) getLoad() float64 { return r.RequestsPerSecond + r.BytesPerSecond/bytesPerCommit }

func getTotalLoad(ranges []Range) (load float64) {
	for _, r := range ranges {
		load += r.getLoad()
	}
	return load
}

// ComputeWeights returns each range's share of the load. The share is the range's width in an idle
// cluster and approaches the measured share as load grows, so that a trickle of commits moves nothing.
func ComputeWeights(ranges []Range, nodeCount int) []float64 {
	assumedLoad := float64(significantLoadPerNode * max(1, nodeCount))
	totalLoad := assumedLoad + getTotalLoad(ranges)
	weights := make([]float64, len(ranges))
	for index, r := range ranges {
		weights[index] = (r.getLoad() + assumedLoad*r.Width) / totalLoad
	}
	return weights
}

// GetPartitionCount returns the number of partitions with which a lost node's load spreads over the survivors.
func GetPartitionCount(nodeCount int) int {
	return nodeCount * max(1, min(maxPartitionsPerNode, nodeCount-1, partitionBudget/max(1, nodeCount)))
}

// PlanSplits returns the indexes of the ranges to split: while there are fewer partitions than intended,
// and when one holds too much of the hash space or the load. A cluster with a significant load is intended
// to have GetPartitionCount, and any other one per node. If those would be busy, even a small cluster is intended to
// have maxPartitionsPerNode, so that a node leads on more of its shards. Stored data causes no split, because it
// enlarges no job.
func PlanSplits(ranges []Range, nodeCount int) []int {
	weights := ComputeWeights(ranges, nodeCount)
	intendedCount := nodeCount
	if getTotalLoad(ranges) > float64(significantLoadPerNode*nodeCount) {
		intendedCount = GetPartitionCount(nodeCount)
	}
	if getTotalLoad(ranges) > float64(busyLoad*intendedCount) {
		intendedCount = max(intendedCount, min(maxPartitionsPerNode*nodeCount, partitionBudget))
	}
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
	scale := float64(intendedCount)
	for _, index := range candidates {
		if splittingCount+len(splits) >= max(4, nodeCount/8) {
			break
		}
		r, partitionCount := ranges[index], len(ranges)+splittingCount+len(splits)
		isTooWide := r.Width*scale > maxShare || partitionCount < intendedCount && r.Width*scale > 1
		// Each active partition costs store calls, which bounds the partitions that load can create.
		isTooBusy := weights[index]*scale > maxShare && r.getLoad() > minimumSplitLoad && !r.IsLoadIndivisible &&
			r.Width*scale > minimumSplitWidth && partitionCount < intendedCount+nodeCount/4+8
		if isTooWide || isTooBusy {
			splits = append(splits, index)
		}
	}
	return splits
}
