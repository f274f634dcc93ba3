package bench

import (
	"encoding/json"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/devtools/fakecluster"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// runLoad runs a short load in which sessions end quickly, and verifies it.
func runLoad(t *testing.T, cluster *fakecluster.Cluster, options Options, finishLoad ...func()) *Report {
	options.Client.Endpoints = cluster.Addresses
	options.Rate = 1000
	options.Duration = time.Second
	options.ClientCount = 2
	run, err := New(t.Context(), options)
	if err != nil {
		t.Error(err)
		return &Report{}
	}
	defer run.Close()
	run.workload.meanLifetime /= 400
	for _, err := range []error{run.Preload(t.Context()), run.Generate(t.Context()), run.VerifyReads(t.Context(), 1)} {
		if err != nil {
			t.Error(err)
		}
	}
	for _, finish := range finishLoad {
		finish()
	}
	if CanCountMessages(options.Workload) {
		run.options.Client.Timeout = 0 // finishLoad has waited for the other processes.
		if err := run.CountMessages(t.Context()); err != nil {
			t.Error(err)
		}
	}
	return run.GetReport()
}

func requireClean(t *testing.T, report *Report, latencyNames ...string) {
	t.Helper()
	if report.ViolationCount != 0 || report.ErrorCount != 0 || report.ReadVerification.MessageCount == 0 {
		t.Fatalf("findings = %+v", report.Findings)
	}
	for _, name := range latencyNames {
		if report.Latencies[name].Count == 0 {
			t.Errorf("no request of kind %s", name)
		}
	}
}

func TestWorkloadsPassOnCorrectCluster(t *testing.T) {
	cluster := fakecluster.Start(t, 4)
	requireClean(t, runLoad(t, cluster, Options{Workload: "remnant", SessionCount: 20}), "small_commit", "tail_read",
		"delete")
	requireClean(t, runLoad(t, cluster, Options{Workload: "remnant", SessionCount: 1, Payload: PayloadRandom}),
		"tail_read")
	requireClean(t, runLoad(t, cluster, Options{Workload: "append", SessionCount: 5, BurstSize: 100}), "burst_commit")
	requireClean(t, runLoad(t, cluster, Options{Workload: "agent", SessionCount: 20}), "large_commit", "full_read")
	requireClean(t, runLoad(t, cluster, Options{Workload: "turns", SessionCount: 20}), "small_commit", "tail_read",
		"delete")
	for range 2 {
		requireClean(t, runLoad(t, cluster, Options{Workload: "resume", SessionCount: 300, StoredCommitCount: 2}),
			"first_commit", "cold_read")
	}
}

func TestProcessesShareSessionsAndMerge(t *testing.T) {
	cluster := fakecluster.Start(t, 4)
	reports, startTime := []*Report{{}, {}}, time.Now().Add(2*time.Second)
	codecGetters[PayloadText]()
	var processes, loads sync.WaitGroup
	loads.Add(len(reports))
	for index := range reports {
		processes.Go(func() {
			options := Options{
				Workload: "remnant", SessionCount: 5, ProcessIndex: index, ProcessCount: 2, StartTime: startTime,
				Warmup: time.Second,
			}
			content, _ := json.Marshal(runLoad(t, cluster, options, loads.Done, loads.Wait))
			if err := json.Unmarshal(content, reports[index]); err != nil {
				t.Error(err)
			}
		})
	}
	processes.Wait()
	merged, err := MergeReports(reports)
	if err != nil {
		t.Fatal(err)
	}
	requireClean(t, merged)
	if merged.CountVerification.MessageCount == 0 || reports[0].CountVerification.MessageCount != 0 {
		t.Errorf("count verification = %+v; expected one only in the merged report", merged.CountVerification)
	}
	count := merged.Latencies["small_commit"].Count
	expected := reports[0].Latencies["small_commit"].Count + reports[1].Latencies["small_commit"].Count
	if count != expected {
		t.Errorf("merged count = %d; expected %d", count, expected)
	}
	requireNear(t, "commit count", float64(count), 1000, 0.35)
}

// Each bug replaces one response, that to the 50th commit or the 10th read.
var plantedBugs = []struct {
	name, expected string
	isRead         bool
	respond        func(request *pb.Request, execute func() *pb.Response) *pb.Response
}{
	{"acknowledged commit is lost", "version", false, func(*pb.Request, func() *pb.Response) *pb.Response {
		return &pb.Response{Commit: &pb.CommitResponse{Version: 1 << 40, NextIndex: 1}}
	}},
	{"refused commit is applied", "differ from the acknowledged", false, func(
		_ *pb.Request, execute func() *pb.Response,
	) *pb.Response {
		execute()
		return &pb.Response{Error: &pb.Error{Code: pb.ErrorCode_ERROR_CODE_TOO_LARGE}}
	}},
	{"commit is applied twice", "differ from the acknowledged", false, func(
		request *pb.Request, execute func() *pb.Response,
	) *pb.Response {
		execute()
		request.Commit.CommitId += "x"
		return execute()
	}},
	{"duplicate is counted", "the listed sessions", false, func(
		request *pb.Request, execute func() *pb.Response,
	) *pb.Response {
		execute()
		request.Commit.CommitId += "x"
		return execute()
	}},
	{"message is changed", "not a message that was written", true, func(
		_ *pb.Request, execute func() *pb.Response,
	) *pb.Response {
		response := execute().CloneVT()
		response.Read.Messages[0][65]++
		return response
	}},
	{"read is stale", "acknowledged earlier", true, func(_ *pb.Request, execute func() *pb.Response) *pb.Response {
		response := execute()
		response.Read.Version = 0
		return response
	}},
	{"history is shortened", "are not the last", true, func(_ *pb.Request, execute func() *pb.Response) *pb.Response {
		response := execute()
		response.Read.Messages, response.Read.FirstIndex = response.Read.Messages[1:], response.Read.FirstIndex+1
		return response
	}},
	{"session is missing", "missing", true, func(*pb.Request, func() *pb.Response) *pb.Response {
		return &pb.Response{Error: &pb.Error{Code: pb.ErrorCode_ERROR_CODE_NOT_FOUND}}
	}},
}

func TestPlantedBugsAreViolations(t *testing.T) {
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			cluster := fakecluster.Start(t, 1)
			var commitCount, readCount atomic.Int64
			cluster.SetInterceptor(func(_ int, request *pb.Request, execute func() *pb.Response) *pb.Response {
				if (!bug.isRead && request.Commit != nil && commitCount.Add(1) == 50) ||
					(bug.isRead && request.Read.GetLastCount() > 0 && readCount.Add(1) == 10) {
					return bug.respond(request, execute)
				}
				return execute()
			})
			report := runLoad(t, cluster, Options{Workload: "remnant", SessionCount: 1})
			if !slices.ContainsFunc(report.Violations, func(violation string) bool {
				return strings.Contains(violation, bug.expected)
			}) {
				t.Fatalf("violations = %q; expected %q", report.Violations, bug.expected)
			}
		})
	}
}

func TestStallCountsFromScheduledTime(t *testing.T) {
	cluster := fakecluster.Start(t, 1)
	var once sync.Once
	cluster.SetInterceptor(func(_ int, request *pb.Request, execute func() *pb.Response) *pb.Response {
		if request.Commit != nil {
			once.Do(func() { time.Sleep(200 * time.Millisecond) })
		}
		return execute()
	})
	report := runLoad(t, cluster, Options{Workload: "append", SessionCount: 1})
	if report.LongestStall < 200 || report.P99 < 150 {
		t.Fatalf("figures = %+v; expected that the queued commits include the stall", report.CommitFigures)
	}
}
