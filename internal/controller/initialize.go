package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/controller/placement"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	maxInitialNodeCount         = 1000
	maxInitialPartitionsPerNode = 16
	defaultInitWait             = 30 * time.Second
	// initConcurrency bounds the nodes contacted, and the manifests published, at a time.
	initConcurrency = 128
	// joinPollInterval is the period at which init asks a node whether it has joined.
	joinPollInterval = 50 * time.Millisecond
)

// initialNode is a node that answered init's probe.
type initialNode struct {
	*clustermap.Node
	clusterID              uint64
	flagValues             *pb.ClusterSettings
	maxBucketFormatVersion uint32
}

// initialization is one call of Initialize.
type initialization struct {
	agent   *Agent
	request *pb.InitializeRequest
	timeout time.Duration
	// nodes is sorted by address.
	nodes []initialNode
}

// Initialize forms a cluster from running nodes. Its errors are gRPC statuses.
//
// It takes the store over and writes a bootstrap plan. Each node reads the plan and creates its own
// replicas, so a repetition with the same nodes only has to publish the manifests and invite the
// nodes again. Any other repetition starts a new generation.
func (a *Agent) Initialize(ctx context.Context, request *pb.InitializeRequest) (*pb.InitializeResponse, error) {
	if err := validateInitializeRequest(request); err != nil {
		return nil, grpcstatus.Error(codes.InvalidArgument, err.Error())
	}
	if a.isInitializing.Swap(true) {
		return nil, grpcstatus.Errorf(codes.Aborted, "another init is running on node %s", a.options.Address)
	}
	defer a.isInitializing.Store(false)
	call := &initialization{agent: a, request: request, timeout: cmp.Or(time.Duration(request.WaitMs)*time.Millisecond, defaultInitWait)}
	response, err := call.run(ctx)
	if _, isStatus := grpcstatus.FromError(err); !isStatus {
		return nil, grpcstatus.Errorf(codes.Unavailable, "%v; init can be repeated", err)
	}
	return response, err
}

func validateInitializeRequest(request *pb.InitializeRequest) error {
	nodeCount := len(request.Addresses)
	switch {
	case nodeCount < placement.ReplicaCount || nodeCount > maxInitialNodeCount:
		return fmt.Errorf("init has %d node addresses, expected %d to %d", nodeCount, placement.ReplicaCount, maxInitialNodeCount)
	case int(request.PartitionCount) > maxInitialPartitionsPerNode*nodeCount:
		return fmt.Errorf("partition count is %d, expected at most %d for %d nodes", request.PartitionCount, maxInitialPartitionsPerNode*nodeCount, nodeCount)
	case request.AllowMissingData && !request.Restore:
		return errors.New("--allow-missing-data requires --restore")
	case request.Restore && request.PartitionCount != 0:
		return fmt.Errorf("partition count is %d, but a restore keeps the partitions of the bucket", request.PartitionCount)
	}
	for _, address := range request.Addresses {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return fmt.Errorf("node address %q is not host:port: %w", address, err)
		}
	}
	return nil
}

func (i *initialization) run(ctx context.Context) (*pb.InitializeResponse, error) {
	if err := i.probeNodes(ctx); err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(i.nodes, func(node initialNode) bool { return node.clusterID == 0 }) {
		return nil, grpcstatus.Errorf(codes.AlreadyExists, "cluster %016x is already initialized, and nothing was changed", i.nodes[0].clusterID)
	}
	ownership, err := readOwnership(ctx, i.agent.options.Store, 0)
	if err != nil {
		return nil, err
	}
	marker := ownership.GetOwner()
	plan, err := i.findInterruptedPlan(ctx, ownership)
	if err == nil && plan == nil {
		if err := i.checkNodesAreUninitialized(); err != nil {
			return nil, err
		}
		plan, marker, err = i.takeOverStore(ctx, ownership)
	}
	// These steps have completed once if any node has joined.
	if err == nil && i.checkNodesAreUninitialized() == nil {
		err = i.publishManifests(ctx, plan, marker)
	}
	if err == nil {
		err = i.inviteNodes(ctx, marker.ClusterID)
	}
	if err != nil {
		return nil, err
	}
	for _, warning := range plan.warnings {
		i.agent.options.Logger.Warn("the cluster was initialized with a warning", "warning", warning)
	}
	return &pb.InitializeResponse{
		ClusterId: clustermap.FormatID(marker.ClusterID), Generation: marker.Generation,
		NodeCount: uint32(len(i.nodes)), PartitionCount: uint32(len(plan.manifests)), Warnings: plan.warnings,
	}, nil
}

// runConcurrently calls task for each index below count, and starts no more after an error.
func runConcurrently(runtime sched.Runtime, limit, count int, task func(index int) error) error {
	tasks := sched.NewGroup(runtime, limit)
	for index := 0; index < count && tasks.Err() == nil; index++ {
		tasks.Go(func() error { return task(index) })
	}
	return tasks.Wait()
}

