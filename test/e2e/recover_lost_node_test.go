package e2e

import (
	"testing"

	"github.com/qcommit/qcommit/internal/devtools/devcluster"
)

// The address of a paused process neither answers nor refuses a connection, like that of a machine without power.
func TestRecoverFromBucketWithSilentLostNode(t *testing.T) {
	f := startCluster(t, devcluster.Options{NodeCount: 4})
	f.commitMessages("s", "a")
	f.flushAll()
	lost := f.Nodes[3]
	lost.Pause()
	requireNoError(t, f.runRecover("--from-bucket", "--force", lost.GRPCAddress))
	lost.Kill()
	f.commitMessages("s", "b")
	f.requireMessages("s", "a", "b")
}
