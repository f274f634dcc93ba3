// Package controller forms the cluster and keeps it repaired and balanced.
//
// The controller is a Raft group that replicates the cluster map. Every node runs an Agent, which
// reports the node's replicas to the controller leader, receives map updates in return, and passes
// the targets to the local groups. The groups move and split by themselves, and the map follows
// their reports. Nothing here is on the path of a commit or a read, and all decisions are made in
// the agent's task, outside the event loop.
//
// The packages channel, ownership and bootstrap have the control messages, the ownership of the store,
// and init, join and recovery. createParts connects them to the agent.
package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/qcommit/qcommit/internal/api/clusterformat"
	"github.com/qcommit/qcommit/internal/api/clustersettings"
	"github.com/qcommit/qcommit/internal/controller/bootstrap"
	"github.com/qcommit/qcommit/internal/controller/channel"
	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/controller/ownership"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/network/transport"
	"github.com/qcommit/qcommit/internal/node/buffer"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/partition"
	"github.com/qcommit/qcommit/internal/platform/disk"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
	"github.com/qcommit/qcommit/internal/replication"
	"github.com/qcommit/qcommit/internal/shard"
	"github.com/qcommit/qcommit/internal/storage/commitcache"
	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	// GroupID is the ID of the controller's Raft group.
	GroupID = clustermap.ControllerID
)

// Partitions is the node's partition manager. Its methods run in a callback of shard.Set.Post.
type Partitions interface {
	GetReports() []partition.Report
	RequestSplit(firstHash uint64, depth uint32)
	GetBufferUsage() buffer.Usage
	GetDiskStatus() *pb.DiskStatus
	SuspendWrites(duration time.Duration)
	SetFlushesSuspended(isSuspended bool)
	// GetLastManifestKey and SetClusterManifestKey may be called by any task.
	GetLastManifestKey() string
	SetClusterManifestKey(key string)
	IsManifestStored(firstHash uint64) bool
	HasUnflushedWrites() bool
	ListPendingManifests() []*format.Manifest
	// PublishPendingManifests runs in any task.
	PublishPendingManifests(ctx context.Context, manifests []*format.Manifest) error
	ForcePartition(firstHash uint64, forced replication.ForcedLog)
	ExtendPartition(firstHash uint64, forced replication.ForcedLog)
	// CompareLogWithBucket runs in any task.
	CompareLogWithBucket(ctx context.Context, firstHash uint64) error
}