// callNode sends a request to a node, and names the node in an error.
func (i *initialization) callNode(ctx context.Context, address string, request *message) (*message, error) {
	response, err := i.agent.endpoint.call(ctx, address, request, i.timeout)
	switch {
	case errors.Is(err, sched.ErrTimeout):
		return nil, fmt.Errorf("node %s did not answer node %s within %s", address, i.agent.options.Address, i.timeout)
	case err != nil:
		return nil, grpcstatus.Errorf(grpcstatus.Code(err), "node %s: %s", address, grpcstatus.Convert(err).Message())
	case response.GetReport().GetNode().GetId() == 0:
		return nil, fmt.Errorf("node %s answered without its ID", address)
	}
	return response, nil
}

func (i *initialization) probeNodes(ctx context.Context) error {
	addresses := i.request.Addresses
	i.nodes = make([]initialNode, len(addresses))
	err := runConcurrently(i.agent.options.Runtime, initConcurrency, len(addresses), func(index int) error {
		response, err := i.callNode(ctx, addresses[index], newProbe(0, ""))
		i.nodes[index] = initialNode{Node: response.GetReport().GetNode(), clusterID: response.GetClusterId()}
		i.nodes[index].flagValues = response.GetReport().GetSettingFlags().GetValues()
		i.nodes[index].maxBucketFormatVersion = response.GetReport().GetMaxBucketFormatVersion()
		return err
	})
	if err != nil {
		return err
	}
	for index, node := range i.nodes {
		other := slices.IndexFunc(i.nodes[:index], func(other initialNode) bool { return other.Id == node.Id || other.Address == node.Address })
		if other >= 0 {
			return grpcstatus.Errorf(codes.InvalidArgument, "%s and %s are the same node, advertise the same address or have copies of one data directory", addresses[other], addresses[index])
		}
	}
	if !slices.ContainsFunc(i.nodes, func(node initialNode) bool { return node.Id == i.agent.nodeID }) {
		return grpcstatus.Errorf(codes.InvalidArgument, "the called node %s is not among the node addresses", i.agent.options.Address)
	}
	slices.SortFunc(i.nodes, func(a, b initialNode) int { return cmp.Compare(a.Address, b.Address) })
	return nil
}

// findInterruptedPlan returns the plan of the store's owner if it has exactly these nodes, or nil.
func (i *initialization) findInterruptedPlan(ctx context.Context, ownership bucket.Ownership) (*bootstrapPlan, error) {
	marker := ownership.GetOwner()
	if marker.ClusterID == 0 || ownership.HasCompetingClaim(marker) && i.checkNodesAreUninitialized() == nil {
		return nil, nil
	}
	plan, err := loadOptionalPlan(ctx, i.agent.options.Store, marker.ClusterID)
	if errors.Is(err, format.ErrCorrupt) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	isDifferent := func(node initialNode) bool {
		return plan.clusterMap.GetNode(node.Id) == nil || node.clusterID != 0 && node.clusterID != marker.ClusterID
	}
	if len(plan.clusterMap.Nodes) != len(i.nodes) || slices.ContainsFunc(i.nodes, isDifferent) {
		return nil, nil
	}
	return plan, nil
}

func (i *initialization) checkNodesAreUninitialized() error {
	for _, node := range i.nodes {
		if node.clusterID != 0 {
			return grpcstatus.Errorf(codes.AlreadyExists, "node %s is already initialized in cluster %016x, and nothing "+
				"was changed; a new node joins with --join", node.Address, node.clusterID)
		}
	}
	return nil
}

func (i *initialization) listNodes() (nodes []*clustermap.Node) {
	for _, node := range i.nodes {
		nodes = append(nodes, node.Node)
	}
	return nodes
}

// publishManifests gives every range a manifest, unless another init has claimed the store. One that
// claims it later finds the plan, and therefore this cluster's nodes.
func (i *initialization) publishManifests(ctx context.Context, plan *bootstrapPlan, marker bucket.ClusterMarker) error {
	if ownership, err := bucket.ReadOwnership(ctx, i.agent.options.Store); err != nil {
		return err
	} else if ownership.HasCompetingClaim(marker) {
		return errCompetingInit
	}
	return runConcurrently(i.agent.options.Runtime, initConcurrency/4, len(plan.manifests), func(index int) error {
		manifest, err := format.DecodeManifest(plan.manifests[index])
		if err != nil {
			return err
		}
		return bucket.PublishManifest(ctx, i.agent.options.Store, manifest)
	})
}

// inviteNodes returns when every node has durably joined.
func (i *initialization) inviteNodes(ctx context.Context, clusterID uint64) error {
	runtime := i.agent.options.Runtime
	return runConcurrently(runtime, initConcurrency, len(i.nodes), func(index int) error {
		node := i.nodes[index]
		for deadline := runtime.Elapsed() + i.timeout; runtime.Elapsed() < deadline; {
			i.agent.endpoint.send(node.Address, newInvitation(clusterID))
			if err := sched.Sleep(ctx, runtime, joinPollInterval); err != nil {
				return err
			}
			if response, err := i.callNode(ctx, node.Address, newProbe(node.Id, "")); err != nil || response.ClusterId == clusterID {
				return err
			}
		}
		return fmt.Errorf("node %s did not join within %s; its log has the cause", node.Address, i.timeout)
	})
}
