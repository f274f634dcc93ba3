package simulation

import "fmt"

func (m *machine) checkReadiness() error {
	if m.node == nil {
		return fmt.Errorf("%s is down", m.address)
	}
	if err := m.node.GetReadiness(); err != nil {
		return fmt.Errorf("%s is not ready: %w", m.address, err)
	}
	return nil
}

// checkReadiness returns an error unless every member is ready.
func (sim *simulatedCluster) checkReadiness() error {
	for _, m := range sim.getMembers() {
		if err := m.checkReadiness(); err != nil {
			return err
		}
	}
	return nil
}

// waitForReplacement waits until replacement is ready or leaves, and requires that no group then has a
// voter on the lost node.
func (sim *simulatedCluster) waitForReplacement(replacement *machine, lostNodeID uint64) {
	sim.waitUntil("the readiness of "+replacement.address, func() error {
		if replacement.isLeaving {
			return nil
		}
		return replacement.checkReadiness()
	})
	for _, view := range sim.inspectGroups() {
		for _, member := range view.membership.Members {
			if member.NodeId == lostNodeID && !member.IsLearner && !replacement.isLeaving {
				sim.fail("%s is ready, but the lost disk is still a voter of group %016x", replacement.address, view.id)
			}
		}
	}
}

// replaceDiskUntilReady empties the disk of target, and waits only for its readiness.
func (sim *simulatedCluster) replaceDiskUntilReady(target *machine) {
	lostNodeID := target.node.Host().NodeID()
	target.replaceDisk(sim.newDisk())
	sim.waitForReplacement(target, lostNodeID)
}
