// Package node assembles the log, the replicas, the caches and the controller agent of one node.
// It opens no socket and reads no clock itself, so the simulation runs the same assembly.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/clusterformat"
	"github.com/qcommit/qcommit/internal/api/clustersettings"
	"github.com/qcommit/qcommit/internal/controller"
	"github.com/qcommit/qcommit/internal/controller/ownership"
	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/node/rollback"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/partition"
	"github.com/qcommit/qcommit/internal/partition/flush"
	"github.com/qcommit/qcommit/internal/platform/disk"
	"github.com/qcommit/qcommit/internal/platform/pacing"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
	"github.com/qcommit/qcommit/internal/replication"
	"github.com/qcommit/qcommit/internal/shard"
	"github.com/qcommit/qcommit/internal/storage/cache"
	"github.com/qcommit/qcommit/internal/storage/commitcache"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/spillindex"
	"github.com/qcommit/qcommit/internal/storage/tree"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	// drainTimeout bounds the handover of leaderships before a shutdown.
	drainTimeout = 3 * time.Second
	// loopTimeout bounds a query of the event loop.
	loopTimeout = time.Second
)

// ErrRetired is returned by Wait when the node has given up its identity, because its disk is old or
// damaged. The caller starts it again, and it rejoins as a new node.
var ErrRetired = errors.New("the node retired its identity")

// Node is a running node.
type Node struct {
	config      Config
	ctx         context.Context
	cancel      context.CancelFunc
	tasks       *sched.Group
	settings    *clustersettings.Current
	log         *logstore.Store
	guard       *ownership.Guard
	verifier    *rollback.Verifier
	cache       *cache.Cache
	diskCache   *commitcache.Cache
	scheduler   *pacing.Scheduler
	trees       *tree.IndexStore
	spillTables *spillindex.TableStore
	host        *shard.Set
	// syncListener is host, for the sync tasks, which start before it exists.
	syncListener    atomic.Pointer[shard.Set]
	formats         *clusterformat.Gate
	partitions      *partition.Manager
	partitionShards *partition.Shards
	agent           *controller.Agent
	readiness       readiness
	erasure         diskErasure
	reads           *disk.ReadMonitor
	slowReads       slowReadDetector
	storeProbe      storeProbe
	// failure is the first fatal error, and result is the return value of Wait.
	failure, result *sched.Future[struct{}]
}

// Start opens the data directory and starts the node's tasks.
func Start(config Config) (*Node, error) {
	n := &Node{
		config: config, tasks: sched.NewGroup(config.Runtime, 0),
		failure: sched.NewFuture[struct{}](config.Runtime), result: sched.NewFuture[struct{}](config.Runtime),
	}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	n.reads = disk.NewReadMonitor(config.FS, config.Runtime.Elapsed)
	n.config.FS, n.storeProbe.signal = n.reads, config.Runtime.NewSignal()
	err := n.open()
	if err == nil {
		_, err = n.loadOldLogs()
	}
	if err == nil {
		err = n.startGuard()
	}
	if err != nil {
		n.cancel()
		return nil, errors.Join(err, n.closeStorage())
	}
	for _, task := range []func() error{
		func() error { return n.host.Run(n.ctx, n.listApplications()) },
		func() error { return n.agent.Run(n.ctx) },
		func() error { n.verifier.Run(n.ctx); return nil },
		n.startPositionRecords,
		n.maintainDirectory,
		n.monitorReadiness,
		n.monitorHealth,
		n.probeStore,
		n.reportQuarantinedLogs,
		n.eraseDiskWhenLeaving,
	} {
		n.tasks.Go(func() error {
			if err := task(); err != nil && n.ctx.Err() == nil {
				n.fail(err)
			}
			return nil
		})
	}
	config.Runtime.Go(n.supervise)
	config.Logger.Info("node started", "node_id", fmt.Sprintf("%016x", n.host.NodeID()), "address", config.Address,
		"shard_count", len(n.host.Loops()))
	return n, nil
}

