package status

import (
	"slices"
	"strings"

	"github.com/qcommit/qcommit/internal/controller/clustermap"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// describeWaitAction returns the action with the one command that ends the waits of all replicas, or "" if none does.
func describeWaitAction(input Input) string {
	var nodeIDs, addresses []string
	awaitsStore := false
	for _, group := range input.Map.Groups {
		for _, member := range group.Membership.GetMembers() {
			replica := clustermap.FindReplicaReport(group, member.NodeId, input.Observations)
			awaitsStore = awaitsStore || replica.GetAwaitsStore()
			for _, other := range group.Membership.GetMembers() {
				// recover refuses a node that answers.
				if !clustermap.AwaitsNode(replica, other.NodeId) ||
					input.Observations.GetNodeReport(other.NodeId) != nil {
					continue
				}
				if id := clustermap.FormatID(other.NodeId); !slices.Contains(nodeIDs, id) {
					nodeIDs, addresses = append(nodeIDs, id), append(addresses, input.Map.GetMemberAddress(other))
				}
			}
		}
	}
	switch {
	case awaitsStore: // The other command needs the store.
		return "Restore access to the object store. If no disk was restored from a snapshot or a backup, " +
			"you can instead run: qcommit recover --without-store"
	case len(nodeIDs) > 0:
		return "Start " + strings.Join(addresses, " and ") + " with the same data directory. " +
			"If that is permanently lost, run: qcommit recover " + strings.Join(nodeIDs, " ")
	}
	return ""
}

// setWaitAction gives action to the problems that follow from waiting replicas, so that they name no other command.
func setWaitAction(status *pb.ClusterStatus, action string) {
	for _, problem := range status.Problems {
		if action != "" && (problem.Code == "replica_waiting" || problem.Action == recoverAction) {
			problem.Action = action
		}
	}
}
