package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
)

const (
	// joinInterval is the period at which a node without a cluster ID asks its seeds.
	joinInterval = time.Second
	// maxSeedProbeCount bounds the seeds asked in one round.
	maxSeedProbeCount = 3
)

// runMembership joins a cluster if necessary, and then fences the clusters that it has replaced.
func (a *Agent) runMembership(ctx context.Context) error {
	if a.clusterID.Load() == 0 {
		if err := a.waitUntilJoined(ctx); err != nil {
			return err
		}
	}
	a.notifyReplacedClusters(ctx)
	return nil
}

func (a *Agent) waitUntilJoined(ctx context.Context) error {
	a.options.Logger.Info("waiting for qcommit init or an initialized seed", "seeds", a.options.Seeds)
	for ctx.Err() == nil {
		clusterID, seed := a.invitedClusterID.Swap(0), ""
		if clusterID == 0 {
			clusterID, seed = a.querySeeds(ctx)
		}
		if clusterID != 0 {
			switch err := a.joinCluster(ctx, clusterID); {
			case err == nil:
				return nil
			case errors.Is(err, ErrWrongStore) && seed != "":
				return fmt.Errorf("cannot join through seed %s: %w", seed, err)
			case ctx.Err() == nil:
				// An invitation may come from an unrelated cluster that once had a node at this address.
				a.options.Logger.Error("cannot join the cluster", "cluster", clustermap.FormatID(clusterID), "error", err)
				_ = sched.Sleep(ctx, a.options.Runtime, joinInterval) // The loop condition checks ctx.
			}
		}
		a.joinSignal.Wait(ctx, joinInterval)
	}
	return nil
}

// querySeeds returns the cluster ID of the first initialized seed to answer, or 0.
func (a *Agent) querySeeds(ctx context.Context) (clusterID uint64, seed string) {
	seeds := slices.DeleteFunc(slices.Clone(a.options.Seeds), func(seed string) bool { return seed == a.options.Address })
	offset := int(a.options.Runtime.Uint64() >> 33)
	for index := 0; index < min(len(seeds), maxSeedProbeCount) && a.invitedClusterID.Load() == 0; index++ {
		seed = seeds[(offset+index)%len(seeds)]
		if response, err := a.endpoint.call(ctx, seed, newProbe(0, ""), resendInterval); err == nil && response.ClusterId != 0 {
			return response.ClusterId, seed
		}
	}
	return 0, ""
}

// newProbe returns a probe for the node with nodeID, or for any node if that is 0.
func newProbe(nodeID uint64, storeKey string) *message {
	return &message{ToNodeId: nodeID, Content: &controllerpb.ControlMessage_Probe{Probe: &controllerpb.ProbeRequest{StoreKey: storeKey}}}
}

// bootstrapPlan is a decoded and validated controllerpb.BootstrapPlan.
type bootstrapPlan struct {
	clusterMap   *clustermap.Map
	manifests    [][]byte
	predecessors []*clusterRecord
	originID     uint64
	warnings     []string
}

func (p *bootstrapPlan) encode() []byte {
	return clustermap.EncodeRecord(&controllerpb.BootstrapPlan{
		Map: p.clusterMap.GetUpdate(0, 0), Manifests: p.manifests, Predecessors: p.predecessors,
		Warnings: p.warnings, OriginId: p.originID,
	})
}

func decodePlan(data []byte) (*bootstrapPlan, error) {
	stored := &controllerpb.BootstrapPlan{}
	if err := clustermap.DecodeRecord(data, stored); err != nil {
		return nil, err
	}
	clusterMap, err := (&clustermap.Map{}).ApplyUpdate(stored.Map)
	if err != nil {
		return nil, err
	}
	if count := len(clusterMap.GetPartitions()); count == 0 || count != len(stored.Manifests) {
		return nil, fmt.Errorf("plan has %d partitions and %d manifests", count, len(stored.Manifests))
	}
	return &bootstrapPlan{
		clusterMap: clusterMap, manifests: stored.Manifests, predecessors: stored.Predecessors,
		warnings: stored.Warnings, originID: stored.OriginId,
	}, nil
}

func loadPlan(ctx context.Context, store objstore.Store, clusterID uint64) (*bootstrapPlan, error) {
	key := bucket.GetPlanKey(clusterID)
	data, err := store.Get(ctx, key, 0, objstore.WholeObject)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", key, err)
	}
	plan, err := decodePlan(data)
	if err != nil {
		return nil, fmt.Errorf("%w: %s: %w", format.ErrCorrupt, key, err)
	}
	return plan, nil
}

// loadOptionalPlan returns an empty plan if the store has none.
func loadOptionalPlan(ctx context.Context, store objstore.Store, clusterID uint64) (*bootstrapPlan, error) {
	plan, err := loadPlan(ctx, store, clusterID)
	if errors.Is(err, objstore.ErrNotFound) {
		return &bootstrapPlan{clusterMap: &clustermap.Map{}}, nil
	}
	return plan, err
}

// joinCluster binds the node to a cluster. If the cluster's bootstrap plan names this node's ID, it
// creates the planned replicas in the same step, whether init or a seed led it here.
func (a *Agent) joinCluster(ctx context.Context, clusterID uint64) error {
	if slices.Contains(a.oldLogs.Load().AbandonedClusterIDs, clusterID) {
		return errAbandonedCluster
	}
	a.isJoining.Store(true)
	defer a.isJoining.Store(false)
	guard := a.options.Guard
	owner, err := guard.confirmOwner(ctx, clusterID)
	if err != nil {
		return err
	}
	plan, err := loadOptionalPlan(ctx, a.options.Store, clusterID)
	if err != nil {
		return err
	}
	guard.owner.Store(&owner)
	guard.updateState(func(state *controllerpb.FenceState) {
		state.Predecessors, state.OriginId = plan.predecessors, plan.originID
	})
	host, result := a.options.Host, sched.NewFuture[struct{}](a.options.Runtime)
	host.Post(func() {
		host.SetClusterID(clusterID)
		if err := a.createPlannedGroups(plan); err != nil {
			host.Fail(err)
		}
		host.AfterSync(func() { result.Set(struct{}{}, nil) })
	})
	if _, err := result.Wait(ctx, sched.NoTimeout); err != nil {
		return err
	}
	a.plannedMap.Store(plan.clusterMap)
	a.clusterID.Store(clusterID)
	a.signal.Notify()
	a.options.Logger.Info("joined the cluster", "cluster", clustermap.FormatID(clusterID), "node", clustermap.FormatID(a.nodeID))
	return nil
}

// GetOriginID returns the ID of the cluster that created the data, which every restore keeps. It is 0 before
// the node has joined. Any task may call it.
func (a *Agent) GetOriginID() uint64 {
	clusterID := a.clusterID.Load()
	return cmp.Or(a.options.Guard.getState().OriginId, clusterID)
}

// createPlannedGroups runs on the event loop.
func (a *Agent) createPlannedGroups(plan *bootstrapPlan) error {
	for index, group := range plan.clusterMap.Groups {
		if !slices.Contains(group.TargetNodeIds, a.nodeID) {
			continue
		}
		var state []byte
		if group.FirstHash == GroupID {
			state = plan.clusterMap.Encode()
		} else {
			state = plan.manifests[index]
		}
		if err := a.options.Host.CreateGroup(group.FirstHash, group.Membership.GetMembers(), state); err != nil {
			return err
		}
	}
	return nil
}
