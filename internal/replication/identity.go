package replication

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/qcommit/qcommit/internal/api/clusterformat"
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

func (h *Host) loadFormatVersions(identity *rpb.Identity) error {
	h.preparedVersion = clusterformat.Version(identity.FormatVersion)
	h.activeVersion = clusterformat.Version(identity.ActiveFormatVersion)
	if supported := h.options.Formats.GetSupportedVersion(); h.preparedVersion > supported {
		return fmt.Errorf("node identity has format version %d, expected at most %d: %w",
			h.preparedVersion, supported, clusterformat.ErrFinalizedDisk)
	}
	h.options.Formats.RaiseVersions(h.preparedVersion, h.activeVersion)
	return nil
}

func (h *Host) storeIdentity() {
	// Release 0.4.0 accepts only the value 1.
	identity := &rpb.Identity{FormatVersion: 1, NodeId: h.nodeID, ClusterId: h.ClusterID()}
	if h.preparedVersion > clusterformat.Oldest {
		identity.FormatVersion, identity.ActiveFormatVersion = uint32(h.preparedVersion), uint32(h.activeVersion)
	}
	h.options.Log.SetMetadata(identityKey, encode(identity))
}

// RaiseFormatVersions passes the versions to Options.Formats once they are durable.
func (h *Host) RaiseFormatVersions(prepared, active clusterformat.Version) {
	prepared, active = max(h.preparedVersion, prepared, active), max(h.activeVersion, active)
	if prepared > clusterformat.Oldest && (prepared != h.preparedVersion || active != h.activeVersion) {
		h.preparedVersion, h.activeVersion = prepared, active
		h.storeIdentity()
		h.AfterSync(func() { h.options.Formats.RaiseVersions(prepared, active) })
	}
}
