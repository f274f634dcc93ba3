package bootstrap

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/qcommit/qcommit/internal/api/clusterformat"
	"github.com/qcommit/qcommit/internal/api/clustersettings"
	"github.com/qcommit/qcommit/internal/controller/channel"
	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/controller/ownership"
	"github.com/qcommit/qcommit/internal/controller/placement"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	maxInitialNodeCount         = 1000
	maxInitialPartitionsPerNode = 16
	// publishConcurrency bounds the manifests published at a time.
	publishConcurrency = 32
)

// InitializerOptions configure an Initializer.
type InitializerOptions struct {
	LocalNode
	Ownership *ownership.Monitor
	// Store bypasses the guard, because it belongs to no cluster of this node yet.
	Store objstore.Store
	// ReadSettings returns the newest settings in Store and their key. The settings are nil if there are none.
	ReadSettings func(context.Context) (settings *pb.ClusterSettings, key string, err error)
}

// Initializer serves qcommit init, one call at a time.
type Initializer struct {
	options        InitializerOptions
	isInitializing atomic.Bool
}

// NewInitializer returns an idle initializer.
func NewInitializer(options InitializerOptions) *Initializer { return &Initializer{options: options} }

// initialNode is a node that answered init's probe.
type initialNode struct {
	*clustermap.Node
	clusterID              uint64
	flagValues             *pb.ClusterSettings
	supportedFormatVersion uint32
}

// initialization is one call of Initialize.
type initialization struct {
	InitializerOptions
	request *pb.InitializeRequest
	timeout time.Duration
	// nodes is sorted by address.
	nodes []initialNode
}

// Initialize forms a cluster from running nodes. Its errors are gRPC statuses.
//
// It takes the store over and writes a bootstrap plan. Each node reads the plan and creates its own
// replicas, so a repetition with the same nodes only has to publish the manifests and send the
// join requests again. Any other repetition starts a new generation.
func (n *Initializer) Initialize(ctx context.Context, request *pb.InitializeRequest) (*pb.InitializeResponse, error) {
	if err := validateInitializeRequest(request); err != nil {
		return nil, grpcstatus.Error(codes.InvalidArgument, err.Error())
	}
	if n.isInitializing.Swap(true) {
		return nil, grpcstatus.Errorf(codes.Aborted, "another init is running on node %s", n.options.Address)
	}
	defer n.isInitializing.Store(false)
	call := &initialization{
		InitializerOptions: n.options, request: request, timeout: cmp.Or(time.Duration(request.WaitMs)*time.Millisecond,
			timeouts.DefaultInitWait),
	}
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
		return fmt.Errorf("init has %d node addresses, expected %d to %d",
			nodeCount, placement.ReplicaCount, maxInitialNodeCount)
	case int(request.PartitionCount) > maxInitialPartitionsPerNode*nodeCount:
		return fmt.Errorf("partition count is %d, expected at most %d for %d nodes",
			request.PartitionCount, maxInitialPartitionsPerNode*nodeCount, nodeCount)
	case request.DiscardUnpublished && !request.Restore:
		return errors.New("--discard-unpublished requires --restore")
	case request.LastComplete && !request.Restore:
		return errors.New("--last-complete requires --restore")
	case request.AllowMissingData && !request.Restore:
		return errors.New("--allow-missing-data requires --restore")
	case request.Restore && request.PartitionCount != 0:
		return fmt.Errorf("partition count is %d, but a restore keeps the partitions of the bucket",
			request.PartitionCount)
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
		return nil, grpcstatus.Errorf(codes.AlreadyExists,
			"cluster %016x is already initialized, and nothing was changed", i.nodes[0].clusterID)
	}
	records, err := ownership.ReadRecords(ctx, i.Store, 0)
	if err != nil {
		return nil, err
	}
	marker := records.GetOwner()
	plan, err := i.findInterruptedPlan(ctx, records)
	if err == nil && plan == nil {
		if err := i.checkNodesAreUninitialized(); err != nil {
			return nil, err
		}
		plan, marker, err = i.Ownership.TakeOverStore(ctx, ownership.TakeoverOptions{
			Request: i.request, Nodes: i.listNodes(), Timeout: i.timeout, CompleteMap: i.completeMap,
		}, records)
	}
	// These steps have completed once if any node has joined.
	if err == nil && i.checkNodesAreUninitialized() == nil {
		err = i.publishManifests(ctx, plan, marker)
	}
	if err == nil {
		err = i.sendJoinRequests(ctx, marker.ClusterID)
	}
	if err != nil {
		return nil, err
	}
	for _, warning := range plan.Warnings {
		i.Logger.Warn("the cluster was initialized with a warning", "warning", warning)
	}
	warnings := plan.Warnings
	if len(plan.OutdatedSessionIDs) > 0 {
		warnings = append(warnings, fmt.Sprintf("the outdated sessions include %q", plan.OutdatedSessionIDs))
	}
	return &pb.InitializeResponse{
		ClusterId: clustermap.FormatID(marker.ClusterID), Generation: marker.Generation,
		NodeCount: uint32(len(i.nodes)), PartitionCount: uint32(len(plan.Manifests)), Warnings: warnings,
	}, nil
}

