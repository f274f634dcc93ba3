package partition

import (
	"fmt"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func (s *Shard) newNotLeaderError(hash uint64) *pb.Error {
	err := &pb.Error{
		Code: pb.ErrorCode_ERROR_CODE_NOT_LEADER, Message: "this node does not lead the session's partition",
	}
	p := s.findPartition(hash)
	if p == nil {
		if s.host.ClusterID() == 0 {
			err.Message = "this node does not belong to a cluster yet; run qcommit init, or start it with --join"
		}
		err.Route = s.node.FindRoute(hash)
		return err
	}
	err.Route = &pb.Route{FirstHash: p.state.Group.ID(), LastHash: p.state.Manifest.LastHash}
	for _, member := range p.state.Group.GetSuccession() {
		err.Route.Addresses = append(err.Route.Addresses, s.host.Connections().GetAddress(member))
	}
	if leader := p.state.Group.GetExpectedLeader(); leader != nil {
		err.Route.LeaderAddress = s.host.Connections().GetAddress(leader)
	} else {
		err.Message = fmt.Sprintf("partition %016x has no leader", p.state.Group.ID())
	}
	return err
}

func (p *partition) newUnreadyError() *pb.Error {
	if divergence, _ := p.flushes.DescribeMismatch(); divergence != "" {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"partition %016x has stopped, because its disks are older than the bucket: %s; see qcommit status",
			p.state.Group.ID(), divergence)
	}
	if p.flushes.AwaitsStore() {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"partition %016x waits for the object store, because all its replicas have restarted", p.state.Group.ID())
	}
	return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
		"the leader of partition %016x is not ready to serve", p.state.Group.ID())
}

func (p *partition) newStalledError() *pb.Error {
	if p.state.Group.IsBlocked() {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"partition %016x cannot commit, because its quorum needs a node whose disk is full; free space there, or "+
				"start the missing node; qcommit status names both", p.state.Group.ID())
	}
	return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
		"partition %016x cannot commit, because a quorum does not sync its log", p.state.Group.ID())
}

// newBarrierError explains a barrier that was not confirmed.
func (p *partition) newBarrierError(hash uint64) *pb.Error {
	if !p.state.Group.IsLeading() && !p.state.Group.IsBlocked() {
		return p.shard.newNotLeaderError(hash)
	}
	return p.newStalledError()
}
