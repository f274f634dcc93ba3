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

func TestExportResumesOnlyInItsSource(t *testing.T) {
	c := treetest.NewCluster(t, sched.NewSystemRuntime())
	defer c.Close()
	appendAndFlush(c, "a", "b")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	runExport := func(ctx context.Context, options Options) error {
		options.Progress = &Progress{}
		return readCommits(ctx, c.Store, options, func(string, format.Commit) error { cancel(); return nil })
	}
	err := runExport(ctx, Options{})
	interruption, isResumable := errors.AsType[*bucket.InterruptedError](err)
	if !isResumable {
		t.Fatalf("error = %v; expected an interruption", err)
	}
	cursor, err := bucket.ParseExportCursor(interruption.Cursor.String())
	c.Check(err)
	c.Check(runExport(t.Context(), Options{Cursor: cursor}))
	backupError := runExport(t.Context(), Options{Cursor: cursor, BackupID: "other"})
	c.Check(c.Store.Put(t.Context(), bucket.GetRecoveryKey(9), nil))
	for _, err := range []error{backupError, runExport(t.Context(), Options{Cursor: cursor})} {
		if !strings.Contains(fmt.Sprint(err), "the interrupted export had") {
			t.Errorf("error = %v; expected a refusal of the source", err)
		}
	}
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
