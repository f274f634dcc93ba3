package bench_test

import (
	"encoding/json"
	"encoding/xml"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/devtools/bench"
	"github.com/qcommit/qcommit/internal/devtools/bench/summary"
)

var startTime = time.Unix(1000, 0)

func writeFile(t *testing.T, content []byte) string {
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func encodeReport(t *testing.T, report *bench.Report) []byte {
	content, err := json.Marshal(report)
	if err != nil {
		t.Fatal(err)
	}
	return content
}

// buildNodeSamples returns a node that answers 100 requests per second, and faultRate from second 20 to 30.
func buildNodeSamples(faultRate uint64) (node bench.NodeSamples) {
	var count uint64
	for second := range 40 {
		sample := bench.NodeSample{UnixSeconds: float64(1000 + second), RequestCount: count}
		sample.CPUSeconds = float64(count)/1000 + float64(second)/10
		node.Samples = append(node.Samples, sample)
		if second >= 20 && second < 30 {
			count += faultRate
		} else {
			count += 100
		}
	}
	return node
}

func TestSummaryAttributesSecondsToFaults(t *testing.T) {
	var paths []string
	for _, healthyLatency := range []time.Duration{9 * time.Millisecond, 2 * time.Millisecond, 3 * time.Millisecond} {
		report := bench.BuildReport(startTime, 40, func(second, index int) time.Duration {
			switch {
			case second == 19 && index == 999:
				return -2 * time.Second
			case second == 20 || second == 21:
				return 500 * time.Millisecond
			case second >= 30:
				return 4 * healthyLatency
			case second > 21:
				return 2 * healthyLatency
			}
			return healthyLatency
		})
		if len(paths) == 0 {
			report.Nodes = []bench.NodeSamples{buildNodeSamples(0), buildNodeSamples(180), buildNodeSamples(120)}
		}
		paths = append(paths, writeFile(t, encodeReport(t, report)))
	}
	faults, err := summary.ReadFaults(writeFile(t, []byte("\ufeff<kill> 0 1020.001 1030\r\n\r\n")))
	if err != nil {
		t.Fatal(err)
	}
	result, err := summary.SummarizeFiles(paths, faults)
	if err != nil {
		t.Fatal(err)
	}
	healthy, fault := result.Workloads[0].Healthy, result.Workloads[0].Faults[0]
	for name, figure := range map[string]struct{ actual, expected float64 }{
		"healthy p99": {healthy.P99, 9}, "healthy p99 of the median machine": {healthy.MedianMachineP99, 3},
		"healthy failures": {float64(healthy.FailedCount), 0}, "failures": {float64(fault.Whole.FailedCount), 3},
		"longest commit": {fault.Whole.LongestStall, 2000}, "worst second": {fault.Whole.WorstSecondP99, 500},
		"p99 during the fault": {fault.During.P99, 18}, "p99 of the return": {fault.Return.P99, 36},
		"added requests": {fault.AddedLoad.RequestShare, 0.8}, "added CPU": {fault.AddedLoad.CPU, 0.4},
	} {
		if math.Abs(figure.actual-figure.expected) > figure.expected/100 {
			t.Errorf("%s = %v; expected %v", name, figure.actual, figure.expected)
		}
	}
	var plot struct {
		Lines []string `xml:"g>polyline"`
	}
	if err := xml.Unmarshal(result.RenderPlot(), &plot); err != nil || len(plot.Lines) != 10 {
		t.Errorf("the plot has %d lines and the error %v; expected 10 and none", len(plot.Lines), err)
	}
}

func TestSummaryNamesInvalidFaults(t *testing.T) {
	report := bench.BuildReport(startTime, 5, func(int, int) time.Duration { return time.Millisecond })
	for line, expected := range map[string]string{
		"kill 0 1001": "found 3 fields", "kill a 1001 1002": "NODES", "kill 0 1002 1001": "ascending",
		"kill 0 1010 1011": "second 10 of the run",
	} {
		faults, err := summary.ReadFaults(writeFile(t, []byte(line)))
		if err == nil {
			_, err = summary.SummarizeFiles([]string{writeFile(t, encodeReport(t, report))}, faults)
		}
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: error = %v; expected %q", line, err, expected)
		}
	}
}

func TestReportsOf30MachinesAnd30MinutesFitIn64MiB(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	report := bench.BuildReport(time.Now(), 60, func(int, int) time.Duration {
		return time.Duration(float64(12*time.Millisecond) * math.Exp(0.6*random.NormFloat64()))
	})
	if size := 30 * 30 * len(encodeReport(t, report)); size > 64<<20 {
		t.Errorf("size = %d MiB", size>>20)
	}
}
