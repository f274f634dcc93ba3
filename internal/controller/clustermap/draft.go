package clustermap

import (
	"slices"

	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/replication"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// Draft is the next version of a Map, under construction.
type Draft struct {
	Map
	// IsChanged reports whether any record differs from the original.
	IsChanged bool
}

// NewDraft returns a modifiable copy of m with the next version.
func (m *Map) NewDraft() *Draft {
	return &Draft{
		Map: Map{Epoch: m.Epoch, Version: m.Version + 1, Nodes: slices.Clone(m.Nodes), Groups: slices.Clone(m.Groups)},
	}
}

// EditNode adds or replaces a node with a copy of node, which the caller can modify except for its ID.
func (d *Draft) EditNode(node *Node) *Node {
	node = node.CloneVT()
	node.Version, d.IsChanged = d.Version, true
	d.putNode(node)
	return node
}

// EditGroup adds or replaces a group with a copy of group, which the caller can modify except for its first hash.
func (d *Draft) EditGroup(group *Group) *Group {
	group = group.CloneVT()
	group.Version, d.IsChanged = d.Version, true
	d.putGroup(group)
	return group
}

// ObserveGroup follows a replica's report: it repeats the splits that lead to the reported range,
// and takes the membership if it is newer. It returns the group's record, or nil if the report
// predates a split in the map.
func (d *Draft) ObserveGroup(report *controllerpb.GroupReport) *Group {
	group := d.GetGroup(ControllerID)
	if report.FirstHash != ControllerID {
		for group = d.FindPartition(report.FirstHash); group != nil && group.Depth < report.Depth &&
			group.FirstHash < group.LastHash; {
			d.splitPartition(group)
			group = d.FindPartition(report.FirstHash)
		}
	}
	if group == nil || group.FirstHash != report.FirstHash || group.Depth != report.Depth {
		return nil
	}
	if replication.CompareMemberships(report.Membership, group.Membership) > 0 {
		group = d.EditGroup(group)
		group.Membership = report.Membership
	}
	return group
}

// GetLeftLastHash returns the last hash of the left half of a partition.
func GetLeftLastHash(parent *Group) uint64 {
	left, _ := format.SplitManifest(format.NewManifest(0, parent.FirstHash, parent.LastHash), 0)
	return left.LastHash
}

func (d *Draft) splitPartition(parent *Group) {
	left := d.EditGroup(parent)
	left.LastHash, left.Depth, left.IsSplitRequested = GetLeftLastHash(parent), parent.Depth+1, false
	right := left.CloneVT()
	right.FirstHash, right.LastHash = left.LastHash+1, parent.LastHash
	if right.Membership != nil {
		right.Membership.Index = 0 // The parent's membership in the map may predate the split.
	}
	d.putGroup(right)
}

// ReplaceNode marks old as replaced and gives its targets to the node with ID newID.
func (d *Draft) ReplaceNode(old *Node, newID uint64) {
	d.EditNode(old).State = controllerpb.NodeState_REPLACED
	for _, group := range d.Groups {
		position := slices.Index(group.TargetNodeIds, old.Id)
		if position < 0 || slices.Contains(group.TargetNodeIds, newID) {
			continue
		}
		group = d.EditGroup(group)
		group.TargetNodeIds[position] = newID
		if group.TargetLeaderId == old.Id {
			group.TargetLeaderId = newID
		}
		if group.HomeNodeId == old.Id {
			group.HomeNodeId = newID
		}
	}
}
