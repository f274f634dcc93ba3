// Package summary relates the reports of a benchmark to the faults that were injected during it.
//
// A request belongs to the second in which it was scheduled. The seconds before the first fault are
// the healthy period. Each later second belongs to the latest fault, so a cluster that does not
// recover is charged for it.
package summary

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"

	"github.com/qcommit/qcommit/internal/devtools/bench"
)

const (
	// inFlightSeconds before a fault belong to it, because it also delays the requests that are in flight.
	inFlightSeconds = 1
	// failoverSeconds after a fault are left out of FaultFigures.During.
	failoverSeconds = 2
)

// Summary describes one run. Latencies are those of commits, in milliseconds.
type Summary struct {
	// Workloads are in descending order of their commit rates.
	Workloads      []*Workload `json:"workloads"`
	FailedCount    int64       `json:"failed_count"`
	ViolationCount int64       `json:"violation_count"`
}

// Workload holds the figures of the reports that have the same workload name.
type Workload struct {
	Name         string         `json:"name"`
	MachineCount int            `json:"machine_count"`
	Healthy      Period         `json:"healthy"`
	Faults       []FaultFigures `json:"faults"`

	merged *bench.Report
}

// FaultFigures describe the effect of one fault.
type FaultFigures struct {
	Fault
	// Whole lasts until the next fault. During starts failoverSeconds after the fault and lasts until it
	// is undone. Return is the rest of Whole.
	Whole  Period `json:"whole"`
	During Period `json:"during"`
	Return Period `json:"return"`
	// AddedLoad is nil without samples of the survivors.
	AddedLoad *AddedLoad `json:"added_load"`
}

// Period describes consecutive seconds. Its latencies are 0 if it has no commit.
type Period struct {
	bench.Interval
	EndSecond int `json:"end_s"`
	// FailedCount covers requests of every kind.
	FailedCount      int64   `json:"failed_count"`
	WorstSecondP99   float64 `json:"worst_second_p99_ms"`
	MedianMachineP99 float64 `json:"median_machine_p99_ms"`

	machineP99s []float64
}

// SummarizeFiles reads one JSON report per client machine and workload. faults are sorted by start.
func SummarizeFiles(reportPaths []string, faults []Fault) (*Summary, error) {
	if len(reportPaths) == 0 {
		return nil, errors.New("no report to summarize")
	}
	summary := &Summary{}
	// A decoded report takes 27 KB per second, so only one is in memory at a time.
	for _, path := range reportPaths {
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		if err := summary.addReport(content, faults); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	for _, workload := range summary.Workloads {
		workload.computeFigures()
		summary.FailedCount += workload.merged.ErrorCount
		summary.ViolationCount += workload.merged.ViolationCount
	}
	slices.SortStableFunc(summary.Workloads, func(a, b *Workload) int {
		return cmp.Compare(b.merged.Rate, a.merged.Rate)
	})
	return summary, nil
}

func (s *Summary) addReport(content []byte, faults []Fault) (err error) {
	report := new(bench.Report)
	if err := json.Unmarshal(content, report); err != nil {
		return err
	}
	var workload *Workload
	index := slices.IndexFunc(s.Workloads, func(w *Workload) bool { return w.Name == report.Workload })
	if index < 0 {
		workload, err = newWorkload(report, faults)
		s.Workloads = append(s.Workloads, workload)
	} else {
		workload = s.Workloads[index]
		workload.merged, err = bench.MergeReports([]*bench.Report{workload.merged, report})
	}
	if err != nil {
		return err
	}
	workload.MachineCount++
	for _, period := range workload.listPeriods() {
		interval := report.Measurements.ComputeInterval(period.StartSecond, period.EndSecond)
		period.machineP99s = append(period.machineP99s, interval.P99)
	}
	return nil
}

// newWorkload divides the seconds of a workload's first report into periods.
func newWorkload(report *bench.Report, faults []Fault) (*Workload, error) {
	merged, err := bench.MergeReports([]*bench.Report{report})
	if err != nil {
		return nil, err
	}
	w := &Workload{Name: report.Workload, merged: merged, Faults: make([]FaultFigures, len(faults))}
	endSecond := len(merged.Seconds)
	for index, fault := range slices.Backward(faults) {
		start, end := w.getOffset(fault.StartUnixSeconds), w.getOffset(fault.EndUnixSeconds)
		if start < 0 || start >= float64(len(merged.Seconds)) {
			return nil, fmt.Errorf("fault %q starts at second %.0f of the run; expected 0 to %d",
				fault, start, len(merged.Seconds)-1)
		}
		returnSecond := int(min(end, float64(endSecond)))
		w.Faults[index] = FaultFigures{
			Fault:  fault,
			Whole:  newPeriod(max(0, int(start)-inFlightSeconds), endSecond),
			During: newPeriod(int(math.Round(start))+failoverSeconds, returnSecond),
			Return: newPeriod(returnSecond, endSecond),
		}
		endSecond = w.Faults[index].Whole.StartSecond
	}
	w.Healthy = newPeriod(0, endSecond)
	return w, nil
}

func newPeriod(startSecond, endSecond int) Period {
	return Period{Interval: bench.Interval{StartSecond: min(startSecond, endSecond)}, EndSecond: endSecond}
}

// getOffset converts a Unix time to seconds since the end of the warmup.
func (w *Workload) getOffset(unixSeconds float64) float64 {
	return unixSeconds - float64(w.merged.Measurements.StartTime.UnixMilli())/1000
}

func (w *Workload) listPeriods() []*Period {
	periods := []*Period{&w.Healthy}
	for index := range w.Faults {
		fault := &w.Faults[index]
		periods = append(periods, &fault.Whole, &fault.During, &fault.Return)
	}
	return periods
}

func (w *Workload) computeFigures() {
	for _, period := range w.listPeriods() {
		period.Interval = w.merged.Measurements.ComputeInterval(period.StartSecond, period.EndSecond)
		period.FailedCount = countFailures(period.Interval)
		for _, second := range w.merged.Seconds[period.StartSecond:period.EndSecond] {
			period.WorstSecondP99 = max(period.WorstSecondP99, second.P99)
		}
		slices.Sort(period.machineP99s)
		period.MedianMachineP99 = period.machineP99s[len(period.machineP99s)/2]
	}
	for index := range w.Faults {
		w.Faults[index].AddedLoad = computeAddedLoad(w.merged.Nodes, w.Faults[index].Fault)
	}
}

func countFailures(interval bench.Interval) (total int64) {
	for _, count := range interval.ErrorCounts {
		total += count
	}
	return total
}
