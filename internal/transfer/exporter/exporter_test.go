package exporter

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

func newCluster(t *testing.T) *treetest.Cluster {
	c := treetest.NewCluster(t, sched.NewSystemRuntime())
	t.Cleanup(c.Close)
	return c
}

func exportText(t *testing.T, c *treetest.Cluster, options Options) string {
	var text bytes.Buffer
	output := NewStreamOutput(&text)
	options.Progress = &Progress{}
	c.Check(errors.Join(Export(t.Context(), c.Store, output, options), output.Close()))
	if writtenBytes := options.Progress.WrittenBytes.Load(); writtenBytes != int64(text.Len()) {
		t.Fatalf("the progress shows %d bytes, expected %d", writtenBytes, text.Len())
	}
	return text.String()
}

func TestJSONIsEmbeddedOnlyIfItSurvivesUnchanged(t *testing.T) {
	c := newCluster(t)
	messages := [][2]string{
		{`{"b": 1.50,  "a":"<é>"}`, `"json","messages":[1,{"b": 1.50,  "a":"<é>"}]`},
		{" 2", `"base64","messages":["MQ==","IDI="]`},
		{"[\n]", `"base64","messages":["MQ==","Wwpd"]`},
		{"\"\xff\"", `"base64","messages":["MQ==","Iv8i"]`},
		{"1,2", `"base64","messages":["MQ==","MSwy"]`},
		{"", `"base64","messages":["MQ==",""]`},
	}
	var expected string
	for index, message := range messages {
		c.Append(`a"\`, []byte("1"), []byte(message[0]))
		expected += fmt.Sprintf(
			`{"session_id":"a\"\\","version":%d,"first_index":%d,"commit_time":"1970-01-01T00:00:00.00000%[1]dZ",`+
				`"encoding":%[3]s}`+"\n", index+1, 2*index, message[1])
	}
	c.Flush()
	if actual := exportText(t, c, Options{}); actual != expected {
		t.Errorf("the export is\n%sexpected\n%s", actual, expected)
	}
	if actual := exportText(t, c, Options{ForcesBase64: true}); strings.Count(actual, `"base64"`) != len(messages) {
		t.Errorf("the forced export is\n%s", actual)
	}
}

func TestSessionEndsWithItsNewestVersion(t *testing.T) {
	c := newCluster(t)
	c.Append("a", []byte("1"), []byte("2"), []byte("3"))
	c.Flush()
	c.Trim("a", 1)
	c.Truncate("a", 2)
	c.Flush()
	lines := strings.Split(exportText(t, c, Options{}), "\n")
	if len(lines) != 3 || !strings.Contains(lines[0], `"version":1,"first_index":1,`) ||
		!strings.HasSuffix(lines[0], `:[2]}`) ||
		!strings.Contains(lines[1], `"version":3,"first_index":2,`) || !strings.HasSuffix(lines[1], `"messages":[]}`) {
		t.Errorf("the lines are %q", lines)
	}
}

func TestDirectoryHasTheLinesOfEachSession(t *testing.T) {
	c, directory := newCluster(t), filepath.Join(t.TempDir(), "new")
	ids := []string{
		"..", "../escape", "/", "A", "a", "%41", "-rf", strings.Repeat("é", 511) + "1", strings.Repeat("é", 511) + "2",
	}
	for range 30 {
		for _, id := range ids {
			c.Append(id+".", c.NewMessages(1, 20_000)...)
		}
	}
	c.Flush()
	output, err := NewDirectoryOutput(directory)
	c.Check(err)
	c.Check(errors.Join(Export(t.Context(), c.Store, output, Options{Progress: &Progress{}}), output.Close()))
	if entries, err := os.ReadDir(directory); len(entries) != len(ids) {
		t.Fatalf("the directory has %d files, expected %d, error %v", len(entries), len(ids), err)
	}
	for _, id := range ids {
		content, err := os.ReadFile(filepath.Join(directory, GetFileName(id+".")))
		if string(content) != exportText(t, c, Options{Prefix: id + "."}) {
			t.Errorf("the file of %q differs from its lines, error %v", id, err)
		}
	}
	if _, err := NewDirectoryOutput(directory); err == nil {
		t.Error("a directory with an earlier export was accepted")
	}
}

func TestFileNamesAreLocalAndDistinct(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		prefix := strings.Repeat("a", rapid.SampledFrom([]int{0, maxNameLength - 3, 1000}).Draw(t, "prefix length"))
		ids := rapid.SliceOfNDistinct(rapid.StringMatching(`[aA41%~./\\é-]{1,3}`), 2, 50, rapid.ID).Draw(t, "IDs")
		isUsed := map[string]bool{}
		for _, id := range ids {
			name := GetFileName(prefix + id)
			if isUsed[strings.ToLower(name)] || len(name) > 255 || strings.ContainsAny(name, `/\`) ||
				strings.ContainsAny(name[:1], ".-") {
				t.Fatalf("session %q has the name %q", id, name)
			}
			isUsed[strings.ToLower(name)] = true
		}
	})
}

type failingOutput struct{}

func (failingOutput) WriteLines(string, []byte) error { return os.ErrClosed }

func TestOutputErrorEndsTheExport(t *testing.T) {
	c := newCluster(t)
	for range 40 {
		c.Append("a", c.NewMessages(1, chunkSize)...)
	}
	c.Flush()
	err := Export(t.Context(), c.Store, failingOutput{}, Options{Progress: &Progress{}})
	if !errors.Is(err, os.ErrClosed) {
		t.Errorf("Export returned %v, expected the output's error", err)
	}
}
