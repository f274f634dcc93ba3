package replication

import (
	"slices"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
)

// SuspectsRollback reports whether the node's logs may stem from a disk that lacks the position in its PositionFile.
// If all disks of a group were rolled back, their reports agree, and only the bucket has the newer state.
func (h *Host) SuspectsRollback() bool { return h.diskProof.suspectsRollback }

// noteRollbackEvidence takes over the suspicion of a replica on whose report this node relies for its own proof.
func (g *Group) noteRollbackEvidence(report *rpb.ReplicaReport) {
	if report.SuspectsRollback && !g.host.isDiskComplete() {
		g.host.diskProof.suspectsRollback = true
	} else if member := findMember(g.knownMembership, report.ReplicaId); member != nil && !member.IsLearner &&
		!report.SuspectsRollback && report.IsDiskComplete {
		g.rejoinCheck.hasIntactVoter = true
	}
}

// tickRollbackSuspicion ends the suspicion once an intact voter or the bucket has confirmed each log. While it lasts,
// a state machine is ready only after its comparison with the bucket.
func (h *Host) tickRollbackSuspicion() {
	if h.diskProof.suspectsRollback && h.diskProof.hasCaughtUp.Load() {
		h.diskProof.suspectsRollback = slices.ContainsFunc(h.sortedGroups, func(g *Group) bool {
			return !g.rejoinCheck.hasIntactVoter && !g.isReady()
		})
	}
}