func (i *initialization) probeNodes(ctx context.Context) error {
	addresses := i.request.Addresses
	i.nodes = make([]initialNode, len(addresses))
	err := sched.RunConcurrently(i.Runtime, channel.MaxCallConcurrency, len(addresses), func(index int) error {
		response, err := i.Endpoint.CallNode(ctx, addresses[index], channel.NewProbe(0, ""), i.timeout)
		i.nodes[index] = initialNode{Node: response.GetReport().GetNode(), clusterID: response.GetClusterId()}
		i.nodes[index].flagValues = response.GetReport().GetSettingFlags().GetValues()
		i.nodes[index].supportedFormatVersion = response.GetReport().GetSupportedFormatVersion()
		return err
	})
	if err != nil {
		return err
	}
	for index, node := range i.nodes {
		other := slices.IndexFunc(i.nodes[:index], func(other initialNode) bool {
			return other.Id == node.Id || other.Address == node.Address
		})
		if other >= 0 {
			return grpcstatus.Errorf(codes.InvalidArgument,
				"%s and %s are the same node, advertise the same address or have copies of one data directory",
				addresses[other], addresses[index])
		}
	}
	if !slices.ContainsFunc(i.nodes, func(node initialNode) bool { return node.Id == i.ID }) {
		return grpcstatus.Errorf(codes.InvalidArgument, "the called node %s is not among the node addresses", i.Address)
	}
	slices.SortFunc(i.nodes, func(a, b initialNode) int { return cmp.Compare(a.Address, b.Address) })
	return nil
}

// findInterruptedPlan returns the plan of the store's owner if it has exactly these nodes, or nil.
func (i *initialization) findInterruptedPlan(ctx context.Context, records bucket.Ownership) (*ownership.Plan, error) {
	marker := records.GetOwner()
	if marker.ClusterID == 0 || records.HasCompetingClaim(marker) && i.checkNodesAreUninitialized() == nil {
		return nil, nil
	}
	plan, err := ownership.LoadOptionalPlan(ctx, i.Store, marker.ClusterID)
	if errors.Is(err, format.ErrCorrupt) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	isDifferent := func(node initialNode) bool {
		return plan.ClusterMap.GetNode(node.Id) == nil || node.clusterID != 0 && node.clusterID != marker.ClusterID
	}
	if len(plan.ClusterMap.Nodes) != len(i.nodes) || slices.ContainsFunc(i.nodes, isDifferent) {
		return nil, nil
	}
	return plan, nil
}

func (i *initialization) checkNodesAreUninitialized() error {
	for _, node := range i.nodes {
		if node.clusterID != 0 {
			return grpcstatus.Errorf(codes.AlreadyExists,
				"node %s is already initialized in cluster %016x, and nothing "+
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
func (i *initialization) publishManifests(
	ctx context.Context, plan *ownership.Plan, marker bucket.ClusterMarker,
) error {
	if records, err := bucket.ReadOwnership(ctx, i.Store); err != nil {
		return err
	} else if records.HasCompetingClaim(marker) {
		return ownership.ErrCompetingInit
	}
	return sched.RunConcurrently(i.Runtime, publishConcurrency, len(plan.Manifests), func(index int) error {
		manifest, err := format.DecodeManifest(plan.Manifests[index])
		if err != nil {
			return err
		}
		if err := bucket.PublishManifest(ctx, i.Store, manifest); err != nil {
			return err
		}
		return bucket.WriteManifestCopy(ctx, i.Store, manifest)
	})
}

// sendJoinRequests returns when every node has durably joined.
func (i *initialization) sendJoinRequests(ctx context.Context, clusterID uint64) error {
	runtime := i.Runtime
	return sched.RunConcurrently(runtime, channel.MaxCallConcurrency, len(i.nodes), func(index int) error {
		node := i.nodes[index]
		for deadline := runtime.Elapsed() + i.timeout; runtime.Elapsed() < deadline; {
			i.Endpoint.Send(node.Address, channel.NewJoinRequest(node.Id, clusterID))
			if err := sched.Sleep(ctx, runtime, timeouts.JoinPollInterval); err != nil {
				return err
			}
			if response, err := i.Endpoint.CallNode(ctx, node.Address, channel.NewProbe(node.Id, ""),
				i.timeout); err != nil || response.ClusterId == clusterID {
				return err
			}
		}
		return fmt.Errorf("node %s did not join within %s; its log has the cause", node.Address, i.timeout)
	})
}

// completeMap gives a new cluster its settings, and the newest format version that all of its nodes support.
func (i *initialization) completeMap(
	ctx context.Context, initialMap *clustermap.Map, manifests []*format.Manifest,
) error {
	oldest := slices.MinFunc(i.nodes, func(a, b initialNode) int {
		return cmp.Compare(a.supportedFormatVersion, b.supportedFormatVersion)
	})
	hasExtensions := slices.ContainsFunc(manifests, func(manifest *format.Manifest) bool {
		return format.GetRunsVersion(manifest.Runs...) >= format.ExtensionsVersion
	})
	if hasExtensions && oldest.supportedFormatVersion < uint32(clusterformat.SessionExtensions) {
		return channel.NewRefusal("node %s supports format version %d, but the bucket's data needs %d; upgrade it",
			oldest.Address, oldest.supportedFormatVersion, clusterformat.SessionExtensions)
	}
	initialMap.GetGroup(clustermap.ControllerID).ActiveFormatVersion = oldest.supportedFormatVersion
	return i.addSettings(ctx, initialMap)
}

// addSettings completes a new cluster's map with the settings of the restored cluster, or else with the
// nodes' flags.
func (i *initialization) addSettings(ctx context.Context, initialMap *clustermap.Map) error {
	settings, key, err := i.ReadSettings(ctx)
	if err != nil {
		return err
	}
	if settings != nil && !i.request.Restore {
		return grpcstatus.Errorf(codes.FailedPrecondition,
			"the store holds %s of another cluster; use another bucket or prefix", key)
	}
	if settings == nil {
		var reported []clustersettings.Values
		for _, node := range i.nodes {
			if node.flagValues != nil {
				reported = append(reported, clustersettings.FromProto(node.flagValues))
			}
		}
		settings = clustersettings.ChooseInitial(reported, len(i.nodes))
	}
	initialMap.GetGroup(clustermap.ControllerID).Settings = settings
	return nil
}
