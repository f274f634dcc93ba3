package replication

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	replicas, leaders, leaderless prometheus.Gauge
	electionsWon, snapshots       prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	return &metrics{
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
