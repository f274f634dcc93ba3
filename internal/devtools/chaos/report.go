package chaos

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/qcommit/qcommit/internal/devtools/bench"
	"github.com/qcommit/qcommit/internal/devtools/history"
)

// Report is the result of Run.
type Report struct {
	Seed uint64 `json:"seed"`
	// ViolationCount covers both loads.
	ViolationCount int64                   `json:"violation_count"`
	Faults         map[string]FaultSummary `json:"faults"`
	// Load is the report of the remnant workload.
	Load *bench.Report `json:"load"`

	// The remaining fields describe the recorded history. ResultCounts is by error code, or "ok".
	ResultCounts     map[string]int      `json:"result_counts"`
	ExportCount      int64               `json:"export_count"`
	ExportErrorCount int64               `json:"export_error_count"`
	Violations       []history.Violation `json:"violations,omitempty"`
}

// FaultSummary describes the commits of the remnant workload that were due during one kind of fault
// or the recovery from it.
type FaultSummary struct {
	Count        int     `json:"count"`
	LongestStall float64 `json:"longest_stall_ms"`
	ErrorCount   int64   `json:"error_count"`
	// LongestEpisode is the longest time from the start of the fault to the end of the recovery.
	LongestEpisode float64 `json:"longest_episode_s"`
}

func (t *test) buildReport() *Report {
	report := &Report{
		Seed: t.options.Seed, Faults: map[string]FaultSummary{}, Load: t.load.GetReport(),
		ResultCounts: map[string]int{},
		ExportCount:  t.contended.exportCount.Load(), ExportErrorCount: t.contended.exportErrorCount.Load(),
		Violations: history.Check(t.contended.operations, history.Options{DedupWindow: dedupWindow}),
	}
	report.ViolationCount = report.Load.ViolationCount + int64(len(report.Violations))
	for _, operation := range t.contended.operations {
		if operation.Error == "" {
			report.ResultCounts["ok"]++
		} else {
			report.ResultCounts[operation.Error]++
		}
	}
	getSecond := func(instant time.Time) int { return int(instant.Sub(t.load.GetStartTime()) / time.Second) }
	for _, episode := range t.episodes {
		summary := report.Faults[episode.faultName]
		summary.Count++
		summary.LongestEpisode = max(summary.LongestEpisode,
			episode.endTime.Sub(episode.startTime).Round(time.Millisecond).Seconds())
		for index := getSecond(episode.startTime); index <= getSecond(episode.endTime) &&
			index < len(report.Load.Seconds); index++ {
			summary.LongestStall = max(summary.LongestStall, report.Load.Seconds[index].LongestStall)
			summary.ErrorCount += report.Load.Seconds[index].ErrorCount
		}
		report.Faults[episode.faultName] = summary
	}
	return report
}

// PrintText writes the report for a terminal.
func (r *Report) PrintText(output io.Writer) {
	table := tabwriter.NewWriter(output, 0, 0, 3, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "\nfault\tcount\tlongest commit stall\tfailed commits\tlongest with recovery\t")
	for _, name := range slices.Sorted(maps.Keys(r.Faults)) {
		summary := r.Faults[name]
		fmt.Fprintf(table, "%s\t%d\t%.0f ms\t%d\t%.1f s\t\n",
			name, summary.Count, summary.LongestStall, summary.ErrorCount, summary.LongestEpisode)
	}
	table.Flush()
	fmt.Fprintf(output, "\nLoad of %.0f commits/s for %.0f s:\n", r.Load.CommitsPerSecond, r.Load.DurationSeconds)
	r.Load.PrintFindings(output)
	fmt.Fprint(output, "\nRecorded history:")
	for _, result := range slices.Sorted(maps.Keys(r.ResultCounts)) {
		fmt.Fprintf(output, " %d %s,", r.ResultCounts[result], result)
	}
	fmt.Fprintf(output, " including %d exports; %d other exports failed\n", r.ExportCount, r.ExportErrorCount)
	for _, violation := range r.Violations {
		fmt.Fprintln(output, "VIOLATION:", violation)
	}
	fmt.Fprintf(output, "\nSeed %d: %d violations\n", r.Seed, r.ViolationCount)
}
