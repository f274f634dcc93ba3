package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/qcommit/qcommit/internal/bucket"
	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/controller/placement"
	"github.com/qcommit/qcommit/internal/format"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/sched"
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
	clusterID  uint64
	flagValues *pb.ClusterSettings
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
// It writes a bootstrap plan and then the cluster marker, which is the commit point. Each node
// reads the plan and creates its own replicas, so a repetition with the same nodes only has to
// publish the manifests and invite the nodes again.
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
	marker, err := bucket.ReadClusterMarker(ctx, i.agent.options.Store)
	if err != nil && !errors.Is(err, objstore.ErrNotFound) {
		return nil, fmt.Errorf("read the cluster marker: %w", err)
	}
	plan, err := i.findInterruptedPlan(ctx, marker)
	if err == nil && plan == nil {
		plan, marker, err = i.commitPlan(ctx, marker)
	}
	if err == nil {
		err = i.publishManifests(ctx, plan)
	}
	if err == nil {
		err = i.inviteNodes(ctx, marker.ClusterID)
	}
	if err != nil {
		return nil, err
	}
	return &pb.InitializeResponse{
		ClusterId: clustermap.FormatID(marker.ClusterID), Generation: marker.Generation,
		NodeCount: uint32(len(i.nodes)), PartitionCount: uint32(len(plan.manifests)),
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

// findInterruptedPlan returns the plan of the marker's cluster if it has exactly these nodes, or nil.
func (i *initialization) findInterruptedPlan(ctx context.Context, marker bucket.ClusterMarker) (*bootstrapPlan, error) {
	if marker.ClusterID == 0 {
		return nil, nil
	}
	plan, err := i.agent.loadPlan(ctx, marker.ClusterID)
	if errors.Is(err, objstore.ErrNotFound) {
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

// commitPlan checks the nodes and the bucket, and writes a new plan and its marker.
func (i *initialization) commitPlan(ctx context.Context, previous bucket.ClusterMarker) (*bootstrapPlan, bucket.ClusterMarker, error) {
	store, marker := i.agent.options.Store, bucket.ClusterMarker{Generation: previous.Generation + 1}
	if err := i.checkPreconditions(ctx, previous); err != nil {
		return nil, marker, err
	}
	if err := i.checkSharedStore(ctx); err != nil {
		return nil, marker, err
	}
	manifests := clustermap.NewEmptyManifests(marker.Generation, cmp.Or(int(i.request.PartitionCount), len(i.nodes)))
	if i.request.Restore {
		var err error
		if manifests, err = bucket.PrepareRestore(ctx, store, marker.Generation); err != nil {
			return nil, marker, fmt.Errorf("prepare the restore: %w", err)
		}
	}
	var nodes []*clustermap.Node
	for _, node := range i.nodes {
		nodes = append(nodes, node.Node)
	}
	plan := &bootstrapPlan{clusterMap: clustermap.NewInitialMap(nodes, manifests)}
	if err := i.addSettings(ctx, plan.clusterMap); err != nil {
		return nil, marker, err
	}
	for _, manifest := range manifests {
		plan.manifests = append(plan.manifests, format.EncodeManifest(manifest))
	}
	data := plan.encode()
	if _, err := decodePlan(data); err != nil {
		return nil, marker, grpcstatus.Errorf(codes.FailedPrecondition, "the manifests in the bucket do not form a cluster: %v", err)
	}
	// A repetition computes the same ID, so a PUT of an interrupted attempt that arrives late changes nothing.
	marker.ClusterID = xxhash.Sum64(data) | 1
	if err := store.Put(ctx, getPlanKey(marker.ClusterID), data); err != nil {
		return nil, marker, fmt.Errorf("write the bootstrap plan: %w", err)
	}
	if err := bucket.WriteClusterMarker(ctx, store, marker); err != nil {
		return nil, marker, fmt.Errorf("write the cluster marker: %w", err)
	}
	return plan, marker, nil
}

func (i *initialization) checkPreconditions(ctx context.Context, marker bucket.ClusterMarker) error {
	for _, node := range i.nodes {
		if node.clusterID != 0 {
			return grpcstatus.Errorf(codes.AlreadyExists, "node %s is already initialized in cluster %016x, and nothing was changed; a new node joins with --join", node.Address, node.clusterID)
		}
	}
	switch {
	case marker.ClusterID != 0 && !i.request.Restore:
		return grpcstatus.Errorf(codes.FailedPrecondition, "the store already holds cluster %016x; use another bucket or prefix, or --restore if all disks of that cluster are lost", marker.ClusterID)
	case marker.ClusterID == 0 && i.request.Restore:
		return grpcstatus.Error(codes.FailedPrecondition, "the store has no cluster marker, so there is nothing to restore; check the nodes' --store")
	case i.request.Restore:
		return nil
	}
	objects, _, err := i.agent.options.Store.List(ctx, format.ManifestPrefix, "")
	if err != nil {
		return fmt.Errorf("list the store: %w", err)
	}
	if len(objects) > 0 {
		return grpcstatus.Errorf(codes.FailedPrecondition, "the store has no cluster marker but holds %s; use another bucket or prefix", objects[0].Key)
	}
	return nil
}

// checkSharedStore makes every node read an object written here. Equal URLs would prove nothing,
// and different URLs can name one bucket.
func (i *initialization) checkSharedStore(ctx context.Context) error {
	options := &i.agent.options
	key := "init/probe-" + clustermap.FormatID(options.Runtime.Uint64())
	if err := options.Store.Put(ctx, key, []byte(options.Address)); err != nil {
		return fmt.Errorf("write to the store: %w", err)
	}
	err := runConcurrently(options.Runtime, initConcurrency, len(i.nodes), func(index int) error {
		_, err := i.callNode(ctx, i.nodes[index].Address, newProbe(i.nodes[index].Id, key))
		return err
	})
	if deleteError := options.Store.Delete(ctx, []string{key}); err == nil && deleteError != nil {
		return fmt.Errorf("delete from the store: %w", deleteError)
	}
	return err
}

// publishManifests gives every range a manifest. It has completed once if any node has joined.
func (i *initialization) publishManifests(ctx context.Context, plan *bootstrapPlan) error {
	if slices.ContainsFunc(i.nodes, func(node initialNode) bool { return node.clusterID != 0 }) {
		return nil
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
