package controller

import (
	"slices"

	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/storage/format"
)

func isEncryptionEnabled(clusterMap *clustermap.Map) bool {
	return clusterMap.GetGroup(GroupID).GetBucketFormatVersion() >= format.EncryptedVersion
}

// IsEncryptionEnabled reports whether merges may write format.EncryptedVersion. Any task may call it.
func (a *Agent) IsEncryptionEnabled() bool { return isEncryptionEnabled(a.getMap()) }

// raiseBucketFormat waits for every node, because any of them can get a replica of any partition.
func (l *leader) raiseBucketFormat(draft *clustermap.Draft) {
	isOutdated := func(node *clustermap.Node) bool {
		version := l.observations.reports[node.Id].GetMaxBucketFormatVersion()
		return clustermap.OccupiesAddress(node) && version < format.EncryptedVersion
	}
	if !isEncryptionEnabled(&draft.Map) && !slices.ContainsFunc(draft.Nodes, isOutdated) {
		draft.EditGroup(draft.GetGroup(GroupID)).BucketFormatVersion = format.EncryptedVersion
	}
}