func (n *Node) open() (err error) {
	c := n.config
	n.settings = clustersettings.NewCurrent(c.Values)
	logOptions := logstore.Options{
		FS: c.FS, Runtime: c.Runtime, Logger: c.Logger, Registerer: c.Registerer, SegmentSize: c.SegmentSize,
		CacheSize:     c.MemoryCacheSize / 7 * 3,
		EraseInterval: n.getEraseInterval(), OnSynced: n.notifySynced, OnFailure: n.fail,
		ArchiveDelay: 2 * c.SpillDelay,
	}
	n.log, err = openLog(logOptions)
	if errors.Is(err, logstore.ErrCorrupt) {
		return n.retire(err)
	} else if err != nil {
		return err
	}
	if err = n.loadSettings(); err != nil {
		return err
	}
	store, err := n.openGuard()
	if err != nil {
		return err
	}
	n.scheduler = pacing.NewScheduler(c.Runtime)
	n.scheduler.Bursts.HandleStart = c.HandleBurst
	supportedVersion := cmp.Or(c.SupportedFormatVersion, clusterformat.Newest)
	n.formats = clusterformat.NewGate(supportedVersion, c.Runtime.Elapsed, c.Logger)
	n.verifier = rollback.NewVerifier(rollback.Options{
		Runtime: c.Runtime, Log: n.log, Store: store, Logger: c.Logger,
		GetNodeID: func() uint64 { return n.host.NodeID() }, GetClusterID: func() uint64 { return n.host.ClusterID() },
		IsNamedByRecovery:       func(ctx context.Context) bool { return n.agent.IsNamedByRecovery(ctx) },
		WaitForRecoveryDecision: func(ctx context.Context) { n.agent.WaitForRecoveryDecision(ctx) },
		StopNode:                func(err error) { n.host.Fail(err) },
	})
	if err := n.openShards(store); err != nil {
		return err
	}
	if err := n.openCaches(store); err != nil {
		return err
	}
	n.trees, err = tree.NewIndexStore(tree.Options{
		ReadFromPeers: func(ctx context.Context, file *formatpb.IndexFile, offset int64) ([]byte, error) {
			return n.agent.PeerReader().FetchIndexPages(ctx, file, offset)
		},
		ReadPeerCaches: func(ctx context.Context, id string, version, low, high uint64) ([]format.Commit, error) {
			return n.agent.PeerReader().FetchCachedCommits(ctx, id, version, low, high)
		},
		MayPackExtents: func() bool { return n.formats.IsActive(clusterformat.PackedExtents) },
		Layout:         c.Layout, GenerateKey: c.GenerateKey, DiskCache: n.diskCache, Scheduler: n.scheduler,
		Runtime: c.Runtime, FS: c.FS, Store: store, Cache: n.cache, IndexCacheSize: c.MemoryCacheSize / 7,
		FilterCacheSize: c.getFilterCacheSize(), UsesLargeBatches: c.SpareMemorySize >= minSpareSizeForLargeBatches,
		Logger: c.Logger, Registerer: c.Registerer,
	})
	if err != nil {
		return err
	}
	n.trees.SetEraseInterval(n.getEraseInterval())
	return n.openReplicas(store)
}

// openReplicas creates what runs on the event loops.
func (n *Node) openReplicas(store *ownership.Guard) (err error) {
	c := n.config
	var storedTables []*spillindex.Table
	n.spillTables, storedTables, err = spillindex.Open(spillindex.Options{
		Runtime: c.Runtime, FS: c.FS, Trees: n.trees, Logger: c.Logger, Registerer: c.Registerer, OnFailure: n.fail,
	})
	if err != nil {
		return err
	}
	n.partitions = partition.NewManager(n.ctx, partition.Options{
		SpillTables: n.spillTables, ResidentLimit: c.ResidentLimit, SpillDelay: c.SpillDelay,
		Runtime: c.Runtime, Log: n.log, Store: store, Trees: n.trees, Logger: c.Logger,
		Registerer: c.Registerer, Tasks: n.tasks, BootClock: c.BootClock, Verifier: n.verifier,
		FindRoute:   func(hash uint64) *pb.Route { return n.agent.FindRoute(hash) },
		GetOriginID: func() uint64 { return n.agent.GetOriginID() },
		BufferLimit: c.BufferLimit, MemtableSize: c.MemtableSize, FlushInterval: c.FlushInterval,
		ConfirmSettings: func(ctx context.Context, values clustersettings.Values) error {
			return n.agent.ConfirmSettings(ctx, values)
		},
		Settings: n.settings, MaxProposalCount: c.MaxProposalCount, DiskCache: n.diskCache, Scheduler: n.scheduler,
		FragmentSize: c.FragmentSize, Formats: n.formats, PinLimit: c.MemoryCacheSize / 7 * 4,
	})
	n.partitionShards = n.partitions.NewShards(n.host, storedTables)
	partitions := agentPartitions{n.partitions, n.partitions.GetFlushService(), n.partitionShards}
	n.agent, err = controller.NewAgent(controller.AgentOptions{
		ReadIndexPages: n.trees.ReadIndexPages, ReadCachedCommits: n.diskCache.ReadForPeer, MeasureCPU: c.MeasureCPU,
		Runtime: c.Runtime, FS: c.FS, Store: c.Store, Network: c.Network, Host: n.host, Partitions: partitions,
		Log: n.log, Logger: c.Logger, Registerer: c.Registerer,
		Address: c.Address, HTTPAddress: c.HTTPAddress, Zone: c.Zone, Seeds: c.Seeds,
		DeadNodeTimeout: c.DeadNodeTimeout,
		Version:         c.Version, StoreHealth: c.StoreHealth, DescribeProcess: n.describeProcess,
		FlushInterval: c.FlushInterval, Guard: store, RefusesConnection: c.RefusesConnection,
		Settings: n.settings, SettingFlags: c.describeFlags(), ApplySettings: n.applySettings,
		Formats: n.formats,
		GetCacheErasedUntil: func() time.Duration {
			return min(n.diskCache.GetErasedUntil(), n.trees.GetErasedUntil())
		},
	})
	return err
}

