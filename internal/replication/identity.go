package replication

import (
	"fmt"

	"github.com/qcommit/qcommit/internal/logstore"
	rpb "github.com/qcommit/qcommit/internal/replication/replicationpb"
)

// ReadClusterID returns the cluster of the node that wrote log, or 0.
func ReadClusterID(log *logstore.Store) (uint64, error) {
	var identity rpb.Identity
	if err := identity.UnmarshalVT(log.GetMetadata(identityKey)); err != nil {
		return 0, fmt.Errorf("decode node identity: %w", err)
	}
	return identity.ClusterId, nil
}
