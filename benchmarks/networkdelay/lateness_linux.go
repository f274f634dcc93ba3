package main

import (
	"fmt"
	"sync/atomic"
	"time"
)

const latenessResolution = 10 * time.Microsecond

// latenessHistogram counts the packets of one relay by the time from their due time to their delivery. That time adds
// to the emulated delay, and grows without a bound if the relays have too few CPUs. The last bucket has no upper bound.
type latenessHistogram [10_000]atomic.Int64

func (h *latenessHistogram) addPacket(lateness time.Duration) {
	h[min(int(lateness/latenessResolution), len(h)-1)].Add(1)
}

func describeLateness(histograms []latenessHistogram) string {
	var cumulativeCounts [len(latenessHistogram{})]int64
	var totalCount int64
	for bucket := range cumulativeCounts {
		for index := range histograms {
			totalCount += histograms[index][bucket].Load()
		}
		cumulativeCounts[bucket] = totalCount
	}
	findQuantile := func(quantile float64) time.Duration {
		bucket := 0
		for float64(cumulativeCounts[bucket]) < quantile*float64(totalCount) {
			bucket++
		}
		return time.Duration(bucket+1) * latenessResolution
	}
	return fmt.Sprintf("%d packets, late by p50 %v, p99 %v, p99.9 %v",
		totalCount, findQuantile(0.5), findQuantile(0.99), findQuantile(0.999))
}
