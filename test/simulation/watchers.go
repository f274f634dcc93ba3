package simulation

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/api/readcursor"
	"github.com/qcommit/qcommit/internal/devtools/history"
	"github.com/qcommit/qcommit/internal/platform/sched"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// watcher keeps its cursor and what it has derived between its watches, also across a restore.
type watcher interface {
	// runWatch resumes from the cursor, and returns after an error or when ctx ends.
	runWatch(ctx context.Context, c *client)
	// checkCurrent returns an error unless the watcher has the current state.
	checkCurrent(c *client) error
}

// startWatchers runs the watchers as long as the workload.
func (sim *simulatedCluster) startWatchers() {
	if sim.watchers == nil {
		for range 3 {
			sim.watchers = append(sim.watchers, &sessionWatcher{request: &pb.ReadRequest{
				SessionId: sim.chooseSession().id, WithTruncations: sim.random.drawChance(0.6),
				WithMetadata: sim.random.drawChance(0.5), WithCommitTimes: sim.random.drawChance(0.5),
			}})
		}
		sim.watchers = append(sim.watchers, &prefixWatcher{prefix: drawElement(sim.random, "", "a/", "b")})
	}
	c := sim.newClient()
	for _, w := range sim.watchers {
		sim.startWorkloadTask(func() { c.runWatcher(w) })
	}
}

// runWatcher interrupts half of the watchers at random. The others reveal a subscription that has stalled.
func (c *client) runWatcher(w watcher) {
	stop, isInterrupted := c.startWatcher(w), c.random.drawChance(0.5)
	for c.isWorkloadRunning {
		c.sleep(c.random.drawDuration(100*time.Millisecond, 3*time.Second))
		if isInterrupted {
			stop()
			c.sleep(c.random.drawDuration(time.Millisecond, 10*time.Second))
			stop = c.startWatcher(w)
		}
	}
	if c.isCheckingRecovery {
		checker := c.newClient()
		checker.timeout = 3 * time.Second
		c.waitUntil("the delivery to a watcher", func() error { return w.checkCurrent(checker) })
	}
	stop()
}

// startWatcher repeats the watch of w after each error.
func (c *client) startWatcher(w watcher) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	task := sched.NewGroup(c.main, 0)
	task.Go(func() error {
		for ctx.Err() == nil {
			w.runWatch(ctx, c)
			c.sleep(c.random.drawDuration(time.Millisecond, 200*time.Millisecond))
		}
		return nil
	})
	return func() {
		cancel()
		_ = task.Wait() // the task returns no error
	}
}

type sessionWatcher struct {
	request *pb.ReadRequest
	cursor  string
	mirror  history.SessionMirror
	// historyChangeCount and truncationCount are for scenarios.
	historyChangeCount, truncationCount int
}

func (w *sessionWatcher) runWatch(ctx context.Context, c *client) {
	position, sessionID := readcursor.Position{Request: w.request.CloneVT()}, w.request.SessionId
	if err := position.ApplyCursor(w.cursor); err != nil {
		c.fail("resume a watch: %w", err)
	}
	watch, call := c.getRouter().Watch(position), c.startCall()
	defer watch.Close()
	for !watch.Position.IsFinished {
		page, _, err := watch.NextPage(ctx)
		if errors.Is(err, readcursor.ErrHistoryChanged) {
			c.countEvent("changed history of a watch")
			w.cursor, w.mirror = "", history.SessionMirror{}
			w.historyChangeCount++
		}
		if err != nil {
			return
		} else if w.cursor = readcursor.FormatCursor(sessionID, page); page.Version == 0 {
			continue
		}
		read, err := w.mirror.AddPage(c.finishCall(call), sessionID, page)
		if c.operations = append(c.operations, read); err != nil {
			c.fail("%w", err)
		}
		if c.countEvent("page of a watch"); page.Truncated {
			c.countEvent("truncation in a watch")
			w.truncationCount++
			c.startWorkloadTask(func() { _, _ = w.compareMessages(c) }) // A failed read proves nothing.
		}
	}
}

// compareMessages returns nil for a missing session.
func (w *sessionWatcher) compareMessages(c *client) (*pb.ReadResponse, error) {
	page, err := c.readSession(&pb.ReadRequest{SessionId: w.request.SessionId, WithMetadata: true}, 1)
	if isErrorCode(err, pb.ErrorCode_ERROR_CODE_NOT_FOUND) {
		return nil, nil
	}
	if difference := w.mirror.CheckMessages(page); difference != nil {
		c.fail("session %q: %w", w.request.SessionId, difference)
	}
	return page, err
}

func (w *sessionWatcher) checkCurrent(c *client) error {
	page, err := w.compareMessages(c)
	if err != nil {
		return err
	}
	return w.mirror.CheckCurrent(page, w.request.WithMetadata)
}

type prefixWatcher struct {
	prefix, cursor string
	mirror         history.PrefixMirror
	// missingDeletesCount is for scenarios.
	missingDeletesCount int
}

func (w *prefixWatcher) runWatch(ctx context.Context, c *client) {
	call, request := c.startCall(), &pb.WatchPrefixRequest{Prefix: w.prefix, Cursor: w.cursor}
	err := c.getRouter().WatchPrefix(ctx, request, func(page *pb.WatchPrefixResponse) bool {
		reads, err := w.mirror.AddPage(c.finishCall(call), page)
		// The history has no write to a transient session.
		reads = slices.DeleteFunc(reads, func(read history.Operation) bool {
			return !slices.ContainsFunc(c.sessions, func(known *session) bool { return known.id == read.SessionID })
		})
		if w.cursor, c.operations = page.Cursor, append(c.operations, reads...); err != nil {
			c.fail("%w", err)
		}
		if c.countEvent("page of a prefix watch"); page.DeletesMissing {
			c.countEvent("missing deletes of a prefix watch")
			w.missingDeletesCount++
		}
		return true
	})
	if isErrorCode(err, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT) {
		c.fail("resume a prefix watch: %w", err)
	}
}

func (w *prefixWatcher) checkCurrent(c *client) error {
	ctx, cancel := sched.WithTimeout(context.Background(), c.main, c.timeout)
	defer cancel()
	page, err := c.getRouter().List(ctx, &pb.ListRequest{Prefix: w.prefix, Limit: 10_000})
	if err != nil {
		return err
	}
	return w.mirror.CheckCurrent(page.Sessions)
}
