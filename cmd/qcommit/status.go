package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/qcommit/qcommit/internal/api/statusview"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func init() { commandConstructors = append(commandConstructors, newStatusCommand) }

// statusRowLimit is the number of nodes, and of partitions, that status prints without --all.
const statusRowLimit = 20

// errClusterHasProblems has its own exit status, so that a script can tell it from a failed call.
var errClusterHasProblems = errors.New("the cluster has problems")

func newStatusCommand() *cobra.Command {
	var flags clientFlags
	var showsAll bool
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the nodes, the partitions, the backlog, and what is wrong",
		Long: "Show the nodes, the partitions, the backlog, and what is wrong.\n" +
			"The exit status is 0 without problems, 2 with problems, and 1 if no status was received.",
		Args: withUsageHint(cobra.NoArgs),
		RunE: func(command *cobra.Command, _ []string) error {
			ctx, cancel := context.WithTimeout(command.Context(), flags.requestTimeout)
			defer cancel()
			cluster, err := fetchStatus(ctx, flags.connectionFlags)
			if err != nil {
				return err
			}
			output, rowLimit := command.OutOrStdout(), statusRowLimit
			if showsAll {
				rowLimit = math.MaxInt
			}
			err = flags.printMessage(output, cluster, func() { printStatus(output, cluster, rowLimit) })
			if err == nil && !cluster.IsHealthy {
				return errClusterHasProblems
			}
			return err
		},
	}
	flags.register(command)
	command.Flags().BoolVar(&showsAll, "all", false,
		fmt.Sprintf("print every node and partition, instead of the %d that need the most attention", statusRowLimit))
	return command
}

// fetchStatus prefers the status of a node that is not isolated, and asks one more endpoint for it.
func fetchStatus(ctx context.Context, flags connectionFlags) (*pb.ClusterStatus, error) {
	first, err := callAdmin(ctx, &flags, pb.AdminClient.GetStatus, &pb.GetStatusRequest{})
	if err != nil || !first.IsNodeIsolated || len(flags.endpoints) == 1 {
		return first, err
	}
	flags.endpoints = slices.Clone(flags.endpoints)
	slices.Reverse(flags.endpoints)
	second, _ := callAdmin(ctx, &flags, pb.AdminClient.GetStatus, &pb.GetStatusRequest{}) // The first one stands.
	return cmp.Or(second, first), nil
}

func printStatus(output io.Writer, cluster *pb.ClusterStatus, rowLimit int) {
	view := statusview.New(cluster)
	printSummary(output, cluster, view)
	printTable(output,
		"NODE\tID\tZONE\tSTATE\tREPLICAS\tLEADERS\tCOMMITS/S\tP99\tLOAD/MEAN\tCPU\tBUFFER\tERASURE\tVERSION",
		view.SelectNodes(rowLimit), len(view.Nodes), formatNodeRow)
	printTable(output, "PARTITION\tLEADER\tCOMMITS/S\tBACKLOG\tOLDEST\tSTORED\tREPLICAS\tHEALTH",
		view.SelectPartitions(rowLimit), len(view.Partitions), formatPartitionRow)
	slowNodes := slices.DeleteFunc(view.Nodes, func(node statusview.Node) bool { return node.SlowReason == "" })
	printTable(output, "SLOW NODE\tREASON", slowNodes, len(slowNodes), func(node statusview.Node) []string {
		return []string{node.Address, node.SlowReason}
	})
	printProblems(output, cluster.Problems)
}

func printSummary(output io.Writer, cluster *pb.ClusterStatus, view statusview.View) {
	total, leaderTerm := view.Total, "leader"
	if cluster.IsNodeIsolated {
		leaderTerm = "known leader"
	}
	fmt.Fprintf(output, "Cluster     %s, %d of %d nodes live, %d of %d partitions with a %s\n",
		cmp.Or(cluster.ClusterId, "not initialized"),
		view.LiveNodeCount, len(view.Nodes), view.LedPartitionCount, len(view.Partitions), leaderTerm)
	fmt.Fprintf(output, "Version     %s\n", view.Versions)
	if view.Format != "" {
		fmt.Fprintf(output, "Format      %s\n", view.Format)
	}
	fmt.Fprintf(output, "Controller  %s, map version %d\n",
		cmp.Or(cluster.Controller.GetLeaderAddress(), "no "+leaderTerm), cluster.Controller.GetMapVersion())
	fmt.Fprintf(output, "Settings    %s\n", formatSettings(cluster.Settings))
	fmt.Fprintf(output, "Commits/s   %s, written: %s\n", total.CommitRate, total.WriteRate)
	fmt.Fprintf(output, "Latency     of commits on the slowest node, p50: %s, p99: %s\n",
		view.CommitP50, view.CommitP99)
	fmt.Fprintf(output, "CPU         %s\n", view.Capacity)
	fmt.Fprintf(output, "Backlog     %s, oldest unflushed commit: %s\n", total.Backlog, total.OldestUnflushed)
	if view.Forecast != "" {
		fmt.Fprintf(output, "Forecast    %s\n", view.Forecast)
	}
	fmt.Fprintf(output, "Stored      %s, oldest pending erasure: %s\n", total.Stored, total.OldestErasure)
}

func formatNodeRow(node statusview.Node) []string {
	return []string{
		node.Address, node.NodeId, cmp.Or(node.Zone, "-"), node.Health,
		fmt.Sprint(node.ReplicaCount), node.LedPartitionCount,
		node.CommitRate, node.CommitP99, node.RelativeLoad, node.Utilization,
		node.BufferFill, node.OldestErasure, node.Version,
	}
}

func formatPartitionRow(partition statusview.Partition) []string {
	usage, replicas := partition.Usage, strings.Join(partition.Addresses, " ")
	for _, address := range partition.LearnerAddresses {
		replicas += " +" + address
	}
	if partition.IsMoving {
		replicas += " (moving)"
	}
	return []string{
		partition.FirstHash, partition.Leader,
		usage.CommitRate, usage.Backlog, usage.OldestUnflushed, usage.Stored, replicas, partition.Health,
	}
}

// printTable prints rows, which are a selection from totalCount.
func printTable[Row any](output io.Writer, header string, rows []Row, totalCount int, formatRow func(Row) []string) {
	if len(rows) == 0 {
		return
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\n"+header)
	for _, row := range rows {
		fmt.Fprintln(table, strings.Join(formatRow(row), "\t"))
	}
	table.Flush()
	if len(rows) < totalCount {
		fmt.Fprintf(output, "... and %d more (--all)\n", totalCount-len(rows))
	}
}

func printProblems(output io.Writer, problems []*pb.Problem) {
	if len(problems) == 0 {
		fmt.Fprintln(output, "\nNo problems.")
	}
	for _, problem := range problems {
		fmt.Fprintf(output, "\nPROBLEM %s\n  %s\n  Action: %s\n", problem.Code, problem.Message, problem.Action)
	}
}
