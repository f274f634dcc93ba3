package controller

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/qcommit/qcommit/internal/controller/clustermap"
)

type metrics struct {
	oldestPendingErasure prometheus.Gauge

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
	return &metrics{
		oldestPendingErasure: promauto.With(registerer).NewGauge(prometheus.GaugeOpts{
			Name: "qcommit_oldest_pending_erasure_seconds",
			Help: "Age of the oldest removal whose bytes may remain. The controller leader includes the silent nodes.",
		}),
		mapVersion:            newGauge("map_version", "Version of this node's cluster map."),
		isLeader:              newGauge("is_leader", "1 on the controller leader."),
		unreachableNodes:      newGauge("unreachable_nodes", "Nodes that do not report. 0 except on the controller leader."),
		unavailablePartitions: newGauge("unavailable_partitions", "Partitions without a reporting leader. 0 except on the controller leader."),
		reports:               newCounter("reports_total", "Node reports received as controller leader."),
		moves:                 newCounter("moves_total", "Changes of a group's target nodes or leader committed as controller leader."),
		splits:                newCounter("splits_total", "Splits recorded as controller leader."),
	}
}

// setLeader updates the leader's gauges. l is nil on any other node.
func (m *metrics) setLeader(l *leader) {
	var isLeader, unreachableCount, unavailableCount float64
	if l != nil {
		isLeader = 1
		for _, node := range l.clusterMap.Nodes {
			if clustermap.OccupiesAddress(node) && l.observations.reports[node.Id] == nil {
				unreachableCount++
			}
		}
		for _, group := range l.clusterMap.GetPartitions() {
			if l.observations.leaders[group.FirstHash] == nil {
				unavailableCount++
			}
		}
	}
	m.isLeader.Set(isLeader)
	m.unreachableNodes.Set(unreachableCount)
	m.unavailablePartitions.Set(unavailableCount)
}
