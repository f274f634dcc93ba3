package e2e

import (
	"fmt"
	"regexp"
	"testing"

	"github.com/qcommit/qcommit/internal/devtools/bench"
	"github.com/qcommit/qcommit/internal/devtools/devcluster"
)

func TestStatusNamesSlowNodeThatLeadsNothing(t *testing.T) {
	f := startFixture(t, "--test-faults")
	// The balancer moves leaderships only to nodes with spare CPU time, which concurrent tests can take.
	for _, node := range f.Nodes {
		requireNoError(t, node.SetFaults(f.ctx, devcluster.Faults{HidesCPUUsage: true}))
	}
	load, slow := f.startLoad(bench.Options{}), f.Nodes[1]
	requireNoError(t, slow.SetFaults(f.ctx, devcluster.Faults{SyncDelayMilliseconds: 100, HidesCPUUsage: true}))
	address := regexp.QuoteMeta(slow.GRPCAddress)
	expected := regexp.MustCompile(address + ` .* live +\d+ +0 (?s:.*)` +
		`SLOW NODE +REASON\n` + address + ` .* ms, typical`)
	waitUntil(f.ctx, t, func() error {
		if output := f.getStatusText(); !expected.MatchString(output) {
			return fmt.Errorf("the status is:\n%s", output)
		}
		return nil
	})
	requireNoError(t, slow.SetFaults(f.ctx, devcluster.Faults{}))
	load.waitForCommits()
	load.finishAndVerify()
}
