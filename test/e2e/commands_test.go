package e2e

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/qcommit/qcommit/internal/devtools/bench"
	"github.com/qcommit/qcommit/internal/devtools/chaos"
	"github.com/qcommit/qcommit/internal/devtools/demo"
	"github.com/qcommit/qcommit/internal/devtools/devcluster"
)

// runJSONCommand runs a subcommand with --json, requires success and decodes its output.
func runJSONCommand(t *testing.T, result any, arguments ...string) {
	t.Helper()
	runJSONProgram(t, executable, result, arguments...)
}

func runJSONProgram(t *testing.T, program string, result any, arguments ...string) {
	t.Helper()
	command := exec.CommandContext(newTestContext(t), program, append(arguments, "--json")...)
	var standardError strings.Builder
	command.Stderr = &standardError
	output, err := command.Output()
	if err != nil {
		t.Fatalf("qcommit %v: %v\n%s\n%s", arguments, err, &standardError, output)
	}
	requireNoError(t, json.Unmarshal(output, result))
}

// startDev runs qcommit dev until it is ready. stop requires a clean exit that leaves no child.
func startDev(t *testing.T, directory string, arguments ...string) (description devcluster.Description, stop func()) {
	ctx := newTestContext(t)
	command := exec.CommandContext(ctx, executable, append([]string{"dev", "--dir", directory}, arguments...)...)
	command.Stderr, command.Cancel = os.Stderr, func() error { return command.Process.Signal(syscall.SIGTERM) }
	requireNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	waitUntil(ctx, t, func() error {
		content, err := os.ReadFile(filepath.Join(directory, devcluster.DescriptionFileName))
		if err == nil {
			requireNoError(t, json.Unmarshal(content, &description))
		}
		return err
	})
	return description, func() {
		requireNoError(t, command.Cancel(), command.Wait())
		for _, pid := range []int{description.Store.PID, description.Nodes[0].PID} {
			requireError(t, syscall.Kill(pid, 0), syscall.ESRCH)
		}
	}
}

func TestDevResumesAndBenchVerifies(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	runBench := func(description devcluster.Description, workload string) {
		rateFlag := "--rate=300"
		if workload == "upload" || workload == "read-storm" {
			rateFlag = "--rate=2" // Each commit has 16 MiB, or comes with 1,500 reads.
		}
		var report bench.Report
		runJSONCommand(t, &report, "bench", "--endpoints", description.Nodes[len(description.Nodes)-1].GRPCAddress,
			"--store", description.Store.URL, "--http-urls", "http://"+description.Nodes[0].HTTPAddress,
			"--workload", workload, rateFlag, "--sessions=500", "--warmup=0s", "--duration=2s")
		if report.ErrorCount != 0 || report.CommitsPerSecond == 0 || len(report.Seconds) != 2 ||
			report.ExportVerification.MessageCount == 0 {
			t.Fatalf("%s: figures = %+v, findings = %+v", workload, report.CommitFigures, report.Findings)
		}
	}
	first, stop := startDev(t, directory)
	requireSubstring(t, strings.Join(first.Nodes[0].Command, " "), "--allow-tmpfs")
	for _, workload := range bench.GetWorkloadNames() {
		runBench(first, workload)
	}
	output, err := exec.Command(executable, "dev", "--dir", directory).CombinedOutput()
	if err == nil || !strings.Contains(string(output), "still running") {
		t.Fatalf("second dev on one directory: %v: %s", err, output)
	}
	stop()
	second, stop := startDev(t, directory, "--nodes=4")
	defer stop()
	if len(second.Nodes) != 4 || second.Nodes[0].NodeAddresses != first.Nodes[0].NodeAddresses {
		t.Fatalf("resumed nodes = %+v; expected %+v and one more", second.Nodes, first.Nodes)
	}
	runBench(second, "resume")
}

func TestDevReportsNodeError(t *testing.T) {
	t.Parallel()
	output, err := exec.CommandContext(newTestContext(t), executable, "dev", "--dir", t.TempDir(), "--",
		"--no-such-flag").CombinedOutput()
	if err == nil || !strings.Contains(string(output), "--no-such-flag") {
		t.Fatalf("dev with a bad node flag: %v: %s", err, output)
	}
}

func TestChaosAndCheck(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	testTool := filepath.Join(t.TempDir(), "qcommit-test")
	output, err := exec.Command("go", "build", "-o", testTool, "../../cmd/qcommit-test").CombinedOutput()
	if err != nil {
		t.Fatalf("build qcommit-test: %v\n%s", err, output)
	}
	var report chaos.Report
	runJSONProgram(t, testTool, &report,
		"chaos", "--node-binary", executable, "--duration=25s", "--nodes=4", "--rate=300", "--dir", directory)
	if len(report.Faults) == 0 || report.ExportCount == 0 || report.ResultCounts["version_conflict"] == 0 {
		t.Fatalf("faults = %v, exports = %d, results = %v", report.Faults, report.ExportCount, report.ResultCounts)
	}
	var checked struct {
		OperationCount int `json:"operation_count"`
	}
	runJSONProgram(t, testTool, &checked, "check", filepath.Join(directory, chaos.HistoryFileName))
	if checked.OperationCount < report.ResultCounts["ok"] {
		t.Fatalf("check read %d operations; expected at least %d", checked.OperationCount, report.ResultCounts["ok"])
	}
}

func TestDemo(t *testing.T) {
	t.Parallel()
	var report demo.Report
	runJSONCommand(t, &report, "demo", "--duration=4s", "--rate=500")
	if report.ErrorCount != 0 || report.StoreCalls["PutObject"] == 0 ||
		report.ExportVerification.MessageCount != report.ReadVerification.MessageCount {
		t.Fatalf("findings = %+v, store calls = %v", report.Findings, report.StoreCalls)
	}
}
