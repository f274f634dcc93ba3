package report

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"github.com/qcommit/qcommit/internal/api/statusview"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// CommitLatencyMeter derives the recent commit latency from the request histograms, and so adds no work to a
// request. It is not safe for concurrent use.
type CommitLatencyMeter struct {
	durations *prometheus.HistogramVec
	// older was sampled at least statusview.MinActivityInterval before newer. Both are nil at first.
	older, newer *dto.Histogram
	newerTime    time.Time
	// meanSeconds covers the period that ended with the sample periodEnd.
	meanSeconds   float64
	periodEnd     *dto.Histogram
	periodEndTime time.Time
}

// NewCommitLatencyMeter returns a meter of the commits and deletes of all protocols.
func (r *Reporter) NewCommitLatencyMeter() *CommitLatencyMeter {
	return &CommitLatencyMeter{durations: r.metrics.durations}
}

// MeasureLatency returns nil if no commit has completed since the older sample.
func (m *CommitLatencyMeter) MeasureLatency(now time.Time) *pb.LatencyQuantiles {
	current := m.sumHistograms()
	if now.Sub(m.newerTime) >= statusview.MinActivityInterval {
		m.older, m.newer, m.newerTime = m.newer, current, now
	}
	if current.GetSampleCount() == m.older.GetSampleCount() {
		return nil
	}
	latency := &pb.LatencyQuantiles{}
	latency.P50Ms, _ = statusview.FindQuantileBound(current, m.older, 0.5)
	latency.P99Ms, _ = statusview.FindQuantileBound(current, m.older, 0.99)
	return latency
}

// MeasureMeanSeconds returns the mean latency in the last period of at least minPeriod, or 0 if it had no commit.
func (m *CommitLatencyMeter) MeasureMeanSeconds(now time.Time, minPeriod time.Duration) float64 {
	if now.Sub(m.periodEndTime) >= minPeriod {
		current := m.sumHistograms()
		count := current.GetSampleCount() - m.periodEnd.GetSampleCount()
		m.meanSeconds = (current.GetSampleSum() - m.periodEnd.GetSampleSum()) / float64(max(1, count))
		m.periodEnd, m.periodEndTime = current, now
	}
	return m.meanSeconds
}

func (m *CommitLatencyMeter) sumHistograms() (sum *dto.Histogram) {
	for _, protocol := range []string{ProtocolStream, ProtocolGRPC, ProtocolHTTP} {
		var metric dto.Metric
		// The Write of a histogram never fails.
		_ = m.durations.WithLabelValues(protocol, OperationWrite).(prometheus.Metric).Write(&metric)
		*metric.Histogram.SampleCount += sum.GetSampleCount()
		*metric.Histogram.SampleSum += sum.GetSampleSum()
		for index, bucket := range sum.GetBucket() {
			*metric.Histogram.Bucket[index].CumulativeCount += bucket.GetCumulativeCount()
		}
		sum = metric.Histogram
	}
	return sum
}
