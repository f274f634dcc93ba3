package importer

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/qcommit/qcommit/client"
)

// emptyCluster has no sessions, except that "damaged" has lost its data.
type emptyCluster struct{ Cluster }

func (emptyCluster) Stat(_ context.Context, request *client.StatRequest) (*client.StatResponse, error) {
	if request.SessionId == "damaged" {
		return nil, client.ErrDataLoss
	}
	return nil, client.ErrNotFound
}

// importWithOptions returns the reported errors, and fails the test if the import ends early.
func importWithOptions(t *testing.T, cluster Cluster, options Options, sources ...Source) (reported error) {
	t.Helper()
	options.Format, options.Parallelism, options.Progress = FormatAuto, 4, new(Progress)
	options.ReportError = func(err error) { reported = errors.Join(reported, err) }
	options.ReportWarning = func(string) {}
	if err := Import(t.Context(), cluster, sources, options); err != nil {
		t.Fatal(err)
	}
	return reported
}

func requireError(t *testing.T, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Fatalf("error = %v; expected one with %q", err, text)
	}
}

func requireImport(t *testing.T, cluster Cluster, sources ...Source) {
	t.Helper()
	if err := importWithOptions(t, cluster, Options{}, sources...); err != nil {
		t.Fatal(err)
	}
}

func TestDividedExportIsImportedInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, first := NewDryRun(emptyCluster{}), newSource("first", formatExportLine("s", 0, "json", "[1,2]"))
		openFirst := first.Open
		first.Open = func() (io.ReadCloser, error) {
			synctest.Wait()
			return openFirst()
		}
		requireImport(t, cluster, first, newSource("second", formatExportLine("s", 2, "json", "[3]")))
		if sessions := cluster.ListSessions(); len(sessions) != 1 || sessions[0].MessageCount != 3 {
			t.Fatalf("sessions = %+v; expected one with 3 messages", sessions)
		}
	})
}

func TestInputBelowPaddingIsReported(t *testing.T) {
	content := formatExportLine("s", 2, "json", "[3]") + formatExportLine("other", 0, "json", "[1]") +
		formatExportLine("s", 0, "json", "[1,2]")
	requireError(t, importWithOptions(t, startClient(t), Options{}, newSource("export", content)), "out of order")
}

func TestUnreadInputIsNotPadded(t *testing.T) {
	first, second := formatExportLine("other", 0, "json", "[1]")+"{\"damaged\n", formatExportLine("s", 2, "json", "[3]")
	for _, skipsDamaged := range []bool{false, true} {
		for _, sources := range [][]Source{
			{newSource("whole", first+second)}, {newSource("first", first), newSource("second", second)},
		} {
			cluster := NewDryRun(emptyCluster{})
			err := importWithOptions(t, cluster, Options{SkipsDamaged: skipsDamaged}, sources...)
			if _, isCreated := cluster.sessions["s"]; err == nil || isCreated {
				t.Errorf("%d files, SkipsDamaged %t: created %t, error %v", len(sources), skipsDamaged, isCreated, err)
			}
		}
	}
}

func TestChangeFeedIsRefused(t *testing.T) {
	for _, content := range []string{
		`{"batch":1,"type":"commit","is_last":true,"trim_before":0,` + formatExportLine("s", 0, "json", "[1]")[1:],
		`{"batch":1,"type":"delete","is_last":true,"trim_before":0,"session_id":"s","version":2}`,
	} {
		err := importWithOptions(t, NewDryRun(emptyCluster{}), Options{SkipsDamaged: true}, newSource("feed", content))
		requireError(t, err, "change feed")
	}
}

func TestTrimmedSessionNeedsACommonMessage(t *testing.T) {
	cluster := startClient(t)
	requireImport(t, cluster, newSource("export", formatExportLine("s", 10_000, "json", "[1]")))
	options, source := Options{AllowsTrimmed: true}, newSessionSource("s", strings.Repeat("1\n", 10_001))
	if err := importWithOptions(t, cluster, options, source); err != nil {
		t.Fatal(err)
	}
	requireError(t, importWithOptions(t, cluster, options, newSessionSource("s", "7\n8")), "no message in common")
}

// metadataCluster records the last committed metadata, which the fake cluster does not support.
type metadataCluster struct {
	Cluster
	metadata []byte
}

func (c *metadataCluster) Commit(ctx context.Context, request *client.CommitRequest) (*client.CommitResponse, error) {
	response, err := c.Cluster.Commit(ctx, &client.CommitRequest{
		SessionId: request.SessionId, ExpectedVersion: request.ExpectedVersion, Messages: request.Messages,
		TrimBefore: request.TrimBefore,
	})
	if err == nil {
		c.metadata = request.Metadata
	}
	return response, err
}

