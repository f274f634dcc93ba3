package main

import (
	"bytes"
	"strings"
	"testing"

	"github.com/qcommit/qcommit/internal/devtools/fakestore"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/objstore/s3test"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

func TestExportAndVerifyCommands(t *testing.T) {
	s3test.SetCredentials(t)
	cluster := treetest.NewCluster(t, sched.NewSystemRuntime())
	defer cluster.Close()
	cluster.Append("a", []byte(`{"b": 1}`))
	cluster.Flush()
	server, err := fakestore.Start(fakestore.Options{})
	cluster.Check(err)
	defer server.Close()
	// The store with the prefix "damaged" lacks the data objects.
	for _, prefix := range []string{"complete", "damaged"} {
		store, err := objstore.Open(t.Context(), "s3://qcommit/"+prefix+"?endpoint="+server.Endpoint(),
			objstore.Options{})
		cluster.Check(err)
		for _, object := range cluster.ListObjects("") {
			if _, isData, _ := format.ParseObjectKey(object.Key); !isData || prefix == "complete" {
				data, err := cluster.Store.Get(t.Context(), object.Key, 0, objstore.WholeObject)
				cluster.Check(err)
				cluster.Check(store.Put(t.Context(), object.Key, data))
			}
		}
	}
	feed := "export --cursor-file " + t.TempDir() + "/cursor"
	for _, step := range []struct{ arguments, prefix, expected, expectedError string }{
		{"export", "complete", `"encoding":"json","messages":[{"b": 1}]}` + "\n", ""},
		{"export --encoding base64", "complete", `"messages":["eyJiIjogMX0="]`, ""},
		{"export --encoding text", "complete", "", "expected json or base64"},
		{"export --output-dir .", "complete", "", "is not empty"},
		{"export", "", "", "--store is required"},
		{"export", "empty", "", "holds no qcommit cluster"},
		{"export", "damaged", "", "not found"},
		{"export --format parquet", "complete", "PAR1", ""},
		{"export --format csv", "complete", "", "expected jsonl or parquet"},
		{"export --format parquet --output-dir .", "complete", "", "omit --output-dir"},
		{"export --follow", "complete", "", "require --cursor-file"},
		{"export --last-batch 0", "complete", "", "--last-batch requires --cursor-file"},
		{feed + " --last-batch -1", "complete", "", "expected at least 0"},
		{feed + " --last-batch 99", "complete", "", "older than the destination"},
		{feed + " --format parquet", "complete", "", "requires --output-dir"},
		{feed + " --poll-interval 1s", "complete", "", "requires --follow"},
		{feed + " --follow --poll-interval 0s", "complete", "", "expected more than 0"},
		{feed + " --backup latest", "complete", "", "cannot be combined"},
		{feed, "empty", "", "holds no qcommit cluster"},
		{feed, "damaged", "", "restore the damaged objects"},
		{feed, "complete", `{"batch":1,"type":"commit","is_last":true,"trim_before":0,"session_id":"a",`, ""},
		{"verify", "complete", "1 partitions, 1 sessions, 1 messages", ""},
		{"verify --json", "complete", `"problems":[]`, ""},
		{"verify", "empty", "", "holds no qcommit cluster"},
		{"verify", "damaged", ".data", "has 1 problems"},
	} {
		arguments := strings.Fields(step.arguments)
		if step.prefix != "" {
			arguments = append(arguments, "--store", "s3://qcommit/"+step.prefix+"?endpoint="+server.Endpoint())
		}
		var output bytes.Buffer
		command := newRootCommand()
		command.SetArgs(arguments)
		command.SetOut(&output)
		command.SetErr(&bytes.Buffer{})
		err := command.ExecuteContext(t.Context())
		if !strings.Contains(output.String(), step.expected) || (err == nil) != (step.expectedError == "") ||
			err != nil && !strings.Contains(err.Error(), step.expectedError) {
			t.Errorf("%q printed %q with error %v, expected %q and error %q",
				arguments, &output, err, step.expected, step.expectedError)
		}
	}
}
