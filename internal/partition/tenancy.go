package partition

import (
	"context"

	"github.com/qcommit/qcommit/internal/api/policy"
	"github.com/qcommit/qcommit/internal/gen/tenancypb"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/tenancy/quota"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// GetQuotaState returns what the partitions share with the node's quota.Service.
func (m *Manager) GetQuotaState() (*policy.Index, *quota.Meter) {
	return m.node.Policies, m.node.Quotas
}

// ScanUsage implements backend.Backend.
func (s *Shards) ScanUsage(
	ctx context.Context, firstHash uint64, request *tenancypb.UsageScanRequest,
) (*tenancypb.TenancyResponse, error) {
	return s.findShard(firstHash).reader.ScanUsage(ctx, firstHash, request)
}

// AwaitWrites implements backend.Backend.
func (s *Shards) AwaitWrites(ctx context.Context, hash uint64) (lastHash uint64, err error) {
	own := s.findShard(hash)
	result := sched.NewFuture[uint64](own.node.Runtime)
	own.host.Post(func() {
		p := own.findPartition(hash)
		if p == nil {
			result.Set(0, own.newNotLeaderError(hash))
			return
		}
		p.state.Group.Barrier(func(isConfirmed bool) {
			switch {
			case !isConfirmed || p.writer == nil: // The barrier of a blocked leader does not wait for its proposals.
				result.Set(0, p.newBarrierError(hash))
			case !p.state.ContainsHash(hash):
				result.Set(0, own.newNotLeaderError(hash))
			case !p.IsReady():
				result.Set(0, p.newUnreadyError())
			default:
				result.Set(p.state.Manifest.LastHash, nil)
			}
		})
	})
	if lastHash, err = result.Wait(ctx, sched.NoTimeout); ctx.Err() != nil {
		return 0, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the partition has not applied its writes in time")
	}
	return lastHash, err
}
