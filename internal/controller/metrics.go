package controller

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/controller/status"
	"github.com/qcommit/qcommit/internal/node/peers"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

type metrics struct {
	oldestPendingErasure, isSlow       prometheus.Gauge
	underreplicatedGroups, utilization prometheus.Gauge
	latencies, lossUtilizations        *prometheus.GaugeVec

	mapVersion                                        prometheus.Gauge
	isLeader, unreachableNodes, unavailablePartitions prometheus.Gauge
	reports, moves, splits                            prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newGauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: "qcommit_controller_" + name, Help: help})
	}
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: "qcommit_controller_" + name, Help: help})
	}
	m := &metrics{
		oldestPendingErasure: promauto.With(registerer).NewGauge(prometheus.GaugeOpts{
			Name: "qcommit_oldest_pending_erasure_seconds",
			Help: "Age of the oldest removal whose bytes may remain. The controller leader includes the silent nodes.",
		}),
		isSlow: factory.NewGauge(prometheus.GaugeOpts{
			Name: "qcommit_node_is_slow", Help: "1 while this node is much slower than the others.",
		}),
		utilization: factory.NewGauge(prometheus.GaugeOpts{
			Name: "qcommit_node_utilization",
			Help: "The used fraction of the CPU time that is available to the node, " +
				"or of its event loop if that is more.",
		}),
		latencies: factory.NewGaugeVec(prometheus.GaugeOpts{
			Name: "qcommit_node_latency_seconds",
			Help: "The latencies of the last 4 s by which nodes are compared. 0 without enough samples.",
		}, []string{"part", "statistic"}),
		lossUtilizations: factory.NewGaugeVec(prometheus.GaugeOpts{
			Name: "qcommit_controller_utilization_after_loss",
			Help: "The predicted utilization of the survivors of a failure. 0 except on the controller leader.",
		}, []string{"unit"}),
		underreplicatedGroups: newGauge("underreplicated_groups",
			"Raft groups with fewer than 3 current voters on live nodes. 0 except on the controller leader."),
		mapVersion: newGauge("map_version", "Version of this node's cluster map."),
		isLeader:   newGauge("is_leader", "1 on the controller leader."),
		unreachableNodes: newGauge("unreachable_nodes",
			"Nodes that do not report. 0 except on the controller leader."),
		unavailablePartitions: newGauge("unavailable_partitions",
			"Partitions without a leader. 0 except on the controller leader."),
		reports: newCounter("reports_total", "Node reports received as controller leader."),
		moves: newCounter("moves_total",
			"Changes of a group's target nodes or leader committed as controller leader."),
		splits: newCounter("splits_total", "Splits recorded as controller leader."),
	}
	// A metric with labels is exported only once it has a value, and most nodes never lead.
	m.setLeader(nil)
	return m
}

func (m *metrics) setLatencies(latencies peers.Latencies, record *clustermap.Node) {
	setSummary := func(part string, summary peers.LatencySummary) {
		m.latencies.WithLabelValues(part, "median").Set(summary.Median.Seconds())
		m.latencies.WithLabelValues(part, "p90").Set(summary.P90.Seconds())
	}
	setSummary("round_trip", latencies.RoundTrip)
	setSummary("loop_delay", latencies.LoopDelay)
	setSummary("sync", latencies.Sync)
	if record.GetSlowReason() == "" {
		m.isSlow.Set(0)
	} else {
		m.isSlow.Set(1)
	}
}

// setLeader updates the leader's gauges. l is nil on any other node.
func (m *metrics) setLeader(l *leader) {
	var isLeader, unreachableCount, unavailableCount, underreplicatedCount float64
	var capacity *pb.Capacity
	if l != nil {
		isLeader = 1
		capacity = status.GetCapacity(l.clusterMap, l.observations)
		for _, node := range l.clusterMap.Nodes {
			if clustermap.OccupiesAddress(node) && l.observations.reports[node.Id] == nil {
				unreachableCount++
			}
		}
		for _, group := range l.clusterMap.Groups {
			if status.IsUnderreplicated(group, l.observations, l.observations.laggingReplicas) {
				underreplicatedCount++
			}
		}
		for _, group := range l.clusterMap.GetPartitions() {
			if l.observations.leaders[group.FirstHash] == nil && !clustermap.HasLeader(group, l.observations) {
				unavailableCount++
			}
		}
	}
	m.lossUtilizations.WithLabelValues("node").Set(capacity.GetUtilizationAfterNodeLoss())
	m.lossUtilizations.WithLabelValues("zone").Set(capacity.GetUtilizationAfterZoneLoss())
	m.isLeader.Set(isLeader)
	m.underreplicatedGroups.Set(underreplicatedCount)
	m.unreachableNodes.Set(unreachableCount)
	m.unavailablePartitions.Set(unavailableCount)
}
