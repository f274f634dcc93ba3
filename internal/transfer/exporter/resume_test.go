package exporter

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

// cancelingOutput keeps the start of each line, and cancels the export at its first write.
type cancelingOutput struct {
	cancel context.CancelFunc
	lines  []string
}

func (o *cancelingOutput) WriteLines(_ string, lines []byte) error {
	o.cancel()
	for line := range bytes.Lines(lines) {
		o.lines = append(o.lines, string(line[:60]))
	}
	return nil
}

func TestInterruptedExportResumesAfterASplitWithoutGapsOrRepetitions(t *testing.T) {
	c := treetest.NewCluster(t, sched.NewSystemRuntime())
	defer c.Close()
	c.Split(0)
	for index := range 200 {
		c.Append(fmt.Sprint("session-", index/4), c.NewMessages(1, 256<<10)...)
	}
	c.Flush()
	expected := &cancelingOutput{cancel: func() {}}
	c.Check(Export(t.Context(), c.Store, expected, Options{Progress: &Progress{}}))

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	actual := &cancelingOutput{cancel: cancel}
	err := Export(ctx, c.Store, actual, Options{Progress: &Progress{}})
	interruption, isResumable := errors.AsType[*bucket.InterruptedError](err)
	if !isResumable || len(interruption.Cursor.Ranges) != 2 || len(actual.lines) > 70 {
		t.Fatalf("the export wrote %d lines and returned %v, expected a stop in a partition", len(actual.lines), err)
	}
	c.Split(0)
	c.Check(errors.Join(c.Partitions[0].Publish(), c.Partitions[1].Publish()))
	cursor, err := bucket.ParseExportCursor(interruption.Cursor.String())
	c.Check(err)
	c.Check(Export(t.Context(), c.Store, actual, Options{Progress: &Progress{}, Cursor: cursor}))
	slices.Sort(actual.lines)
	slices.Sort(expected.lines)
	if !slices.Equal(actual.lines, expected.lines) {
		t.Fatalf("both parts have %d lines, which differ from the expected %d", len(actual.lines), len(expected.lines))
	}
}
