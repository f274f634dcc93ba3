package importer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/devtools/fakecluster"
)

func startClient(t *testing.T) *client.Client {
	cluster, err := client.New(client.Options{Endpoints: fakecluster.Start(t, 3).Addresses})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { cluster.Close() })
	return cluster
}

func newSource(sessionID, content string) Source {
	return Source{Name: sessionID + ".jsonl", SessionID: sessionID, Open: func() (io.ReadCloser, error) {
		return io.NopCloser(strings.NewReader(content)), nil
	}}
}

// newSessionSource is a source of which the user has said that it is one session.
func newSessionSource(sessionID, content string) Source {
	source := newSource(sessionID, content)
	source.IsSessionExplicit = true
	return source
}

// runImport returns the counters and all errors.
func runImport(t *testing.T, cluster Cluster, sources ...Source) (*Progress, error) {
	var reported error
	options := Options{Format: FormatAuto, Parallelism: 4, Progress: new(Progress), ReportError: func(err error) {
		reported = errors.Join(reported, err)
	}}
	err := Import(t.Context(), cluster, sources, options)
	return options.Progress, errors.Join(err, reported)
}

func checkSession(t *testing.T, cluster *client.Client, sessionID string, firstIndex uint64, expected ...string) {
	t.Helper()
	var messages []string
	for page, err := range cluster.ReadPages(t.Context(), &client.ReadRequest{SessionId: sessionID}) {
		if err != nil || page.FirstIndex != firstIndex+uint64(len(messages)) {
			t.Fatalf("session %q: page at index %d, error %v", sessionID, page.GetFirstIndex(), err)
		}
		for _, message := range page.Messages {
			messages = append(messages, string(message))
		}
	}
	if !slices.Equal(messages, expected) {
		t.Fatalf("session %q has %.200q, expected %.200q", sessionID, messages, expected)
	}
}

func TestLineEndingsAndByteOrderMarks(t *testing.T) {
	cluster := startClient(t)
	for index, content := range []string{
		"{\"a\": 1}\n2\n", "{\"a\": 1}\r\n2\r\n", "\xef\xbb\xbf{\"a\": 1}\n2", "\n {\"a\": 1} \n \t\r\n\n2\n\n",
		"\xff\xfe{\x00\"\x00a\x00\"\x00:\x00 \x001\x00}\x00\r\x00\n\x002\x00",
	} {
		if _, err := runImport(t, cluster, newSessionSource(fmt.Sprint(index), content)); err != nil {
			t.Fatal(err)
		}
		checkSession(t, cluster, fmt.Sprint(index), 0, `{"a": 1}`, "2")
	}
}

func formatExportLine(sessionID string, firstIndex int, encoding, messages string) string {
	return fmt.Sprintf(`{"session_id":%q,"version":9,"first_index":%d,"commit_time":"2027-01-01T00:00:00Z",`+
		`"encoding":%q,"messages":%s}`+"\n", sessionID, firstIndex, encoding, messages)
}

func TestExport(t *testing.T) {
	cluster := startClient(t)
	content := formatExportLine("a", 0, "json", `[{"b": [1, 2]},null]`) + formatExportLine("trimmed", 25_000, "json",
		`["x"]`) +
		formatExportLine("a", 2, "base64", `["/w==",""]`) + formatExportLine("empty", 0, "json", `[]`)
	for _, expectedCount := range []int64{5, 0} {
		progress, err := runImport(t, cluster, newSource("export", content))
		if err != nil || progress.ImportedMessageCount.Load() != expectedCount {
			t.Fatalf("imported %d messages, expected %d; error %v", progress.ImportedMessageCount.Load(), expectedCount,
				err)
		}
		checkSession(t, cluster, "a", 0, `{"b": [1, 2]}`, "null", "\xff", "")
		checkSession(t, cluster, "trimmed", 25_000, `"x"`)
		checkSession(t, cluster, "empty", 0)
	}
}

// interruptedCluster applies the first commit and reports that its outcome is unknown.
type interruptedCluster struct{ *client.Client }

func (c interruptedCluster) Commit(ctx context.Context, request *client.CommitRequest) (*client.CommitResponse, error) {
	if _, err := c.Client.Commit(ctx, request); err != nil {
		return nil, err
	}
	return nil, client.ErrOutcomeUnknown
}

func TestResume(t *testing.T) {
	cluster := startClient(t)
	var lines []string
	for index := range 25_000 {
		lines = append(lines, fmt.Sprint(index))
	}
	source := newSessionSource("s", strings.Join(lines, "\n"))
	if _, err := runImport(t, interruptedCluster{cluster}, source); !errors.Is(err, client.ErrOutcomeUnknown) {
		t.Fatalf("error = %v, expected ErrOutcomeUnknown", err)
	}
	progress, err := runImport(t, cluster, source)
	if err != nil || progress.ExistingMessageCount.Load() != 10_000 || progress.ImportedMessageCount.Load() != 15_000 {
		t.Fatalf("%d existing and %d imported messages, error %v",
			progress.ExistingMessageCount.Load(), progress.ImportedMessageCount.Load(), err)
	}
	checkSession(t, cluster, "s", 0, lines...)
}

