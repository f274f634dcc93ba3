package peers

import (
	"slices"
	"time"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

const (
	// minSampleCount is the number of samples below which a latency is unknown.
	minSampleCount = 15
	maxSampleCount = 128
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

// LatencySamples is a ring buffer.
type LatencySamples struct {
	samples [maxSampleCount]latencySample
	count   int
}

// AddSample replaces the oldest sample.
func (s *LatencySamples) AddSample(now, latency time.Duration) {
	s.samples[s.count%maxSampleCount] = latencySample{now, max(latency, time.Microsecond)}
	s.count++
}

// GetNewestLatency returns 0 without a sample in timeouts.LatencyWindow.
func (s *LatencySamples) GetNewestLatency(now time.Duration) time.Duration {
	newest := s.samples[(s.count+maxSampleCount-1)%maxSampleCount]
	if now-newest.time > timeouts.LatencyWindow {
		return 0
	}
	return newest.latency
}

// GetSummary describes the samples in timeouts.LatencyWindow.
func (s *LatencySamples) GetSummary(now time.Duration) LatencySummary {
	latencies := make([]time.Duration, 0, maxSampleCount)
	for _, sample := range s.samples[:min(s.count, maxSampleCount)] {
		if now-sample.time <= timeouts.LatencyWindow {
			latencies = append(latencies, sample.latency)
		}
	}
	if len(latencies) < minSampleCount {
		return LatencySummary{}
	}
	slices.Sort(latencies)
	return LatencySummary{Median: latencies[len(latencies)/2], P90: latencies[(len(latencies)-1)*9/10]}
}

// RoundTrips measures a peer with timestamps in frames that are sent anyway.
type RoundTrips struct {
	LatencySamples
	isProbeDue, isEchoDue bool
	// clockOffset is the time in the peer's last probe minus the local time of its arrival.
	clockOffset time.Duration
}

// RequestProbe adds a probe to the next frame.
func (r *RoundTrips) RequestProbe() { r.isProbeDue = true }

func (r *RoundTrips) fillFrame(now time.Duration, frame *rpb.Frame) {
	if r.isProbeDue {
		frame.ProbeTime = now.Microseconds()
	}
	if r.isEchoDue {
		frame.EchoedProbeTime = (now + r.clockOffset).Microseconds()
	}
	r.isProbeDue, r.isEchoDue = false, false
}

// RecordProbes takes a frame that was handled without delay.
func (r *RoundTrips) RecordProbes(now time.Duration, frame *rpb.Frame) {
	if frame.ProbeTime != 0 && !r.isEchoDue {
		r.isEchoDue, r.clockOffset = true, time.Duration(frame.ProbeTime)*time.Microsecond-now
	}
	if frame.EchoedProbeTime != 0 {
		r.AddSample(now, now-time.Duration(frame.EchoedProbeTime)*time.Microsecond)
	}
}
