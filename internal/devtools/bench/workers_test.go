package bench

import (
	"strings"
	"testing"
	"time"
)

func runShellWorkers(t *testing.T, script string) (*Report, error) {
	return RunWorkers(t.Context(), WorkerOptions{
		Name: "shell", Command: []string{"sh", "-c", script}, ProcessCount: 2, Rate: 1,
		StartTime: time.Unix(1000, 0), Warmup: time.Second, Duration: 2 * time.Second,
	})
}

func TestWorkerResultsAreRecordedBySecond(t *testing.T) {
	report, err := runShellWorkers(t, `echo '{"commit_size": 9, "scheduled_s": 0.5, "start_s": 0.625, "end_s": 0.75}
		{"scheduled_s": 1.5, "start_s": 1.5, "end_s": 3.5, "error": {"code": "unavailable", "message": "timeout"}}
		{"scheduled_s": -0.5, "end_s": 0, "violation": "stale read"}'`)
	if err != nil {
		t.Fatal(err)
	}
	first, second := report.Seconds[0], report.Seconds[1]
	if first.LongestStall != 250 || second.ErrorCounts["unavailable"] != 2 || second.UnixSecond != 1002 {
		t.Errorf("seconds = %+v", report.Seconds)
	}
	if delay := report.Latencies["scheduling_lag"].P99; delay < 124 || delay > 126 {
		t.Errorf("the p99 of the send delay is %v ms; expected 125", delay)
	}
	if report.AcknowledgedCount != 2 || report.ViolationCount != 2 {
		t.Errorf("findings = %+v", report.Findings)
	}
}

func TestInvalidWorkerFailsTheRun(t *testing.T) {
	for script, expected := range map[string]string{
		"exit 3": "exit status 3", "echo text": "decode a result", `echo '{"scheduled_s": 2}'`: "scheduled_s is 2",
	} {
		if _, err := runShellWorkers(t, script); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error = %v; expected %q", script, err, expected)
		}
	}
}
