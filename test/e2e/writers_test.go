package e2e

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/qcommit/qcommit/client"
)

func (f *fixture) acquireWriter(sessionID string) *client.Writer {
	f.t.Helper()
	writer, err := f.client.AcquireWriter(f.ctx, &client.CommitRequest{SessionId: sessionID}, client.WriterOptions{})
	requireNoError(f.t, err)
	return writer
}

func TestWriterContinuesThroughGatewaysSplitAndKill(t *testing.T) {
	f := startFixture(t, "--client-routing=gateway")
	stalled, writer := f.acquireWriter("turn"), f.acquireWriter("turn")
	var expected []string
	appendMessages := func() {
		for index := range 500 {
			message := strconv.Itoa(len(expected))
			if index == 250 {
				message = newRandomText(300 << 10)
			}
			expected = append(expected, message)
			requireNoError(t, writer.Append(f.ctx, []byte(message)))
		}
	}
	appendMessages()
	f.runCommand("split", "--endpoints="+strings.Join(f.GetEndpoints(), ","), "--session=turn")
	leader := f.Nodes[f.findLeaderIndex("turn")]
	appendMessages()
	leader.Kill()
	appendMessages()
	_, err := writer.CloseSession(f.ctx, []byte("last"))
	requireNoError(t, err)
	f.requireMessages("turn", append(expected, "last")...)

	f.deleteSession("turn")
	requireNoError(t, stalled.Append(f.ctx, []byte("late")))
	requireError(t, stalled.Flush(f.ctx), client.ErrWriterFenced)
	f.requireMissing("turn")
}

func TestWritersOverHTTPAndOnTheCommandLine(t *testing.T) {
	f := startFixture(t)
	endpoints := "--endpoints=" + f.GetEndpoints()[0]
	var acquisition struct {
		WriterEpoch uint64 `json:"writer_epoch"`
	}
	output := f.runCommand("commit", endpoints, "s", "--empty", "--acquire-writer", "--ttl=1h", "--json")
	requireNoError(t, json.Unmarshal(output, &acquisition))
	epoch := fmt.Sprint(acquisition.WriterEpoch)
	for index, step := range []struct{ operation, fields, expectedText string }{
		{"commit", `"writer_epoch":EPOCH,"sequence":2`, `"retry_after_ms":0,"expected_sequence":1}`},
		{"commit", `"writer_epoch":EPOCH,"sequence":1,"messages":[1]`, `"first_index":0,"next_index":1`},
		{"commit", `"writer_epoch":EPOCH,"sequence":1,"messages":[2]`, `"duplicate":true`},
		{"commit", `"writer_epoch":0`, "writer_epoch is 0; expected a positive integer"},
		{"commit", `"sequence":2`, "writer_epoch is missing"},
		{"commit", `"writer_epoch":EPOCH,"sequence":2,"commit_id":"c"`, "mutually exclusive"},
		{"commit", `"ttl_ms":18446744073709551615`, "10 years"},
		{"delete", `"writer_epoch":1`, "writer_fenced"},
		{"commit", `"close":true,"commit_id":"c"`, `"next_index":1`},
		{"commit", `"commit_id":"c"`, "commit_id_reused"},
		{"commit", `"writer_epoch":EPOCH,"sequence":2,"messages":[2]`, "session_closed"},
		{"read", `"from_index":0`, `"closed":true`},
		{"stat", `"session_id":"s"`, `"closed":true,"ttl_ms":3600000,"writer_epoch":EPOCH,"sequence":1`},
	} {
		body := strings.ReplaceAll(step.fields, "EPOCH", epoch)
		if step.operation != "stat" {
			body += `,"session_id":"s"`
		}
		// Each node in turn receives a request, so some are forwarded.
		response := f.fetchHTTPText(f.Nodes[index%len(f.Nodes)], "POST", "/v1/"+step.operation, "{"+body+"}")
		requireSubstring(t, response, strings.ReplaceAll(step.expectedText, "EPOCH", epoch))
	}
	requireSubstring(t, string(f.runCommand("stat", endpoints, "s")), "closed       true\nttl_ms       3600000")
	for otherEpoch, expectedText := range map[string]string{"1": "writer_fenced", "0": "--writer-epoch is 0"} {
		_, err := f.RunCommand(f.ctx, "delete", endpoints, "s", "--writer-epoch="+otherEpoch)
		requireErrorText(t, err, expectedText)
	}
	f.runCommand("delete", endpoints, "s", "--writer-epoch="+epoch)
	f.requireMissing("s")
}
