package simulation

import (
	"fmt"

	"github.com/qcommit/qcommit/internal/controller"
	"github.com/qcommit/qcommit/internal/devtools/history"
	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// checkpointChecker requires that no replica discards an entry before the bucket has a manifest with its flush. That
// also excludes a snapshot of uncommitted entries, because a manifest is published only after its edit has committed.
type checkpointChecker struct {
	sim            *simulatedCluster
	checkedIndexes map[replicaLocation]uint64
}

type replicaLocation struct {
	address string
	groupID uint64
}

func newCheckpointChecker(sim *simulatedCluster) *checkpointChecker {
	return &checkpointChecker{sim: sim, checkedIndexes: map[replicaLocation]uint64{}}
}

// checkSender checks each replica that has a message in frame.
func (c *checkpointChecker) checkSender(address string, frame *rpb.Frame) {
	for _, m := range c.sim.machines {
		if m.address != address || m.node == nil {
			continue
		}
		for _, message := range frame.Messages {
			replica, location := m.getReplica(message.GroupId), replicaLocation{address, message.GroupId}
			if replica == nil || message.GroupId == controller.GroupID ||
				replica.CheckpointIndex() == c.checkedIndexes[location] {
				continue
			}
			c.checkedIndexes[location] = replica.CheckpointIndex()
			if err := c.checkCheckpoint(replica.Log()); err != nil {
				c.sim.fail("%s: group %016x on %s: %w", history.PropertyDurability, message.GroupId, address, err)
			}
		}
	}
}

func (c *checkpointChecker) checkCheckpoint(log *logstore.Group) error {
	const bootstrapIndex = 1
	index, _, manifest, err := readCheckpoint(log)
	if err != nil || index <= bootstrapIndex || index == c.sim.unpublishedSnapshotIndexes[log.ID()] {
		return err
	}
	key := format.GetManifestID(manifest).GetKey()
	if index > manifest.FlushedIndex || !c.sim.store.wasStored[key] {
		return fmt.Errorf("the log is discarded up to index %d, but %s has the flushed index %d and stored=%t",
			index, key, manifest.FlushedIndex, c.sim.store.wasStored[key])
	}
	return nil
}

// readCheckpoint returns the index 0 if the log of a partition has no checkpoint.
func readCheckpoint(log *logstore.Group) (index uint64, _ *rpb.Checkpoint, _ *format.Manifest, _ error) {
	snapshot, err := log.Snapshot()
	if err != nil || snapshot.GetMetadata().GetIndex() == 0 {
		return 0, nil, nil, err
	}
	checkpoint := &rpb.Checkpoint{}
	if err := checkpoint.UnmarshalVT(snapshot.GetData()); err != nil {
		return 0, nil, nil, err
	}
	manifest, err := format.DecodeManifest(checkpoint.State)
	return snapshot.GetMetadata().GetIndex(), checkpoint, manifest, err
}
