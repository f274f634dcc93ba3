package controller

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"
)

func TestNodeThatNeverLedExportsUtilizationAfterLoss(t *testing.T) {
	const name = "qcommit_controller_utilization_after_loss"
	registry := prometheus.NewRegistry()
	newMetrics(registry)
	families, err := registry.Gather()
	if err != nil {
		t.Fatal(err)
	}
	for _, family := range families {
		if family.GetName() == name {
			return
		}
	}
	t.Errorf("%s is not exported", name)
}
