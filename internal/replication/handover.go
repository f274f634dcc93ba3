package replication

import (
	"slices"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/node/buffer"
)

func (r *reconfigurer) hasPreferredMember() bool {
	return slices.ContainsFunc(r.membership.Members, r.isPreferred)
}

func (r *reconfigurer) isPreferred(member *rpb.Member) bool {
	if member.ReplicaId == r.replicaID || !r.isInTarget(member.NodeId) {
		return false
	}
	health := r.host.GetMemberPeer(member).Health
	return health.IsPreferred && (!health.DiffersOnlyInLog || HasQuorum(r.membership, r.hasSpaceForCommits))
}

// hasSpaceForCommits is false for this replica. Without a quorum of such voters another leader would refuse commits
// too, and its election would take space from the reserves.
func (r *reconfigurer) hasSpaceForCommits(member *rpb.Member) bool {
	return member.ReplicaId != r.replicaID && r.followers.isCurrent(member) &&
		!r.host.GetMemberPeer(member).BufferLevel.ExceedsFill(buffer.MaxHandoverFill)
}
