package e2e

import (
	"context"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/frontend/prefixdelete"
	"github.com/qcommit/qcommit/internal/platform/sched"
)

func (f *fixture) createNumberedSessions(prefix string, count int) {
	var commits errgroup.Group
	for index := range count {
		commits.Go(func() error {
			request := &client.CommitRequest{SessionId: fmt.Sprint(prefix, index), Messages: convertMessages("old")}
			_, err := f.client.Commit(f.ctx, request)
			return err
		})
	}
	requireNoError(f.t, commits.Wait())
}

func (f *fixture) countPrefix(prefix string, expectedCount uint64) (startCursor string) {
	f.t.Helper()
	count, err := f.client.DeletePrefix(f.ctx, &client.DeletePrefixRequest{Prefix: prefix, DryRun: true})
	if err != nil || count.MatchedCount != expectedCount || count.DeletedCount != 0 {
		f.t.Fatalf("dry run = %v, %v; expected %d sessions", count, err, expectedCount)
	}
	return count.StartCursor
}

func TestRepeatedPrefixDeleteKeepsLaterSessions(t *testing.T) {
	for _, routing := range []string{"direct", "gateway"} {
		t.Run(routing, func(t *testing.T) {
			f := startFixture(t, "--client-routing="+routing)
			f.createNumberedSessions("user/", 2500)
			f.commitMessages("user-2/1", "outside")
			f.flushAll()
			request := &client.DeletePrefixRequest{Prefix: "user/", Cursor: f.countPrefix("user/", 2500)}
			f.commitMessages("user/1", "continued")
			f.commitMessages("user/new", "new")
			f.Nodes[0].Kill()
			_, err := f.client.DeletePrefix(f.ctx, request)
			requireNoError(t, err)
			f.countPrefix("user/", 1)

			f.commitMessages("user/2", "recreated")
			requireHTTP(t, f.Nodes[1], "delete_prefix", fmt.Sprintf(`{"prefix":"user/","cursor":%q}`, request.Cursor),
				200, `"deleted_count":0,"skipped_count":2`)
			requireHTTP(t, f.Nodes[2], "delete_prefix", fmt.Sprintf(`{"prefix":"user","cursor":%q}`, request.Cursor),
				400, "cursor")
			output := f.runCommand("delete", "--prefix", "user/", "--endpoints", f.Nodes[1].GRPCAddress)
			requireSubstring(t, string(output), "deleted 2 sessions\n")
			f.countPrefix("user/", 0)
			f.requireMessages("user-2/1", "outside")
		})
	}
}

// fastClockCluster reports the session "user/0" as if its leader's clock were an hour ahead.
type fastClockCluster struct{ *client.Client }

func (c fastClockCluster) List(ctx context.Context, request *client.ListRequest) (*client.ListResponse, error) {
	page, err := c.Client.List(ctx, request)
	for _, session := range page.GetSessions() {
		if session.SessionId == "user/0" {
			session.UpdateTime += time.Hour.Microseconds()
		}
	}
	return page, err
}

func TestStartOfPrefixDeleteSurvivesFastClockSplitAndRestart(t *testing.T) {
	f := startFixture(t)
	f.createNumberedSessions("user/", 200)
	request := &client.DeletePrefixRequest{Prefix: "user/", DryRun: true}
	count, err := prefixdelete.DeletePage(f.ctx, sched.NewSystemRuntime(),
		fastClockCluster{f.client}, f.fetchClusterID(), request)
	requireNoError(t, err)
	waitUntil(f.ctx, t, func() error {
		_, err := f.RunCommand(f.ctx, "split", "--session", "user/0", "--endpoints", f.Nodes[0].GRPCAddress)
		return err
	})
	f.restartAllNodes()
	f.createNumberedSessions("user/later/", 300)
	total, err := f.client.DeletePrefix(f.ctx, &client.DeletePrefixRequest{Prefix: "user/", Cursor: count.StartCursor})
	if err != nil || total.SkippedCount != 300 {
		t.Fatalf("result = %v, %v; expected 300 skipped sessions", total, err)
	}
	f.countPrefix("user/", 300)
	f.countPrefix("user/later/", 300)
}

// delayedCluster runs afterList between the list and the deletes of a request.
type delayedCluster struct {
	*client.Client
	afterList func()
}

func (c delayedCluster) List(ctx context.Context, request *client.ListRequest) (*client.ListResponse, error) {
	defer c.afterList()
	return c.Client.List(ctx, request)
}

func TestDelayedAttemptOfPrefixDeleteKeepsRecreatedSession(t *testing.T) {
	f := startFixture(t)
	f.commitMessages("user/1", "old")
	request := &client.DeletePrefixRequest{Prefix: "user/", Cursor: f.countPrefix("user/", 1)}
	retryAndRecreate := func() {
		_, err := f.client.DeletePrefix(f.ctx, request)
		requireNoError(t, err)
		f.commitMessages("user/1", "recreated")
	}
	f.deletePageWithDelay(request, retryAndRecreate)
	f.requireMessages("user/1", "recreated")

	f.commitMessages("user/2", "old")
	f.commitMessages("user/3", "old")
	f.deletePageWithDelay(&client.DeletePrefixRequest{Prefix: "user/"}, func() {
		f.deleteSession("user/1")
		f.commitMessages("user/1", "recreated again")
		f.commitRequest(&client.CommitRequest{
			SessionId: "user/2", TruncateFrom: new(uint64), Messages: convertMessages("replaced"),
		})
		f.commitMessages("user/3", "appended")
	})
	f.requireMessages("user/1", "recreated again")
	f.requireMessages("user/2", "replaced")
	f.requireMissing("user/3")
}

func (f *fixture) deletePageWithDelay(request *client.DeletePrefixRequest, afterList func()) {
	_, err := prefixdelete.DeletePage(f.ctx, sched.NewSystemRuntime(),
		delayedCluster{f.client, afterList}, f.fetchClusterID(), request)
	requireNoError(f.t, err)
}

func (f *fixture) fetchClusterID() uint64 {
	_, routes := f.dialNode(f.Nodes[0].GRPCAddress)
	return routes.ClusterId
}
