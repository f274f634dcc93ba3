package shard

import (
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/node/peers"
)

// localLatencies holds the samples that describe one loop.
type localLatencies struct {
	loopDelays      peers.LatencySamples
	isSyncSampleDue bool
}

// sampleLatencies records loopDelay, and requests one sample of each other latency.
func (c *Connections) sampleLatencies(loopDelay time.Duration) {
	c.latencies.loopDelays.AddSample(c.loop.now, loopDelay)
	c.latencies.isSyncSampleDue = true
	if !c.loop.IsFirst() {
		return
	}
	for _, p := range c.sortedPeers {
		p.Contact.RoundTrips.RequestProbe()
	}
}

// SampleSyncIfDue runs after entries are appended to the log.
func (c *Connections) SampleSyncIfDue() {
	if !c.latencies.isSyncSampleDue {
		return
	}
	c.latencies.isSyncSampleDue = false
	start := c.loop.now
	c.loop.AfterSync(func() { c.loop.set.syncLatencies.AddSample(c.loop.now, c.loop.now-start) })
}

// GetLatencies returns the latencies of the last seconds, with the delay of the loop on which that is highest. It is
// exclusive.
func (s *Set) GetLatencies() peers.Latencies {
	c := &s.loops[0].connections // It has a Peer for every node whose frames arrive.
	latencies := peers.Latencies{Sync: s.syncLatencies.GetSummary(c.loop.now)}
	for _, l := range s.loops {
		summary := l.connections.latencies.loopDelays.GetSummary(l.now)
		if summary.Median > latencies.LoopDelay.Median {
			latencies.LoopDelay = summary
		}
	}
	var medians, p90s []time.Duration
	for _, p := range c.sortedPeers {
		if summary := p.Contact.RoundTrips.GetSummary(c.loop.now); summary.Median > 0 {
			medians, p90s = append(medians, summary.Median), append(p90s, summary.P90)
		}
	}
	// A single round trip does not show which of its ends is slow.
	if len(medians) > 1 {
		latencies.RoundTrip = peers.LatencySummary{Median: slices.Min(medians), P90: slices.Min(p90s)}
	}
	return latencies
}
