package controller

import (
	"github.com/qcommit/qcommit/internal/controller/clustermap"
)

// IsCursorFormatEnabled reports whether every node supports clustermap.CursorFormatVersion. Any task may call it.
func (a *Agent) IsCursorFormatEnabled() bool {
	return a.getMap().GetFormatVersion() >= clustermap.CursorFormatVersion
}

// MayHaveFirstReleaseNode reports whether the node has a map, and some member has never reported a later release than
// the first. Any task may call it.
func (a *Agent) MayHaveFirstReleaseNode() bool {
	clusterMap := a.getMap()
	return clusterMap.GetGroup(GroupID) != nil && clusterMap.GetFormatVersion() == 0
}

// raiseBucketFormat waits for every node, because any of them can get a replica of any partition.
func (l *leader) raiseBucketFormat(draft *clustermap.Draft) {
	var version uint32 = clustermap.MaxFormatVersion
	for _, node := range draft.Nodes {
		if clustermap.OccupiesAddress(node) {
			version = min(version, l.observations.reports[node.Id].GetMaxBucketFormatVersion())
		}
	}
	if version > draft.GetFormatVersion() {
		draft.EditGroup(draft.GetGroup(GroupID)).BucketFormatVersion = version
	}
}
