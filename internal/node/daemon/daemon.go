// Package daemon runs a node as a process: it connects the node to the operating system, the object
// store and the network servers.
package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"runtime"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/protobuf/proto"

	"github.com/qcommit/qcommit/internal/controller"
	"github.com/qcommit/qcommit/internal/frontend"
	httpapi "github.com/qcommit/qcommit/internal/frontend/http"
	"github.com/qcommit/qcommit/internal/frontend/routing"
	"github.com/qcommit/qcommit/internal/frontend/server"
	"github.com/qcommit/qcommit/internal/network/poller"
	"github.com/qcommit/qcommit/internal/network/transport"
	"github.com/qcommit/qcommit/internal/node"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/bootclock"
	"github.com/qcommit/qcommit/internal/platform/buildinfo"
	"github.com/qcommit/qcommit/internal/platform/bulk"
	"github.com/qcommit/qcommit/internal/platform/cpuusage"
	"github.com/qcommit/qcommit/internal/platform/disk"
	"github.com/qcommit/qcommit/internal/platform/goruntime"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/security"
)

// peerBulkSize is the input from which the event loop leaves reading a peer to another goroutine.
const peerBulkSize = 96 << 10

// shutdownTimeout bounds the wait for requests in flight.
const shutdownTimeout = 3 * time.Second

// Options configure a node process.
type Options struct {
	DataDirectory, StoreURL          string
	ListenAddress, HTTPListenAddress string
	// AdvertiseAddress defaults to the bound ListenAddress.
	AdvertiseAddress string
	Zone             string
	Seeds            []string
	// ShutdownDelay is the minimum time for which the node serves as unready before its listeners close.
	ShutdownDelay time.Duration
	ClientRouting routing.Mode
	// AllowedOrigins has the origins whose web pages may use the HTTP API.
	AllowedOrigins httpapi.Origins
	// AllowsVersionedBucket is the operator's confirmation that noncurrent versions expire.
	AllowsVersionedBucket bool
	// Security is nil for a node without TLS and tokens.
	Security    *security.Config
	Faults      FaultOptions
	AllowsTmpfs bool
	Logger      *slog.Logger

	node.Settings
}

func (o Options) validate() error {
	for _, seed := range o.Seeds {
		if _, _, err := net.SplitHostPort(seed); err != nil {
			return fmt.Errorf("--join: %w", err)
		}
	}
	flag, address := "--advertise", o.AdvertiseAddress
	if address == "" {
		flag, address = "--listen", o.ListenAddress
	}
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return fmt.Errorf("%s: %w", flag, err)
	}
	if host == "" || net.ParseIP(host).IsUnspecified() {
		return fmt.Errorf("%s is %q, at which others cannot reach this node; set --advertise to its host name and port",
			flag, address)
	}
	if o.ShutdownDelay < 0 {
		return fmt.Errorf("--shutdown-delay is %v, but the minimum is 0", o.ShutdownDelay)
	}
	return o.Validate()
}

// Run serves until ctx is canceled or the node fails.
func Run(ctx context.Context, options Options) error {
	if err := options.validate(); err != nil {
		return err
	}
	goruntime.ApplyPolicy(options.planMemory(goruntime.GetCgroupLimit(), goruntime.GetSystemMemorySize()))
	bulk.SetParallelism(runtime.GOMAXPROCS(0) / 2)
	coreCount := goruntime.ReserveProcessors()
	options.ShardCount = cmp.Or(options.ShardCount, getDefaultShardCount(coreCount))
	for {
		if err := runNode(ctx, options, coreCount); !errors.Is(err, node.ErrRetired) {
			return err
		}
	}
}

// getDefaultShardCount follows the measurements in journal/shards.md. With many clients, a small node runs out of
// processors first, and more loops would take up to a fifth more CPU time. A larger one gets more loops than it
// has leaders, so that two of those rarely share one.
func getDefaultShardCount(coreCount int) int {
	const maxSingleShardCoreCount, maxDefaultCount = 4, 8
	if coreCount <= maxSingleShardCoreCount {
		return 1
	}
	return min(coreCount, maxDefaultCount)
}

