package controller

import (
	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/storage/format"
)

func getBucketFormatVersion(clusterMap *clustermap.Map) uint32 {
	return clusterMap.GetGroup(GroupID).GetBucketFormatVersion()
}

// IsEncryptionEnabled reports whether merges may write format.EncryptedVersion. Any task may call it.
func (a *Agent) IsEncryptionEnabled() bool {
	return getBucketFormatVersion(a.getMap()) >= format.EncryptedVersion
}

// IsMetadataEnabled reports whether commits may set metadata. Unlike the entry versions that peers announce, the map
// is stored, so the answer does not change while a node is down. Any task may call it.
func (a *Agent) IsMetadataEnabled() bool {
	return getBucketFormatVersion(a.getMap()) >= format.MetadataVersion
}

// raiseBucketFormat waits for every node, because any of them can get a replica of any partition.
func (l *leader) raiseBucketFormat(draft *clustermap.Draft) {
	var version uint32 = format.MetadataVersion
	for _, node := range draft.Nodes {
		if clustermap.OccupiesAddress(node) {
			version = min(version, l.observations.reports[node.Id].GetMaxBucketFormatVersion())
		}
	}
	if version > getBucketFormatVersion(&draft.Map) {
		draft.EditGroup(draft.GetGroup(GroupID)).BucketFormatVersion = version
	}
}
