package server

import (
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/qcommit/qcommit/internal/admission"
	"github.com/qcommit/qcommit/internal/api/framing"
	"github.com/qcommit/qcommit/internal/frontend/report"
	"github.com/qcommit/qcommit/internal/keyspace"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// startLoggingFixture also returns a function that waits until the log matches all patterns, and returns it.
func startLoggingFixture(t *testing.T) (securedFixture, func(patterns ...string) string) {
	file, err := os.Create(filepath.Join(t.TempDir(), "log"))
	requireNoError(t, err)
	t.Cleanup(func() { file.Close() })
	f := startSecuredFixtureWith(t, fixtureOptions{Logger: slog.New(slog.NewTextHandler(file, nil))})
	return f, func(patterns ...string) string {
		var content []byte
		for _, pattern := range patterns {
			waitUntil(t, "the log has "+pattern, func() bool {
				content, _ = os.ReadFile(file.Name())
				return regexp.MustCompile(pattern).Match(content)
			})
		}
		return string(content)
	}
}

func (f securedFixture) requireMetrics(t *testing.T, patterns ...string) {
	t.Helper()
	body := f.request("GET", "/metrics", nil, "Authorization", "Bearer "+f.tokens["operator"]).body
	for _, pattern := range patterns {
		if !regexp.MustCompile(pattern).MatchString(body + "\n") {
			t.Errorf("the metrics lack %s", pattern)
		}
	}
}

func TestAuditLogHasDeletesAdminCallsAndDenials(t *testing.T) {
	f, waitForLog := startLoggingFixture(t)
	const sessionID = "private-session"
	deletion := &pb.DeleteRequest{SessionId: sessionID}
	hash := fmt.Sprintf("session_hash=%016x", keyspace.HashSessionID(sessionID))
	for _, name := range []string{"writer", "reader", "unknown"} {
		f.post("delete", `{"session_id":"`+sessionID+`"}`, "Authorization", "Bearer "+f.tokens[name])
		_, _ = pb.NewSessionsClient(f.dial(f.tokens[name])).Delete(t.Context(), deletion)
		if name != "unknown" {
			executeRequest(t, f.openFramedStream(f.tokens[name]), &pb.Request{Delete: deletion})
		}
	}
	_, _, _ = framing.Dial(t.Context(), f.grpcAddress, f.tls, &pb.Hello{Token: f.tokens["unknown"]})
	for _, name := range []string{"operator", "writer"} {
		_, _ = pb.NewAdminClient(f.dial(f.tokens[name])).Split(t.Context(), &pb.SplitRequest{Hash: "abc"})
	}
	for _, protocol := range []string{report.ProtocolStream, report.ProtocolGRPC, report.ProtocolHTTP} {
		origin := ` address=127.0.0.1:\d+ protocol=` + protocol
		waitForLog(
			`msg=delete log=audit token=writer`+origin+` operation=write `+hash+`\n`,
			`msg="denied request" log=audit token=reader`+origin+`.* `+hash+` error=permission_denied`,
			`msg="denied request" log=audit token=""`+origin+`.*unknown or revoked`)
	}
	log := waitForLog(`msg="admin call" log=audit token=operator .*Split request=.*abc`,
		`msg="denied request" log=audit token=writer .*Split`)
	if strings.Count(log, "log=audit") != 11 || strings.Contains(log, sessionID) || strings.Contains(log, "qct_") {
		t.Errorf("expected 11 audit records without a session ID or a token, got:\n%s", log)
	}
	f.requireMetrics(t, `token_requests_total{token="writer"} 3\n`, `token_errors_total{token="writer"} 0\n`,
		`token_errors_total{token="reader"} 3\n`, `request_errors_total{code="permission_denied"} 4\n`)
}

func TestAuditLogHasTruncationsAndTrims(t *testing.T) {
	f, waitForLog := startLoggingFixture(t)
	token := f.tokens["writer"]
	unary, stream := pb.NewSessionsClient(f.dial(token)), f.openFramedStream(token)
	var log string
	for _, test := range []struct{ fields, expected string }{
		{``, ""}, {`,"trim_before":0`, ""}, {`,"truncate_from":0`, "truncation"}, {`,"trim_before":1`, "trim"},
	} {
		body := `{"session_id":"a","messages":["MQ=="]` + test.fields + `}`
		commit := new(pb.CommitRequest)
		requireNoError(t, protojson.Unmarshal([]byte(body), commit))
		f.post("commit", body, "Authorization", "Bearer "+token).expect(t, 200, "version")
		_, err := unary.Commit(t.Context(), commit)
		requireNoError(t, err)
		requireResponseCode(t, executeRequest(t, stream, &pb.Request{Commit: commit}), 0)
		if test.expected == "" {
			continue
		}
		for _, protocol := range []string{report.ProtocolStream, report.ProtocolGRPC, report.ProtocolHTTP} {
			log = waitForLog(fmt.Sprintf(`msg=%s log=audit token=writer .* protocol=%s .* session_hash=%016x\n`,
				test.expected, protocol, keyspace.HashSessionID("a")))
		}
	}
	if strings.Count(log, "log=audit") != 6 {
		t.Errorf("expected 6 audit records, got:\n%s", log)
	}
}

func TestSlowLogHasTheStagesAndIsLimitedPerToken(t *testing.T) {
	f, waitForLog := startLoggingFixture(t)
	execution := f.limiter.Leader.Execution
	held, _ := execution.TryAcquire(admission.Key{}, admission.ExecutionCapacity)
	slow, refused := f.openFramedStream(f.tokens["tenant"]), f.openFramedStream(f.tokens["writer"])
	sendCommits(t, slow, "t/a", 1, 1, longTimeoutMs)
	waitUntil(t, "the commit waits", func() bool { return execution.CountWaiters() == 1 })
	startTime := time.Now()
	sendCommits(t, refused, "a", 1000, 1, 1400)
	receiveResponses(t, refused, 1000)
	held.Release()
	log := waitForLog(`msg="refused request" log=slow token=writer .* error=unavailable .* queue=[0-9.]+s `,
		`msg="slow request" log=slow token=tenant .* queue=[0-9.]+s confirmation=0s memory=0s execution=`)
	maxCount := report.SlowLogRate * (report.LogBurstSeconds + int(time.Since(startTime).Seconds()))
	if count := strings.Count(log, "token=writer"); count > maxCount {
		t.Errorf("the log has %d refusals, expected at most %d", count, maxCount)
	}
	f.requireMetrics(t, `overload_refusals_total{token="writer"} 1000\n`, `overload_refusals_total{token="tenant"} 0\n`,
		`token_queue_seconds_total{token="tenant"} [1-9]`, `log_records_omitted_total{log="slow"} 9\d\d\n`)
}

func TestBlockedLogOutputDelaysNoRequest(t *testing.T) {
	reader, writer := io.Pipe()
	defer reader.Close()
	f := startSecuredFixtureWith(t, fixtureOptions{Logger: slog.New(slog.NewTextHandler(writer, nil))})
	var deletions []*pb.Request
	for id := range uint64(report.MaxQueuedRecordCount + 2) {
		deletions = append(deletions, &pb.Request{Id: id, Delete: &pb.DeleteRequest{SessionId: "a"}})
	}
	stream := f.openFramedStream(f.tokens["writer"])
	sendRequests(t, stream, deletions...)
	receiveResponses(t, stream, len(deletions))
	f.requireMetrics(t, `log_records_omitted_total{log="audit"} [12]\n`)
}
