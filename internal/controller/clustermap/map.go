// Package clustermap holds the controller's replicated state: the nodes, and each group's range,
// target and last reported membership. Records are never deleted and carry the version that last
// changed them, so the update from any older version is a filter over the records.
package clustermap

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/qcommit/qcommit/internal/controller/placement"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
)

// ControllerID is the group ID, and the first hash, of the controller's record.
const ControllerID = math.MaxUint64

// FormatVersion is the version of an encoded update.
const FormatVersion = 1

// The records are immutable once they are in a Map.
type (
	// Node describes one data directory and where it runs.
	Node = controllerpb.NodeRecord
	// Group describes a partition or the controller.
	Group = controllerpb.GroupRecord
)

// Map is immutable, except for a draft. The zero Map is empty, and any other satisfies:
//
//  1. Nodes is sorted by ID.
//  2. Groups holds partitions that cover the hash space in order, followed by the controller.
//  3. Each group has placement.ReplicaCount distinct targets, which are in Nodes.
type Map struct {
	Epoch, Version uint64
	Nodes          []*Node
	Groups         []*Group
}

// FormatID returns the text form of a node ID, a cluster ID or a hash.
func FormatID(id uint64) string { return fmt.Sprintf("%016x", id) }

// FormatGroupID returns the name of a group for operators.
func FormatGroupID(id uint64) string {
	if id == ControllerID {
		return "controller"
	}
	return FormatID(id)
}

// HasLeft reports whether node is in a final state.
func HasLeft(node *Node) bool {
	return node.State == controllerpb.NodeState_DECOMMISSIONED || node.State == controllerpb.NodeState_REMOVED
}

// IsExcluded reports whether node can never take part in the cluster again.
func IsExcluded(node *Node) bool { return HasLeft(node) || node.State == controllerpb.NodeState_LOST }

// OccupiesAddress reports whether node is expected to run at its address.
func OccupiesAddress(node *Node) bool {
	return !IsExcluded(node) && node.State != controllerpb.NodeState_REPLACED
}

// GetWidth returns the fraction of the hash space that a partition holds.
func GetWidth(group *Group) float64 {
	return (float64(group.LastHash-group.FirstHash) + 1) / (1 << 64)
}

// IsMoving reports whether a group's membership differs from its target.
func IsMoving(group *Group) bool {
	members := group.Membership.GetMembers()
	for _, member := range members {
		if member.IsLearner || !slices.Contains(group.TargetNodeIds, member.NodeId) {
			return true
		}
	}
	return len(members) != len(group.TargetNodeIds)
}

func (m *Map) searchNode(id uint64) (int, bool) {
	return slices.BinarySearchFunc(m.Nodes, id, func(node *Node, id uint64) int { return cmp.Compare(node.Id, id) })
}

func (m *Map) searchGroup(id uint64) (int, bool) {
	return slices.BinarySearchFunc(m.Groups, id, func(group *Group, id uint64) int {
		return cmp.Compare(group.FirstHash, id)
	})
}

// GetNode returns the node with this ID, or nil.
func (m *Map) GetNode(id uint64) *Node {
	if index, isFound := m.searchNode(id); isFound {
		return m.Nodes[index]
	}
	return nil
}

// FindNode returns the node with this ID in text form, or else the one at this address, or nil.
// Among the nodes that have had the address it prefers its current owner, then the last to change.
func (m *Map) FindNode(addressOrID string) (found *Node) {
	for _, node := range m.Nodes {
		switch {
		case node.Address == addressOrID && OccupiesAddress(node), FormatID(node.Id) == addressOrID:
			return node
		case node.Address == addressOrID && node.Version >= found.GetVersion():
			found = node
		}
	}
	return found
}

// ListOccupants returns the members at address. There are several if one has moved to that of a silent one.
func (m *Map) ListOccupants(address string) (occupants []*Node) {
	for _, node := range m.Nodes {
		if node.Address == address && OccupiesAddress(node) {
			occupants = append(occupants, node)
		}
	}
	return occupants
}

// GetGroup returns the group with this ID, or nil.
func (m *Map) GetGroup(id uint64) *Group {
	if index, isFound := m.searchGroup(id); isFound {
		return m.Groups[index]
	}
	return nil
}

// GetPartitions returns the groups without the controller.
func (m *Map) GetPartitions() []*Group { return m.Groups[:max(0, len(m.Groups)-1)] }

