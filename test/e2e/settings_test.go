package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/devtools/devcluster"
)

const idleSessionCount = 30

func (f *fixture) createIdleSessions() {
	for index := range idleSessionCount {
		f.commitMessages(fmt.Sprint("idle/", index), "first")
	}
	f.flushAll()
}

func (f *fixture) requireIdleSessions() {
	f.t.Helper()
	for index := range idleSessionCount {
		f.requireMessages(fmt.Sprint("idle/", index), "first")
	}
}

// checkOutput runs a command against the cluster, and returns an error unless either of its output streams
// has expected. The environment holds variables that a change of the settings must ignore.
func (f *fixture) checkOutput(expected string, arguments ...string) error {
	command := exec.CommandContext(f.ctx, executable, arguments...)
	command.Env = append(os.Environ(),
		"QCOMMIT_ENDPOINTS="+strings.Join(f.GetEndpoints(), ","), "QCOMMIT_RETENTION=1s", "QCOMMIT_YES=true")
	output, _ := command.CombinedOutput() // The exit status is part of the compared text.
	if actual := fmt.Sprint(string(output), command.ProcessState); !strings.Contains(actual, expected) {
		return fmt.Errorf("qcommit %v printed %q; expected %q", arguments, actual, expected)
	}
	return nil
}

func sumMatches(pattern, text string) (sum int) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		value, _ := strconv.Atoi(match[1])
		sum += value
	}
	return sum
}

func (f *fixture) waitUntilIdleSessionsExpire() {
	f.t.Helper()
	waitUntil(f.ctx, f.t, func() error {
		return f.checkOutput("would delete 0 sessions", "delete", "--prefix=idle/", "--dry-run")
	})
}

func TestOnlyConfirmedCommandChangesRetention(t *testing.T) {
	f := startFixture(t)
	f.createIdleSessions()
	node := f.Nodes[0]
	requireNoError(t, node.Stop(), node.Start("--retention=1s"), node.WaitUntilReady(f.ctx))
	waitUntil(f.ctx, t, func() error {
		status, err := node.GetStatus(f.ctx)
		for _, partition := range status.GetPartitions() {
			if partition.LeaderAddress == node.GRPCAddress {
				return nil
			}
		}
		return fmt.Errorf("%s leads no partition; error: %w", node.GRPCAddress, err)
	})
	time.Sleep(1500 * time.Millisecond) // The sessions are older than 1 s, and six scans would have run.
	f.requireIdleSessions()
	waitUntil(f.ctx, t, func() error {
		return f.checkOutput(node.GRPCAddress+" has --retention 1s, the cluster has 0", "status")
	})

	requireNoError(t,
		f.checkOutput("revision 2: retention unlimited, erase-deadline 2d,", "settings", "set", "--erase-deadline=2d"),
		f.checkOutput("deletes 30 of 30 sessions", "settings", "set", "--retention=1s", "--dry-run", "--yes"),
		f.checkOutput("with --yes\nexit status 1", "settings", "set", "--retention=1s"),
		f.checkOutput("deletes 0 of 30 sessions", "settings", "set", "--retention=30d", "--yes"),
		f.checkOutput("Revision 3\nretention       30d", "settings"),
	)
	f.requireIdleSessions()

	requireNoError(t, f.checkOutput("revision 4: retention 1s", "settings", "set", "--retention=1s", "--yes"))
	f.waitUntilIdleSessionsExpire()
	waitUntil(f.ctx, t, f.checkExpirationCounts)
}

// checkExpirationCounts compares the metrics with the logs. A leader updates both after its deletes have taken effect.
func (f *fixture) checkExpirationCounts() error {
	metricCount, loggedCount := 0, 0
	for _, node := range f.Nodes {
		_, metrics := f.fetchPage(node, "/metrics")
		log, err := os.ReadFile(node.LogPath())
		requireNoError(f.t, err)
		metricCount += sumMatches(`(?m)^qcommit_expired_sessions_total (\d+)`, metrics)
		loggedCount += sumMatches(`"deleted expired sessions".*"session_count":(\d+)`, string(log))
	}
	// A leader that is deposed with deletes in flight does not learn their result.
	if metricCount == 0 || metricCount > idleSessionCount || loggedCount != metricCount {
		return fmt.Errorf("counted %d and logged %d of %d expirations", metricCount, loggedCount, idleSessionCount)
	}
	return nil
}

func TestRollingUpgradeKeepsSettingsOfFlags(t *testing.T) {
	oldBinary := os.Getenv("QCOMMIT_OLD_BINARY")
	if oldBinary == "" {
		t.Skip("scripts/rolling-upgrade runs this test")
	}
	link := filepath.Join(t.TempDir(), "qcommit")
	requireNoError(t, os.Symlink(oldBinary, link))
	f := startCluster(t, devcluster.Options{
		Executable: link, NodeArguments: []string{"--retention=3s", "--erase-deadline=48h", "--dedup-window=1m"},
	})
	requireNoError(t, os.Remove(link), os.Symlink(executable, link))
	for index, extraArguments := range [][]string{{"--retention=1s"}, nil, nil} {
		node := f.Nodes[index]
		requireNoError(t, node.Stop(), node.Start(extraArguments...), node.WaitUntilReady(f.ctx))
	}
	waitUntil(f.ctx, t, func() error {
		return f.checkOutput("retention 3s, erase-deadline 2d, dedup-window 1m", "status")
	})
	f.createIdleSessions()
	f.waitUntilIdleSessionsExpire()
}

func TestSizeSettingsChangeIndependently(t *testing.T) {
	f := startFixture(t)
	waitUntil(f.ctx, t, func() error { return f.checkOutput("Revision 1", "settings") })
	requireNoError(t,
		f.checkOutput("--index-limit is 100, but the minimum", "settings", "set", "--index-limit=100"),
		f.checkOutput("index-limit 2GiB", "settings", "set", "--index-limit=2GiB"),
		f.checkOutput("buffer-limit 1GiB, index-limit 2GiB", "settings", "set", "--buffer-limit=1GiB"),
	)
}
