package shard

import (
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/node/peers"
)

// localLatencies holds the samples that involve no peer.
type localLatencies struct {
	loopDelays, syncs peers.LatencySamples
	isSyncSampleDue   bool
}

// sampleLatencies records loopDelay, and requests one sample of each other latency.
func (c *Connections) sampleLatencies(loopDelay time.Duration) {
	c.latencies.loopDelays.AddSample(c.loop.now, loopDelay)
	c.latencies.isSyncSampleDue = true
	for _, p := range c.sortedPeers {
		p.RoundTrips.RequestProbe()
	}
}

// SampleSyncIfDue runs after entries are appended to the log.
func (c *Connections) SampleSyncIfDue() {
	if !c.latencies.isSyncSampleDue {
		return
	}
	c.latencies.isSyncSampleDue = false
	start := c.loop.now
	c.loop.AfterSync(func() { c.latencies.syncs.AddSample(c.loop.now, c.loop.now-start) })
}

// getLatencies returns the latencies of the last seconds.
func (c *Connections) getLatencies() peers.Latencies {
	latencies := peers.Latencies{
		LoopDelay: c.latencies.loopDelays.GetSummary(c.loop.now), Sync: c.latencies.syncs.GetSummary(c.loop.now),
	}
	var medians, p90s []time.Duration
	for _, p := range c.sortedPeers {
		if summary := p.RoundTrips.GetSummary(c.loop.now); summary.Median > 0 {
			medians, p90s = append(medians, summary.Median), append(p90s, summary.P90)
		}
	}
	// A single round trip does not show which of its ends is slow.
	if len(medians) > 1 {
		latencies.RoundTrip = peers.LatencySummary{Median: slices.Min(medians), P90: slices.Min(p90s)}
	}
	return latencies
}