func TestClearedMetadataDoesNotReturn(t *testing.T) {
	for stored, imported := range map[string]string{"[1,2]": "[1]", "[1]": "[1]", "[]": "[]"} {
		cluster := &metadataCluster{Cluster: startClient(t)}
		requireImport(t, cluster, newSource("stored", formatExportLine("s", 0, "json", stored)))
		requireImport(t, cluster, newSource("export", formatExportLine("s", 0, "json", imported+`,"metadata":1`)))
		if cluster.metadata != nil {
			t.Errorf("metadata of the session with %s = %s; expected none", stored, cluster.metadata)
		}
	}
}

// An interruption before a separate commit would leave a session whose metadata seems cleared.
func TestMetadataSharesTheCommitOfTheLastMessages(t *testing.T) {
	largeLine := formatExportLine("s", 0, "json", `["`+strings.Repeat("x", targetChunkSize)+`"]`)
	for name, content := range map[string]string{
		"padded": formatExportLine("s", 2, "json", `[3],"metadata":1`),
		"large":  largeLine + formatExportLine("s", 1, "json", `[],"metadata":1`),
	} {
		cluster := NewDryRun(emptyCluster{})
		requireImport(t, cluster, newSource(name, content))
		if session := cluster.sessions["s"]; session.version != 1 || string(session.state.metadata) != "1" {
			t.Errorf("%s: %d commits and metadata %q; expected 1 and 1", name, session.version, session.state.metadata)
		}
	}
}

func TestInputBelowPaddingOfAnEarlierImportIsReported(t *testing.T) {
	cluster, second := startClient(t), newSource("second", formatExportLine("s", 2, "json", "[3]"))
	requireImport(t, cluster, second)
	first := newSource("first", formatExportLine("s", 0, "json", "[1,2]"))
	requireError(t, importWithOptions(t, cluster, Options{}, first, second), "2 messages precede its first index")
}

func TestImportResumesAfterSeparatePadding(t *testing.T) {
	for _, firstIndex := range []int{9_999, 10_000} {
		cluster, source := startClient(t), newSource("export", formatExportLine("s", firstIndex, "json", "[1,2]"))
		if _, err := runImport(t, interruptedCluster{cluster}, source); !errors.Is(err, client.ErrOutcomeUnknown) {
			t.Fatalf("error = %v, expected ErrOutcomeUnknown", err)
		}
		requireImport(t, cluster, source)
		checkSession(t, cluster, "s", uint64(firstIndex), "1", "2")
	}
}

func TestDamagedSessionEndsNoImport(t *testing.T) {
	cluster := NewDryRun(emptyCluster{})
	content := formatExportLine("damaged", 0, "json", "[1]") + formatExportLine("s", 0, "json", "[1]")
	err := importWithOptions(t, cluster, Options{}, newSource("export", content))
	if !errors.Is(err, client.ErrDataLoss) || len(cluster.ListSessions()) != 1 {
		t.Fatalf("sessions = %+v, error %v; expected s and ErrDataLoss", cluster.ListSessions(), err)
	}
}

func TestRepeatedFileOfRowsIsRefused(t *testing.T) {
	content := []byte(`{"id":"s","role":"user","content":"a"}`)
	for name, createFile := range map[string]func(existing, added string) error{
		"symbolic.jsonl": os.Symlink, "hard.jsonl": os.Link,
		"a.jsonl.gz": func(_, added string) error { return os.WriteFile(added, content, 0o600) },
	} {
		directory := t.TempDir()
		path := filepath.Join(directory, "a.jsonl")
		writeError := errors.Join(os.WriteFile(path, content, 0o600), createFile(path, filepath.Join(directory, name)))
		sources, _, err := FindSources([]string{directory})
		if err != nil || writeError != nil {
			t.Fatal(err, writeError)
		}
		err = importWithOptions(t, NewDryRun(emptyCluster{}), Options{SessionField: "id"}, sources...)
		requireError(t, err, "stored twice")
	}
}

func TestGrownFileDuplicatesNoConversation(t *testing.T) {
	const messages = `[{"role":"user","content":"a"}]`
	for line, createSource := range map[string]func(string, string) Source{
		messages + "\n": newSource, `{"messages":` + messages + "}\n": newSessionSource,
	} {
		cluster := startClient(t)
		requireImport(t, cluster, createSource("s", line))
		requireError(t, importWithOptions(t, cluster, Options{}, createSource("s", line+line)), `as session "s"`)
	}
}