// AgentOptions configure an Agent.
type AgentOptions struct {
	Runtime    sched.Runtime
	FS         disk.FS
	Log        *logstore.Store
	Store      objstore.Store
	Network    transport.Network
	Host       *shard.Set
	Partitions Partitions
	// ReadIndexPages reads a local index file for another replica.
	ReadIndexPages func(file *formatpb.IndexFile, offset int64) ([]byte, error)
	// ReadCachedCommits reads the disk cache for another replica.
	ReadCachedCommits commitcache.ReadFunc
	// MeasureCPU, unless it is nil, returns the used fraction of the available CPU time since its last call.
	MeasureCPU func() float64
	// GetCacheErasedUntil is the earlier GetErasedUntil of commitcache.Cache and tree.IndexStore.
	GetCacheErasedUntil func() time.Duration

	// Address is where other nodes and clients reach this node.
	Address, HTTPAddress, Zone string
	// Seeds are addresses of nodes through which this one joins. They may include Address.
	Seeds []string
	// Version and StoreHealth are reported in the status. Both are optional.
	Version     string
	StoreHealth *objstore.Health
	// DescribeProcess is optional, and returns a part of each report.
	DescribeProcess func() *controllerpb.ProcessReport
	// DeadNodeTimeout is the silence after which a node's replicas move.
	DeadNodeTimeout time.Duration
	// Formats follows the format versions of the cluster map.
	Formats *clusterformat.Gate
	// FlushInterval decides when the status reports a delay as a problem.
	FlushInterval time.Duration

	// Settings apply on this node. The agent's task changes them through ApplySettings.
	Settings      *clustersettings.Current
	ApplySettings func(*pb.ClusterSettings)
	SettingFlags  *controllerpb.SettingFlags
	// Guard is Store, but fails unless the bucket belongs to the node's cluster.
	Guard *ownership.Guard
	// RefusesConnection reports whether the host of address is up and has no listener on its port.
	RefusesConnection func(ctx context.Context, address string) bool

	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Agent is a node's part of the controller. Its exported methods are safe for concurrent use.
type Agent struct {
	*bootstrap.Initializer
	*viewStore
	options    AgentOptions
	nodeID     uint64
	metrics    *metrics
	endpoint   *channel.Endpoint
	ownership  *ownership.Monitor
	joiner     *bootstrap.Joiner
	recoverer  *bootstrap.Recoverer
	upgrader   *Upgrader
	peerReader *PeerReader
	voters     *LocalVoters
	status     *statusCollector
	// signal wakes the agent's task.
	signal sched.Signal

	// clusterID is 0 until the node's membership of a cluster is durable.
	clusterID       atomic.Uint64
	hasRunAsMember  atomic.Bool
	storeProbeCount atomic.Int32
	machineState    atomic.Pointer[machineState]
	// plannedMap passes the initial map from the joining task to the agent's task.
	plannedMap atomic.Pointer[clustermap.Map]

	erasure           localErasure
	leaderEnvironment *leaderEnvironment
	settingsUploader  settingsUploader
	confirmation      atomic.Pointer[settingsConfirmation]

	// The fields below belong to the agent's task.
	reporter reporter
	local    localReplicas
	bucket   bucketFollower
	recovery recoveryExecutor
	leader   *leader
	lastStep time.Duration
}

// NewAgent returns an agent that serves the map on disk until Run receives a newer one.
func NewAgent(options AgentOptions) (*Agent, error) {
	if options.DeadNodeTimeout < 0 {
		return nil, fmt.Errorf("dead node timeout %s must not be negative", options.DeadNodeTimeout)
	}
	options.DeadNodeTimeout = cmp.Or(options.DeadNodeTimeout, timeouts.DeadNode)
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	a := &Agent{
		options: options, nodeID: options.Host.NodeID(), metrics: newMetrics(options.Registerer),
		signal: options.Runtime.NewSignal(),
	}
	a.createLocalParts()
	a.createParts()
	a.createChannelUsers()
	a.erasure.loadPendingErasure(a.options.Log.GetMetadata(pendingErasureKey))
	a.bucket.loadBucketState()
	a.clusterID.Store(options.Host.ClusterID())
	// Fence notices must arrive before Run.
	options.Network.SetHandler(transport.Control, a.endpoint)
	return a, nil
}

// Run serves the control channel until ctx is canceled. It returns an error if the store belongs
// to another cluster.
func (a *Agent) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tasks := sched.NewGroup(a.options.Runtime, 0)
	for _, task := range []func(context.Context) error{
		a.runMembership, a.runMapWriter, a.settingsUploader.runUploads, a.ownership.RunStorePoller,
		a.ownership.VerifySharedStore,
	} {
		tasks.Go(func() error {
			err := task(ctx)
			if err != nil {
				cancel()
			}
			return err
		})
	}
	a.options.Host.Post(func() { a.options.Host.SetActivitySignal(a.signal) })
	for ctx.Err() == nil {
		planned := a.plannedMap.Swap(nil)
		if planned != nil {
			a.adoptMap(planned)
		}
		isMachineChanged := a.followMachine()
		a.handleInbox(ctx, tasks)
		if isMachineChanged || a.getMap() != a.local.appliedMap || a.getTimeUntilStep() == 0 {
			a.takeStep(ctx)
		}
		a.bucket.confirmLocationByProbes(ctx, tasks, a.local.groups)
		a.signal.Wait(ctx, a.getTimeUntilStep())
	}
	if err := tasks.Wait(); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

// followMachine takes the map and the leadership of the local controller replica, and reports
// whether the leadership changed.
func (a *Agent) followMachine() bool {
	state := a.machineState.Load()
	if state == nil {
		return false
	}
	a.adoptMap(state.clusterMap)
	if a.leader != nil && a.leader.term == state.leaderTerm {
		a.leader.setMap(state.clusterMap)
		return false
	}
	if a.leader == nil && state.leaderTerm == 0 {
		return false
	}
	a.leader = nil
	a.metrics.setLeader(nil)
	if state.leaderTerm != 0 {
		a.leader = newLeader(a.leaderEnvironment, state)
		a.leader.announceLeadership()
	}
	return true
}

// getTimeUntilStep skips the polls between reports while the groups are idle.
func (a *Agent) getTimeUntilStep() time.Duration {
	nextStep := a.lastStep + timeouts.AgentPollInterval
	if a.leader == nil && a.options.Host.IsIdle() {
		nextStep = max(nextStep, a.reporter.nextReport)
	}
	return max(0, nextStep-a.options.Runtime.Elapsed())
}

func (a *Agent) takeStep(ctx context.Context) {
	a.lastStep = a.options.Runtime.Elapsed()
	a.followSettings()
	a.upgrader.followMap()
	if a.exchangeWithGroups(ctx) != nil || a.clusterID.Load() == 0 {
		return
	}
	a.reporter.sendReportIfDue(a.local.utilization.value)
	if a.leader != nil {
		a.leader.takeStep()
	}
}

func (a *Agent) handleInbox(ctx context.Context, tasks *sched.Group) {
	messages, disconnectedAddresses := a.endpoint.TakeInbox()
	for _, address := range disconnectedAddresses {
		a.handleDisconnect(address)
	}
	for _, message := range messages {
		switch content := message.Content.(type) {
		case *controllerpb.ControlMessage_Report:
			a.handleReport(content.Report)
		case *controllerpb.ControlMessage_ReportReply:
			a.reporter.handleReportReply(message.FromAddress, content.ReportReply)
			a.bucket.followBucketState(content.ReportReply)
			a.erasure.handleReportReply(content.ReportReply)
		case *controllerpb.ControlMessage_JoinRequest:
			a.reporter.joinRequesterAddress = message.FromAddress
			a.joiner.HandleJoinRequest(content.JoinRequest.GetClusterId(), message.FromAddress)
		case *controllerpb.ControlMessage_Probe:
			a.handleProbe(ctx, tasks, message)
		case *controllerpb.ControlMessage_ReadIndexPages, *controllerpb.ControlMessage_ReadCachedCommits:
			a.peerReader.handlePeerRead(ctx, tasks, message)
		case *controllerpb.ControlMessage_CompareLog:
			a.handleCompareLog(ctx, tasks, message)
		case *controllerpb.ControlMessage_AbandonmentStep:
			a.recovery.handleAbandonmentStep(ctx, tasks, message)
		case *controllerpb.ControlMessage_ForceGroups:
			a.recovery.handleForceGroups(message)
		default:
			a.handleLeaderRequest(message)
		}
	}
}

// runOnLoop returns the result of callback, which runs while all event loops are paused.
func runOnLoop[T any](ctx context.Context, host *shard.Set, callback func() T) (T, error) {
	return shard.RunOnLoop(ctx, host, sched.NoTimeout, func() (T, error) { return callback(), nil })
}

// getReportInterval keeps the controller leader's work at 500 reports per second with 1,000 nodes.
func (a *Agent) getReportInterval() time.Duration {
	interval := timeouts.ReportInterval
	if len(a.getMap().Nodes) > 200 {
		interval = timeouts.LargeClusterReportInterval
	}
	return max(timeouts.AgentPollInterval, min(interval, a.options.DeadNodeTimeout/4))
}

// getUnreachableTimeout returns the age at which a report no longer counts.
func (a *Agent) getUnreachableTimeout() time.Duration {
	return 3*a.getReportInterval() + timeouts.AgentPollInterval
}
