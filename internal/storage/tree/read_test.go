package tree_test

import (
	"context"
	"errors"
	"runtime"
	"testing"
	"unsafe"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

func TestReadOfEmptyMessagesEndsAtItsSizeLimit(t *testing.T) {
	const commitCount, sizeLimit = 50_000, 10_000 * backend.MessageOverhead
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		for range commitCount {
			c.Append("stream", nil)
		}
		c.Flush()
		current := acquireTree(c)
		defer current.Release()
		commits, err := current.ReadCommits(context.Background(), "stream", 0, commitCount, sizeLimit)
		if len(commits) < 10_000 || len(commits) > 20_000 || err != nil {
			t.Errorf("read %d commits with error %v, expected 10,000 and the rest of an extent", len(commits), err)
		}
	})
}

// refusingReservation has no memory.
type refusingReservation struct{}

var errNoMemory = errors.New("no memory")

func (refusingReservation) Reserve(int, int) error { return errNoMemory }

func TestUnreservedReadOfLargeSessionAllocatesLittle(t *testing.T) {
	const extentCount, sizeLimit = 50_000, 1000
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		c.Layout.ExtentSize = 1
		c.Restart()
		for range extentCount {
			c.Append("large", c.NewMessages(1, 100)...)
		}
		c.Flush()
		current := acquireTree(c)
		defer current.Release()
		ctx := backend.WithReadReservation(context.Background(), refusingReservation{})
		for _, low := range []uint64{0, extentCount / 2, extentCount - 1} {
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			_, err := current.ReadCommits(ctx, "large", low, extentCount, sizeLimit)
			runtime.ReadMemStats(&after)
			// The session's index entry and its pages take about 10 bytes per extent each.
			if size := after.TotalAlloc - before.TotalAlloc; !errors.Is(err, errNoMemory) || size > 50*extentCount {
				t.Errorf("the read from %d has allocated %d bytes, and returned %v", low, size, err)
			}
			commits, err := current.ReadCommits(context.Background(), "large", low, extentCount, sizeLimit)
			if err != nil || commits[0].FirstIndex != low {
				t.Errorf("the read from %d returned %d commits and %v", low, len(commits), err)
			}
		}
	})
}

// recordingReservation has the largest reserved size, and its value at the start of a wait for the store.
type recordingReservation struct{ size, storeWaitSize int }

func (r *recordingReservation) StartStoreWait() error {
	r.storeWaitSize = r.size
	return nil
}

func (r *recordingReservation) Reserve(size, _ int) error {
	r.size = max(r.size, size)
	return nil
}

func TestReadReservesTheRecordsOfTinyCommits(t *testing.T) {
	const commitCount = 2000
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		for range commitCount {
			c.Append("tiny", c.NewMessages(1, 1)...)
		}
		c.Flush()
		c.Restart()
		current, reservation := acquireTree(c), new(recordingReservation)
		defer current.Release()
		ctx := backend.WithReadReservation(context.Background(), reservation)
		commits, err := current.ReadCommits(ctx, "tiny", 0, commitCount, backend.PageSize)
		if size := cap(commits) * int(unsafe.Sizeof(commits[0])); err != nil || size > reservation.size {
			t.Errorf("the commits take %d bytes, with error %v; expected at most %d", size, err, reservation.size)
		}
		// Records that are reserved during an outage would take the memory of the reads that do not need the store.
		if size := reservation.storeWaitSize; size == 0 || size > reservation.size/2 {
			t.Errorf("%d bytes are reserved during the wait for the store; expected only those of the page", size)
		}
	})
}
