package bench

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"time"
)

// windowSeconds is the length of the windows in which the latency target must hold.
const windowSeconds = 10

// measurementsVersion identifies the JSON encoding of Measurements.
const measurementsVersion = 2

// Report is the result of a run, or of several processes of one run.
type Report struct {
	Settings
	// The figures cover the commits scheduled after the warmup. ErrorCount counts failed requests of
	// every kind, during the warmup too.
	CommitFigures
	// DeltasPerSecond is set for a stream workload. Its latencies, windows and seconds count each delta as a commit.
	DeltasPerSecond         float64 `json:"deltas_per_s,omitempty"`
	DurationSeconds         float64 `json:"duration_s"`
	CommittedBytesPerSecond float64 `json:"committed_bytes_per_s"`
	WorstWindowP99          float64 `json:"worst_window_p99_ms"`
	Findings
	// Latencies has an entry for each kind of request that occurred, and scheduling_lag.
	Latencies map[string]Latency `json:"latencies"`
	Windows   []Interval         `json:"windows"`
	Seconds   []Interval         `json:"seconds"`
	// Nodes is empty unless the nodes' metrics were sampled.
	Nodes []NodeSamples `json:"nodes,omitempty"`
	// Measurements is the input of MergeReports.
	Measurements *Measurements `json:"measurements,omitempty"`
}

// Settings are the options that all processes of a run share.
type Settings struct {
	Workload     string  `json:"workload"`
	Payload      string  `json:"payload"`
	Rate         float64 `json:"rate"`
	SessionCount int     `json:"session_count"`
	Seed         uint64  `json:"seed"`
	RunID        string  `json:"run_id"`
}

// CommitFigures describe the commits that were scheduled in some period. Latencies are in milliseconds.
type CommitFigures struct {
	CommitsPerSecond float64 `json:"commits_per_s"`
	P50              float64 `json:"commit_p50_ms"`
	P99              float64 `json:"commit_p99_ms"`
	P999             float64 `json:"commit_p999_ms"`
	// AcknowledgedP99 leaves out the failed commits.
	AcknowledgedP99 float64 `json:"acknowledged_p99_ms"`
	// LongestStall is the longest time until a commit succeeded or failed.
	LongestStall float64 `json:"longest_stall_ms"`
	ErrorCount   int64   `json:"error_count"`
}

// Interval is a second or a window. Its CommitsPerSecond counts the acknowledgments that arrived in it.
type Interval struct {
	StartSecond int   `json:"start_s"`
	UnixSecond  int64 `json:"unix_s"`
	CommitFigures
	// ErrorCounts covers requests of every kind.
	ErrorCounts    map[string]int64 `json:"error_counts,omitempty"`
	ViolationCount int64            `json:"violation_count"`
}

// Findings are the errors and the results of verification, including those of the warmup.
type Findings struct {
	AcknowledgedCount int64             `json:"acknowledged_count"`
	ErrorCounts       map[string]int64  `json:"error_counts"`
	ErrorExamples     map[string]string `json:"error_examples"`
	ViolationCount    int64             `json:"violation_count"`
	Violations        []string          `json:"violations,omitempty"`
	// The verifications are zero if they did not run.
	ReadVerification   Verification `json:"read_verification"`
	ExportVerification Verification `json:"export_verification"`
	CountVerification  Verification `json:"count_verification"`
	// MessageCounts is nil unless it lacks those of other processes.
	MessageCounts *MessageCounts `json:"message_counts,omitempty"`
}

// Verification counts what a final verification compared with the acknowledgments.
type Verification struct {
	SessionCount int64 `json:"session_count"`
	MessageCount int64 `json:"message_count"`
	// UncertainSessionCount sessions had a history replacement with an unknown outcome, so that only
	// their content and order were checked.
	UncertainSessionCount int64 `json:"uncertain_session_count"`
}

