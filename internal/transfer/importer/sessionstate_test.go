package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/api/backend"
)

// closedExport has a session whose last commit has no messages.
const closedExport = `
{"session_id":"s","first_index":0,"commit_time":"1970-01-01T00:00:01Z","encoding":"json","messages":[1]}
{"session_id":"s","first_index":1,"commit_time":"1970-01-01T00:00:02Z","encoding":"json","messages":[2]}
{"session_id":"s","first_index":2,"commit_time":"1970-01-01T00:00:02Z","encoding":"json","messages":[3]}
{"session_id":"s","first_index":3,"commit_time":"1970-01-01T00:00:03Z","encoding":"json","messages":[],` +
	`"closed":true,"ttl_ms":5000}`

// commitRecorder describes the commits that refuseCommit lets pass.
type commitRecorder struct {
	Cluster
	refuseCommit func(*client.CommitRequest) error
	commits      []string
	// originalTimes holds that of each version, because the fake cluster reports no time.
	originalTimes sync.Map
}

func (c *commitRecorder) Stat(ctx context.Context, request *client.StatRequest) (*client.StatResponse, error) {
	head, err := c.Cluster.Stat(ctx, request)
	if originalTime, isFound := c.originalTimes.Load(head.GetVersion()); isFound {
		head.UpdateTime = originalTime.(int64)
	}
	return head, err
}

func (c *commitRecorder) Commit(ctx context.Context, request *client.CommitRequest) (*client.CommitResponse, error) {
	if err := c.refuseCommit(request); err != nil {
		return nil, err
	}
	response, err := c.Cluster.Commit(ctx, request)
	if err == nil {
		c.originalTimes.Store(response.Version, request.OriginalTime)
		c.commits = append(c.commits,
			fmt.Sprintf("%s %d %t %d", request.Messages, request.OriginalTime/1e6, request.Close, request.GetTtlMs()))
	}
	return response, err
}

func (c *commitRecorder) CommitAsync(
	ctx context.Context, request *client.CommitRequest, callback func(*client.CommitResponse, error),
) {
	callback(c.Commit(ctx, request))
}

func TestForeignCommitEndsThePipelinedCommitsOfASession(t *testing.T) {
	cluster, content := startClient(t), ""
	for index := range 6 {
		line := formatExportLine("s", index, "json", fmt.Sprintf("[%d]", index))
		content += strings.Replace(line, ":00Z", fmt.Sprintf(":%02dZ", index), 1)
	}
	recorder := &commitRecorder{Cluster: cluster, refuseCommit: func(request *client.CommitRequest) (err error) {
		if string(request.Messages[0]) == "3" {
			_, err = cluster.Commit(t.Context(), &client.CommitRequest{SessionId: "s", Messages: [][]byte{[]byte("9")}})
		}
		return err
	}}
	if _, err := runImport(t, recorder, newSource("export", content)); !errors.Is(err, errMismatch) {
		t.Errorf("the import returned %v, expected a mismatch", err)
	}
	checkSession(t, cluster, "s", 0, "0", "1", "2", "9")
}

func TestExportKeepsTimesAndClosesWithItsLastMessagesAlsoIfInterrupted(t *testing.T) {
	recorder := &commitRecorder{Cluster: startClient(t)}
	for _, commitLimit := range []int{1, 4, 4} {
		recorder.refuseCommit = func(*client.CommitRequest) error {
			if len(recorder.commits) == commitLimit {
				return errors.New("interrupted")
			}
			return nil
		}
		if _, err := runImport(t, recorder, newSource("export", closedExport)); (err != nil) != (commitLimit == 1) {
			t.Fatalf("the import of at most %d commits returned %v", commitLimit, err)
		}
	}
	expected := []string{"[1] 1 false 0", "[2 3] 2 true 5000", "[] 3 false 0"}
	if !slices.Equal(recorder.commits, expected) {
		t.Errorf("the commits are %q, expected %q", recorder.commits, expected)
	}
	longer := strings.Replace(closedExport, `"messages":[],`, `"messages":[4],`, 1)
	if _, err := runImport(t, recorder, newSource("export", longer)); !errors.Is(err, errMismatch) {
		t.Errorf("an import into the closed session returned %v, expected a mismatch", err)
	}
}