// runNode runs one identity of the node.
func runNode(ctx context.Context, options Options, coreCount int) (err error) {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	promauto.With(registry).NewGauge(prometheus.GaugeOpts{
		Name: "qcommit_build_info", Help: "1, with the version of the binary.",
		ConstLabels: prometheus.Labels{"version": buildinfo.GetVersion()},
	}).Set(1)
	storeHealth := new(objstore.Health)
	store, err := objstore.Open(ctx, options.StoreURL, objstore.Options{Registerer: registry, Health: storeHealth})
	if err != nil {
		return fmt.Errorf("--store: %w", err)
	}
	// A single event loop reads its peers itself. One of several would delay the frames of the others.
	var loopPoller *poller.Poller
	if options.ShardCount == 1 {
		if loopPoller, err = poller.New(poller.Options{BulkSize: peerBulkSize}); err != nil {
			return err
		}
		defer loopPoller.Close()
	}
	listener, err := net.Listen("tcp", options.ListenAddress)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	network, err := transport.NewTCP(transport.TCPOptions{
		Listener: listener, ServerTLS: options.Security.NewPeerServerTLS(),
		ClientTLS: options.Security.NewPeerClientTLS(), Address: options.AdvertiseAddress,
		Logger: options.Logger, Registerer: registry, ReplicationPoller: loopPoller,
	})
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	defer network.Close()
	httpListener, err := net.Listen("tcp", options.HTTPListenAddress)
	if err != nil {
		return fmt.Errorf("--http-listen: %w", err)
	}
	defer httpListener.Close()
	if err := checkDataDirectory(options.DataDirectory); err != nil {
		return fmt.Errorf("--data-dir: %w", err)
	}
	directory, err := disk.OpenDirectory(options.DataDirectory)
	if err != nil {
		return fmt.Errorf("--data-dir: %w", err)
	}
	defer directory.Close()
	if directory.IsVolatile() && !options.AllowsTmpfs {
		return fmt.Errorf("--data-dir %q is on tmpfs or ramfs, so a power loss would lose acknowledged commits; "+
			"use a disk, or --allow-tmpfs for a test", options.DataDirectory)
	}

	filesystem := disk.NewOverwritingFS(directory, options.Logger)
	defer filesystem.FinishOverwrites()

	config := node.Config{
		Version: buildinfo.GetVersion(), StoreHealth: storeHealth,
		Runtime: sched.NewSystemRuntime(), FS: filesystem, Store: store, Network: network, Logger: options.Logger,
		Registerer:  registry,
		Address:     cmp.Or(options.AdvertiseAddress, listener.Addr().String()),
		HTTPAddress: httpListener.Addr().String(),
		Zone:        options.Zone, Seeds: options.Seeds, Settings: options.Settings,
		RefusesConnection: refusesConnection,
		StoreLocation:     objstore.GetLocation(store),
		MeasureCPU:        cpuusage.NewMeter(coreCount).MeasureUtilization,
	}
	if loopPoller != nil {
		config.LoopSignal = loopPoller
	}
	config.BootClock = bootclock.ReadSystemClock(config.Runtime)
	config.HandleBurst = goruntime.PostponeCollection
	config.HasPendingOverwrites = filesystem.HasPendingOverwrites
	removeSpoolFiles(options.DataDirectory)
	serverOptions := server.Options{
		Pipeline: frontend.Options{
			CoreCount: coreCount, Security: options.Security, ClientRouting: options.ClientRouting,
			MemoryLimit: int(min(goruntime.GetCgroupLimit(), goruntime.GetSystemMemorySize())),
		},
		CreateSpoolFile: func() (*os.File, error) { return createSpoolFile(directory, options.DataDirectory) },
	}
	serverOptions.HTTP.Gatherer, serverOptions.HTTP.AllowedOrigins = registry, options.AllowedOrigins
	reporter := &processReporter{options: options, storeHealth: storeHealth}
	config.DescribeProcess = reporter.describeProcess
	serverOptions.HTTP.FaultHandler, err = options.Faults.installFaults(&config, network)
	if err != nil {
		return err
	}
	running, err := node.Start(config)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go goruntime.MinimizeIdleMemory(ctx, releaseInterval, running.Host().IsIdle)
	return serve(ctx, running, reporter, serverOptions, options.ShutdownDelay, network.ClientListener(), httpListener)
}

// serve hands over the node's leaderships before it stops the servers, so that clients see no error.
func serve(
	ctx context.Context, running *node.Node, reporter *processReporter, options server.Options,
	shutdownDelay time.Duration, grpcListener, httpListener net.Listener,
) error {
	agent := running.Agent()
	options.Pipeline = running.CompletePipelineOptions(options.Pipeline)
	options.Admin = controller.NewAdminServer(agent)
	options.HTTP.GetStatus = func(ctx context.Context) (proto.Message, error) { return agent.GetSettledStatus(ctx) }
	servers, err := server.New(options)
	if err != nil {
		return errors.Join(err, running.Stop())
	}
	reporter.latencyMeter.Store(servers.Pipeline.Reporter.NewCommitLatencyMeter())
	failures := make(chan error, 2)
	go func() { failures <- servers.Serve(grpcListener, httpListener) }()
	go func() { failures <- running.Wait() }()
	timeout := time.Duration(0)
	select {
	case err = <-failures:
	case <-ctx.Done():
		options.Pipeline.Logger.Info("shutting down")
		delayExpired := time.After(shutdownDelay)
		running.Drain()
		select {
		case err = <-failures:
		case <-delayExpired:
		}
		timeout = shutdownTimeout
	}
	shutdownContext, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	_ = servers.Shutdown(shutdownContext) // Requests that outlast the timeout are retried by their clients.
	return cmp.Or(running.Stop(), err)
}
