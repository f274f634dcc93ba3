package exporter

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/qcommit/qcommit/internal/storage/compactiontest"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

// messageQuery prints the table messages as listMessages does.
const messageQuery = `SELECT hex(session_id), message_index, version, epoch_us(commit_time),
	if(encoding = 'json', to_base64(encode(message)), trim(message, '"')) FROM messages`

// queryDuckDB returns the sorted rows of query, which runs in directory.
func queryDuckDB(t *testing.T, directory, query string) []string {
	t.Helper()
	if _, err := exec.LookPath("duckdb"); err != nil {
		t.Skip("duckdb is not installed")
	}
	command := exec.CommandContext(t.Context(), "duckdb", "-no-init", "-list", "-noheader", "-c",
		"SET autoinstall_known_extensions = false;"+query)
	command.Dir = directory
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("duckdb: %v\n%s", err, output)
	}
	return slices.Sorted(strings.Lines(string(output)))
}

func listMessages(c *treetest.Cluster) (rows []string) {
	for id, session := range c.Sessions {
		for offset, message := range session.Messages {
			rows = append(rows, fmt.Sprintf("%X|%d|%d|%[3]d|%s\n", id, session.Head.FirstIndex+uint64(offset),
				message.Version, base64.StdEncoding.EncodeToString(message.Data)))
		}
	}
	slices.Sort(rows)
	return rows
}

func writeVariedSessions(c *treetest.Cluster) {
	for _, id := range []string{"é\"\\\n", "trimmed", "truncated", "emptied", "deleted", "erased", "created again"} {
		c.Append(id, []byte(`{"role":"user","content":"é"}`), []byte(`[1,2]`))
		c.Append(id, []byte(`"text"`), []byte("7"))
		c.Append(id, []byte{0xff, 0}, []byte{})
	}
	c.Append("empty")
	setMetadata(c, "titled", `{"title":"é"}`)
	c.Flush()
}

func TestDuckDBReadsBothFormatsOfAnExport(t *testing.T) {
	c, directory := newCluster(t), t.TempDir()
	writeVariedSessions(c)
	var file bytes.Buffer
	c.Check(ExportParquet(t.Context(), c.Store, &file, Options{Progress: &Progress{}}))
	c.Check(os.WriteFile(filepath.Join(directory, "sessions.parquet"), file.Bytes(), 0o600))
	c.Check(os.WriteFile(filepath.Join(directory, "sessions.jsonl"), []byte(exportText(t, c, Options{})), 0o600))
	sources := []string{"read_parquet('sessions.parquet')", "read_json('sessions.jsonl', maximum_depth = 2)"}
	for _, source := range sources {
		actual := queryDuckDB(t, directory, `CREATE VIEW messages AS
			SELECT * REPLACE (commit_time::TIMESTAMP AS commit_time),
			first_index + generate_subscripts(messages, 1) - 1 AS message_index, unnest(messages) AS message
			FROM `+source+";"+messageQuery)
		if expected := listMessages(c); !slices.Equal(actual, expected) {
			t.Errorf("%s has the messages\n%s, expected\n%s", source, actual, expected)
		}
		actual = queryDuckDB(t, directory, "SELECT metadata::JSON ->> 'title' FROM "+source+" WHERE metadata NOTNULL")
		if !slices.Equal(actual, []string{"é\n"}) {
			t.Errorf("%s has the titles %q, expected é", source, actual)
		}
	}
}

// writeFeedDirectory writes a feed with each kind of change, and returns the messages that remain.
func writeFeedDirectory(t *testing.T, directory string, format Format) (messages []string) {
	runFeedTest(t, func(c *treetest.Cluster, consumer *consumer) {
		consumer.options.OutputDirectory, consumer.options.Format = directory, format
		consumer.options.ForcesBase64 = false
		writeVariedSessions(c)
		c.Check(consumer.runFeed(t.Context()))
		c.Trim("trimmed", 3)
		c.Truncate("truncated", 1)
		c.Truncate("emptied", 0)
		c.Delete("deleted")
		c.Delete("created again")
		appendAndFlush(c, "truncated")
		c.Check(consumer.runFeed(t.Context()))
		c.Delete("erased")
		appendAndFlush(c, "created again")
		compactiontest.RunMaintainers(c, 1)
		c.Check(consumer.runFeed(t.Context()))
		messages = listMessages(c)
	})
	return messages
}

func TestDocumentedDuckDBQueriesRebuildTheSessionsFromBothFormats(t *testing.T) {
	page, err := os.ReadFile("../../../docs/change-feed.md")
	if err != nil {
		t.Fatal(err)
	}
	var statements []string
	for _, text := range strings.Split(string(page), "```sql\n")[1:] {
		statement, _, _ := strings.Cut(text, "```")
		statements = append(statements, statement)
	}
	var records [2][]string
	for index, format := range []Format{Parquet, JSONLines} {
		directory := t.TempDir()
		expected := writeFeedDirectory(t, filepath.Join(directory, "changes"), format)
		actual := queryDuckDB(t, directory, statements[index]+statements[2]+messageQuery)
		if !slices.Equal(actual, expected) {
			t.Errorf("%s has the messages\n%s, expected\n%s", format, actual, expected)
		}
		records[index] = queryDuckDB(t, directory, statements[index]+`SELECT batch, type, is_last, trim_before,
			hex(session_id), version, first_index, epoch_us(commit_time), encoding, len(messages), metadata
			FROM changes`)
	}
	if !slices.Equal(records[0], records[1]) {
		t.Errorf("Parquet has the records\n%s, but JSON lines have\n%s", records[0], records[1])
	}
}
