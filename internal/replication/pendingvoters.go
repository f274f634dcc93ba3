package replication

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
)

// pendingVoters follows the promotions in a log that the replica does not know to be committed. Another replica may
// have applied one, so the promoted member may have been elected with a vote that an old disk has lost. A rejoin
// check therefore needs its report too. The memberships are kept in the metadata, because the entries can be on disk.
type pendingVoters struct {
	*replicaState
	log      *logstore.Group
	metadata *rpb.ReplicaMetadata
}

// recordEntries must precede the append of entries to the log.
func (v pendingVoters) recordEntries(entries []*raftpb.Entry) error {
	for _, entry := range entries {
		if entry.GetType() == raftpb.EntryNormal || entry.GetIndex() <= v.membership.Index {
			continue
		}
		_, membership, err := decodeMembershipChange(entry)
		if err != nil {
			return err
		}
		// A second record of one entry would look like a later membership.
		isObsolete := func(earlier *rpb.Membership) bool {
			return earlier.Index <= v.membership.Index ||
				earlier.Index == membership.Index && earlier.Term == membership.Term
		}
		v.metadata.AppendedMemberships = append(
			slices.DeleteFunc(v.metadata.AppendedMemberships, isObsolete), membership)
		v.log.SetMetadata(encode(v.metadata))
	}
	return nil
}

// listMembers names a member once for each membership of the log in which it is a pending voter.
func (v pendingVoters) listMembers() (members []*rpb.Member) {
	for _, membership := range v.metadata.AppendedMemberships {
		term, err := v.log.Term(membership.Index)
		if err != nil || term != membership.Term || membership.Index <= v.knownMembership.Index {
			continue
		}
		for _, member := range membership.Members {
			if !member.IsLearner && !isVoter(v.knownMembership, member.ReplicaId) {
				members = append(members, member)
			}
		}
	}
	return members
}

// hasMembershipAfterPromotion takes a result of listMembers. After such a membership, a quorum can lack the old voters.
func hasMembershipAfterPromotion(pending []*rpb.Member, replicaID uint64) bool {
	isReplica := func(member *rpb.Member) bool { return member.ReplicaId == replicaID }
	return slices.ContainsFunc(pending[slices.IndexFunc(pending, isReplica)+1:], isReplica)
}

func isVoter(membership *rpb.Membership, replicaID uint64) bool {
	member := findMember(membership, replicaID)
	return member != nil && !member.IsLearner
}

func haveSameVoters(first, second *rpb.Membership) bool {
	return !slices.ContainsFunc(slices.Concat(first.Members, second.Members), func(member *rpb.Member) bool {
		return isVoter(first, member.ReplicaId) != isVoter(second, member.ReplicaId)
	})
}
