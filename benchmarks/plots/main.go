// Command plots writes docs/latency.svg and the latency tables of docs/performance.md from latency.csv.
// Run it with "go run -C benchmarks/plots .". docs/benchmarks.md has the commands that produce the rows.
package main

import (
	"fmt"
	"log"
	"os"

	"github.com/jszwec/csvutil"
)

// The values of measurement.Network.
const (
	networkLoopback = "loopback"
	networkVMs      = "vms"
)

// measurement is one row of latency.csv.
type measurement struct {
	Network          string  `csv:"network"`
	System           string  `csv:"system"`
	Workload         string  `csv:"workload"`
	NodeCount        float64 `csv:"nodes"`
	CoresPerNode     float64 `csv:"cores"`
	ClientCount      float64 `csv:"clients"`
	CommitsPerSecond float64 `csv:"commits_per_s"`
	P50Milliseconds  float64 `csv:"p50_ms"`
	P99Milliseconds  float64 `csv:"p99_ms"`
	Commit           string  `csv:"commit"`
	Note             string  `csv:"note"`
}

func main() {
	measurements, err := readMeasurements("latency.csv")
	if err != nil {
		log.Fatalf("read latency.csv: %v", err)
	}
	if err := writeCharts("../../docs/latency.svg", measurements); err != nil {
		log.Fatal(err)
	}
	if err := replaceTables("../../docs/performance.md", measurements); err != nil {
		log.Fatal(err)
	}
}

func readMeasurements(path string) ([]measurement, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var measurements []measurement
	if err := csvutil.Unmarshal(content, &measurements); err != nil {
		return nil, err
	}
	for index, m := range measurements {
		if m.Network != networkLoopback && m.Network != networkVMs {
			return nil, fmt.Errorf("row %d: network is %q, expected %q or %q",
				index+1, m.Network, networkLoopback, networkVMs)
		}
		if min(m.NodeCount, m.ClientCount, m.CommitsPerSecond, m.P99Milliseconds) <= 0 {
			return nil, fmt.Errorf("row %d: nodes, clients, commits_per_s and p99_ms must be positive", index+1)
		}
	}
	return measurements, nil
}
