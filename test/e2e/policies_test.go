package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/devtools/devcluster"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func (f *fixture) requireUsage(prefix string, sessionCount, sizeBytes uint64) {
	f.t.Helper()
	usage, err := f.client.GetUsage(f.ctx, &client.GetUsageRequest{Prefix: prefix})
	if err != nil || usage.SessionCount != sessionCount || usage.SizeBytes != sizeBytes {
		f.t.Fatalf("the usage of %q is {%v}, %v; expected %d sessions and %d bytes",
			prefix, usage, err, sessionCount, sizeBytes)
	}
}

func TestPoliciesWorkThroughEveryInterface(t *testing.T) {
	for _, routing := range []string{"direct", "gateway"} {
		t.Run(routing, func(t *testing.T) {
			f := startFixture(t, "--client-routing="+routing)
			runCommand := func(arguments ...string) string {
				return string(f.runCommand(append(arguments, "--endpoints", f.Nodes[1].GRPCAddress)...))
			}
			f.commitRequest(&client.CommitRequest{
				SessionId: "t/u/1", Messages: convertMessages("abc"), TtlMs: new(uint64(3_600_000)),
			})
			requireHTTP(t, f.Nodes[0], "set_policy", `{"prefix":"t/","hold":true}`, http.StatusOK, `"hold":true`)
			requireHTTP(t, f.Nodes[0], "set_policy", `{"prefix":"t/"}`, http.StatusBadRequest, "changes nothing")
			requireSubstring(t, runCommand("set-policy", "t/u/", "--max-bytes=3B", "--retention=30d", "--yes"),
				"\"t/u/\": retention 30d, max-bytes 3B\ninherited from \"t/\": hold\n")
			requireHTTP(t, f.Nodes[2], "get_policy", `{"prefix":"t/u/"}`, http.StatusOK,
				`"max_bytes":3,"max_commits_per_s":0,"inherited":[{"prefix":"t/"`)
			requireHTTP(t, f.Nodes[2], "delete", `{"session_id":"t/u/1"}`, http.StatusForbidden, "has a hold")
			requireHTTP(t, f.Nodes[2], "delete_prefix", `{"prefix":"t"}`, http.StatusForbidden, "has a hold")
			requireHTTP(t, f.Nodes[1], "get_usage", `{"prefix":"t/"}`, http.StatusOK,
				`{"session_count":1,"size_bytes":3,"overhead_bytes":6}`)
			requireSubstring(t, runCommand("get-usage", "t/"), "1 sessions, 6 bytes of overhead, 3 bytes of messages\n")

			connection, err := grpc.NewClient(f.Nodes[0].GRPCAddress,
				grpc.WithTransportCredentials(insecure.NewCredentials()))
			requireNoError(t, err)
			defer connection.Close()
			sessions := pb.NewSessionsClient(connection)
			waitUntil(f.ctx, t, func() error {
				_, err := sessions.Commit(f.ctx, &pb.CommitRequest{SessionId: "t/u/1", Messages: convertMessages("")})
				if status.Code(err) != codes.ResourceExhausted {
					return fmt.Errorf("the commit returned the error %w, expected quota_exceeded", err)
				}
				return nil
			})
			requireHTTP(t, f.Nodes[1], "commit", `{"session_id":"t/u/1","messages":[1]}`, 429, "quota_exceeded")
			_, err = sessions.SetPolicy(f.ctx,
				&pb.SetPolicyRequest{Prefix: "t/", Hold: new(false), ReadOnly: new(true)})
			requireNoError(t, err)
			policy, err := sessions.GetPolicy(f.ctx, &pb.GetPolicyRequest{Prefix: "t/"})
			if err != nil || policy.Hold || !policy.ReadOnly {
				t.Fatalf("the policy is {%v}, %v; expected only read_only", policy, err)
			}

			f.restartAllNodes()
			_, err = f.client.Commit(f.ctx, &client.CommitRequest{SessionId: "t/new"})
			requireError(t, err, client.ErrPermissionDenied)
			f.deleteSession("t/u/1")
			f.requireUsage("t/", 0, 0)
			var logs strings.Builder
			for _, node := range f.Nodes {
				content, err := os.ReadFile(node.LogPath())
				requireNoError(t, err)
				logs.Write(content)
			}
			requireSubstring(t, logs.String(), `"msg":"policy change"`)
			requireSubstring(t, logs.String(), `"msg":"ttl"`)
		})
	}
}

