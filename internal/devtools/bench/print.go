package bench

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
)

// FormatMilliseconds returns a latency with its unit, or "failed" for InfiniteMilliseconds.
func FormatMilliseconds(milliseconds float64) string {
	if milliseconds >= InfiniteMilliseconds {
		return "failed"
	}
	return fmt.Sprintf("%.2f ms", milliseconds)
}

// PrintText writes the report for a terminal.
func (r *Report) PrintText(output io.Writer) {
	format := FormatMilliseconds
	fmt.Fprintf(output, "%s, %s payloads, %d sessions, %.0f s, seed %d, run %s\n",
		r.Workload, r.Payload, r.SessionCount, r.DurationSeconds, r.Seed, r.RunID)
	if r.DeltasPerSecond > 0 {
		fmt.Fprintf(output, "%.0f deltas/s in ", r.DeltasPerSecond)
	}
	fmt.Fprintf(output,
		"%.0f commits/s (%.1f MB/s): p50 %s, p99 %s, p99.9 %s; worst %d s window p99 %s; longest stall %s\n\n",
		r.CommitsPerSecond, r.CommittedBytesPerSecond/1e6, format(r.P50), format(r.P99), format(r.P999), windowSeconds,
		format(r.WorstWindowP99), format(r.LongestStall))
	table := tabwriter.NewWriter(output, 0, 0, 3, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "\tcount\terrors\tp50\tp99\tp99.9\tmax\t")
	for _, name := range latencyKindNames {
		if l, exists := r.Latencies[name]; exists {
			fmt.Fprintf(table, "%s\t%d\t%d\t%s\t%s\t%s\t%s\t\n",
				name, l.Count, l.ErrorCount, format(l.P50), format(l.P99), format(l.P999), format(l.Max))
		}
	}
	fmt.Fprintln(table, "\t\t\t\t\t\t\t\nwindow from\tcommits/s\terrors\tp50\tp99\tp99.9\tlongest stall\t")
	for _, w := range r.Windows {
		fmt.Fprintf(table, "%d s\t%.0f\t%d\t%s\t%s\t%s\t%s\t\n", w.StartSecond, w.CommitsPerSecond, w.ErrorCount,
			format(w.P50), format(w.P99), format(w.P999), format(w.LongestStall))
	}
	table.Flush()
	fmt.Fprintln(output)
	r.PrintFindings(output)
}

// PrintFindings writes the errors and the results of verification.
func (r *Report) PrintFindings(output io.Writer) {
	for _, code := range slices.Sorted(maps.Keys(r.ErrorCounts)) {
		fmt.Fprintf(output, "%d errors like: %s\n", r.ErrorCounts[code], r.ErrorExamples[code])
	}
	r.ReadVerification.printCounts(output, "through reads")
	r.ExportVerification.printCounts(output, "from the bucket alone")
	r.CountVerification.printCounts(output, "by their counts")
	if counts := r.MessageCounts; counts != nil {
		fmt.Fprintf(output, "The message counts are not verified: %d of %d processes reported them\n",
			counts.MergedProcessCount, counts.ProcessCount)
	}
	for _, violation := range r.Violations {
		fmt.Fprintln(output, "VIOLATION:", violation)
	}
	fmt.Fprintf(output, "%d commits acknowledged, %d errors, %d violations\n",
		r.AcknowledgedCount, r.ErrorCount, r.ViolationCount)
}

func (v Verification) printCounts(output io.Writer, source string) {
	if v.SessionCount == 0 {
		return
	}
	fmt.Fprintf(output, "Checked %d messages in %d sessions %s", v.MessageCount, v.SessionCount, source)
	if v.UncertainSessionCount > 0 {
		fmt.Fprintf(output, "; %d sessions only for content and order", v.UncertainSessionCount)
	}
	fmt.Fprintln(output)
}
