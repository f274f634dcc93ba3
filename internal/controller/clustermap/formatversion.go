package clustermap

import "github.com/qcommit/qcommit/internal/gen/controllerpb"

// Each node reports the newest format version that it supports, and the map stores the newest one that all nodes have
// reported. The first release reports 0. Versions 1 to 3 are those of the objects in the bucket.
const (
	// CursorFormatVersion adds the cluster ID to the cursor of a watch, and a marker to that of a list by recency.
	CursorFormatVersion = 4
	// MaxFormatVersion is the version that this binary reports.
	MaxFormatVersion = CursorFormatVersion
)

// GetFormatVersion returns the cluster's format version, which never decreases.
func (m *Map) GetFormatVersion() uint32 { return m.GetGroup(ControllerID).GetBucketFormatVersion() }

// LacksFormatVersion reports whether node is a member whose report, which may be nil, has a lower format version.
func LacksFormatVersion(node *Node, report *controllerpb.NodeReport, version uint32) bool {
	return OccupiesAddress(node) && report != nil && report.MaxBucketFormatVersion < version
}
