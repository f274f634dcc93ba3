package peers

import (
	"slices"
	"sync"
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
	// RoundTrip goes from an event loop to one of the nearest peer and back.
	RoundTrip LatencySummary
	// LoopDelay is how late the event loop serves a timer.
	LoopDelay LatencySummary
	Sync      LatencySummary
}

type latencySample struct{ time, latency time.Duration }

// LatencySamples is a ring buffer. It is safe for concurrent use.
type LatencySamples struct {
	mutex   sync.Mutex // guards the fields below
	samples [maxSampleCount]latencySample
	count   int
}

// AddSample replaces the oldest sample.
func (s *LatencySamples) AddSample(now, latency time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.samples[s.count%maxSampleCount] = latencySample{now, max(latency, time.Microsecond)}
	s.count++
}

// GetNewestLatency returns 0 without a sample in timeouts.LatencyWindow.
func (s *LatencySamples) GetNewestLatency(now time.Duration) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	newest := s.samples[(s.count+maxSampleCount-1)%maxSampleCount]
	if now-newest.time > timeouts.LatencyWindow {
		return 0
	}
	return newest.latency
}

// GetSummary describes the samples in timeouts.LatencyWindow.
func (s *LatencySamples) GetSummary(now time.Duration) LatencySummary {
	s.mutex.Lock()
	defer s.mutex.Unlock()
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

// RoundTrips measures a peer with timestamps in frames that are sent anyway. It is safe for concurrent use: the
// probe and its echo take the next frame of any event loop.
type RoundTrips struct {
	LatencySamples
	probeMutex            sync.Mutex // guards the fields below
	isProbeDue, isEchoDue bool
	// clockOffset is the time in the peer's last probe minus the local time of its arrival.
	clockOffset time.Duration
}

// RequestProbe adds a probe to the next frame.
func (r *RoundTrips) RequestProbe() {
	r.probeMutex.Lock()
	defer r.probeMutex.Unlock()
	r.isProbeDue = true
}

func (r *RoundTrips) cancelEcho() {
	r.probeMutex.Lock()
	defer r.probeMutex.Unlock()
	r.isEchoDue = false
}

func (r *RoundTrips) fillFrame(now time.Duration, frame *rpb.Frame) {
	r.probeMutex.Lock()
	defer r.probeMutex.Unlock()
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
	r.probeMutex.Lock()
	defer r.probeMutex.Unlock()
	if frame.ProbeTime != 0 && !r.isEchoDue {
		r.isEchoDue, r.clockOffset = true, time.Duration(frame.ProbeTime)*time.Microsecond-now
	}
	if frame.EchoedProbeTime != 0 {
		r.AddSample(now, now-time.Duration(frame.EchoedProbeTime)*time.Microsecond)
	}
}
