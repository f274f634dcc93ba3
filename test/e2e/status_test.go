package e2e

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/devtools/fakestore"
)

func matchPattern(text, pattern string) error {
	if !regexp.MustCompile(pattern).MatchString(text) {
		return fmt.Errorf("expected a match of %s in:\n%.5000s", pattern, text)
	}
	return nil
}

// waitForStatusPattern returns the first output of qcommit status that matches.
func (f *fixture) waitForStatusPattern(pattern string) (output string) {
	f.t.Helper()
	waitUntil(f.ctx, f.t, func() error {
		output = string(f.runCommand("status", "--endpoints", f.Nodes[0].GRPCAddress))
		return matchPattern(output, pattern)
	})
	return output
}

func (f *fixture) waitForMetric(nodeCount int, sample string) {
	f.t.Helper()
	waitUntil(f.ctx, f.t, func() error {
		for _, node := range f.Nodes[:nodeCount] {
			if _, metrics := f.fetchPage(node, "/metrics"); strings.Contains(metrics, sample+"\n") {
				return nil
			}
		}
		return fmt.Errorf("no node exports %s", sample)
	})
}

func TestStatusShowsVersions(t *testing.T) {
	f := startFixture(t)
	version := strings.Fields(string(f.runCommand("version")))[1]
	output := f.waitForStatusPattern("No problems")
	requireNoError(t, matchPattern(version, `^\d+\.\d+\.\d+`))
	if count := strings.Count(output, " "+version); count != 1+len(f.Nodes) {
		t.Errorf("the status names version %s %d times; expected the summary and each node", version, count)
	}
}

func TestStatusShowsUnknownInsteadOfZero(t *testing.T) {
	f := startFixture(t, "--flush-interval=1h")
	f.commitMessages("chat", "unflushed")
	f.Nodes[2].Kill()
	output := f.waitForStatusPattern(`stop at the next failure: (\w{16}[^\n]*){3}`)
	requireNoError(t, matchPattern(output, "2 of 3 nodes live"))
	requireNoError(t, matchPattern(output, `(\n\w{16} .* underreplicated){3}`))
	f.waitForMetric(2, "qcommit_controller_underreplicated_groups 4")

	f.Nodes[1].Kill()
	output = f.waitForStatusPattern(`(\n\w{16} +none .*){3}`)
	_, page := f.fetchPage(f.Nodes[0], "/")
	requireNoError(t, matchPattern(output, "Backlog +unknown, oldest unflushed commit: unknown"))
	requireNoError(t, matchPattern(page, "Flush backlog</dt><dd>unknown"), matchPattern(page, "1 of 3 live"))
	if zero := regexp.MustCompile(`\b0 B\b`).FindString(output + page); zero != "" {
		t.Errorf("the status or its page shows %s for partitions without a leader", zero)
	}
}

func TestStatusReportsStoreOutage(t *testing.T) {
	f := startFixture(t, "--flush-interval=1s")
	f.flushAll()
	f.waitForStatusPattern("No problems")
	requireNoError(t, f.Store.UpdateFaults(f.ctx, func(faults *fakestore.Faults) {
		*faults = fakestore.Faults{FailureRate: 1}
	}))
	f.waitForStatusPattern(`PROBLEM store_unreadable\n.*\(GET: 500 InternalError\)\.`)
	f.waitForMetric(3, `qcommit_store_is_failing{operation="get"} 1`)
	for index := range 50 {
		f.commitMessages(fmt.Sprint(index), "unflushed")
	}
	output := f.waitForStatusPattern(`Uploads to the object store fail: (\w{16}[^\n]{0,40}){3}\n`)
	requireNoError(t, matchPattern(output, `(\n\w{16} .* store_failing.*){3}`))
	requireNoError(t, f.Store.UpdateFaults(f.ctx, func(faults *fakestore.Faults) { faults.FailureRate = 0 }))
	f.waitForStatusPattern("No problems")
}

func TestOldestUnflushedAgeSurvivesRestart(t *testing.T) {
	f := startFixture(t, "--flush-interval=1h")
	f.commitMessages("chat", "unflushed")
	commitTime := time.Now()
	time.Sleep(3 * time.Second)
	minimumAge := time.Since(commitTime)
	f.restartAllNodes()
	waitUntil(f.ctx, t, func() error {
		status, err := f.Nodes[0].GetStatus(f.ctx)
		ageMs := status.GetTotal().GetOldestUnflushedAgeMs()
		if ageMs == 0 {
			return errors.Join(errors.New("the status has no unflushed commit"), err)
		}
		if ageMs < minimumAge.Milliseconds() {
			t.Errorf("oldest_unflushed_age_ms = %d; expected at least %s", ageMs, minimumAge)
		}
		return nil
	})
}
