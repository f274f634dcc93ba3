package report

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// RegisterSubscriptionMetrics exports the results of both functions.
func RegisterSubscriptionMetrics(registerer prometheus.Registerer, getCount, getPushCount func() int64) {
	factory := promauto.With(registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "qcommit_subscriptions", Help: "Subscriptions of clients and of other nodes.",
	}, func() float64 { return float64(getCount()) })
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "qcommit_pushes_total", Help: "Pages pushed to subscriptions.",
	}, func() float64 { return float64(getPushCount()) })
}
