package replication

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Metrics are the sums over all shards of a node.
type Metrics struct {
	replicas, leaders, leaderless prometheus.Gauge
	electionsWon, snapshots       prometheus.Counter
}

// NewMetrics registers the metrics of replication.
func NewMetrics(registerer prometheus.Registerer) *Metrics {
	factory := promauto.With(registerer)
	return &Metrics{
		replicas: factory.NewGauge(prometheus.GaugeOpts{
			Name: "qcommit_replicas", Help: "Raft groups with a replica on this node.",
		}),
		leaders: factory.NewGauge(prometheus.GaugeOpts{
			Name: "qcommit_leaders", Help: "Raft groups that this node leads.",
		}),
		leaderless: factory.NewGauge(prometheus.GaugeOpts{
			Name: "qcommit_leaderless_replicas", Help: "Local replicas that know no leader.",
		}),
		electionsWon: factory.NewCounter(prometheus.CounterOpts{
			Name: "qcommit_elections_won_total", Help: "Elections that this node won.",
		}),
		snapshots: factory.NewCounter(prometheus.CounterOpts{
			Name: "qcommit_snapshots_installed_total", Help: "Raft snapshots received and installed.",
		}),
	}
}

// replicaCounts is one shard's part of the gauges.
type replicaCounts struct{ replicas, leaders, leaderless int }

func (m *Metrics) replaceCounts(previous, current replicaCounts) {
	m.replicas.Add(float64(current.replicas - previous.replicas))
	m.leaders.Add(float64(current.leaders - previous.leaders))
	m.leaderless.Add(float64(current.leaderless - previous.leaderless))
}
