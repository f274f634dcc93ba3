package replication

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
)

// replicaState is the Raft state of one replica. Only Group changes its fields, and the parts of Group read them.
type replicaState struct {
	replicaID uint64
	node      *raft.RawNode
	// membership is the newest applied one. It is empty until a learner receives its first snapshot.
	membership *rpb.Membership
	// knownMembership is the newest committed one from any source.
	knownMembership *rpb.Membership
	target          Target
	appliedIndex    uint64
	// term, state and leaderID are those of the last raft.Ready.
	term      uint64
	state     raft.StateType
	leaderID  uint64
	isLeading bool
	// handoverTickCount is the number of ticks for which a leader still waits for the campaign that it has requested.
	// raft abandons a transfer after quorumCheckTicks, which a saturated network needs for the two round trips. An
	// entry that is proposed then makes the candidate lose, after it has deposed this leader.
	handoverTickCount int
}

// ReplicaID returns the Raft ID of this replica.
func (s *replicaState) ReplicaID() uint64 { return s.replicaID }

// Term returns the replica's current term.
func (s *replicaState) Term() uint64 { return s.term }

// AppliedIndex returns the index of the last applied entry.
func (s *replicaState) AppliedIndex() uint64 { return s.appliedIndex }

// Membership returns the newest applied membership, which is never modified.
func (s *replicaState) Membership() *rpb.Membership { return s.membership }

// IsLeading reports whether the replica leads and has applied its whole log from earlier terms.
func (s *replicaState) IsLeading() bool { return s.isLeading }

// IsElected reports whether the replica has won the current term, even if it is not leading yet.
func (s *replicaState) IsElected() bool { return s.state == raft.StateLeader }

// Leader returns nil while the leader is unknown.
func (s *replicaState) Leader() *rpb.Member { return findMember(s.knownMembership, s.leaderID) }

// CanPropose reports whether Propose would succeed.
func (s *replicaState) CanPropose() bool {
	if !s.isLeading || s.handoverTickCount > 0 {
		return false
	}
	status := s.node.BasicStatus()
	return status.RaftState == raft.StateLeader && status.GetTerm() == s.term && status.LeadTransferee == raft.None
}

// GetVoterCount returns the number of voters in the applied membership.
func (s *replicaState) GetVoterCount() int { return countVoters(s.membership) }

func countVoters(membership *rpb.Membership) (count int) {
	for _, member := range membership.Members {
		if !member.IsLearner {
			count++
		}
	}
	return count
}

func (s *replicaState) setMembership(membership *rpb.Membership) {
	s.membership = membership
	if CompareMemberships(membership, s.knownMembership) >= 0 {
		s.knownMembership = membership
	}
}

// GetSuccession returns the members in the order of the target, and then those outside it.
func (s *replicaState) GetSuccession() []*rpb.Member {
	getRank := func(member *rpb.Member) uint {
		return uint(slices.IndexFunc(s.target.Nodes, func(node TargetNode) bool { return node.ID == member.NodeId }))
	}
	compareRanks := func(a, b *rpb.Member) int { return cmp.Compare(getRank(a), getRank(b)) }
	return slices.SortedStableFunc(slices.Values(s.membership.Members), compareRanks)
}

func (s *replicaState) isInTarget(nodeID uint64) bool {
	return len(s.target.Nodes) == 0 ||
		slices.ContainsFunc(s.target.Nodes, func(node TargetNode) bool { return node.ID == nodeID })
}

// HasSurplusVoter reports whether a move has yet to remove the replaced voter. A Split must wait for that: the
// voter can be removed before it applies the entry, and the child would then count a replica that never exists.
func (s *replicaState) HasSurplusVoter() bool { return s.GetVoterCount() > len(s.target.Nodes) }
