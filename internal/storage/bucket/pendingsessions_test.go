package bucket_test

import (
	"testing"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

// A delete of a missing session with the caller's own commit ID is flushed as a run without versions.
func TestPendingSessionsAreReadableBesideARunWithoutVersions(t *testing.T) {
	for _, hasPublishedRun := range []bool{false, true} {
		treetest.Run(t, 1, func(c *treetest.Cluster) {
			if hasPublishedRun {
				flushSessions(c)
			}
			version := c.Partitions[0].GetManifest().LastVersion
			flushWithoutManifest := func() {
				c.Flush()
				c.DamageObject(format.GetManifestID(c.Partitions[0].GetManifest()).GetKey(), treetest.Deletion)
			}
			c.Append("pending", c.NewMessages(1, 20)...)
			flushWithoutManifest()
			c.Dedup = []format.DedupRecord{{Key: [16]byte{1}}}
			c.AdjustInput = func(input *tree.FlushInput) {
				input.Requests = []format.SessionRequests{{Requests: []format.Request{{Messages: format.AllIndexes}}}}
			}
			c.AdjustRun = func(run *formatpb.Run) { run.CompleteAfterVersion, run.LastVersion = version, version }
			flushWithoutManifest()
			manifest := c.Partitions[0].GetManifest()
			sessions, isReadable, err := bucket.ListPendingSessions(t.Context(), c.Runtime, c.Store, manifest)
			if err != nil || !isReadable || len(sessions) != 1 || sessions[0].ID != "pending" {
				t.Errorf("ListPendingSessions = %v, %t, %v; expected the session pending", sessions, isReadable, err)
			}
		})
	}
}
