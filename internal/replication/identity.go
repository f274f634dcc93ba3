package replication

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
)

// ReadIdentity returns the IDs of the node that wrote log and of its cluster. Either can be 0.
func ReadIdentity(log interface{ GetMetadata(key string) []byte }) (nodeID, clusterID uint64, err error) {
	var identity rpb.Identity
	if err := identity.UnmarshalVT(log.GetMetadata(identityKey)); err != nil {
		return 0, 0, fmt.Errorf("decode node identity: %w", err)
	}
	return identity.NodeId, identity.ClusterId, nil
}

// DecodeMembership returns the membership after entry, which is a configuration change.
func DecodeMembership(entry *raftpb.Entry) (*rpb.Membership, error) {
	_, membership, err := decodeMembershipChange(entry)
	return membership, err
}
