package replication

import (
	"slices"

	"go.etcd.io/raft/v3"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/node/buffer"
	"github.com/qcommit/qcommit/internal/node/peers"
)

// HandleFrame passes the content of frame to the groups. The frame must have echoed the nonce of p.
func (s *GroupSet) HandleFrame(p *peers.Peer, frame *rpb.Frame) {
	for _, message := range frame.ExclusionMessages {
		if group := s.groups[message.GroupId]; group != nil {
			group.excluder.handleMessage(p, message)
		}
	}
	for _, report := range frame.Reports {
		s.handleReport(p, report.CloneVT())
	}
	for _, message := range frame.Messages {
		if s.host.Err() == nil {
			s.handleRaftMessage(p, message)
		}
	}
	for _, query := range frame.Queries {
		s.sendReport(p, query.GroupId, query.Round)
		if group := s.groups[query.GroupId]; group != nil {
			group.excluder.noteContact(p, query.HasPassedCheck)
			// A voter that excludes an empty replica sends it no Raft message.
			if len(group.knownMembership.Members) == 0 {
				group.rejoinCheck.contact = p
			}
		}
	}
}

// handleRaftMessage finds the recipient of message. It creates a missing learner, but never a
// missing voter, which would have forgotten its log and its votes.
func (s *GroupSet) handleRaftMessage(p *peers.Peer, message *rpb.RaftMessage) {
	group := s.groups[message.GroupId]
	if group != nil && group.replicaID != message.To && message.LearnerMembershipIndex != 0 {
		group.query(p) // The membership in the report decides whether this replica has left the group.
	}
	if group == nil && message.LearnerMembershipIndex != 0 && s.claimGroup(message.GroupId) {
		group = s.createEmptyReplica(message.GroupId, message.To, message.Term, message.LearnerMembershipIndex, false)
	}
	if group == nil || group.replicaID != message.To {
		s.sendReport(p, message.GroupId, 0)
		return
	}
	group.step(p, message)
}

// HandleLevelChange withholds entries as soon as a peer is full, instead of at the next tick.
func (s *GroupSet) HandleLevelChange(previous, level buffer.Level) {
	hasPassed := func(fill float64) bool { return level.ExceedsFill(fill) && !previous.ExceedsFill(fill) }
	if !hasPassed(buffer.FullFill) && !hasPassed(buffer.MaxFollowerFill) {
		return
	}
	for _, group := range s.sortedGroups {
		if group.state == raft.StateLeader {
			group.followers.updateWithheldFollowers()
		}
	}
}

// HandleDisconnect follows the close of the connection to p.
func (s *GroupSet) HandleDisconnect(p *peers.Peer) {
	for _, group := range s.sortedGroups {
		group.election.handleDisconnect(p.NodeID)
	}
}

// ForgetSilentLeader starts an election in each group that p leads.
func (s *GroupSet) ForgetSilentLeader(p *peers.Peer) {
	for _, group := range s.sortedGroups {
		if group.Leader().GetNodeId() == p.NodeID && group.node.BasicStatus().Lead == group.leaderID {
			group.logger.Info("the leader is silent", "leader", p.Address,
				"duration", s.host.Now()-p.Keepalives.LastReceive)
			group.election.forgetLeader()
		}
	}
}

// ForgetPeer drops all references to p, which has expired.
func (s *GroupSet) ForgetPeer(p *peers.Peer) {
	for _, group := range s.sortedGroups {
		group.election.contacts = slices.DeleteFunc(group.election.contacts, func(entry contact) bool {
			return entry.peer == p
		})
		if group.rejoinCheck.contact == p {
			group.rejoinCheck.contact = nil
		}
	}
}

// VisitMemberPeers calls visit for each other member of each group, and queries those whose peer is not checked yet.
// isFollower is true if the local replica leads that group.
func (s *GroupSet) VisitMemberPeers(visit func(p *peers.Peer, isFollower bool)) {
	for _, group := range s.sortedGroups {
		for _, member := range group.membership.Members {
			if member.NodeId == s.host.NodeID() {
				continue
			}
			p := s.host.GetMemberPeer(member)
			visit(p, group.IsElected())
			if !p.Contact.IsChecked.Load() {
				group.query(p)
			}
		}
	}
}
