package bootstrap

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/qcommit/qcommit/internal/api/clusterformat"
	"github.com/qcommit/qcommit/internal/controller/channel"
	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/controller/ownership"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/shard"
)

// JoinerOptions configure a Joiner.
type JoinerOptions struct {
	LocalNode
	Host      *shard.Set
	Formats   *clusterformat.Gate
	Ownership *ownership.Monitor
	// Seeds are addresses of nodes through which this one joins. They may include its own.
	Seeds []string
	// OnJoined receives the initial map, which is empty if the store has no plan.
	OnJoined func(clusterID uint64, initialMap *clustermap.Map)
}

// Joiner binds a node without a cluster to one. Its methods are safe for concurrent use.
type Joiner struct {
	options JoinerOptions
	signal  sched.Signal
	// requestedTarget is from the last join request, or nil.
	requestedTarget atomic.Pointer[joinTarget]
	isJoining       atomic.Bool
	oldLogs         atomic.Pointer[OldLogs]
}

// joinTarget is a cluster, and the address of the node that has named it.
type joinTarget struct {
	clusterID uint64
	address   string
	isSeed    bool
}

// NewJoiner returns a joiner without old logs.
func NewJoiner(options JoinerOptions) *Joiner {
	j := &Joiner{options: options, signal: options.Runtime.NewSignal()}
	j.SetOldLogs(OldLogs{})
	return j
}

// HandleJoinRequest makes WaitUntilJoined try clusterID next.
func (j *Joiner) HandleJoinRequest(clusterID uint64, senderAddress string) {
	j.requestedTarget.Store(&joinTarget{clusterID: clusterID, address: senderAddress})
	j.signal.Notify()
}

// IsJoining is true from before the node reads a cluster's marker until it has joined or failed to.
func (j *Joiner) IsJoining() bool { return j.isJoining.Load() }

// WaitUntilJoined returns when the node has durably joined a cluster, or ctx is canceled.
func (j *Joiner) WaitUntilJoined(ctx context.Context) error {
	j.options.Logger.Info("waiting for qcommit init or an initialized seed", "seeds", j.options.Seeds)
	for ctx.Err() == nil {
		target := j.requestedTarget.Swap(nil)
		if target == nil {
			target = j.querySeeds(ctx)
		}
		if target != nil && target.clusterID != 0 {
			switch err := j.joinCluster(ctx, target.clusterID, target.address); {
			case err == nil:
				return nil
			case errors.Is(err, ownership.ErrWrongStore) && target.isSeed:
				return fmt.Errorf("cannot join through seed %s: %w", target.address, err)
			case ctx.Err() == nil:
				// A join request may come from an unrelated cluster that once had a node at this address.
				j.options.Logger.Error("cannot join the cluster",
					"cluster", clustermap.FormatID(target.clusterID), "error", err)
				_ = sched.Sleep(ctx, j.options.Runtime, timeouts.JoinInterval) // The loop condition checks ctx.
			}
		}
		j.signal.Wait(ctx, timeouts.JoinInterval)
	}
	return nil
}

// querySeeds returns the first initialized seed to answer, or nil.
func (j *Joiner) querySeeds(ctx context.Context) *joinTarget {
	seeds := slices.DeleteFunc(slices.Clone(j.options.Seeds), func(seed string) bool {
		return seed == j.options.Address
	})
	offset := int(j.options.Runtime.Uint64() >> 33)
	for index := 0; index < min(len(seeds), channel.MaxSeedProbeCount) && j.requestedTarget.Load() == nil; index++ {
		seed := seeds[(offset+index)%len(seeds)]
		response, err := j.options.Endpoint.Call(ctx, seed, channel.NewProbe(0, ""), timeouts.ControlResendInterval)
		if err == nil && response.ClusterId != 0 && j.options.Endpoint.AdmitSender(response) == nil {
			return &joinTarget{clusterID: response.ClusterId, address: seed, isSeed: true}
		}
	}
	return nil
}