func (v *Verification) addCounts(other Verification) {
	v.SessionCount += other.SessionCount
	v.MessageCount += other.MessageCount
	v.UncertainSessionCount += other.UncertainSessionCount
}

// Measurements are the histograms from which a Report's figures are computed.
type Measurements struct {
	Version int `json:"version"`
	// StartTime is the start of Seconds[0].
	StartTime time.Time     `json:"start_time"`
	Duration  time.Duration `json:"duration_ns"`
	// LastAcknowledgmentTime exceeds Duration if the cluster fell behind.
	LastAcknowledgmentTime time.Duration         `json:"last_acknowledgment_ns"`
	CommittedBytes         int64                 `json:"committed_bytes"`
	BatchCount             int64                 `json:"batch_count,omitempty"`
	Latencies              map[string]*Histogram `json:"latencies"`
	Seconds                []SecondMeasurements  `json:"seconds"`
}

// SecondMeasurements are the measurements of one second.
type SecondMeasurements struct {
	Commits           *Histogram       `json:"commits"`
	LongestWait       time.Duration    `json:"longest_wait_ns"`
	AcknowledgedCount int64            `json:"acknowledged_count"`
	ViolationCount    int64            `json:"violation_count"`
	ErrorCounts       map[string]int64 `json:"error_counts,omitempty"`
}

func sumSeconds(seconds ...SecondMeasurements) SecondMeasurements {
	sum := SecondMeasurements{Commits: new(Histogram), ErrorCounts: map[string]int64{}}
	for _, second := range seconds {
		if second.Commits != nil {
			sum.Commits.addHistogram(second.Commits)
		}
		sum.LongestWait = max(sum.LongestWait, second.LongestWait)
		sum.AcknowledgedCount += second.AcknowledgedCount
		sum.ViolationCount += second.ViolationCount
		for code, count := range second.ErrorCounts {
			sum.ErrorCounts[code] += count
		}
	}
	return sum
}

func computeRate(count int64, duration time.Duration) float64 {
	return math.Round(10*float64(count)/max(duration, time.Millisecond).Seconds()) / 10
}

func (s SecondMeasurements) computeFigures(duration time.Duration) CommitFigures {
	latency := s.Commits.summarizeLatency()
	return CommitFigures{
		CommitsPerSecond: computeRate(s.AcknowledgedCount, duration), P50: latency.P50, P99: latency.P99,
		P999:         latency.P999,
		LongestStall: float64(s.LongestWait.Microseconds()) / 1000, ErrorCount: latency.ErrorCount,
		AcknowledgedP99: latency.AcknowledgedP99,
	}
}

func (m *Measurements) computeIntervals(secondCount int) []Interval {
	intervals := []Interval{}
	for start := 0; start < len(m.Seconds); start += secondCount {
		intervals = append(intervals, m.ComputeInterval(start, start+secondCount))
	}
	return intervals
}

// ComputeInterval returns the figures of the measured seconds from start to before end.
func (m *Measurements) ComputeInterval(start, end int) Interval {
	start = min(max(start, 0), len(m.Seconds))
	end = min(max(end, start), len(m.Seconds))
	sum := sumSeconds(m.Seconds[start:end]...)
	duration := min(time.Duration(end)*time.Second, m.Duration) - time.Duration(start)*time.Second
	return Interval{
		StartSecond: start, UnixSecond: m.StartTime.Unix() + int64(start), CommitFigures: sum.computeFigures(duration),
		ErrorCounts: sum.ErrorCounts, ViolationCount: sum.ViolationCount,
	}
}

