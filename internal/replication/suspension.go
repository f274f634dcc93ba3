package replication

import (
	"math"
	"slices"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
)

// suspensionAnswers lets the other members decide for a node that cannot read the store after a suspension. The
// survivors of a recovery ignore the node, and the other revoked nodes were suspended or stopped too. So an answer from
// all members, or from a voter with a current position record, shows that the group has not continued without the node.
type suspensionAnswers struct {
	// hasCheckedBucket has, by node ID, that field of each report in round.
	hasCheckedBucket map[uint64]bool
	// round is that of the queries after the last suspension. No rejoin check has it.
	round uint64
}

func (a *suspensionAnswers) updateRound(state DiskState) {
	if round := math.MaxUint64 - state.SuspensionCount; a.round != round {
		a.hasCheckedBucket, a.round = map[uint64]bool{}, round
	}
}

func (a *suspensionAnswers) addReport(nodeID uint64, report *rpb.ReplicaReport) {
	if a.round != 0 && report.GetRound() == a.round {
		a.hasCheckedBucket[nodeID] = report.HasCheckedBucket
	}
}

// areSufficient needs the learners among otherMembers too, because a recovery can continue from a learner alone.
func (a *suspensionAnswers) areSufficient(otherMembers []*rpb.Member) bool {
	hasAllAnswers := true
	for _, member := range otherMembers {
		hasCheckedBucket, hasAnswered := a.hasCheckedBucket[member.NodeId]
		if hasCheckedBucket && !member.IsLearner {
			return true
		}
		hasAllAnswers = hasAllAnswers && hasAnswered
	}
	return hasAllAnswers
}

// passCheck reports whether the replica may process a Raft message, and otherwise queries the other members.
func (a *suspensionAnswers) passCheck(host Host, state DiskState, groupID uint64, membership *rpb.Membership) bool {
	if state.IsBlocked || !state.HasUnverifiedSuspension {
		return !state.IsBlocked
	}
	otherMembers := slices.DeleteFunc(slices.Clone(membership.GetMembers()), func(member *rpb.Member) bool {
		return member.NodeId == host.NodeID()
	})
	if a.updateRound(state); a.areSufficient(otherMembers) {
		return true
	}
	for _, member := range otherMembers {
		frame := host.GetFrame(host.GetMemberPeer(member), true)
		frame.Queries = append(frame.Queries, &rpb.ReplicaQuery{GroupId: groupID, Round: a.round})
	}
	return false
}
