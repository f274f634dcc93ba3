package replication

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
)

// The entry of a membership change carries the whole resulting membership, so that a checkpoint can hold a
// membership newer than its index and replay can skip older changes.

func isJoint(membership *rpb.Membership) bool { return membership.OutgoingReplicaId != 0 }

// changeMember returns the members that result from one change.
func changeMember(members []*rpb.Member, changeType raftpb.ConfChangeType, member *rpb.Member) []*rpb.Member {
	members = slices.DeleteFunc(slices.Clone(members), func(other *rpb.Member) bool {
		return other.ReplicaId == member.ReplicaId
	})
	if changeType == raftpb.ConfChangeRemoveNode {
		return members
	}
	return append(members, &rpb.Member{
		ReplicaId: member.ReplicaId, NodeId: member.NodeId, Address: member.Address,
		IsLearner: changeType == raftpb.ConfChangeAddLearnerNode,
	})
}

func (g *Group) proposeConfChange(change raftpb.ConfChangeI, logAttributes ...any) {
	if g.CanPropose() && g.node.ProposeConfChange(change) == nil {
		g.proposedIndex++
		g.reconfigurer.changeIndex = g.proposedIndex
		g.logger.Info("proposed a membership change", logAttributes...)
	}
}

func decodeMembershipChange(entry *raftpb.Entry) (raftpb.ConfChangeI, *rpb.Membership, error) {
	var change interface {
		proto.Message
		raftpb.ConfChangeI
	} = &raftpb.ConfChange{}
	if entry.GetType() == raftpb.EntryConfChangeV2 {
		change = &raftpb.ConfChangeV2{}
	}
	if err := proto.Unmarshal(entry.GetData(), change); err != nil {
		return nil, nil, err
	}
	membership := &rpb.Membership{}
	err := membership.UnmarshalVT(change.AsV2().GetContext())
	membership.Index, membership.Term = entry.GetIndex(), entry.GetTerm()
	return change, membership, err
}

func buildConfState(membership *rpb.Membership) *raftpb.ConfState {
	state := &raftpb.ConfState{}
	for _, member := range membership.Members {
		switch {
		case member.IsLearner:
			state.Learners = append(state.Learners, member.ReplicaId)
		case member.ReplicaId == membership.OutgoingReplicaId:
			state.LearnersNext = append(state.LearnersNext, member.ReplicaId)
		default:
			state.Voters = append(state.Voters, member.ReplicaId)
		}
		if isJoint(membership) && !member.IsLearner && member.ReplicaId != membership.IncomingReplicaId {
			state.VotersOutgoing = append(state.VotersOutgoing, member.ReplicaId)
		}
	}
	return state
}

// DecodeMembership returns the membership after entry, which is a configuration change.
func DecodeMembership(entry *raftpb.Entry) (*rpb.Membership, error) {
	_, membership, err := decodeMembershipChange(entry)
	return membership, err
}

// membershipProposer encodes the steps that a reconfigurer chooses.
type membershipProposer struct {
	*replicaState
	proposeConfChange func(change raftpb.ConfChangeI, logAttributes ...any)
}

// proposeChange changes one member. ConfChangeAddLearnerNode demotes a voter. The only valid change of a joint
// configuration is the demotion of its outgoing voter, which ends it.
func (p membershipProposer) proposeChange(changeType raftpb.ConfChangeType, member *rpb.Member) {
	result := encode(&rpb.Membership{Members: changeMember(p.membership.Members, changeType, member)})
	var change raftpb.ConfChangeI = &raftpb.ConfChange{
		Type: &changeType, NodeId: new(member.ReplicaId), Context: result,
	}
	if isJoint(p.membership) {
		change = &raftpb.ConfChangeV2{Context: result}
	}
	p.proposeConfChange(change, "type", changeType.String(), "address", member.Address)
}

// proposeReplacement enters the joint configuration in which the learner incoming replaces the voter outgoing.
func (p membershipProposer) proposeReplacement(incoming, outgoing *rpb.Member) {
	p.proposeConfChange(&raftpb.ConfChangeV2{
		Transition: raftpb.ConfChangeTransitionJointExplicit.Enum(),
		Changes: []*raftpb.ConfChangeSingle{
			{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: new(incoming.ReplicaId)},
			{Type: raftpb.ConfChangeAddLearnerNode.Enum(), NodeId: new(outgoing.ReplicaId)},
		},
		Context: encode(&rpb.Membership{
			Members:           changeMember(p.membership.Members, raftpb.ConfChangeAddNode, incoming),
			IncomingReplicaId: incoming.ReplicaId, OutgoingReplicaId: outgoing.ReplicaId,
		}),
	}, "type", raftpb.ConfChangeAddNode.String(), "address", incoming.Address, "replaced_address", outgoing.Address)
}
