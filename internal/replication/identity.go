package replication

import (
	"fmt"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
)

// ReadIdentity returns the IDs of the node that wrote log and of its cluster. Either can be 0.
func ReadIdentity(log *logstore.Store) (nodeID, clusterID uint64, err error) {
	var identity rpb.Identity
	if err := identity.UnmarshalVT(log.GetMetadata(identityKey)); err != nil {
		return 0, 0, fmt.Errorf("decode node identity: %w", err)
	}
	return identity.NodeId, identity.ClusterId, nil
}
