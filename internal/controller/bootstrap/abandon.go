package bootstrap

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/qcommit/qcommit/internal/controller/channel"
	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/controller/placement"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/replication"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	// A node that is still publishing manifests after PublicationWaitTimeout answers SUSPEND_WRITES with
	// PublicationPendingCode.
	PublicationWaitTimeout = timeouts.LossProbe / 2
	PublicationPendingCode = codes.Aborted
)

// abandonment ends a cluster so that a restore can continue from its bucket on the same nodes.
//
// Until the first node quarantines its log, an interruption leaves the old cluster, whose writes resume
// by themselves. By then the bucket has every commit that any leader could flush, and a repetition
// finishes the work. No log with unflushed commits is deleted.
type abandonment struct {
	*Recoverer
	request *pb.RecoverRequest
	// members lists the answering nodes that still belong to the cluster.
	members []*clustermap.Node
	// claim is the bucket's record of the nodes.
	claim *controllerpb.ClusterRecord
	// settings is the highest revision that a member has reported.
	settings *pb.ClusterSettings
	response *pb.RecoverResponse
}

func (c *Recoverer) abandonCluster(ctx context.Context, request *pb.RecoverRequest) (*pb.RecoverResponse, error) {
	b := &abandonment{Recoverer: c, request: request, response: &pb.RecoverResponse{}}
	err := runRecoverySteps(ctx, b.findNodes, b.checkLostNodes, b.republishManifests, b.checkBucket, b.flushPartitions,
		b.storeSettings, b.abandonLogs)
	if err != nil {
		return nil, err
	}
	return b.response, nil
}

