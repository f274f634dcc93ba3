package summary

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"

	"github.com/qcommit/qcommit/internal/devtools/bench"
)

// PrintText writes the findings, a table of the faults for the largest workload, and the totals.
func (s *Summary) PrintText(output io.Writer) {
	for _, workload := range s.Workloads {
		fmt.Fprintf(output, "%s:\n", workload.Name)
		workload.merged.PrintFindings(output)
		for _, node := range workload.merged.Nodes {
			if len(node.Samples) == 0 {
				fmt.Fprintf(output, "No sample from %s: %s\n", node.URL, node.LastError)
			}
		}
	}
	fmt.Fprintln(output, "\nCommit latencies are in ms; inf means that more than 1% of the commits failed.")
	s.Workloads[0].printFaults(output)
	for _, workload := range s.Workloads {
		workload.printTotals(output)
	}
	fmt.Fprintf(output, "total: %d failed requests, %d violations\n", s.FailedCount, s.ViolationCount)
}

func (w *Workload) printFaults(output io.Writer) {
	if len(w.Faults) == 0 {
		return
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "fault\tat\tfailed\tlongest\tp99 from 2 s\tp99 return\tworst second\tsurvivor requests, CPU")
	for _, fault := range w.Faults {
		addedLoad := "-"
		if fault.AddedLoad != nil {
			addedLoad = fmt.Sprintf("%+.0f%% %+.0f%%", 100*fault.AddedLoad.RequestShare, 100*fault.AddedLoad.CPU)
		}
		fmt.Fprintf(table, "%s\t%.0f\t%d\t%s\t%s\t%s\t%s\t%s\n",
			fault.Name, w.getOffset(fault.StartUnixSeconds), fault.Whole.FailedCount,
			formatLatency(fault.Whole.LongestStall),
			w.formatRatio(fault.During.P99)+w.formatMedianMachine(fault.During),
			w.formatRatio(fault.Return.P99)+w.formatMedianMachine(fault.Return),
			w.formatRatio(fault.Whole.WorstSecondP99), addedLoad)
	}
	table.Flush()
}

func (w *Workload) printTotals(output io.Writer) {
	report := w.merged
	fmt.Fprintf(output, "%s: %.0f commits/s, healthy p50 %s p99 %s%s, overall p99 %s, longest %s, %d failed",
		w.Name, report.CommitsPerSecond, formatLatency(w.Healthy.P50), formatLatency(w.Healthy.P99),
		w.formatMedianMachine(w.Healthy), formatLatency(report.P99), formatLatency(report.LongestStall),
		report.ErrorCount)
	if report.ErrorCount > 0 {
		warmupCount := report.ErrorCount - countFailures(report.Measurements.ComputeInterval(0, len(report.Seconds)))
		fmt.Fprintf(output, " (warmup %d, healthy %d)", warmupCount, w.Healthy.FailedCount)
	}
	for _, code := range slices.Sorted(maps.Keys(report.ErrorCounts)) {
		fmt.Fprintf(output, ", %s %d", code, report.ErrorCounts[code])
	}
	fmt.Fprintf(output, "; worst window p99 %s", formatLatency(report.WorstWindowP99))
	if lag, exists := report.Latencies["scheduling_lag"]; exists {
		fmt.Fprintf(output, "; send delay p99 %.2f", lag.P99)
	}
	if w.MachineCount > 1 {
		fmt.Fprintf(output, "; [median of %d machines]", w.MachineCount)
	}
	fmt.Fprintln(output)
}

// formatRatio returns a latency with its ratio to the healthy p99, if both are finite.
func (w *Workload) formatRatio(milliseconds float64) string {
	if min(milliseconds, w.Healthy.P99) == 0 || max(milliseconds, w.Healthy.P99) >= bench.InfiniteMilliseconds {
		return formatLatency(milliseconds)
	}
	return fmt.Sprintf("%s %.1fx", formatLatency(milliseconds), milliseconds/w.Healthy.P99)
}

func (w *Workload) formatMedianMachine(period Period) string {
	if w.MachineCount == 1 {
		return ""
	}
	return " [" + formatLatency(period.MedianMachineP99) + "]"
}

func formatLatency(milliseconds float64) string {
	switch {
	case milliseconds == 0:
		return "-"
	case milliseconds >= bench.InfiniteMilliseconds:
		return "inf"
	case milliseconds >= 100:
		return fmt.Sprintf("%.0f", milliseconds)
	}
	return fmt.Sprintf("%.1f", milliseconds)
}
