package main

import (
	"bytes"
	"strings"
	"testing"

	"github.com/qcommit/qcommit/internal/devtools/fakecluster"
)

// TestClientCommands runs one scenario, in which each step sees the changes of the earlier ones.
func TestClientCommands(t *testing.T) {
	t.Setenv("QCOMMIT_ENDPOINTS", strings.Join(fakecluster.Start(t, 3).Addresses, ","))
	t.Setenv("QCOMMIT_PREFIX", "a/")
	const epoch = "1970-01-01T00:00:00.000000Z"
	for _, step := range []struct{ arguments, input, expected, expectedError string }{
		{arguments: "commit a/1 héllo <b>", expected: "committed version 1: first_index 0, next_index 2\n"},
		{
			arguments: "commit a/2 --json", input: "{\"a\": 1}\r\n\n2",
			expected: `{"commit_time":"` + epoch + `","first_index":0,"next_index":2,"version":2}` + "\n",
		},
		{arguments: "commit a/2", input: "1\nnot JSON", expectedError: "stdin:2: invalid JSON"},
		{arguments: "commit a/2 --truncate-from 0", expectedError: "no messages"},
		{arguments: "commit a/2 x --expected-version 0", expectedError: "version_conflict"},
		{arguments: "commit b --encoding base64 /w==", expected: "committed version 3: first_index 0, next_index 1\n"},
		{arguments: "commit", expectedError: "usage: qcommit commit SESSION"},
		{arguments: "read a/1", expected: "héllo\n<b>\n"},
		{arguments: "read a/1 --follow --last-count 1 --limit 1", expected: "<b>\n"},
		{arguments: "read a/1 --follow --from-index 1", expectedError: "resume the watch from a cursor"},
		{arguments: "watch a/1 --cursor 1", expectedError: "expected the cursor of a watch"},
		{arguments: "read a/1 --encoding json", expectedError: "message 0: invalid JSON"},
		{
			arguments: "read a/1 --json",
			expected: `{"encoding":"text","first_index":0,"has_more":false,"messages":["héllo","<b>"],` +
				`"next_index":2,"version":1}` + "\n",
		},
		{
			arguments: "read a/2 --json --limit 1",
			expected: `{"encoding":"json","first_index":0,"has_more":true,"messages":[{"a":1}],"next_index":1,` +
				`"version":2}` + "\n",
		},
		{arguments: "read b --encoding base64", expected: "/w==\n"},
		{arguments: "commit b --empty --trim-before 1", expected: "committed version 4: first_index 1, next_index 1\n"},
		{
			arguments: "stat b --json", expected: `{"first_index":1,"flushed":false,"next_index":1,"update_time":"` +
				epoch + `","version":4}` + "\n",
		},
		{arguments: "list", expected: "a/1\t1\t" + epoch + "\na/2\t2\t" + epoch + "\n"},
		{
			arguments: "list --json --limit 1",
			expected: `{"sessions":[{"session_id":"a/1","version":1,"update_time":"` + epoch + `"}],"cursor":"a/1"}` +
				"\n",
		},
		{
			arguments: "import - --session 3", input: "1\n2\n",
			expected: "1 of 1 files, 0.0 MB read: 2 messages imported, 0 already stored, 1 sessions created\n",
		},
		{arguments: "import - --session 3", input: "1\n3\n", expectedError: "1 files or sessions are incomplete"},
		{arguments: "flush", expected: "flushed\n"},
		{arguments: "delete", expectedError: "nonempty --prefix"},
		{arguments: "delete a/1 --dry-run", expectedError: "--dry-run requires --prefix"},
		{arguments: "delete --prefix a/ --dry-run", expected: "a/1\na/2\na/3\ndry run: would delete 3 sessions\n"},
		{arguments: "list --json --prefix c", expected: `{"sessions":[]}` + "\n"},
		{arguments: "delete b --json", expected: `{"deleted":true}` + "\n"},
		{arguments: "read b", expectedError: "not_found"},
	} {
		var output bytes.Buffer
		root := newRootCommand()
		root.SetArgs(strings.Fields(step.arguments))
		root.SetIn(strings.NewReader(step.input))
		root.SetOut(&output)
		root.SetErr(new(bytes.Buffer))
		err := root.ExecuteContext(t.Context())
		if step.expectedError != "" && (err == nil || !strings.Contains(err.Error(), step.expectedError)) {
			t.Errorf("%s: error = %v, expected %q", step.arguments, err, step.expectedError)
		} else if step.expectedError == "" && (err != nil || output.String() != step.expected) {
			t.Errorf("%s: output = %q, error = %v, expected %q", step.arguments, output.String(), err, step.expected)
		}
	}
}