// joinCluster binds the node to a cluster. If the cluster's bootstrap plan names this node's ID, it
// creates the planned replicas in the same step, whether init or a seed led it here.
func (j *Joiner) joinCluster(ctx context.Context, clusterID uint64, memberAddress string) error {
	if slices.Contains(j.oldLogs.Load().AbandonedClusterIDs, clusterID) {
		return errAbandonedCluster
	}
	j.isJoining.Store(true)
	defer j.isJoining.Store(false)
	plan, err := j.options.Ownership.JoinCluster(ctx, clusterID, memberAddress)
	if err != nil {
		return err
	}
	prepared, active := plan.ClusterMap.GetFormatVersions()
	if supported := j.options.Formats.GetSupportedVersion(); active > supported {
		return &clusterformat.Refusal{Address: j.options.Address, Announced: supported, Required: active}
	}
	host, result := j.options.Host, sched.NewFuture[struct{}](j.options.Runtime)
	host.Post(func() {
		host.Identity().RaiseFormatVersions(prepared, active, host.AfterSync)
		host.Identity().SetClusterID(clusterID)
		if err := j.createPlannedGroups(plan); err != nil {
			host.Fail(err)
		}
		host.AfterSync(func() { result.Set(struct{}{}, nil) })
	})
	if _, err := result.Wait(ctx, sched.NoTimeout); err != nil {
		return err
	}
	j.options.Guard.RequestVerification()
	j.options.OnJoined(clusterID, plan.ClusterMap)
	j.options.Logger.Info("joined the cluster",
		"cluster", clustermap.FormatID(clusterID), "node", clustermap.FormatID(j.options.ID))
	return nil
}

// createPlannedGroups runs on the event loop.
func (j *Joiner) createPlannedGroups(plan *ownership.Plan) error {
	var groupIDs []uint64
	for _, group := range plan.ClusterMap.Groups {
		if slices.Contains(group.TargetNodeIds, j.options.ID) {
			groupIDs = append(groupIDs, group.FirstHash)
		}
	}
	j.options.Host.Table().AssignShards(groupIDs)
	for index, group := range plan.ClusterMap.Groups {
		if !slices.Contains(groupIDs, group.FirstHash) {
			continue
		}
		var state []byte
		if group.FirstHash == clustermap.ControllerID {
			state = plan.ClusterMap.Encode()
		} else {
			state = plan.Manifests[index]
		}
		groups, members := j.options.Host.FindLoop(group.FirstHash).GroupSet(), group.Membership.GetMembers()
		if err := groups.CreateGroup(group.FirstHash, members, state); err != nil {
			return err
		}
	}
	return nil
}

var errAbandonedCluster = errors.New("this node has left that cluster; repeat qcommit recover --from-bucket")

// OldLogs describes the logs that earlier identities of the node have quarantined.
type OldLogs struct {
	// HasRetiredLog is true if the node has found its disk old or damaged.
	HasRetiredLog bool
	// AbandonedClusterIDs lists the clusters that the node has left for a restore.
	AbandonedClusterIDs []uint64
	// AbandonedNames lists the directories that may hold the only copy of commits of an earlier cluster.
	AbandonedNames []string
}

// SetOldLogs must be called before WaitUntilJoined, and after each change.
func (j *Joiner) SetOldLogs(logs OldLogs) { j.oldLogs.Store(&logs) }

// GetOldLogs returns the last value of SetOldLogs.
func (j *Joiner) GetOldLogs() OldLogs { return *j.oldLogs.Load() }

// GetInitializationAction tells the operator of a node without a cluster what to do.
func (j *Joiner) GetInitializationAction() string {
	if logs := j.oldLogs.Load(); logs.HasRetiredLog || len(logs.AbandonedClusterIDs) > 0 {
		return "The node has quarantined its log, because its disk was old or damaged, or for a recovery. " +
			"If no node has a current disk, run qcommit recover --from-bucket with all nodes in --endpoints."
	}
	return "Run qcommit init for a new cluster, or start the node with --join and the address of an initialized node."
}
