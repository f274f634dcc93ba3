package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/qcommit/qcommit/cmd/internal/cli"
	"github.com/qcommit/qcommit/internal/devtools/devcluster"
)

func init() { commandConstructors = append(commandConstructors, newDevCommand) }

type devFlags struct {
	options                         devcluster.Options
	storeFlags, nodeCPUs, storeCPUs string
	shouldRestore, isJSON           bool
	startTimeout                    time.Duration
}

func newDevCommand() *cobra.Command {
	var dev devFlags
	command := &cobra.Command{
		Use:   "dev [flags] [-- node flags]",
		Short: "Run a local cluster and a fake store until interrupted",
		Long: "Starts each node as its own process, on free loopback ports, and writes DIR/cluster.json when all " +
			"are ready.\n" +
			"The same DIR resumes the same cluster. A node that exits is not restarted; " +
			"its command in cluster.json does that.",
		Example: "  qcommit dev --nodes 5 --dir /tmp/cluster -- --flush-interval 2s",
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			dev.options.NodeArguments, err = cli.GetNodeArguments(command, arguments)
			if err != nil {
				return err
			}
			if command.Flags().Changed("nodes") && dev.options.NodeCount == 0 {
				return fmt.Errorf("--nodes is 0; expected at least %d", devcluster.MinNodeCount)
			}
			return dev.runCluster(command.Context(), command.OutOrStdout())
		},
	}
	flags := command.Flags()
	flags.IntVar(&dev.options.NodeCount, "nodes", 0,
		"node count (default 3, or the size of the cluster in --dir); a larger count adds nodes")
	flags.StringVar(&dev.options.Directory, "dir", "qcommit-dev", "directory for data, logs and cluster.json")
	flags.IntVar(&dev.options.ZoneCount, "zones", 0, "spread the nodes over this many zones")
	flags.StringVar(&dev.options.StoreURL, "store", "", "use this store URL instead of a fake store")
	flags.BoolVar(&dev.shouldRestore, "restore", false, "initialize a new cluster from the data in --store")
	flags.BoolVar(&dev.options.IsStoreInMemory, "store-in-memory", false,
		"keep the fake store in memory; the cluster cannot resume")
	flags.BoolVar(&dev.options.IsSecure, "secure", false,
		"require TLS and tokens, with credentials generated in DIR/credentials")
	flags.StringVar(&dev.storeFlags, "store-flags", "", "space-separated flags for qcommit fakestore")
	flags.StringVar(&dev.nodeCPUs, "node-cpus", "",
		`pin the nodes to these CPU lists in rotation, such as "0-3 4-7 8-11"`)
	flags.StringVar(&dev.storeCPUs, "store-cpus", "", "pin the fake store to this CPU list")
	flags.DurationVar(&dev.startTimeout, "start-timeout", 10*time.Minute, "time limit for all nodes to become ready")
	flags.BoolVar(&dev.isJSON, "json", false, "print the content of cluster.json when the cluster is ready")
	return command
}

func (d *devFlags) buildOptions() (options devcluster.Options, err error) {
	options = d.options
	options.StoreArguments = strings.Fields(d.storeFlags)
	if d.shouldRestore {
		options.InitArguments = []string{"--restore", "--discard-unpublished"}
	}
	options.StoreCPUs, err = devcluster.ParseCPUList(d.storeCPUs)
	if err != nil {
		return options, fmt.Errorf("--store-cpus: %w", err)
	}
	for list := range strings.FieldsSeq(d.nodeCPUs) {
		cpus, err := devcluster.ParseCPUList(list)
		if err != nil {
			return options, fmt.Errorf("--node-cpus: %w", err)
		}
		options.NodeCPUs = append(options.NodeCPUs, cpus)
	}
	options.Executable, err = os.Executable()
	return options, err
}

func (d *devFlags) runCluster(ctx context.Context, output io.Writer) error {
	options, err := d.buildOptions()
	if err != nil {
		return err
	}
	startContext, cancel := context.WithTimeoutCause(ctx, d.startTimeout, fmt.Errorf("--start-timeout of %v expired",
		d.startTimeout))
	defer cancel()
	startTime := time.Now()
	cluster, err := devcluster.Start(startContext, options)
	if err != nil {
		if ctx.Err() != nil {
			return nil
		}
		return err
	}
	descriptionPath := filepath.Join(options.Directory, devcluster.DescriptionFileName)
	if d.isJSON {
		var description []byte
		description, err = os.ReadFile(descriptionPath)
		_, _ = output.Write(description)
	} else {
		fmt.Fprintf(output, "%d nodes are ready after %v. Details are in %s. Press Ctrl-C to stop.\n\n",
			len(cluster.Nodes), time.Since(startTime).Round(10*time.Millisecond), descriptionPath)
		fmt.Fprintf(output, "  export QCOMMIT_ENDPOINTS=%s\n",
			strings.Join(cluster.GetEndpoints()[:devcluster.MinNodeCount], ","))
		for _, variable := range cluster.GetCredentialVariables() {
			fmt.Fprintf(output, "  export %s\n", variable)
		}
		fmt.Fprintf(output, "  Store:       %s\n  Status page: %s\n", cluster.StoreURL, cluster.GetStatusPageURL())
	}
	if err == nil {
		<-ctx.Done()
	}
	return errors.Join(err, cluster.Stop())
}
