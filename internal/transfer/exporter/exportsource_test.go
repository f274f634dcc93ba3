package exporter

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

// interruptExport returns the cursor of an export that stops after its first session, and that can be resumed.
func interruptExport(t *testing.T, c *treetest.Cluster) *bucket.ExportCursor {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	err := readCommits(ctx, c.Store, Options{Progress: &Progress{}},
		func(string, format.Commit) error { cancel(); return nil })
	interruption, isResumable := errors.AsType[*bucket.InterruptedError](err)
	if !isResumable {
		t.Fatalf("error = %v; expected an interruption", err)
	}
	cursor, err := bucket.ParseExportCursor(interruption.Cursor.String())
	c.Check(err)
	c.Check(resumeExport(t, c, Options{Cursor: cursor}))
	return cursor
}

func resumeExport(t *testing.T, c *treetest.Cluster, options Options) error {
	options.Progress = &Progress{}
	return readCommits(t.Context(), c.Store, options, func(string, format.Commit) error { return nil })
}

func requireSourceRefusal(t *testing.T, c *treetest.Cluster, options Options) {
	t.Helper()
	if err := resumeExport(t, c, options); !strings.Contains(fmt.Sprint(err), "the interrupted export had") {
		t.Errorf("error = %v; expected a refusal of the source", err)
	}
}

func TestExportResumesOnlyInItsSource(t *testing.T) {
	c := treetest.NewCluster(t, sched.NewSystemRuntime())
	defer c.Close()
	appendAndFlush(c, "a", "b")
	cursor := interruptExport(t, c)
	requireSourceRefusal(t, c, Options{Cursor: cursor, BackupID: "other"})
	c.Check(c.Store.Put(t.Context(), bucket.GetRecoveryKey(9), nil))
	requireSourceRefusal(t, c, Options{Cursor: cursor})
}

// The target of a backup's restore has no cluster marker.
func TestExportOfStoreWithoutClusterResumesOnlyInItsState(t *testing.T) {
	c := treetest.NewCluster(t, sched.NewSystemRuntime())
	defer c.Close()
	appendAndFlush(c, "a", "b")
	marker, err := bucket.ReadClusterMarker(t.Context(), c.Store)
	c.Check(errors.Join(err, c.Store.Delete(t.Context(), []string{"cluster.json"})))
	cursor := interruptExport(t, c)
	appendAndFlush(c, "c")
	requireSourceRefusal(t, c, Options{Cursor: cursor})
	c.Check(bucket.WriteClusterMarker(t.Context(), c.Store, marker))
	requireSourceRefusal(t, c, Options{Cursor: cursor})
}

func TestExportOfOneSessionIgnoresDamageOfOthers(t *testing.T) {
	c := treetest.NewCluster(t, sched.NewSystemRuntime())
	defer c.Close()
	appendAndFlush(c, "chat/1")
	appendAndFlush(c, "chat/10")
	c.DamageObject(c.FindObjectOf("chat/10"), treetest.Deletion)
	output := &cancelingOutput{cancel: func() {}}
	err := Export(t.Context(), c.Store, output, Options{Prefix: "chat/1", IsExactID: true, Progress: &Progress{}})
	if err != nil || len(output.lines) != 1 {
		t.Fatalf("lines = %q, error %v; expected one line", output.lines, err)
	}
}
