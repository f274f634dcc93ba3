package clustermap

import (
	"slices"

	"github.com/qcommit/qcommit/internal/storage/format"
)

// GetHasRoutingKeys reports whether the cluster has routing keys. That is never undone.
func (m *Map) GetHasRoutingKeys() bool { return m.GetGroup(ControllerID).GetHasRoutingKeys() }

// GetRoutingKeyStep returns the step that the partitions are to reach, as long as the cluster has no routing keys.
func (m *Map) GetRoutingKeyStep() uint32 { return m.GetGroup(ControllerID).GetRoutingKeyStep() }

// RaiseRoutingKeyStep ignores an earlier step.
func (d *Draft) RaiseRoutingKeyStep(step uint32) {
	if step > d.GetRoutingKeyStep() {
		d.EditGroup(d.GetGroup(ControllerID)).RoutingKeyStep = step
	}
}

// AdvanceRoutingKeys enables routing keys once every partition has published its reservation. It ends the attempt
// instead if a partition refuses it, and returns that. It also adopts the state of any single partition, because a
// recovery can continue from a map that predates it.
func (d *Draft) AdvanceRoutingKeys(observed Observations) (refusing *Group) {
	if d.GetHasRoutingKeys() {
		return nil
	}
	isEnabled, lastVersion, partitions := false, uint64(0), d.GetPartitions()
	for _, group := range partitions {
		report := observed.GetLeaderReport(group)
		isEnabled = isEnabled || report.GetHasRoutingKeys()
		lastVersion = max(lastVersion, report.GetPublishedVersion())
		d.RaiseRoutingKeyStep(report.GetRoutingKeyStep())
	}
	step := d.GetRoutingKeyStep()
	isPending := func(group *Group) bool { return observed.GetLeaderReport(group).GetRoutingKeyStep() != step }
	if isEnabled || format.IsReservingStep(step) && !slices.ContainsFunc(partitions, isPending) {
		record := d.EditGroup(d.GetGroup(ControllerID))
		record.HasRoutingKeys, record.RoutingKeyVersion = true, lastVersion
		return nil
	}
	for _, group := range partitions {
		if format.IsReservingStep(step) && observed.GetLeaderReport(group).GetRefusedRoutingKeyStep() == step {
			d.RaiseRoutingKeyStep(step + 1)
			return group
		}
	}
	return nil
}
