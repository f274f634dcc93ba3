package replication

import (
	"math"
	"slices"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
)

// suspensionAnswers lets the other members decide for a node that cannot read the store after a suspension. The
// survivors of a recovery ignore the node, and the other revoked nodes were suspended or stopped too. So an answer from
// all members, or from a voter that has a current position record or such answers itself, shows that the group has not
// continued without the node.
type suspensionAnswers struct {
	// isCurrent has, by node ID, whether the report in round came from such a replica.
	isCurrent map[uint64]bool
	// round is that of the queries after the last suspension. No rejoin check has it.
	round uint64
}

func (a *suspensionAnswers) updateRound(state DiskState) {
	if round := math.MaxUint64 - state.SuspensionCount; a.round != round {
		a.isCurrent, a.round = map[uint64]bool{}, round
	}
}

func (a *suspensionAnswers) addReport(nodeID uint64, report *rpb.ReplicaReport) {
	if a.round != 0 && report.GetRound() == a.round {
		a.isCurrent[nodeID] = report.HasCheckedBucket || report.IsSuspensionChecked
	}
}

// areSufficient needs the learners among otherMembers too, because a recovery can continue from a learner alone.
func (a *suspensionAnswers) areSufficient(otherMembers []*rpb.Member) bool {
	hasAllAnswers := true
	for _, member := range otherMembers {
		isCurrent, hasAnswered := a.isCurrent[member.NodeId]
		if isCurrent && !member.IsLearner {
			return true
		}
		hasAllAnswers = hasAllAnswers && hasAnswered
	}
	return hasAllAnswers
}

func listOtherMembers(membership *rpb.Membership, nodeID uint64) []*rpb.Member {
	return slices.DeleteFunc(slices.Clone(membership.GetMembers()), func(member *rpb.Member) bool {
		return member.NodeId == nodeID
	})
}

// isChecked reports whether the answers replace the read of the position record after the last suspension.
func (a *suspensionAnswers) isChecked(state DiskState, membership *rpb.Membership, nodeID uint64) bool {
	if !state.IsVerified || state.IsBlocked || !state.HasUnverifiedSuspension {
		return false
	}
	a.updateRound(state)
	return a.areSufficient(listOtherMembers(membership, nodeID))
}

// passCheck reports whether the replica may process a Raft message, and otherwise queries the other members.
func (a *suspensionAnswers) passCheck(host Host, state DiskState, groupID uint64, membership *rpb.Membership) bool {
	if state.IsBlocked || !state.HasUnverifiedSuspension {
		return !state.IsBlocked
	}
	otherMembers := listOtherMembers(membership, host.NodeID())
	if a.updateRound(state); a.areSufficient(otherMembers) {
		return true
	}
	for _, member := range otherMembers {
		frame := host.GetFrame(host.GetMemberPeer(member), true)
		frame.Queries = append(frame.Queries, &rpb.ReplicaQuery{GroupId: groupID, Round: a.round})
	}
	return false
}
