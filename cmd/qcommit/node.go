package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/qcommit/qcommit/internal/node"
	"github.com/qcommit/qcommit/internal/node/daemon"
)

// logDrainTimeout bounds the wait of an exiting node for the reader of its log.
const logDrainTimeout = 5 * time.Second

func init() { commandConstructors = append(commandConstructors, newNodeCommand) }

func newNodeCommand() *cobra.Command {
	options := daemon.Options{Settings: node.GetDefaultSettings()}
	var security securityFlags
	var logLevel string
	command := &cobra.Command{
		Use:     "node",
		Short:   "Run one node",
		Example: "  qcommit node --data-dir /var/lib/qcommit --store s3://bucket/prefix --join 127.0.0.1:7410",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.DataDirectory == "" || options.StoreURL == "" {
				return errors.New("--data-dir and --store are required")
			}
			options.ExplicitFlagNames = listExplicitSettings(command.Flags())
			var level slog.Level
			if err := level.UnmarshalText([]byte(logLevel)); err != nil {
				return fmt.Errorf("--log-level is %q, expected debug, info, warn or error", logLevel)
			}
			signal.Ignore(syscall.SIGPIPE) // The reader of standard error may exit.
			logQueue := daemon.StartLogQueue(os.Stderr)
			defer func() {
				if !logQueue.Drain(logDrainTimeout) && err != nil {
					os.Exit(1) // Printing err would block, and the node would never be restarted.
				}
			}()
			options.Logger = slog.New(slog.NewJSONHandler(logQueue, &slog.HandlerOptions{Level: level}))
			options.Security, err = security.load(options.ListenAddress, options.HTTPListenAddress)
			if err != nil {
				return err
			}
			if err = daemon.Run(command.Context(), options); errors.Is(err, context.Canceled) {
				return nil
			}
			return err
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.DataDirectory, "data-dir", "", "`directory` for the WAL and the caches (required)")
	flags.StringVar(&options.StoreURL, "store", "", "object store `URL`, s3://bucket/prefix?endpoint=... (required)")
	flags.StringSliceVar(&options.Seeds, "join", nil, "`addresses` of nodes through which a new node joins the cluster")
	flags.StringVar(&options.ListenAddress, "listen", "127.0.0.1:7400", "`address` for gRPC clients and other nodes")
	flags.StringVar(&options.HTTPListenAddress, "http-listen", "127.0.0.1:7401",
		"`address` for the HTTP API, metrics and the status page")
	flags.Var(&options.AllowedOrigins, "allowed-origins",
		"origins whose web pages may use the HTTP API, such as https://app.example.com (default: none)")
	flags.StringVar(&options.AdvertiseAddress, "advertise", "",
		"`address` at which others reach --listen (default: --listen)")
	flags.StringVar(&options.Zone, "zone", "", "failure domain; a partition's replicas are spread over zones")
	flags.IntVar(&options.ShardCount, "shards", 0,
		"`number` of event loops that share the partitions; with 0, it follows from the cores")
	flags.Var((*byteSize)(&options.BufferLimit), "buffer-limit",
		"unflushed bytes on this node at which commits are refused; with 0, only the disk limits them")
	flags.Var((*byteSize)(&options.MemoryCacheSize), "memory-cache",
		"memory for cached log entries, commits and index pages")
	flags.Var((*byteSize)(&options.DiskCacheSize), "disk-cache",
		"most disk space for cached commits, which also take at most a quarter of the unused space")
	flags.DurationVar(&options.FlushInterval, "flush-interval", options.FlushInterval,
		"age of the oldest commit at which a partition flushes")
	registerSettingFlags(flags, &options.Values, "initial value only (see qcommit settings): ")
	flags.DurationVar(&options.ShutdownDelay, "shutdown-delay", 2*time.Second,
		"time for which a stopping node still serves while /readyz fails")
	flags.DurationVar(&options.DeadNodeTimeout, "dead-node-timeout", options.DeadNodeTimeout,
		"silence after which a node's replicas are rebuilt elsewhere")
	flags.Var(&options.ClientRouting, "client-routing",
		"how the SDKs reach leaders: direct, gateway, or auto for gateways above 128 nodes")
	flags.DurationVar(&options.SlowRequestThreshold, "slow-request-threshold", options.SlowRequestThreshold,
		"duration from which a request is logged, with the time of each stage")
	flags.StringVar(&logLevel, "log-level", "info", "debug, info, warn or error")
	flags.BoolVar(&options.AllowsVersionedBucket, "allow-versioned-bucket", false,
		"confirm that a lifecycle rule expires the bucket's noncurrent versions, so that status reports no problem")
	flags.BoolVar(&options.AllowsTmpfs, "allow-tmpfs", false, "for tests: accept a --data-dir in memory")
	registerFaultFlags(flags, &options.Faults)
	security.register(command)
	return command
}
