package node

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/node/identity"
	"github.com/qcommit/qcommit/internal/partition"
	"github.com/qcommit/qcommit/internal/platform/disk"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
	"github.com/qcommit/qcommit/internal/replication"
	"github.com/qcommit/qcommit/internal/shard"
)

// inspectionCacheSize bounds the entries that the inspection of a retired log keeps in memory.
const inspectionCacheSize = 1 << 20

// quarantinedLogFS presents a quarantined log as logDirectory, to a logstore.ReadOnlyStore.
type quarantinedLogFS struct {
	disk.FS
	directory string
}

func (f quarantinedLogFS) resolvePath(name string) string {
	return f.directory + strings.TrimPrefix(name, logDirectory)
}

func (f quarantinedLogFS) Open(name string, flags disk.OpenFlags) (disk.File, error) {
	return f.FS.Open(f.resolvePath(name), flags&^disk.Create)
}

func (f quarantinedLogFS) List(name string) ([]string, error) { return f.FS.List(f.resolvePath(name)) }
func (quarantinedLogFS) MakeDirectory(string) error           { return nil }
func (quarantinedLogFS) SyncDirectory(string) error           { return nil }
func (quarantinedLogFS) Rename(_, _ string) error             { return errors.ErrUnsupported }
func (quarantinedLogFS) Remove(string) error                  { return errors.ErrUnsupported }

// classifyRetiredLog returns flushedLog if the bucket or the cluster has every commit that qcommit extract could read
// from directory. Otherwise it returns the kind as which the node keeps the log. The cluster must have replaced its
// replicas.
func (n *Node) classifyRetiredLog(directory string) (kind string, err error) {
	if names, err := n.config.FS.List(directory); err != nil || !slices.Contains(names, "control") {
		return flushedLog, err // The removal has started.
	}
	store, err := logstore.OpenReadOnly(logstore.Options{
		FS: quarantinedLogFS{n.config.FS, directory}, Runtime: n.config.Runtime, SegmentSize: n.config.SegmentSize,
		CacheSize: inspectionCacheSize,
	})
	if errors.Is(err, logstore.ErrCorrupt) {
		return flushedLog, nil
	} else if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	nodeID, clusterID, err := identity.ReadIDs(store)
	if err != nil {
		return "", err
	}
	clusterMap := n.agent.GetMap()
	// The record with the cluster ID can be the damaged one.
	isSameCluster := clusterID == n.host.ClusterID() || clusterID == 0 && clusterMap.GetNode(nodeID) != nil
	for _, log := range store.Groups() {
		if log.ID() == clustermap.ControllerID {
			continue
		}
		stored, err := partition.OpenStoredLog(log)
		hasLaterCopy := err == nil && isSameCluster && isContinued(clusterMap, store, log, stored.GetLastHash())
		if hasLaterCopy && store.LostRecordCount == 0 {
			hasLaterCopy, err = shard.RunOnLoop(n.ctx, n.host, sched.NoTimeout, func() (bool, error) {
				replica := n.host.GetGroup(log.ID())
				return replication.ContinuesLog(clusterMap.GetGroup(log.ID()).GetMembership(), log) &&
					(replica == nil || !replica.HasOverwrittenLog(log)), nil
			})
		}
		switch {
		case err != nil:
			return "", fmt.Errorf("partition %016x: %w", log.ID(), err)
		case hasLaterCopy || !stored.HasUnflushedWrites():
		case isSameCluster:
			return divergedLog, nil
		default:
			return abandonedLog, nil
		}
	}
	return flushedLog, nil
}

// isContinued reports whether each partition up to lastHash for which store has only log continues its history.
func isContinued(clusterMap *clustermap.Map, store *logstore.ReadOnlyStore, log *logstore.Group, lastHash uint64) bool {
	for _, other := range store.Groups() {
		if other.ID() > log.ID() {
			lastHash = min(lastHash, other.ID()-1)
		}
	}
	return !slices.ContainsFunc(clusterMap.GetPartitions(), func(group *clustermap.Group) bool {
		return group.FirstHash <= lastHash && group.LastHash >= log.ID() &&
			!replication.ContinuesHistory(group.Membership, log)
	})
}
