package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/qcommit/qcommit/internal/controller/status"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func init() { commandConstructors = append(commandConstructors, newStatusCommand) }

// statusRowLimit is the number of nodes, and of partitions, that status prints without --all.
const statusRowLimit = 20

func newStatusCommand() *cobra.Command {
	var flags clientFlags
	var showsAll bool
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the nodes, the partitions, the backlog, and what is wrong",
		Args:  withUsageHint(cobra.NoArgs),
		RunE: func(command *cobra.Command, _ []string) error {
			ctx, cancel := context.WithTimeout(command.Context(), flags.requestTimeout)
			defer cancel()
			cluster, err := callAdmin(ctx, &flags.connectionFlags, pb.AdminClient.GetStatus, &pb.GetStatusRequest{})
			if err != nil {
				return err
			}
			output := command.OutOrStdout()
			return flags.printMessage(output, cluster, func() {
				printSummary(output, cluster)
				printNodes(output, cluster.Nodes, showsAll)
				printPartitions(output, cluster.Partitions, showsAll)
				printSlowNodes(output, cluster.Nodes)
				printProblems(output, cluster.Problems)
			})
		},
	}
	flags.register(command)
	command.Flags().BoolVar(&showsAll, "all", false, fmt.Sprintf("print every node and partition, instead of the %d that need the most attention", statusRowLimit))
	return command
}

func printSummary(output io.Writer, cluster *pb.ClusterStatus) {
	total := cluster.GetTotal()
	fmt.Fprintf(output, "Cluster     %s, %d nodes, %d partitions\n", cmp.Or(cluster.ClusterId, "not initialized"), len(cluster.Nodes), len(cluster.Partitions))
	fmt.Fprintf(output, "Controller  %s, map version %d\n", cmp.Or(cluster.Controller.GetLeaderAddress(), "no leader"), cluster.Controller.GetMapVersion())
	fmt.Fprintf(output, "Settings    %s\n", formatSettings(cluster.Settings))
	fmt.Fprintf(output, "Load        %.0f commits/s, %s/s\n", total.GetCommitsPerS(), formatBytes(total.GetWrittenBytesPerS()))
	fmt.Fprintf(output, "Backlog     %s, oldest unflushed commit: %s\n", formatBytes(float64(total.GetBufferedBytes())), formatAge(total.GetOldestUnflushedAgeMs()))
	fmt.Fprintf(output, "Stored      %s, oldest pending erasure: %s\n", formatBytes(float64(total.GetStoredBytes())), formatAge(total.GetOldestPendingErasureAgeMs()))
}

func printNodes(output io.Writer, nodes []*pb.NodeStatus, showsAll bool) {
	getPriority := func(node *pb.NodeStatus) float64 {
		if node.State != status.NodeLive {
			return 1e18
		}
		return node.RelativeLoad
	}
	const header = "NODE\tID\tZONE\tSTATE\tREPLICAS\tLEADERS\tCOMMITS/S\tLOAD/MEAN\tBUFFER\tERASURE"
	printTable(output, header, nodes, showsAll, getPriority, func(node *pb.NodeStatus) string {
		return fmt.Sprintf("%s\t%s\t%s\t%s\t%d\t%d\t%.0f\t%.2f\t%.0f%%\t%s",
			node.Address, node.NodeId, cmp.Or(node.Zone, "-"), node.State,
			node.ReplicaCount, node.LeaderCount, node.CommitsPerS, node.RelativeLoad, 100*node.BufferFill,
			formatAge(node.OldestPendingErasureAgeMs))
	})
}

func printPartitions(output io.Writer, partitions []*pb.PartitionStatus, showsAll bool) {
	getPriority := func(partition *pb.PartitionStatus) float64 {
		if partition.LeaderAddress == "" || partition.IsMoving {
			return 1e18
		}
		return float64(partition.Usage.GetBufferedBytes())
	}
	printTable(output, "PARTITION\tLEADER\tCOMMITS/S\tBACKLOG\tOLDEST\tSTORED\tREPLICAS", partitions, showsAll, getPriority, func(partition *pb.PartitionStatus) string {
		usage, replicas := partition.Usage, strings.Join(partition.Addresses, " ")
		for _, address := range partition.LearnerAddresses {
			replicas += " +" + address
		}
		if partition.IsMoving {
			replicas += " (moving)"
		}
		return fmt.Sprintf("%s\t%s\t%.0f\t%s\t%s\t%s\t%s", partition.FirstHash, cmp.Or(partition.LeaderAddress, "none"), usage.GetCommitsPerS(),
			formatBytes(float64(usage.GetBufferedBytes())), formatAge(usage.GetOldestUnflushedAgeMs()), formatBytes(float64(usage.GetStoredBytes())), replicas)
	})
}

// printTable prints all rows in order, or only those with the highest priority if there are many.
func printTable[Row any](output io.Writer, header string, rows []Row, showsAll bool, getPriority func(Row) float64, formatRow func(Row) string) {
	if len(rows) == 0 {
		return
	}
	shown := rows
	if !showsAll && len(rows) > statusRowLimit {
		shown = slices.SortedStableFunc(slices.Values(rows), func(a, b Row) int { return cmp.Compare(getPriority(b), getPriority(a)) })[:statusRowLimit]
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\n"+header)
	for _, row := range shown {
		fmt.Fprintln(table, formatRow(row))
	}
	table.Flush()
	if len(shown) < len(rows) {
		fmt.Fprintf(output, "... and %d more (--all)\n", len(rows)-len(shown))
	}
}

func printSlowNodes(output io.Writer, nodes []*pb.NodeStatus) {
	slowNodes := slices.DeleteFunc(slices.Clone(nodes), func(node *pb.NodeStatus) bool { return node.SlowReason == "" })
	printTable(output, "SLOW NODE\tREASON", slowNodes, true, nil, func(node *pb.NodeStatus) string {
		return node.Address + "\t" + node.SlowReason
	})
}

func printProblems(output io.Writer, problems []*pb.Problem) {
	if len(problems) == 0 {
		fmt.Fprintln(output, "\nNo problems.")
	}
	for _, problem := range problems {
		fmt.Fprintf(output, "\nPROBLEM %s\n  %s\n  Action: %s\n", problem.Code, problem.Message, problem.Action)
	}
}

func formatBytes(size float64) string {
	units := []string{"B", "KiB", "MiB", "GiB", "TiB", "PiB"}
	for ; size >= 1024 && len(units) > 1; units = units[1:] {
		size /= 1024
	}
	return fmt.Sprintf("%.4g %s", size, units[0])
}

func formatAge(milliseconds int64) string {
	if milliseconds == 0 {
		return "none"
	}
	return (time.Duration(milliseconds) * time.Millisecond).Round(100 * time.Millisecond).String()
}