func (n *Node) openCaches(store objstore.Store) (err error) {
	c := n.config
	n.cache, err = cache.New(cache.Options{
		Runtime: c.Runtime, Store: store, Registerer: c.Registerer,
		MemorySize: c.GetObjectCacheSize(), MaxAge: n.getEraseInterval(),
	})
	if err != nil {
		return err
	}
	n.diskCache = commitcache.Open(commitcache.Options{
		Runtime: c.Runtime, Scheduler: n.scheduler, FS: c.FS, Logger: c.Logger, Registerer: c.Registerer,
		NodeID: n.host.NodeID(), MaxSize: c.DiskCacheSize, MaxAge: n.getEraseInterval(),
		MaxIndexSize: c.GetDiskCacheIndexSize(),
	})
	return nil
}

// agentPartitions implements controller.Partitions.
type agentPartitions struct {
	*partition.Manager
	*flush.Service
	*partition.Shards
}

func (n *Node) fail(err error) { n.failure.Set(struct{}{}, err) }

// supervise stops everything after the first failure, or after Stop.
func (n *Node) supervise() {
	_, err := n.failure.Wait(context.Background(), sched.NoTimeout)
	n.cancel()
	_ = n.tasks.Wait() // The tasks report through fail.
	closeError := n.closeStorage()
	switch {
	case needsRetirement(err):
		err = n.retire(err)
	case err == nil && errors.Is(closeError, syscall.ENOSPC) && !errors.Is(closeError, syscall.EIO):
		// As after a crash, the unwritten records were never reported as synced.
		n.config.Logger.Warn("the disk has no space for the last WAL records at shutdown", "error", closeError)
		n.writeFinalPositionRecord()
	case err == nil:
		err = closeError
		n.writeFinalPositionRecord()
	}
	n.result.Set(struct{}{}, err)
}

func (n *Node) writeFinalPositionRecord() {
	err := sched.RunWithTimeout(context.Background(), n.config.Runtime, drainTimeout, n.verifier.WriteFinalRecord)
	if err != nil {
		n.config.Logger.Warn("cannot write the position record at shutdown", "error", err)
	}
}

func (n *Node) closeStorage() error {
	if n.partitionShards != nil {
		n.partitionShards.Close()
	}
	if n.trees != nil {
		n.trees.Close()
	}
	if n.cache != nil {
		n.cache.Close()
		n.diskCache.Close()
	}
	if n.log != nil {
		return n.log.Close()
	}
	return nil
}

// Backend returns the node's partitions.
func (n *Node) Backend() backend.Backend { return n.partitionShards }

// Partitions is Backend with the methods for the controller.
func (n *Node) Partitions() *partition.Shards { return n.partitionShards }

// Leaderships returns the partitions that the node leads.
func (n *Node) Leaderships() *backend.Leaderships { return n.partitions.GetLeaderships() }

// Agent returns the node's controller agent.
func (n *Node) Agent() *controller.Agent { return n.agent }

// Host returns the node's event loops.
func (n *Node) Host() *shard.Set { return n.host }

// Log returns the node's log.
func (n *Node) Log() *logstore.Store { return n.log }

// Wait blocks until the node has stopped. It returns nil after Stop.
func (n *Node) Wait() error {
	_, err := n.result.Wait(context.Background(), sched.NoTimeout)
	return err
}

// Stop ends the node's tasks and closes its files.
func (n *Node) Stop() error {
	n.fail(nil)
	return n.Wait()
}

// queryLoop returns the result of query, which runs while all event loops are paused.
func (n *Node) queryLoop(query func() error) error {
	_, err := shard.RunOnLoop(n.ctx, n.host, loopTimeout, func() (any, error) { return nil, query() })
	if errors.Is(err, sched.ErrTimeout) {
		return errUnresponsive
	}
	return err
}

// Drain ends the node's readiness, hands its leaderships to other replicas, and completes the start or the end of each
// exclusion, as far as drainTimeout allows.
func (n *Node) Drain() {
	n.readiness.isShuttingDown.Store(true)
	errBusy := errors.New("the node still leads a group, or an exclusion is incomplete")
	isBusy := func(group *replication.Group) bool { return group.IsElected() || group.GetStatus().IsExclusionChanging }
	deadline := n.config.Runtime.Elapsed() + drainTimeout
	n.host.Post(n.host.Drain)
	for n.config.Runtime.Elapsed() < deadline && sched.Sleep(n.ctx, n.config.Runtime, 20*time.Millisecond) == nil {
		if n.queryLoop(func() error {
			if slices.ContainsFunc(n.host.Groups(), isBusy) {
				return errBusy
			}
			return nil
		}) == nil {
			return
		}
	}
}