// listAddresses includes the addresses in the bucket, because a map from an old disk lacks later nodes.
func (b *abandonment) listAddresses() []string {
	addresses := append([]string{b.Address}, b.claim.Addresses...)
	for _, node := range b.Cluster.GetMap().Nodes {
		if clustermap.OccupiesAddress(node) {
			addresses = append(addresses, node.Address)
		}
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

func (b *abandonment) findNodes(ctx context.Context) (err error) {
	if b.claim, err = b.Guard.ReadOwnerClaim(ctx, b.Cluster.GetClusterID()); err != nil {
		return err
	}
	addresses := b.listAddresses()
	for _, name := range b.request.LostNodes {
		if !slices.Contains(addresses, name) && b.Cluster.GetMap().FindNode(name) == nil {
			return channel.NewRefusal("no node of the cluster has the address or ID %q, and nothing was changed; "+
				"its addresses are %s", name, strings.Join(addresses, ", "))
		}
	}
	for index, response := range b.probeAddresses(ctx, addresses, timeouts.LossProbe) {
		address := addresses[index]
		isLost := slices.ContainsFunc(b.request.LostNodes, func(name string) bool {
			return name == address || b.Cluster.GetMap().FindNode(name).GetAddress() == address
		})
		if response == nil && !isLost {
			return channel.NewRefusal("node %s does not answer, and nothing was changed; start it, or name it as lost",
				address)
		}
		if response != nil {
			b.response.Addresses = append(b.response.Addresses, address)
		} else {
			b.response.LostAddresses = append(b.response.LostAddresses, address)
		}
		if response.GetClusterId() != 0 {
			b.members = append(b.members, response.GetReport().GetNode())
			if settings := response.GetReport().GetSettings(); settings.GetRevision() > b.settings.GetRevision() {
				b.settings = settings
			}
		}
	}
	if count := len(b.response.Addresses); count < placement.ReplicaCount {
		return channel.NewRefusal(
			"%d nodes answer, expected at least %d, and nothing was changed; start empty nodes at the "+
				"addresses of the lost ones", count, placement.ReplicaCount)
	}
	return nil
}

// checkLostNodes precedes every change, because the restore refuses a cluster that answers through the store.
func (b *abandonment) checkLostNodes(ctx context.Context) error {
	if !b.request.Force {
		return nil
	}
	isOther := func(node *clustermap.Node) bool {
		return !clustermap.OccupiesAddress(node) || !slices.Contains(b.response.LostAddresses, node.Address)
	}
	request := b.Ownership.NewLossRequest(slices.DeleteFunc(listKnownNodes(b.Cluster.GetMap(), b.claim), isOther))
	defer request.Delete(ctx)
	return request.WaitForAnswer(ctx, len(b.claim.Addresses))
}

// storeSettings precedes the end of the logs, which have the only copy of a revision that an older bucket lacks.
func (b *abandonment) storeSettings(ctx context.Context) error {
	if !b.request.Force || b.settings == nil {
		return nil
	}
	return b.Cluster.StoreSettings(ctx, b.settings)
}

// probeAddresses returns the response from each address, or nil.
func (c *Recoverer) probeAddresses(ctx context.Context, addresses []string, timeout time.Duration) []*channel.Message {
	responses := make([]*channel.Message, len(addresses))
	_ = sched.RunConcurrently(c.Runtime, 0, len(addresses), func(index int) error {
		// Silence is a result.
		responses[index], _ = c.Endpoint.Call(ctx, addresses[index], channel.NewProbe(0, ""), timeout)
		return nil
	})
	return responses
}

// checkBucket makes the check by which the restore could refuse the bucket.
func (b *abandonment) checkBucket(ctx context.Context) error {
	return b.Guard.CheckRestore(ctx, b.request.AllowMissingData)
}

// flushPartitions returns when writes are suspended and every partition that can flush has no backlog.
func (b *abandonment) flushPartitions(ctx context.Context) error {
	if !b.request.Force {
		b.findBacklog(b.Cluster.QueryAllNodes(ctx, timeouts.LossProbe))
		return nil
	}
	runtime := b.Runtime
	deadline := runtime.Elapsed() + timeouts.FinalFlush
	// Writes that were proposed before the suspension appear in the second round.
	for emptyRoundCount := 0; emptyRoundCount < 2; {
		reports, err := b.suspendWrites(ctx, deadline)
		if err != nil {
			return err
		}
		clusterMap, observed := b.Cluster.ObserveReports(reports)
		switch group := b.findBacklog(clusterMap, observed); {
		case group == nil:
			emptyRoundCount++
		case runtime.Elapsed() > deadline && observed.GetLeaderReport(group) != nil:
			return fmt.Errorf("partition %016x did not flush within %s, and nothing was changed",
				group.FirstHash, timeouts.FinalFlush)
		case runtime.Elapsed() > deadline:
			return nil
		default:
			emptyRoundCount = 0
		}
		if err := sched.Sleep(ctx, runtime, timeouts.AbandonmentStepInterval); err != nil {
			return err
		}
	}
	return nil
}

// findBacklog lists the partitions that cannot flush in the response. It returns a partition that is
// flushing, or else one that may yet elect a leader, or nil.
func (b *abandonment) findBacklog(clusterMap *clustermap.Map, observed clustermap.Observations) *clustermap.Group {
	var flushing, electing *clustermap.Group
	b.response.Groups = nil
	for _, group := range clusterMap.GetPartitions() {
		leader := observed.GetLeaderReport(group)
		cause, mayElect := cmp.Or(leader.GetDivergence(), leader.GetBucketGap()), false
		if leader == nil {
			cause, mayElect = inspectElection(group, observed)
		}
		if cause != "" {
			name := clustermap.FormatGroupID(group.FirstHash)
			b.response.Groups = append(b.response.Groups, &pb.RecoveredGroup{Name: name, Cause: cause})
		}
		if mayElect {
			electing = group
		} else if cause == "" && leader.GetUsage().GetBufferedBytes() > 0 {
			flushing = group
		}
	}
	return cmp.Or(flushing, electing)
}

// inspectElection takes a group without a leader. It cannot elect one with a replica that needs the log of an absent
// node, because every node has answered or is lost.
func inspectElection(group *clustermap.Group, observed clustermap.Observations) (cause string, mayElect bool) {
	cause = "it has no leader"
	mayElect = replication.HasQuorum(group.Membership, func(member *rpb.Member) bool {
		replica := findReplicaReport(observed.GetNodeReport(member.NodeId), group)
		for _, other := range group.Membership.GetMembers() {
			if clustermap.AwaitsNode(replica, other.NodeId) && observed.GetNodeReport(other.NodeId) == nil {
				cause = "it has no leader, and " + replica.WaitReason
				return false
			}
		}
		return replica != nil
	})
	return cause, mayElect
}

// suspendWrites repeats the step until deadline while a node is publishing manifests. Each repetition renews the
// suspension of all members.
func (b *abandonment) suspendWrites(
	ctx context.Context, deadline time.Duration,
) (map[uint64]*controllerpb.NodeReport, error) {
	for {
		reports, err := b.runStep(ctx, b.members, controllerpb.AbandonmentStep_SUSPEND_WRITES)
		if grpcstatus.Code(err) != PublicationPendingCode || b.Runtime.Elapsed() > deadline {
			return reports, err
		}
	}
}

// runStep returns the reports with which nodes answer step.
func (b *abandonment) runStep(
	ctx context.Context, nodes []*clustermap.Node, step controllerpb.AbandonmentStep,
) (map[uint64]*controllerpb.NodeReport, error) {
	responses := make([]*channel.Message, len(nodes))
	content := &controllerpb.ControlMessage_AbandonmentStep{AbandonmentStep: step}
	err := sched.RunConcurrently(b.Runtime, 0, len(nodes), func(index int) (err error) {
		request := &channel.Message{ToNodeId: nodes[index].Id, Content: content}
		responses[index], err = b.Endpoint.Call(ctx, nodes[index].Address, request, timeouts.LossProbe)
		if err != nil {
			return fmt.Errorf("step %s on node %s: %w", step, nodes[index].Address, err)
		}
		return nil
	})
	reports := map[uint64]*controllerpb.NodeReport{}
	for index, response := range responses {
		reports[nodes[index].Id] = response.GetReport()
	}
	return reports, err
}

// abandonLogs ends with the called node, so that a repetition can use its map.
func (b *abandonment) abandonLogs(ctx context.Context) error {
	if !b.request.Force {
		return nil
	}
	runtime, self := b.Runtime, &clustermap.Node{Id: b.ID, Address: b.Address}
	remaining := slices.DeleteFunc(b.members, func(node *clustermap.Node) bool { return node.Id == self.Id })
	for deadline := runtime.Elapsed() + timeouts.DefaultInitWait; len(remaining) > 0; {
		if runtime.Elapsed() > deadline {
			return fmt.Errorf("node %s did not leave the cluster within %s",
				remaining[0].Address, timeouts.DefaultInitWait)
		}
		// A node that is already restarting does not answer, so the probe decides.
		_, _ = b.runStep(ctx, remaining, controllerpb.AbandonmentStep_ABANDON_LOG)
		if err := sched.Sleep(ctx, runtime, timeouts.AbandonmentDelay+timeouts.AbandonmentStepInterval); err != nil {
			return err
		}
		var addresses []string
		for _, node := range remaining {
			addresses = append(addresses, node.Address)
		}
		for index, response := range slices.Backward(b.probeAddresses(ctx, addresses, timeouts.LossProbe)) {
			if response != nil && response.ClusterId == 0 {
				remaining = slices.Delete(remaining, index, index+1)
			}
		}
	}
	_, err := b.runStep(ctx, []*clustermap.Node{self}, controllerpb.AbandonmentStep_ABANDON_LOG)
	return err
}

// AbandonedError stops a node for recover --from-bucket.
type AbandonedError struct{ HasUnflushedWrites bool }

func (*AbandonedError) Error() string { return "recover --from-bucket has ended the cluster" }
