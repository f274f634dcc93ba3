package controller

import (
	"context"
	"time"

	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/controller/tenants"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/replication"
	"github.com/qcommit/qcommit/internal/storage/bucket"
)

// tenantsAgent implements tenants.Agent.
type tenantsAgent struct{ agent *Agent }

func newTenantService(a *Agent) *tenants.Service {
	options := &a.options
	return tenants.NewService(tenants.Options{
		Runtime: options.Runtime, FS: options.FS, Store: options.Guard, Endpoint: a.endpoint, Formats: options.Formats,
		Logger: options.Logger, Registerer: options.Registerer, Agent: tenantsAgent{a}, NodeID: a.nodeID,
		Current: options.Host.Tenants(), MinimumSignal: options.TenantMinimumSignal, Settings: options.Settings,
	})
}

// Tenants returns the part that replicates the tokens and policies.
func (a *Agent) Tenants() *tenants.Service { return a.tenants }

func (t tenantsAgent) GetClusterID() uint64         { return t.agent.options.Host.ClusterID() }
func (t tenantsAgent) GetControllerAddress() string { return t.agent.view.Load().controllerAddress }

// GetMap prefers the map of a leading replica, which has every node that was committed before the tenant head.
func (t tenantsAgent) GetMap() *clustermap.Map {
	if state := t.agent.machineState.Load(); state != nil && state.leaderTerm != 0 {
		return state.clusterMap
	}
	return t.agent.getMap()
}

func (t tenantsAgent) CallLeader(ctx context.Context, request *message, timeout time.Duration) (*message, error) {
	return t.agent.callLeader(ctx, request, timeout)
}

// GetLeadership anticipates leader.followTermGaps.
func (t tenantsAgent) GetLeadership() tenants.Leadership {
	state := t.agent.machineState.Load()
	if state == nil || state.leaderTerm == 0 {
		return tenants.Leadership{}
	}
	epoch := max(state.clusterMap.Epoch, state.leaderTerm-state.leaderTerm%replication.TermGap)
	return tenants.Leadership{Term: state.leaderTerm, MapEpoch: epoch, Head: state.tenantHead}
}

func (t tenantsAgent) ProposeHead(leadership tenants.Leadership, head *controllerpb.TenantHead) {
	m := t.agent.machineState.Load().machine
	t.agent.leaderEnvironment.postToLoop(func() {
		if m.leaderTerm == leadership.Term && m.tenantHead == leadership.Head &&
			m.proposedHeadIndex <= m.group.AppliedIndex() {
			m.proposedHeadIndex, _ = m.group.Propose(clustermap.EncodeRecord(&controllerpb.MapUpdate{TenantHead: head}))
		}
	})
}

func (t tenantsAgent) ConfirmLeadership(callback func(tenants.Leadership)) {
	state := t.agent.machineState.Load()
	if state == nil || state.leaderTerm == 0 {
		callback(tenants.Leadership{})
		return
	}
	t.agent.leaderEnvironment.postToLoop(func() {
		state.machine.group.ReadBarrier(func(isConfirmed bool) {
			if isConfirmed {
				callback(t.GetLeadership())
			} else {
				callback(tenants.Leadership{})
			}
		})
	})
}

// SyncLog pauses the other event loops only to list their replicas.
func (t tenantsAgent) SyncLog(ctx context.Context, listsReplicas bool) ([]*controllerpb.ReplicaEvidence, error) {
	host := t.agent.options.Host
	result := sched.NewFuture[[]*controllerpb.ReplicaEvidence](t.agent.options.Runtime)
	if loop := host.Loops()[0]; listsReplicas {
		host.Post(func() {
			replicas := t.listReplicas()
			loop.AfterSync(func() { result.Set(replicas, nil) })
		})
	} else {
		loop.Post(func() { loop.AfterSync(func() { result.Set(nil, nil) }) })
	}
	return result.Wait(ctx, sched.NoTimeout)
}

// listReplicas runs while all event loops are paused.
func (t tenantsAgent) listReplicas() (replicas []*controllerpb.ReplicaEvidence) {
	for _, report := range t.agent.options.Partitions.GetReports() {
		group := t.agent.options.Host.GetGroup(report.FirstHash)
		if group == nil {
			continue
		}
		if view, isValid := replication.GetLeaderView(group); isValid {
			replica := &controllerpb.ReplicaEvidence{
				FirstHash: report.FirstHash, LastHash: report.LastHash, MembershipIndex: view.MembershipIndex,
				VoterCount: uint32(view.VoterCount), Term: view.Term, LeaderNodeId: view.LeaderNodeID,
			}
			if view.Leader != nil {
				replica.LeaderMinimumVersion = view.Leader.MinimumTenantVersion
			}
			replicas = append(replicas, replica)
		}
	}
	return replicas
}

func (c recoveredCluster) ReadTenantVersion(ctx context.Context) (uint64, error) {
	objects, err := bucket.ListTenantObjects(ctx, c.agent.options.Guard)
	return objects.GetVersion(), err
}

func (c recoveredCluster) StoreTenants(ctx context.Context) error {
	return c.agent.tenants.StoreNewestTable(ctx, c.agent.options.Guard)
}
