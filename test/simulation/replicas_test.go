package simulation

import "fmt"

// waitForSyncedCheckpoints waits until no restart can return the first partition's log up to index.
func (s *scenario) waitForSyncedCheckpoints(index uint64) {
	for _, m := range s.machines {
		isSynced := false
		s.waitUntil("a synced checkpoint on "+m.address, func() error {
			if isSynced {
				return nil
			}
			host, checkpointIndex := m.node.Host(), m.getReplica(0).CheckpointIndex()
			if checkpointIndex >= index {
				host.Post(func() { host.AfterSync(func() { isSynced = true }) })
			}
			return fmt.Errorf("the checkpoint has index %d, expected a synced one from %d", checkpointIndex, index)
		})
	}
}
