package http

import (
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"github.com/qcommit/qcommit/internal/api/statusview"
	"github.com/qcommit/qcommit/internal/frontend/report"
)

// latencyTitles names the histograms that the status page shows.
var latencyTitles = map[string]string{
	report.RequestDurationMetric: "request",
	"qcommit_wal_sync_seconds":   "WAL sync",
	"qcommit_store_call_seconds": "store call",
}

// counterTitles names the counters that the status page shows.
var counterTitles = map[string]string{
	"qcommit_store_calls_total":    "store calls",
	"qcommit_store_errors_total":   "store errors",
	"qcommit_request_errors_total": "request errors",
}

// activity is the change of this node's metrics over Interval.
type activity struct {
	Interval  time.Duration
	Latencies []activityRow
	Counters  []activityRow
}

type activityRow struct {
	Name     string
	Rate     float64
	Total    uint64
	P50, P99 string
}

type metricsSample struct {
	time time.Time
	// metrics is keyed by row name.
	metrics map[string]*dto.Metric
}

// activityMeter samples the metrics only when the status page is requested, so an idle node does no work.
type activityMeter struct {
	// mutex guards both samples. older is at least statusview.MinActivityInterval before newer, or is the start.
	mutex        sync.Mutex
	older, newer metricsSample
}

func newActivityMeter(startTime time.Time) *activityMeter {
	return &activityMeter{older: metricsSample{time: startTime}, newer: metricsSample{time: startTime}}
}

// measure returns the activity since an earlier call, or since the start.
func (m *activityMeter) measure(gatherer prometheus.Gatherer, now time.Time) (activity, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	families, err := gatherer.Gather()
	current := metricsSample{time: now, metrics: map[string]*dto.Metric{}}
	if now.Sub(m.newer.time) >= statusview.MinActivityInterval {
		m.older, m.newer = m.newer, current
	}
	result := activity{Interval: now.Sub(m.older.time).Round(time.Second)}
	seconds := max(now.Sub(m.older.time).Seconds(), 1)
	for _, family := range families {
		for _, metric := range family.Metric {
			if title := latencyTitles[family.GetName()]; title != "" && metric.Histogram.GetSampleCount() > 0 {
				name := getRowName(title, metric)
				current.metrics[name] = metric
				histogram, previous := metric.Histogram, m.older.metrics[name].GetHistogram()
				if histogram.GetSampleCount() == previous.GetSampleCount() {
					continue
				}
				result.Latencies = append(result.Latencies, activityRow{
					Name: name, Total: histogram.GetSampleCount(),
					Rate: float64(histogram.GetSampleCount()-previous.GetSampleCount()) / seconds,
					P50:  formatQuantile(histogram, previous, 0.5), P99: formatQuantile(histogram, previous, 0.99),
				})
			} else if title := counterTitles[family.GetName()]; title != "" && metric.Counter.GetValue() > 0 {
				name, total := getRowName(title, metric), metric.Counter.GetValue()
				current.metrics[name] = metric
				result.Counters = append(result.Counters, activityRow{
					Name: name, Total: uint64(total),
					Rate: (total - m.older.metrics[name].GetCounter().GetValue()) / seconds,
				})
			}
		}
	}
	return result, err
}

func getRowName(title string, metric *dto.Metric) string {
	var values []string
	for _, label := range metric.Label {
		values = append(values, label.GetValue())
	}
	return strings.TrimSuffix(title+": "+strings.Join(values, ", "), ": ")
}

func formatQuantile(current, previous *dto.Histogram, quantile float64) string {
	boundMs, isWithinBound := statusview.FindQuantileBound(current, previous, quantile)
	if isWithinBound {
		return fmt.Sprintf("≤ %.5g ms", boundMs)
	}
	return fmt.Sprintf("> %.5g ms", boundMs)
}