func TestPoliciesSurviveRestoresAndRestrictImports(t *testing.T) {
	f := startFixture(t)
	f.commitMessages("t/1", `"a"`)
	_, err := f.client.SetPolicy(f.ctx, &client.SetPolicyRequest{Prefix: "t/", Hold: new(true), ReadOnly: new(true)})
	requireNoError(t, err)
	f.flushAll()
	repositoryURL, copyURL := getSiblingStoreURL(f.StoreURL, "backups"), getSiblingStoreURL(f.StoreURL, "restored")
	f.runCommand("backup", "--store", f.StoreURL, "--to", repositoryURL)
	f.runCommand("backup", "restore", "--from", repositoryURL, "--backup=latest", "--to", copyURL)
	_, err = f.RunCommand(f.ctx, "backup", "restore-sessions", "--endpoints", f.Nodes[0].GRPCAddress,
		"--from", repositoryURL, "--backup=latest", "--prefix=t/", "--add-prefix=t/")
	requireErrorText(t, err, "is read-only")
	f.KillNodes()
	for _, storeURL := range []string{copyURL, f.StoreURL} {
		restored := startCluster(t, devcluster.Options{StoreURL: storeURL, InitArguments: []string{"--restore"}})
		_, err := restored.client.Delete(f.ctx, &client.DeleteRequest{SessionId: "t/1"})
		requireError(t, err, client.ErrPermissionDenied)
		restored.requireUsage("t/", 1, 3)
	}
}

// The sessions of one routing key are in one partition, whose count takes several pages.
func TestUsageSpansPagesOfFlushedAndUnflushedSessions(t *testing.T) {
	const sessionCount = 6000
	f := startFixture(t, "--flush-interval=1h")
	f.createNumberedSessions("{t}/", sessionCount)
	f.createNumberedSessions("{t}/other/", 100)
	f.flushAll()
	f.requireUsage("{t}/", sessionCount+100, 3*(sessionCount+100))
	var commits errgroup.Group
	for index := range sessionCount / 2 {
		commits.Go(func() error {
			request := &client.CommitRequest{SessionId: fmt.Sprint("{t}/", 2*index), Messages: convertMessages("12345")}
			_, appendError := f.client.Commit(f.ctx, request)
			request.Messages, request.TrimBefore = nil, new(uint64(1))
			_, err := f.client.Commit(f.ctx, request)
			return errors.Join(appendError, err)
		})
	}
	requireNoError(t, commits.Wait())
	for range 2 { // The second count has the measured sizes.
		f.requireUsage("{t}/", sessionCount+100, (3+5)*sessionCount/2+3*100)
	}
}

func TestUsageIsExactAfterPartialRemovalsInTheBucket(t *testing.T) {
	f := startFixture(t)
	for _, prefix := range []string{"{t}/", "u/"} {
		f.createNumberedSessions(prefix, 300)
		f.commitMessages(prefix+"trimmed", "1", "22", "333")
		f.commitMessages(prefix+"truncated", "1", "22", "333")
	}
	f.flushAll()
	f.restartAllNodes()
	for _, prefix := range []string{"{t}/", "u/"} {
		f.commitRequest(&client.CommitRequest{SessionId: prefix + "trimmed", TrimBefore: new(uint64(1))})
		f.commitRequest(&client.CommitRequest{
			SessionId: prefix + "truncated", TruncateFrom: new(uint64(2)), Messages: convertMessages("4444"),
		})
		waitUntil(f.ctx, t, func() error {
			stat, err := f.client.Stat(f.ctx, &client.StatRequest{SessionId: prefix + "trimmed"})
			if stat.GetSizeBytes() != 5 {
				return fmt.Errorf("stat returned {%v} and the error %w, expected 5 bytes", stat, err)
			}
			return nil
		})
		f.deleteSession(prefix + "7")
		f.requireUsage(prefix, 301, 299*3+5+7)
		f.commitMessages(prefix+"trimmed", "55555")
		f.requireUsage(prefix+"tr", 2, 10+7)
	}
	f.requireUsage("", 602, 2*(299*3+10+7))
}
