package importer

import (
	"fmt"
	"testing"

	"github.com/qcommit/qcommit/client"
)

// The model in package extract tests the lines that have a base.

func formatStepLine(firstIndex int, messages, step string) string {
	return formatExportLine("s", firstIndex, "json", fmt.Sprintf(`%s,"unflushed":{%s}`, messages, step))
}

func TestExtractedSessionWithoutBaseIsImportedOnlyWithAPrefix(t *testing.T) {
	cluster := startClient(t)
	requireImport(t, cluster, newSessionSource("s", "1\n2"))
	for index, content := range []string{
		formatStepLine(2, "[3]", `"step":0,"truncate_from":2,"is_last":true`),
		formatExportLine("s", 2, "json", `[3],"session_first_index":0`),
	} {
		source, prefix := newSource("extract", content), fmt.Sprint(index, "/")
		requireError(t, importWithOptions(t, cluster, Options{}, source), "--continue-sessions")
		requireError(t, importWithOptions(t, cluster, Options{ContinuesSessions: true}, source), "not found the state")
		if err := importWithOptions(t, cluster, Options{Prefix: prefix}, source); err != nil {
			t.Fatal(err)
		}
		checkSession(t, cluster, "s", 0, "1", "2")
		checkSession(t, cluster, prefix+"s", 2, "3")
	}
}

func TestIncompleteOrInvalidStepsAreReported(t *testing.T) {
	first := formatStepLine(0, "[1]", `"step":0,"expected_version":0`)
	for cause, content := range map[string]string{
		"lacks its lines from step 1": first,
		"step is 2, expected 1":       first + formatStepLine(1, "[2]", `"step":2,"truncate_from":1,"is_last":true`),
		"lost the messages up to":     first + formatStepLine(2, "[3]", `"step":1,"truncate_from":2,"is_last":true`),
		"do not describe one commit":  first + formatStepLine(2, "[3]", `"step":1,"truncate_from":1,"is_last":true`),
	} {
		cluster := startClient(t)
		err := importWithOptions(t, cluster, Options{ContinuesSessions: true}, newSource("extract", content))
		requireError(t, err, cause)
		checkSession(t, cluster, "s", 0, "1")
	}
}

func TestDryRunPlansTheDeleteAndRecreationOfASession(t *testing.T) {
	cluster := startClient(t)
	requireImport(t, cluster, newSessionSource("s", "1\n2"))
	head, err := cluster.Stat(t.Context(), &client.StatRequest{SessionId: "s"})
	if err != nil {
		t.Fatal(err)
	}
	condition := fmt.Sprintf(`"expected_version":%d,"expected_time":%d`, head.Version, head.UpdateTime)
	content := formatStepLine(0, "[]", `"step":0,"is_delete":true,`+condition) +
		formatStepLine(0, "[3]", `"step":1,"is_last":true`)
	dryRun := NewDryRun(cluster)
	err = importWithOptions(t, dryRun, Options{ContinuesSessions: true}, newSource("extract", content))
	if planned := dryRun.ListSessions(); err != nil || !planned[0].IsDeleted || planned[0].MessageCount != 1 {
		t.Errorf("the dry run plans %+v and returned %v, expected a delete and one message", planned, err)
	}
	checkSession(t, cluster, "s", 0, "1", "2")
}
