package main

import (
	"archive/tar"
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/status"

	"github.com/qcommit/qcommit/cmd/internal/cli"
	"github.com/qcommit/qcommit/internal/api/messagetext"
	"github.com/qcommit/qcommit/internal/frontend/diagnostics"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// maxConcurrentCollections bounds the memory for the responses of nodes.
const maxConcurrentCollections = 128

func init() { commandConstructors = append(commandConstructors, newDebugCommand) }

func newDebugCommand() *cobra.Command {
	bundle := newBundleCommand()
	command := &cobra.Command{
		Use: "debug", Short: "Collect information about a problem", Example: bundle.Example,
		Args: withUsageHint(cobra.NoArgs),
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(bundle)
	return command
}

func newBundleCommand() *cobra.Command {
	var b bundleWriter
	var path string
	command := &cobra.Command{
		Use:   "bundle",
		Short: "Write the status, metrics, profiles, recent logs and the busiest sessions and tokens to an archive",
		Long: "Observe every node for a time, and write the status, metrics, profiles, recent logs and the busiest " +
			"sessions and tokens to a .tar.gz file.\nIt has session IDs and the names of tokens, but no message and " +
			"no credential. It lists the nodes that did not answer.",
		Example: "  qcommit debug bundle --output bundle.tar.gz",
		Args:    withUsageHint(cobra.NoArgs),
		RunE: func(command *cobra.Command, _ []string) error {
			if b.duration < time.Millisecond || b.duration > diagnostics.MaxDuration {
				return fmt.Errorf("--duration is %v, expected 1ms to %v", b.duration, diagnostics.MaxDuration)
			}
			b.summary.Path = cmp.Or(path, time.Now().UTC().Format("qcommit-debug-20060102T150405Z.tar.gz"))
			if err := b.writeBundle(command.Context()); err != nil {
				return err
			}
			if b.flags.isJSON {
				return cli.PrintJSON(command.OutOrStdout(), b.summary)
			}
			b.summary.print(command.OutOrStdout())
			return nil
		},
	}
	b.flags.register(command)
	command.Flags().StringVar(&path, "output", "", "new `file` to write (default: qcommit-debug-TIME.tar.gz)")
	command.Flags().DurationVar(&b.duration, "duration", 5*time.Second, "time for which each node is observed")
	return command
}

type bundleWriter struct {
	flags    clientFlags
	duration time.Duration

	mutex   sync.Mutex // guards the fields below while the nodes are called
	archive *tar.Writer
	summary bundleSummary
}

// writeBundle leaves no file after an error.
func (b *bundleWriter) writeBundle(ctx context.Context) error {
	file, err := os.OpenFile(b.summary.Path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return fmt.Errorf("--output: %w", err)
	}
	compressor := gzip.NewWriter(file)
	b.archive = tar.NewWriter(compressor)
	if err = errors.Join(b.addContent(ctx), b.archive.Close(), compressor.Close(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(b.summary.Path))
	}
	return nil
}

// addContent also works without a status, because a bundle is most useful when the cluster is not.
func (b *bundleWriter) addContent(ctx context.Context) error {
	addresses := b.flags.endpoints
	cluster, err := fetchStatus(ctx, b.flags.connectionFlags)
	if err != nil {
		b.summary.Errors = append(b.summary.Errors, "status: "+err.Error())
	} else if err := b.addJSON("status.json", messagetext.ConvertProtobuf(cluster)); err != nil {
		return err
	}
	if len(cluster.GetPartitions()) > 0 {
		addresses = nil
		for _, node := range cluster.Nodes {
			addresses = append(addresses, node.Address)
		}
	}
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentCollections)
	for _, address := range slices.Compact(slices.Sorted(slices.Values(addresses))) {
		calls.Go(func() error {
			response, err := b.collectFromNode(ctx, address)
			return b.addNode(address, response, err)
		})
	}
	if err := cmp.Or(calls.Wait(), ctx.Err()); err != nil {
		return err
	}
	if b.summary.NodeCount == 0 {
		return fmt.Errorf("no node has answered: %s", b.summary.Errors[0])
	}
	b.summary.keepBusiest()
	return b.addJSON("summary.json", b.summary)
}

func (b *bundleWriter) collectFromNode(ctx context.Context, address string) (*pb.CollectResponse, error) {
	connection, err := b.flags.dial(address)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	ctx, cancel := context.WithTimeout(ctx, b.duration+b.flags.requestTimeout)
	defer cancel()
	return pb.NewDiagnosticsClient(connection).Collect(ctx,
		&pb.CollectRequest{DurationMs: uint32(b.duration.Milliseconds())})
}

func (b *bundleWriter) addNode(address string, response *pb.CollectResponse, callError error) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if callError != nil {
		b.summary.Errors = append(b.summary.Errors, address+": "+status.Convert(callError).Message())
		return nil
	}
	b.summary.addNode(address, response)
	// Both parts of a name come from a node, and must not form another path.
	escaper := strings.NewReplacer("/", "_", "\\", "_", ":", "_", "..", "_")
	for _, name := range slices.Sorted(maps.Keys(response.Files)) {
		path := "nodes/" + escaper.Replace(address) + "/" + escaper.Replace(name)
		if err := b.addFile(path, response.Files[name]); err != nil {
			return err
		}
	}
	return nil
}

func (b *bundleWriter) addJSON(name string, value any) error {
	var content bytes.Buffer
	if err := cli.PrintJSON(&content, value); err != nil {
		return err
	}
	return b.addFile(name, content.Bytes())
}

func (b *bundleWriter) addFile(name string, content []byte) error {
	header := &tar.Header{Name: "qcommit-debug/" + name, Mode: 0o600, Size: int64(len(content)), ModTime: time.Now()}
	if err := b.archive.WriteHeader(header); err != nil {
		return err
	}
	_, err := b.archive.Write(content)
	return err
}
