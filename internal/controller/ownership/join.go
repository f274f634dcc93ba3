package ownership

import (
	"context"
	"errors"

	"github.com/qcommit/qcommit/internal/controller/channel"
	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// JoinCluster confirms that clusterID owns the store, records what its plan says about earlier clusters,
// and returns that plan. The plan is empty if the store has none.
//
// While the store is unavailable, a permit from the member at memberAddress replaces the plan. The node is
// then in the state of a member that has restarted during the outage: no call passes its Guard until the
// store has confirmed the cluster. The caller must call Guard.RequestVerification once it has the cluster ID.
func (m *Monitor) JoinCluster(ctx context.Context, clusterID uint64, memberAddress string) (*Plan, error) {
	plan, err := m.readPlanOrUsePermit(ctx, clusterID, m.requestJoinPermit(ctx, clusterID, memberAddress))
	if err != nil {
		return nil, err
	}
	m.guard.updateState(func(state *controllerpb.FenceState) {
		state.Predecessors, state.OriginId = plan.oldClusters, plan.originID
	})
	return plan, nil
}

func (m *Monitor) readPlanOrUsePermit(
	ctx context.Context, clusterID uint64, permit *controllerpb.JoinPermit,
) (plan *Plan, err error) {
	if permit == nil {
		return m.guard.readOwnerPlan(ctx, clusterID)
	}
	err = sched.RunWithTimeout(ctx, m.runtime, timeouts.UnverifiedStart, func(ctx context.Context) (err error) {
		plan, err = m.guard.readOwnerPlan(ctx, clusterID)
		return err
	})
	if err == nil || errors.Is(err, ErrWrongStore) || ctx.Err() != nil {
		return plan, err
	}
	m.logger.Warn("joining before the store has confirmed that it belongs to this cluster", "error", err)
	return &Plan{ClusterMap: &clustermap.Map{}, oldClusters: permit.Predecessors, originID: permit.OriginId}, nil
}

func (g *Guard) readOwnerPlan(ctx context.Context, clusterID uint64) (*Plan, error) {
	owner, err := g.confirmOwner(ctx, clusterID)
	if err != nil {
		return nil, err
	}
	plan, err := LoadOptionalPlan(ctx, g.options.Store, clusterID)
	if err != nil {
		return nil, err
	}
	g.owner.Store(&owner)
	return plan, nil
}

// requestJoinPermit returns nil unless the member issues a permit and has this node's store location. A node
// with a mistyped --store therefore gets no replica, and an unrelated cluster cannot make it a member.
func (m *Monitor) requestJoinPermit(
	ctx context.Context, clusterID uint64, memberAddress string,
) *controllerpb.JoinPermit {
	request := channel.NewProbe(0, "")
	request.GetProbe().JoiningNodeId = m.options.NodeID
	response, err := m.endpoint.Call(ctx, memberAddress, request, timeouts.ControlResendInterval)
	if err != nil || response.ClusterId != clusterID || response.StoreLocation != m.guard.options.StoreLocation {
		return nil
	}
	return response.JoinPermit
}

// IssueJoinPermit returns nil if the node with nodeID must read the store to join. That applies to a node in
// the map, for which the plan may have replicas, and to a cluster without a controller, which a restore may
// have replaced.
func (m *Monitor) IssueJoinPermit(nodeID uint64) *controllerpb.JoinPermit {
	clusterMap := m.options.GetMap()
	isActiveMember := m.options.HasControllerContact() && clusterMap.GetNode(m.options.NodeID) != nil
	if nodeID == 0 || !isActiveMember || clusterMap.GetNode(nodeID) != nil {
		return nil
	}
	state := m.guard.getState()
	return &controllerpb.JoinPermit{Predecessors: state.Predecessors, OriginId: state.OriginId}
}

// RequestVerification makes Run read the owner of the store, unless the store is confirmed already.
func (g *Guard) RequestVerification() {
	if !g.IsStoreConfirmed() {
		g.signal.Notify()
	}
}

// IsStoreConfirmed reports whether this process has read in the store that its cluster is the owner.
func (g *Guard) IsStoreConfirmed() bool { return g.owner.Load() != nil }
