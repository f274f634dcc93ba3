package audit

import (
	"flag"
	"fmt"
	"strings"
	"testing"
	"time"
)

var (
	grpcAddresses = flag.String("endpoints", "",
		"gRPC addresses of all nodes of a running cluster; enables TestRunningCluster")
	httpAddresses   = flag.String("http-endpoints", "", "HTTP addresses of the same nodes")
	storeURL        = flag.String("store", "", "store URL of that cluster")
	loadDuration    = flag.Duration("duration", time.Minute, "duration of the load on that cluster")
	outputDirectory = flag.String("output-directory", ".",
		"directory for record.json after a violation on that cluster")
)

// TestRunningCluster records and checks a cluster that others start and disturb. It must have no
// session under "audit/", and must be healthy again when -duration ends.
func TestRunningCluster(t *testing.T) {
	if *grpcAddresses == "" {
		t.Skip("-endpoints is not set")
	}
	c := &cluster{t: t, directory: *outputDirectory}
	c.Store.URL = *storeURL
	grpcList, httpList := strings.Split(*grpcAddresses, ","), strings.Split(*httpAddresses, ",")
	if *httpAddresses == "" || len(httpList) != len(grpcList) || *storeURL == "" {
		t.Fatalf("-endpoints has %d addresses, and requires as many in -http-endpoints (%q) and -store (%q)",
			len(grpcList), *httpAddresses, *storeURL)
	}
	for index, address := range grpcList {
		c.Nodes = append(c.Nodes, &node{GRPCAddress: address, HTTPAddress: httpList[index]})
	}
	r := startRecorder(c)
	for reportedCount := 0; time.Since(r.startTime) < *loadDuration; {
		time.Sleep(5 * time.Second)
		r.mutex.Lock()
		operations := r.operations[reportedCount:]
		r.mutex.Unlock()
		reportedCount += len(operations)
		var slowestWrite time.Duration
		errorCounts := map[string]int{}
		for _, o := range operations {
			if isAppliedWrite(o) {
				slowestWrite = max(slowestWrite, o.ReturnTime-o.CallTime)
			} else if code := o.Result.Error.Code; code != "" && code != codeNotFound && code != codeConflict {
				errorCounts[code]++
			}
		}
		fmt.Printf("%s operations %d, slowest write %v, errors %v\n", time.Now().Format(time.TimeOnly), len(operations),
			slowestWrite.Round(time.Millisecond), errorCounts)
	}
	r.recordFinalState()
	if err := r.recordExport(sessionPrefix); err != nil {
		t.Error(err)
	}
	r.requireValidRecord(loadOperationKinds...)
}