// FindPartition returns the partition that holds hash, or nil if the map is empty.
func (m *Map) FindPartition(hash uint64) *Group {
	partitions := m.GetPartitions()
	index := sort.Search(len(partitions), func(index int) bool { return partitions[index].LastHash >= hash })
	if index < len(partitions) {
		return partitions[index]
	}
	return nil
}

// CountReplicas returns, by node ID, the number of groups whose membership or target names the node.
func (m *Map) CountReplicas() map[uint64]int {
	counts := make(map[uint64]int, len(m.Nodes))
	for _, group := range m.Groups {
		for _, id := range group.TargetNodeIds {
			counts[id]++
		}
		for _, member := range group.Membership.GetMembers() {
			if !slices.Contains(group.TargetNodeIds, member.NodeId) {
				counts[member.NodeId]++
			}
		}
	}
	return counts
}

// IsNewerThan reports whether m follows the map with this epoch and version.
func (m *Map) IsNewerThan(epoch, version uint64) bool {
	return m.Epoch > epoch || m.Epoch == epoch && m.Version > version
}

// GetUpdate returns the update that turns the map with this epoch and version into m.
// GetUpdate(0, 0) returns the whole map.
func (m *Map) GetUpdate(epoch, version uint64) *controllerpb.MapUpdate {
	if epoch != m.Epoch {
		version = 0
	}
	update := &controllerpb.MapUpdate{
		FormatVersion: FormatVersion, Epoch: m.Epoch, BaseVersion: version, Version: m.Version,
	}
	for _, node := range m.Nodes {
		if node.Version > version {
			update.Nodes = append(update.Nodes, node)
		}
	}
	for _, group := range m.Groups {
		if group.Version > version {
			update.Groups = append(update.Groups, group)
		}
	}
	return update
}

// ApplyUpdate returns the updated map. It returns m itself if update is not newer or needs a
// version that m lacks, and an error if the result would violate an invariant.
func (m *Map) ApplyUpdate(update *controllerpb.MapUpdate) (*Map, error) {
	if update.GetFormatVersion() != FormatVersion {
		return nil, fmt.Errorf("cluster map has format version %d, expected %d",
			update.GetFormatVersion(), FormatVersion)
	}
	next := &Map{Epoch: update.Epoch, Version: update.Version}
	if !next.IsNewerThan(m.Epoch, m.Version) {
		return m, nil
	}
	if update.BaseVersion != 0 {
		if update.Epoch != m.Epoch || update.BaseVersion > m.Version {
			return m, nil
		}
		next.Nodes, next.Groups = slices.Clone(m.Nodes), slices.Clone(m.Groups)
	}
	for _, node := range update.Nodes {
		next.putNode(node)
	}
	for _, group := range update.Groups {
		next.putGroup(group)
	}
	if err := next.validateGroups(); err != nil {
		return nil, fmt.Errorf("cluster map version %d: %w", update.Version, err)
	}
	return next, nil
}

func (m *Map) putNode(node *Node) {
	if index, isFound := m.searchNode(node.Id); isFound {
		m.Nodes[index] = node
	} else {
		m.Nodes = slices.Insert(m.Nodes, index, node)
	}
}

func (m *Map) putGroup(group *Group) {
	if index, isFound := m.searchGroup(group.FirstHash); isFound {
		m.Groups[index] = group
	} else {
		m.Groups = slices.Insert(m.Groups, index, group)
	}
}

func (m *Map) validateGroups() error {
	if len(m.Groups) < 2 || m.Groups[len(m.Groups)-1].FirstHash != ControllerID {
		return fmt.Errorf("%d groups lack a partition or the controller", len(m.Groups))
	}
	var nextHash uint64
	for index, group := range m.GetPartitions() {
		if group.FirstHash != nextHash || group.LastHash < group.FirstHash ||
			(group.LastHash == math.MaxUint64) != (index == len(m.Groups)-2) {
			return fmt.Errorf("partition %016x-%016x leaves a gap or an overlap", group.FirstHash, group.LastHash)
		}
		nextHash = group.LastHash + 1
	}
	for _, group := range m.Groups {
		targets := group.TargetNodeIds
		isValid := len(targets) == placement.ReplicaCount && slices.Contains(targets, group.TargetLeaderId)
		for position, id := range targets {
			isValid = isValid && m.GetNode(id) != nil && !slices.Contains(targets[:position], id)
		}
		if !isValid {
			return fmt.Errorf("group %s has invalid targets %x with leader %x",
				FormatGroupID(group.FirstHash), targets, group.TargetLeaderId)
		}
	}
	return nil
}
