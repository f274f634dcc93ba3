// Package identity stores a node's ID, its cluster and its format versions in the WAL.
package identity

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/qcommit/qcommit/internal/api/clusterformat"
	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
)

const metadataKey = "identity"

// Options configure an Identity.
type Options struct {
	Runtime sched.Runtime
	Log     *logstore.Store
	Formats *clusterformat.Gate
	// Address is the one at which peers reach the node in this boot.
	Address string
	// OnClusterChange is called after each SetClusterID.
	OnClusterChange func()
}

// Identity is shared by all event loops of a node. Any task may call it. A change reaches the disk with the next
// submission to the log.
type Identity struct {
	options     Options
	nodeID      uint64
	clusterID   atomic.Uint64
	isFirstBoot bool

	mutex sync.Mutex // guards the versions, and orders the writes to the log
	// preparedVersion and activeVersion are those of the last stored identity, which may be unsynced.
	preparedVersion, activeVersion clusterformat.Version
}

// GenerateID returns a random ID that is neither 0 nor one of the IDs that raft reserves.
func GenerateID(runtime sched.Runtime) uint64 { return runtime.Uint64()>>1 | 1 }

// ReadIDs returns the IDs of the node that wrote log and of its cluster. Either can be 0.
func ReadIDs(log interface{ GetMetadata(key string) []byte }) (nodeID, clusterID uint64, err error) {
	var stored rpb.Identity
	if err := stored.UnmarshalVT(log.GetMetadata(metadataKey)); err != nil {
		return 0, 0, fmt.Errorf("decode node identity: %w", err)
	}
	return stored.NodeId, stored.ClusterId, nil
}

// Load reads the identity from the log, or creates one.
func Load(options Options) (*Identity, error) {
	i := &Identity{options: options}
	data := options.Log.GetMetadata(metadataKey)
	if data == nil {
		i.nodeID = GenerateID(options.Runtime)
		i.isFirstBoot = true
		i.SetClusterID(0)
		return i, nil
	}
	var stored rpb.Identity
	if err := stored.UnmarshalVT(data); err != nil {
		return nil, fmt.Errorf("decode node identity: %w", err)
	}
	i.preparedVersion = clusterformat.Version(stored.FormatVersion)
	i.activeVersion = clusterformat.Version(stored.ActiveFormatVersion)
	if supported := options.Formats.GetSupportedVersion(); i.preparedVersion > supported {
		return nil, fmt.Errorf("node identity has format version %d, expected at most %d: %w",
			i.preparedVersion, supported, clusterformat.ErrFinalizedDisk)
	}
	options.Formats.RaiseVersions(i.preparedVersion, i.activeVersion)
	i.nodeID = stored.NodeId
	i.clusterID.Store(stored.ClusterId)
	return i, nil
}

// NodeID returns the ID of this data directory.
func (i *Identity) NodeID() uint64 { return i.nodeID }

// ClusterID returns 0 until the node belongs to a cluster.
func (i *Identity) ClusterID() uint64 { return i.clusterID.Load() }

// Address returns Options.Address.
func (i *Identity) Address() string { return i.options.Address }

// IsFirstBoot reports whether the node has created its identity in this boot.
func (i *Identity) IsFirstBoot() bool { return i.isFirstBoot }

// SetClusterID binds the data directory to a cluster.
func (i *Identity) SetClusterID(clusterID uint64) {
	i.mutex.Lock()
	i.clusterID.Store(clusterID)
	i.storeLocked()
	i.mutex.Unlock()
	i.options.OnClusterChange()
}

// RaiseFormatVersions stores the versions, and passes them to Options.Formats in a callback of afterSync.
func (i *Identity) RaiseFormatVersions(prepared, active clusterformat.Version, afterSync func(callback func())) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	prepared, active = max(i.preparedVersion, prepared, active), max(i.activeVersion, active)
	if prepared > clusterformat.Oldest && (prepared != i.preparedVersion || active != i.activeVersion) {
		i.preparedVersion, i.activeVersion = prepared, active
		i.storeLocked()
		afterSync(func() { i.options.Formats.RaiseVersions(prepared, active) })
	}
}

func (i *Identity) storeLocked() {
	// Release 0.4.0 accepts only the value 1.
	stored := &rpb.Identity{FormatVersion: 1, NodeId: i.nodeID, ClusterId: i.ClusterID()}
	if i.preparedVersion > clusterformat.Oldest {
		stored.FormatVersion, stored.ActiveFormatVersion = uint32(i.preparedVersion), uint32(i.activeVersion)
	}
	data, _ := stored.MarshalVT() // A message of integers always has an encoding.
	i.options.Log.SetMetadata(metadataKey, data)
}
