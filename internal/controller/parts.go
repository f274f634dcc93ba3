package controller

import (
	"context"
	"time"

	"github.com/qcommit/qcommit/internal/controller/bootstrap"
	"github.com/qcommit/qcommit/internal/controller/channel"
	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/controller/ownership"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

type message = channel.Message

// createLocalParts gives each part in this package the options that it uses.
func (a *Agent) createLocalParts() {
	options := &a.options
	a.viewStore = newViewStore(options, options.Host.ClusterID, a.metrics.mapVersion)
	a.local = localReplicas{
		nodeID: a.nodeID, runtime: options.Runtime, host: options.Host, partitions: options.Partitions,
		measureCPU: options.MeasureCPU,
	}
	a.reporter = reporter{
		runtime: options.Runtime, logger: options.Logger, address: options.Address, seeds: options.Seeds,
		views: a.viewStore, agent: a,
	}
	a.erasure = localErasure{
		runtime: options.Runtime, log: options.Log, intervals: a, getCacheErasedUntil: options.GetCacheErasedUntil,
		newLogBarrier: func() logBarrier { return options.Log.NewErasureBarrier() },
	}
	a.settingsUploader = settingsUploader{
		runtime: options.Runtime, store: options.Guard, logger: options.Logger, getMachineState: a.machineState.Load,
		signal: options.Runtime.NewSignal(),
	}
}

// createParts connects the agent to the control channel, and to the packages ownership and bootstrap.
func (a *Agent) createParts() {
	options := &a.options
	a.endpoint = channel.NewEndpoint(channel.Options{
		Runtime: options.Runtime, Network: options.Network, Logger: options.Logger,
		NodeID: a.nodeID, Address: options.Address, GetClusterID: a.clusterID.Load,
		Formats: options.Formats, InboxSignal: a.signal, OnFenceNotice: options.Guard.HandleNotice,
		OnForeignRequest: func(address string, clusterID uint64) { a.ownership.NotifyIfReplaced(address, clusterID) },
	})
	a.ownership = ownership.NewMonitor(options.Guard, a.endpoint, ownership.MonitorOptions{
		NodeID: a.nodeID, Address: options.Address, Seeds: options.Seeds, RefusesConnection: options.RefusesConnection,
		GetClusterID: a.clusterID.Load, GetMap: a.getMap, IsControllerLeader: a.isControllerLeader,
		HasControllerContact: func() bool { return a.view.Load().controllerAddress != "" },
	})
	node := bootstrap.LocalNode{
		ID: a.nodeID, Address: options.Address, Runtime: options.Runtime, Logger: options.Logger,
		Endpoint: a.endpoint, Guard: options.Guard,
	}
	a.joiner = bootstrap.NewJoiner(bootstrap.JoinerOptions{
		LocalNode: node, Host: options.Host, Ownership: a.ownership, Seeds: options.Seeds, OnJoined: a.handleJoin,
		Formats: options.Formats,
	})
	a.Initializer = bootstrap.NewInitializer(bootstrap.InitializerOptions{
		LocalNode: node, Ownership: a.ownership, Store: options.Store, ReadSettings: a.readInitialSettings,
	})
	a.recoverer = &bootstrap.Recoverer{LocalNode: node, Cluster: recoveredCluster{a}, Ownership: a.ownership}
}

// createChannelUsers creates the parts in this package that need the results of createParts.
func (a *Agent) createChannelUsers() {
	options := &a.options
	a.peerReader = &PeerReader{
		runtime: options.Runtime, address: options.Address, endpoint: a.endpoint, views: a.viewStore,
		readIndexPages: options.ReadIndexPages, readCachedCommits: options.ReadCachedCommits,
	}
	a.voters = &LocalVoters{nodeID: a.nodeID, host: options.Host, endpoint: a.endpoint, views: a.viewStore}
	a.bucket = bucketFollower{
		runtime: options.Runtime, log: options.Log, guard: options.Guard, host: options.Host,
		partitions: options.Partitions, endpoint: a.endpoint, views: a.viewStore,
	}
	a.recovery = recoveryExecutor{
		runtime: options.Runtime, host: options.Host, partitions: options.Partitions, endpoint: a.endpoint, agent: a,
	}
	a.status = &statusCollector{
		runtime: options.Runtime, address: options.Address, version: options.Version,
		flushInterval: options.FlushInterval, settings: options.Settings, formats: options.Formats,
		guard: options.Guard, joiner: a.joiner, endpoint: a.endpoint, views: a.viewStore,
		getClusterID: a.clusterID.Load, refusesConnection: options.RefusesConnection, agent: a,
	}
	a.upgrader = &Upgrader{formats: options.Formats, host: options.Host, endpoint: a.endpoint, agent: a}
	a.leaderEnvironment = &leaderEnvironment{
		formats: options.Formats, status: a.status,
		runtime: options.Runtime, logger: options.Logger, metrics: a.metrics, endpoint: a.endpoint,
		address: options.Address, deadNodeTimeout: options.DeadNodeTimeout,
		postToLoop:   options.Host.FindLoop(GroupID).Post,
		getClusterID: a.clusterID.Load, loadBucketSettings: a.settingsUploader.bucketSettings.Load, agent: a,
	}
}

// Upgrader returns the part that handles format versions.
func (a *Agent) Upgrader() *Upgrader { return a.upgrader }

// PeerReader returns the part that reads from other replicas.
func (a *Agent) PeerReader() *PeerReader { return a.peerReader }

// LocalVoters returns the part that checks the node's voters.
func (a *Agent) LocalVoters() *LocalVoters { return a.voters }

// runMembership joins a cluster if necessary, and then fences the clusters that it has replaced.
func (a *Agent) runMembership(ctx context.Context) error {
	if a.clusterID.Load() == 0 {
		if err := a.joiner.WaitUntilJoined(ctx); err != nil {
			return err
		}
	}
	a.ownership.NotifyReplacedClusters(ctx)
	return nil
}

func (a *Agent) handleJoin(clusterID uint64, initialMap *clustermap.Map) {
	a.plannedMap.Store(initialMap)
	a.clusterID.Store(clusterID)
	a.signal.Notify()
}

func (a *Agent) readInitialSettings(ctx context.Context) (*pb.ClusterSettings, string, error) {
	inBucket, err := a.settingsUploader.readBucketSettings(ctx, a.options.Store)
	if err != nil {
		return nil, "", err
	}
	return inBucket.settings, getSettingsKey(inBucket.settings.GetRevision()), nil
}

// CheckPreviousAddress is ownership.Monitor.CheckPreviousAddress. It precedes Run.
func (a *Agent) CheckPreviousAddress(ctx context.Context) error {
	return a.ownership.CheckPreviousAddress(ctx)
}

// IsNamedByRecovery is ownership.Monitor.IsNamedByRecovery.
func (a *Agent) IsNamedByRecovery(ctx context.Context) bool {
	return a.ownership.IsNamedByRecovery(ctx)
}

// WaitForRecoveryDecision is ownership.Monitor.WaitForRecoveryDecision. It may precede Run.
func (a *Agent) WaitForRecoveryDecision(ctx context.Context) {
	a.ownership.WaitForRecoveryDecision(ctx)
}

// SetOldLogs must be called before Run, and after each change.
func (a *Agent) SetOldLogs(logs bootstrap.OldLogs) { a.joiner.SetOldLogs(logs) }

// Recover is bootstrap.Recoverer.Recover.
func (a *Agent) Recover(ctx context.Context, request *pb.RecoverRequest) (*pb.RecoverResponse, error) {
	return a.recoverer.Recover(ctx, request)
}

// recoveredCluster implements bootstrap.Cluster.
type recoveredCluster struct{ agent *Agent }

func (c recoveredCluster) GetClusterID() uint64                 { return c.agent.clusterID.Load() }
func (c recoveredCluster) GetMap() *clustermap.Map              { return c.agent.getMap() }
func (c recoveredCluster) RequireMap() (*clustermap.Map, error) { return c.agent.requireMap() }

func (c recoveredCluster) QueryAllNodes(
	ctx context.Context, timeout time.Duration,
) (*clustermap.Map, clustermap.Observations) {
	return c.agent.queryAllNodes(ctx, timeout)
}

func (c recoveredCluster) ObserveReports(
	reports map[uint64]*controllerpb.NodeReport,
) (*clustermap.Map, clustermap.Observations) {
	observed := newObservations()
	observed.reports = reports
	return observed.correctMap(c.agent.getMap()), observed
}

func (c recoveredCluster) CallLeader(ctx context.Context, request *message, timeout time.Duration) (*message, error) {
	return c.agent.callLeader(ctx, request, timeout)
}
