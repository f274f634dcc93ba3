package replication

import (
	"slices"
	"time"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
)

const (
	// latencyWindow is the age up to which a sample counts.
	latencyWindow = 4 * time.Second
	// minSampleCount is the number of samples below which a latency is unknown.
	minSampleCount = 15
	maxSampleCount = 128
	// probeFrameInterval replaces peerHeartbeatInterval while neither node is idle, to carry enough probes.
	probeFrameInterval = 150 * time.Millisecond
)

// LatencySummary describes the samples of the last seconds. It is zero if there are too few.
type LatencySummary struct{ Median, P90 time.Duration }

// Latencies are the parts of a commit's latency that depend on its leader. A node measures them whether
// or not it leads, at random times and not per commit.
type Latencies struct {
	// RoundTrip goes from this event loop to that of the nearest peer and back.
	RoundTrip LatencySummary
	// LoopDelay is how late the event loop serves a timer.
	LoopDelay LatencySummary
	Sync      LatencySummary
}

type latencySample struct{ time, latency time.Duration }

// latencySamples is a ring buffer.
type latencySamples struct {
	samples [maxSampleCount]latencySample
	count   int
}

func (s *latencySamples) addSample(now, latency time.Duration) {
	s.samples[s.count%maxSampleCount] = latencySample{now, max(latency, time.Microsecond)}
	s.count++
}

// getNewestLatency returns 0 without a sample in latencyWindow.
func (s *latencySamples) getNewestLatency(now time.Duration) time.Duration {
	newest := s.samples[(s.count+maxSampleCount-1)%maxSampleCount]
	if now-newest.time > latencyWindow {
		return 0
	}
	return newest.latency
}

func (s *latencySamples) getSummary(now time.Duration) LatencySummary {
	latencies := make([]time.Duration, 0, maxSampleCount)
	for _, sample := range s.samples[:min(s.count, maxSampleCount)] {
		if now-sample.time <= latencyWindow {
			latencies = append(latencies, sample.latency)
		}
	}
	if len(latencies) < minSampleCount {
		return LatencySummary{}
	}
	slices.Sort(latencies)
	return LatencySummary{Median: latencies[len(latencies)/2], P90: latencies[(len(latencies)-1)*9/10]}
}

// localLatencies holds the samples that involve no peer.
type localLatencies struct {
	loopDelays, syncs latencySamples
	isSyncSampleDue   bool
}

// roundTrips measures a peer with timestamps in frames that are sent anyway.
type roundTrips struct {
	latencySamples
	isProbeDue, isEchoDue bool
	// clockOffset is the time in the peer's last probe minus the local time of its arrival.
	clockOffset time.Duration
}

func (r *roundTrips) fillFrame(now time.Duration, frame *rpb.Frame) {
	if r.isProbeDue {
		frame.ProbeTime = now.Microseconds()
	}
	if r.isEchoDue {
		frame.EchoedProbeTime = (now + r.clockOffset).Microseconds()
	}
	r.isProbeDue, r.isEchoDue = false, false
}

func (r *roundTrips) recordFrame(now time.Duration, frame *rpb.Frame) {
	if frame.ProbeTime != 0 && !r.isEchoDue {
		r.isEchoDue, r.clockOffset = true, time.Duration(frame.ProbeTime)*time.Microsecond-now
	}
	if frame.EchoedProbeTime != 0 {
		r.addSample(now, now-time.Duration(frame.EchoedProbeTime)*time.Microsecond)
	}
}

// sampleLatencies records loopDelay, and requests one sample of each other latency.
func (h *Host) sampleLatencies(loopDelay time.Duration) {
	h.latencies.loopDelays.addSample(h.now, loopDelay)
	h.latencies.isSyncSampleDue = true
	for _, p := range h.sortedPeers {
		p.roundTrips.isProbeDue = true
	}
}

// sampleSyncIfDue runs after entries are appended to the log.
func (h *Host) sampleSyncIfDue() {
	if !h.latencies.isSyncSampleDue {
		return
	}
	h.latencies.isSyncSampleDue = false
	start := h.now
	h.AfterSync(func() { h.latencies.syncs.addSample(h.now, h.now-start) })
}

// GetLatencies returns the latencies of the last seconds.
func (h *Host) GetLatencies() Latencies {
	latencies := Latencies{
		LoopDelay: h.latencies.loopDelays.getSummary(h.now), Sync: h.latencies.syncs.getSummary(h.now),
	}
	var medians, p90s []time.Duration
	for _, p := range h.sortedPeers {
		if summary := p.roundTrips.getSummary(h.now); summary.Median > 0 {
			medians, p90s = append(medians, summary.Median), append(p90s, summary.P90)
		}
	}
	// A single round trip does not show which of its ends is slow.
	if len(medians) > 1 {
		latencies.RoundTrip = LatencySummary{Median: slices.Min(medians), P90: slices.Min(p90s)}
	}
	return latencies
}