func TestResumedImportGivesTheLastTimeOnlyToTheVersionOfAnImport(t *testing.T) {
	for _, hasForeignCommit := range []bool{false, true} {
		cluster := startClient(t)
		recorder := &commitRecorder{Cluster: cluster, refuseCommit: func(request *client.CommitRequest) error {
			if len(request.Messages) == 0 {
				return errors.New("interrupted")
			}
			return nil
		}}
		_, err := runImport(t, recorder, newSource("export", closedExport))
		requireError(t, err, "interrupted")
		if hasForeignCommit {
			if _, err := cluster.Commit(t.Context(), &client.CommitRequest{SessionId: "s"}); err != nil {
				t.Fatal(err)
			}
		}
		recorder.refuseCommit = func(*client.CommitRequest) error { return nil }
		if _, err := runImport(t, recorder, newSource("export", closedExport)); err != nil {
			t.Fatal(err)
		}
		head, err := recorder.Stat(t.Context(), &client.StatRequest{SessionId: "s"})
		if err != nil || (head.UpdateTime == 3e6) == hasForeignCommit {
			t.Errorf("with hasForeignCommit %t, the head is %v (%v)", hasForeignCommit, head, err)
		}
	}
}

func TestUnfinalizedClusterGetsAnExportWithoutItsTimes(t *testing.T) {
	cluster := startClient(t)
	recorder := &commitRecorder{Cluster: cluster, refuseCommit: func(request *client.CommitRequest) error {
		if backend.GetExtensionOptions(request).HasAny() {
			return backend.NewInvalidArgumentError("%s", backend.FinalizationAdvice)
		}
		return nil
	}}
	var warnings []string
	options := Options{
		Format: FormatExport, Parallelism: 1, Progress: new(Progress), ReportError: func(err error) { t.Error(err) },
		ReportWarning: func(warning string) { warnings = append(warnings, warning) },
	}
	open := strings.Replace(closedExport, `,"closed":true,"ttl_ms":5000`, "", 1)
	err := Import(t.Context(), recorder, []Source{newSource("export", open)}, options)
	if err != nil || len(warnings) != 1 {
		t.Errorf("the import returned %v with the warnings %q, expected one warning", err, warnings)
	}
	checkSession(t, cluster, "s", 0, "1", "2", "3")
	options.Prefix = "closed/"
	err = Import(t.Context(), recorder, []Source{newSource("export", closedExport)}, options)
	if !backend.IsUnfinalizedError(err) {
		t.Errorf("the import of a closed session returned %v, expected the cluster's refusal", err)
	}
}

func TestContinuedSessionGetsTheLongerLifetime(t *testing.T) {
	cluster := startClient(t)
	for inputTTL, expectedTTL := range map[int]uint64{0: 0, 1_000_000: 5_000_000, 9_000_000: 9_000_000} {
		id := fmt.Sprint("s", inputTTL)
		request := &client.CommitRequest{SessionId: id, Messages: [][]byte{[]byte("1")}, TtlMs: new(uint64(5_000_000))}
		if _, err := cluster.Commit(t.Context(), request); err != nil {
			t.Fatal(err)
		}
		line := fmt.Sprintf(`{"session_id":%q,"first_index":0,"encoding":"json","messages":[1,2],"ttl_ms":%d}`,
			id, inputTTL)
		options := Options{
			Format: FormatExport, Parallelism: 1, Progress: new(Progress),
			ReportError: func(err error) { t.Error(err) }, ReportWarning: func(string) {},
		}
		if err := Import(t.Context(), cluster, []Source{newSource("export", line)}, options); err != nil {
			t.Fatal(err)
		}
		if head, err := cluster.Stat(t.Context(), &client.StatRequest{SessionId: id}); head.GetTtlMs() != expectedTTL {
			t.Errorf("an input TTL of %d left the head %v (%v), expected a TTL of %d", inputTTL, head, err, expectedTTL)
		}
	}
}
