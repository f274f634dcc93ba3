package e2e

import (
	"syscall"
	"testing"

	"github.com/qcommit/qcommit/internal/devtools/bench"
)

// Each refusal is expected from the first call after its fault, because a script stops the node at once.
func TestSafeToStopSeesFaultsAtOnce(t *testing.T) {
	f := startFixture(t, "--shutdown-delay=1h")
	load := f.startLoad(bench.Options{})
	first, second, third := f.Nodes[0], f.Nodes[1], f.Nodes[2]
	checkNodes := func(nodes, expected string) error {
		return f.checkOutput(expected, "status", "--safe-to-stop", nodes)
	}
	waitUntilSafe := func(node string) {
		waitUntil(f.ctx, t, func() error { return checkNodes(node, "can be stopped\nexit status 0") })
	}
	waitUntilSafe(second.GRPCAddress)
	requireNoError(t,
		checkNodes(second.GRPCAddress+","+third.GRPCAddress, "exit status 2"),
		checkNodes("127.0.0.1:1", "qcommit status lists the nodes\nexit status 1"),
		checkNodes("", "the value is empty"),
		syscall.Kill(third.PID(), syscall.SIGSTOP),
		checkNodes(second.GRPCAddress, third.GRPCAddress+" does not answer"),
	)
	waitUntilSafe(third.GRPCAddress)
	requireNoError(t, syscall.Kill(third.PID(), syscall.SIGCONT))
	waitUntilSafe(second.GRPCAddress)
	load.finishAndVerify()

	requireNoError(t, syscall.Kill(second.PID(), syscall.SIGTERM))
	f.waitUntilUnready(second, "shutting down")
	requireNoError(t, checkNodes(first.GRPCAddress, second.GRPCAddress+" is not ready: the node is shutting down"))
}