func newReport(settings Settings, measurements *Measurements, findings Findings) *Report {
	total := sumSeconds(measurements.Seconds...)
	latency := total.Commits.summarizeLatency()
	total.AcknowledgedCount = latency.Count - latency.ErrorCount
	elapsed := max(measurements.Duration, measurements.LastAcknowledgmentTime)
	report := &Report{
		Settings: settings, CommitFigures: total.computeFigures(elapsed), Findings: findings,
		Measurements:            measurements,
		DurationSeconds:         measurements.Duration.Seconds(),
		CommittedBytesPerSecond: computeRate(measurements.CommittedBytes, elapsed),
		Latencies:               map[string]Latency{}, Windows: measurements.computeIntervals(windowSeconds),
		Seconds: measurements.computeIntervals(1),
	}
	if measurements.BatchCount > 0 {
		report.DeltasPerSecond = report.CommitsPerSecond
		report.CommitsPerSecond = computeRate(measurements.BatchCount, elapsed)
	}
	report.ErrorCount = 0
	for _, count := range findings.ErrorCounts {
		report.ErrorCount += count
	}
	for _, window := range report.Windows {
		report.WorstWindowP99 = max(report.WorstWindowP99, window.P99)
	}
	for name, histogram := range measurements.Latencies {
		if latency := histogram.summarizeLatency(); latency.Count > 0 {
			report.Latencies[name] = latency
		}
	}
	return report
}

// MergeReports combines the reports of the processes of one run. Its quantiles are those of all requests.
func MergeReports(reports []*Report) (*Report, error) {
	if len(reports) == 0 {
		return nil, errors.New("no report to merge")
	}
	measurements := &Measurements{Version: measurementsVersion, Latencies: map[string]*Histogram{}}
	var nodes []NodeSamples
	findings := Findings{ErrorCounts: map[string]int64{}, ErrorExamples: map[string]string{}}
	for index, report := range reports {
		if report.Measurements == nil {
			return nil, fmt.Errorf("report %d has no measurements; only a run with a start time includes them", index)
		}
		if version := report.Measurements.Version; version != measurementsVersion {
			return nil, fmt.Errorf("report %d has measurements of version %d; expected %d",
				index, version, measurementsVersion)
		}
		if report.Settings != reports[0].Settings {
			return nil, fmt.Errorf("report %d has settings %+v; expected %+v",
				index, report.Settings, reports[0].Settings)
		}
		measurements.StartTime = reports[0].Measurements.StartTime
		if startTime := report.Measurements.StartTime; !startTime.Equal(measurements.StartTime) {
			return nil, fmt.Errorf("the warmup of report %d ended at %v; expected %v",
				index, startTime, measurements.StartTime)
		}
		nodes = append(nodes, report.Nodes...)
		measurements.addMeasurements(report.Measurements)
		findings.addFindings(report.Findings)
	}
	merged := newReport(reports[0].Settings, measurements, findings)
	merged.Nodes = nodes
	return merged, nil
}

func (m *Measurements) addMeasurements(other *Measurements) {
	m.Duration = max(m.Duration, other.Duration)
	m.LastAcknowledgmentTime = max(m.LastAcknowledgmentTime, other.LastAcknowledgmentTime)
	m.CommittedBytes += other.CommittedBytes
	m.BatchCount += other.BatchCount
	for name, histogram := range other.Latencies {
		if m.Latencies[name] == nil {
			m.Latencies[name] = new(Histogram)
		}
		if histogram != nil {
			m.Latencies[name].addHistogram(histogram)
		}
	}
	for index, second := range other.Seconds {
		if index == len(m.Seconds) {
			m.Seconds = append(m.Seconds, SecondMeasurements{})
		}
		m.Seconds[index] = sumSeconds(m.Seconds[index], second)
	}
}

func (f *Findings) addFindings(other Findings) {
	f.AcknowledgedCount += other.AcknowledgedCount
	for code, count := range other.ErrorCounts {
		f.ErrorCounts[code] += count
	}
	maps.Copy(f.ErrorExamples, other.ErrorExamples)
	f.ViolationCount += other.ViolationCount
	f.Violations = append(f.Violations, other.Violations...)
	f.ReadVerification.addCounts(other.ReadVerification)
	f.ExportVerification.addCounts(other.ExportVerification)
	f.CountVerification.addCounts(other.CountVerification)
	f.addMessageCounts(other.MessageCounts)
}
