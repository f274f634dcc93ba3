package backup

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/qcommit/qcommit/internal/objstore"
)

// metricsTimeout is below Prometheus's default scrape timeout.
const metricsTimeout = 8 * time.Second

var (
	startTimeMetric = prometheus.NewDesc("qcommit_backup_start_timestamp_seconds",
		"Start of the newest completed backup, which has every change that was flushed before it.", nil, nil)
	durationMetric = prometheus.NewDesc("qcommit_backup_duration_seconds",
		"Duration of the newest completed backup.", nil, nil)
	problemsMetric = prometheus.NewDesc("qcommit_backup_damaged_objects",
		"Objects of which the newest completed backup has no intact copy, plus its outdated partitions.", nil, nil)
)

// NewMetricsCollector reads the newest backup of repository for each scrape, which fails if there is no readable one.
// So the metrics describe what a restore would find, whatever the job that makes the backups has reported.
func NewMetricsCollector(repository objstore.Store) prometheus.Collector {
	return metricsCollector{repository}
}

type metricsCollector struct{ repository objstore.Store }

// Describe implements prometheus.Collector.
func (metricsCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- startTimeMetric
	descriptions <- durationMetric
	descriptions <- problemsMetric
}

// Collect implements prometheus.Collector.
func (c metricsCollector) Collect(metrics chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), metricsTimeout)
	defer cancel()
	latest, err := readRecord(ctx, c.repository, LatestID)
	if err != nil {
		metrics <- prometheus.NewInvalidMetric(startTimeMetric, err)
		return
	}
	duration := latest.EndTime.Sub(latest.StartTime)
	metrics <- prometheus.MustNewConstMetric(startTimeMetric, prometheus.GaugeValue, float64(latest.StartTime.Unix()))
	metrics <- prometheus.MustNewConstMetric(durationMetric, prometheus.GaugeValue, duration.Seconds())
	metrics <- prometheus.MustNewConstMetric(problemsMetric, prometheus.GaugeValue, float64(latest.CountProblems()))
}