func TestAdjacentIndexesJoinNoHistories(t *testing.T) {
	cluster := startClient(t)
	for index, test := range []struct {
		trimBefore uint64
		firstIndex int
		messages   string
	}{{0, 2, "[3]"}, {2, 2, "[3]"}, {2, 0, "[7,8,3]"}, {2, 3, "[4]"}} {
		id, stored := fmt.Sprint(index), []string{"1", "2"}
		request := &client.CommitRequest{SessionId: id, Messages: [][]byte{{'1'}, {'2'}}, TrimBefore: &test.trimBefore}
		if _, err := cluster.Commit(t.Context(), request); err != nil {
			t.Fatal(err)
		}
		source := newSource("export", formatExportLine(id, test.firstIndex, "json", test.messages))
		if _, err := runImport(t, cluster, source); !errors.Is(err, errMismatch) {
			t.Errorf("%+v: error = %v; expected a mismatch", test, err)
		}
		checkSession(t, cluster, id, test.trimBefore, stored[test.trimBefore:]...)
	}
}

func TestTrimmedSessionResumesAfterEveryCommit(t *testing.T) {
	cluster := startClient(t)
	source := newSource("export", formatExportLine("s", 25_000, "json", "[1,2]"))
	for range 3 {
		if _, err := runImport(t, interruptedCluster{cluster}, source); !errors.Is(err, client.ErrOutcomeUnknown) {
			t.Fatalf("error = %v, expected ErrOutcomeUnknown", err)
		}
	}
	if _, err := runImport(t, cluster, source); err != nil {
		t.Fatal(err)
	}
	checkSession(t, cluster, "s", 25_000, "1", "2")
}

func TestBadInput(t *testing.T) {
	cluster := startClient(t)
	if _, err := runImport(t, cluster, newSessionSource("taken", "1\n2\n")); err != nil {
		t.Fatal(err)
	}
	first := formatExportLine("e", 0, "json", "[1]")
	for _, test := range []struct {
		source   Source
		expected string
	}{
		{newSessionSource("s", "1\n\n{\"a\":\n"), "s.jsonl:3: invalid JSON"},
		{newSource("s", "\"\xe9\"\n"), "s.jsonl:1: invalid UTF-8"},
		{newSource("s", `"`+strings.Repeat("x", 16<<20)+`"`), "s.jsonl:1: too_large"},
		{newSource("s", "[1]\n[2]"), "s.jsonl:1: the file is ambiguous"},
		{newSource("", `{"role":"user","content":""}`), "--session"},
		{newSessionSource("good", "1"), "also in good.jsonl"},
		{newSessionSource("taken", "1\n3\n4\n"), "another message at index 1"},
		{newSource("s", first+"{}\n"), "s.jsonl:2: invalid export line"},
		{newSource("s", first+formatExportLine("e", 5, "json", "[1]")), "s.jsonl:2: first_index"},
		{newSource("s", formatExportLine("taken", 5, "json", "[1]")), "next index is 2"},
		{newSource("s", formatExportLine("e", 0, "base64", "[[1]]")), "expected a base64 string"},
		{newSource("s", formatExportLine("e", 1<<50, "json", "[1]")), "the limit is"},
	} {
		_, err := runImport(t, cluster, test.source, newSessionSource("good", "1"))
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("error = %v, expected %q", err, test.expected)
		}
	}
	checkSession(t, cluster, "good", 0, "1")
	checkSession(t, cluster, "taken", 0, "1", "2")
}

func TestFindSources(t *testing.T) {
	directory := t.TempDir()
	if err := os.Mkdir(filepath.Join(directory, "user"), 0o700); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"a.jsonl", "notes.txt", "user/b.1.JSONL"} {
		if err := os.WriteFile(filepath.Join(directory, name), nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	sources, _, err := FindSources([]string{directory, filepath.Join(directory, "notes.txt")})
	var sessionIDs []string
	for _, source := range sources {
		sessionIDs = append(sessionIDs, source.SessionID)
	}
	if err != nil || !slices.Equal(sessionIDs, []string{"a", "user/b.1", "notes"}) {
		t.Fatalf("session IDs = %q, error %v", sessionIDs, err)
	}
}

func parseContent(source Source, content string) (messages []string, err error) {
	options := Options{Format: FormatAuto, ReportWarning: func(string) {}}
	p := newImporter(nil, options).newParser(source, nil)
	p.emit = func(c *chunk) error {
		for _, message := range c.messages {
			messages = append(messages, string(message))
		}
		return nil
	}
	err = p.parseSource(strings.NewReader(content))
	return messages, err
}

func TestParsePreservesMessages(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var expected []string
		for _, text := range rapid.SliceOf(rapid.String()).Draw(t, "texts") {
			line, _ := json.Marshal(text)
			expected = append(expected, string(line))
		}
		separator := rapid.SampledFrom([]string{"\n", "\r\n", " \n\n"}).Draw(t, "separator")
		messages, err := parseContent(newSessionSource("s", ""), strings.Join(expected, separator))
		if err != nil || !slices.Equal(messages, expected) {
			t.Fatalf("messages = %q, error %v", messages, err)
		}
	})
}

func FuzzParse(f *testing.F) {
	f.Add("{\"a\":1}\r\n2")
	f.Add(formatExportLine("a", 0, "base64", `["/w=="]`))
	f.Add(`[{"id":1,"messages":[{"role":"user"}],"tools":[]},[{}]]`)
	f.Add(`{"meta":{"thread":{"id":1}},"messages":"[\"{\\\"role\\\":1}\"]","m":" \"{}\""}`)
	f.Fuzz(func(t *testing.T, content string) {
		_, err := parseContent(newSource("s", ""), content)
		if err != nil && !strings.HasPrefix(err.Error(), "s.jsonl:") {
			t.Fatalf("error %q does not name the file", err)
		}
	})
}
