package clustermap

import (
	"math"
	"slices"

	"github.com/qcommit/qcommit/internal/controller/placement"
	"github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// NewEmptyManifests divides the hash space into count equal ranges.
func NewEmptyManifests(generation uint64, count int) []*format.Manifest {
	manifests := make([]*format.Manifest, count)
	width := math.MaxUint64/uint64(count) + 1
	for index := range manifests {
		firstHash := uint64(index) * width
		manifests[index] = format.NewManifest(generation, firstHash, firstHash+width-1)
	}
	manifests[count-1].LastHash = math.MaxUint64
	return manifests
}

// NewInitialMap places one partition per manifest, and the controller, on nodes. Each initial
// replica has the ID of its node.
func NewInitialMap(nodes []*Node, manifests []*format.Manifest) *Map {
	draft := (&Map{}).NewDraft()
	placementNodes := make([]placement.Node, len(nodes))
	for index, node := range nodes {
		draft.EditNode(node)
		placementNodes[index].Zone = node.Zone
	}
	var weights []float64
	for _, manifest := range manifests {
		weights = append(weights,
			GetWidth(draft.EditGroup(&Group{
				FirstHash: manifest.FirstHash, LastHash: manifest.LastHash, Depth: manifest.Depth,
			})))
	}
	draft.EditGroup(&Group{FirstHash: ControllerID, LastHash: ControllerID})
	assignments := placement.AssignPartitions(placementNodes, weights)
	// The controller shares the nodes of the first partition, and so adds no peer.
	for index, assignment := range append(assignments, assignments[0]) {
		group := draft.Groups[index]
		group.TargetLeaderId, group.Membership = nodes[assignment.Leader].Id, &replicationpb.Membership{Index: 1}
		// The first member of a new group wins its first election.
		position := slices.Index(assignment.Replicas[:], assignment.Leader)
		for _, replica := range slices.Concat(assignment.Replicas[position:], assignment.Replicas[:position]) {
			node := nodes[replica]
			group.TargetNodeIds = append(group.TargetNodeIds, node.Id)
			group.Membership.Members = append(group.Membership.Members,
				&replicationpb.Member{ReplicaId: node.Id, NodeId: node.Id, Address: node.Address})
		}
	}
	return &draft.Map
}
