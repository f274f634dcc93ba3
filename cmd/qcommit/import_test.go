package main

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/qcommit/qcommit/internal/devtools/fakecluster"
)

type textByName = map[string]string

func compressWithGzip(content string) string {
	var compressed bytes.Buffer
	writer, _ := gzip.NewWriterLevel(&compressed, gzip.NoCompression)
	_, _ = writer.Write([]byte(content))
	writer.Close()
	return compressed.String()
}

// importFiles imports a directory into a new cluster. It returns each session's messages, separated by spaces.
func importFiles(t *testing.T, files textByName, flags string) (sessions textByName, output string, err error) {
	endpoints := "--endpoints=" + strings.Join(fakecluster.Start(t, 3).Addresses, ",")
	runCommand := func(arguments ...string) (string, error) {
		var output bytes.Buffer
		root := newRootCommand()
		root.SetArgs(append(arguments, endpoints))
		root.SetOut(&output)
		root.SetErr(&output)
		err := root.ExecuteContext(t.Context())
		return output.String(), err
	}
	directory := t.TempDir()
	for name, content := range files {
		if err := os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	output, importError := runCommand(append([]string{"import", directory}, strings.Fields(flags)...)...)
	listing, err := runCommand("list")
	if err != nil {
		t.Fatal(err)
	}
	sessions = textByName{}
	for line := range strings.Lines(listing) {
		sessionID, _, _ := strings.Cut(line, "\t")
		messages, err := runCommand("read", sessionID)
		if err != nil {
			t.Fatal(err)
		}
		sessions[sessionID] = strings.ReplaceAll(strings.TrimSpace(messages), "\n", " ")
	}
	return sessions, output, importError
}

type importTest struct {
	files            textByName
	flags            string
	expectedSessions textByName
	expectedOutput   string
}

func runImportTests(t *testing.T, expectsFailure bool, tests map[string]importTest) {
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			sessions, output, err := importFiles(t, test.files, test.flags)
			if (err != nil) != expectsFailure || !strings.Contains(fmt.Sprint(output, err), test.expectedOutput) {
				t.Errorf("error = %v, output = %q; expected %q", err, output, test.expectedOutput)
			}
			if !maps.Equal(sessions, test.expectedSessions) {
				t.Errorf("sessions = %.300q; expected %.300q", sessions, test.expectedSessions)
			}
		})
	}
}

const (
	question     = `{"role":"user","content":"\ud83d<é"}`
	answer       = `{"role":"assistant","content":1.0}`
	event        = `{"type":"summary","sessionId":1}`
	exchange     = question + " " + answer
	exchangeList = "[" + question + "," + answer + "]"
	conversation = `{"messages":` + exchangeList + "}\n"
)

func TestImportSeparatesConversations(t *testing.T) {
	deepMessage := strings.Repeat("[", 300) + strings.Repeat("]", 300)
	runImportTests(t, false, map[string]importTest{
		"fine-tuning": {
			files:            textByName{"a.jsonl": conversation + "\r\n\ufeff" + `{"messages":[1],"tools":[]}`},
			expectedSessions: textByName{"a/1": exchange, "a/2": "1"},
			expectedOutput:   `a.jsonl:3: field "tools" is not stored`,
		},
		"other fields": {
			files: textByName{"a.jsonl": `{"id":7,"system":"s","messages":[1],"tools":[]}`}, flags: "--keep-fields",
			expectedSessions: textByName{"7": `{"system":"s","tools":[]} 1`},
		},
		"indented ShareGPT": {
			files: textByName{"a.json": "[\r\n {\"id\": \"x\",\r\n  \"conversations\": [{\"from\": \"a b\"}]},\r\n" +
				` {"id": "y", "conversations": []}]`},
			expectedSessions: textByName{"x": `{"from":"a b"}`, "y": ""},
		},
		"array on each line": {
			files:            textByName{"a.jsonl": exchangeList + "\n" + exchangeList},
			expectedSessions: textByName{"a/1": exchange, "a/2": exchange},
		},
		"custom fields": {
			files:            textByName{"a.jsonl": `{"cl\u00e9":"k","log":[1,` + deepMessage + `]}`},
			flags:            "--session-field clé --messages-field log",
			expectedSessions: textByName{"k": "1 " + deepMessage},
		},
		"numbers instead of IDs": {
			files: textByName{"a.json": `[{"id":1,"messages":[1]},{"id":1,"messages":[2]}]`}, flags: "--session s",
			expectedSessions: textByName{"s/1": "1", "s/2": "2"},
		},
		"constant session field": {
			files:            textByName{"a.jsonl": event + "\n" + question + "\n" + event},
			expectedSessions: textByName{"a": event + " " + question + " " + event},
		},
		"forced single session": {
			files: textByName{"a.jsonl": "[1]\n{\"messages\":[]}"}, flags: "--format messages",
			expectedSessions: textByName{"a": `[1] {"messages":[]}`},
		},
		"empty file": {files: textByName{"a.json": "[]"}, expectedOutput: "a.json: the file has no records"},
		"mixed directory": {
			files: textByName{
				"a.jsonl.gz": compressWithGzip(question + "\n" + answer), "b.json": exchangeList,
				"c.JSON.GZ": compressWithGzip("{\n" + conversation[1:]), "a.json": `{"title":"a"}`, "notes.txt": "",
			},
			expectedSessions: textByName{"a": exchange, "b": exchange, "c": exchange},
			expectedOutput:   "2 files skipped",
		},
	})
}

func TestImportGroupsRows(t *testing.T) {
	runImportTests(t, false, map[string]importTest{
		"whole rows": {
			files: textByName{"a.json": `[{"s":1,"n":1},{"s":"x"},{"s":1.0,"n":2}]`}, flags: "--session-field s",
			expectedSessions: textByName{"1": `{"s":1,"n":1} {"s":1.0,"n":2}`, "x": `{"s":"x"}`},
		},
		"session in several files": {
			files:            textByName{"part-2.jsonl": `{"s":"x","m":1}`, "part-10.jsonl": `{"s":"x","m":[2,3]}`},
			flags:            "--session-field s --messages-field m --format rows --prefix p/",
			expectedSessions: textByName{"p/x": "1 2 3"},
		},
	})
}

func TestImportRefusesAmbiguousInput(t *testing.T) {
	tests := map[string]importTest{}
	for content, expected := range (textByName{
		`[{"role":"","session_id":1},{"role":"","session_id":2}]`: `changes from 1 to 2; ` +
			`pass --session-field "session_id"`,
		`[{"type":1},{"type":1,"CHAT_ID":"a"},{"CHAT_ID":"b"}]`: "a.jsonl: record 3: the file is ambiguous",
		question + "\n" + conversation:                          `field "messages" is a list of messages`,
		`{"chosen":` + exchangeList + "}":                       `--messages-field "chosen"`,
		`{"prompt":"a","completion":"b"}`:                       "the record is no message",
		event:                                                   "no record so far is a message",
		fmt.Sprintf(`[%[1]s1},%[1]s2},%[1]s1}]`, `{"role":"","text":"","sid":`): `field "sid" groups the messages`,
		strconv.Quote(question):                               "the record is JSON text",
		`{"a":[{"role":1}],"b":[{"role":1}]}`:                 "are both lists of messages",
		`{"messages":[{"chat_id":1},{"chat_id":2}]}`:          "the record is a list of rows",
		`{"conversations":[{"messages":[]}]}`:                 "jq -c '.conversations[]'",
		`[{"mapping":{},"current_node":"a"}]`:                 "ChatGPT export",
		`[{"id":1,"messages":[1]},{"id":1,"messages":[1,2]}]`: `session "1" is also in`,
		conversation + question:                               "a.jsonl:2: the record is no conversation",
		"[\n" + answer + "]\n[\n2]":                           "data follows the JSON array",
		"1\n{\"role\":":                                       "--skip-damaged",
		"PAR1":                                                "the file type is Parquet",
		compressWithGzip(conversation)[:30]:                   "the gzip data is truncated",
		`["` + strings.Repeat("x", 33<<20) + `"]`:             "the record exceeds the limit",
	}) {
		tests[expected] = importTest{files: textByName{"a.jsonl": content}, expectedOutput: expected}
	}
	runImportTests(t, true, tests)
}

func TestImportRefusesMessagesThatAnUnknownFieldGroups(t *testing.T) {
	createFile := func(record string) textByName {
		return textByName{"a.jsonl": fmt.Sprintf(strings.Repeat(record+"\n", 3), 1, 1, 2)}
	}
	tests := map[string]importTest{}
	for path, record := range (textByName{
		"user":       `{"user":"u%d","role":"user","content":""}`,
		"dialog_no":  `{"dialog_no":%d,"type":"human","text":""}`,
		"id":         `{"id":%d,"from":"gpt","value":""}`,
		"meta.email": `{"meta":{"email":"u%d"},"message":{"role":"user","content":""}}`,
	}) {
		tests[path] = importTest{files: createFile(record), expectedOutput: fmt.Sprintf("--session-field %q", path)}
	}
	runImportTests(t, true, tests)
	for record, flags := range (textByName{
		`{"role":"user","content":"","name":"n%d"}`:                          "",
		`{"role":"user","content":"","createdAt":%d}`:                        "",
		`{"author":{"role":"r%d"},"content":""}`:                             "",
		`{"role":"user","content":"","meta":{"usage":{"total":%d}}}`:         "",
		`{"type":"user","cwd":"/%d","message":{"role":"user","content":""}}`: "",
		`{"user":"u%d","role":"user","content":""}`:                          "--session a",
	}) {
		if sessions, output, err := importFiles(t, createFile(record), flags); err != nil || len(sessions) != 1 {
			t.Errorf("%s: sessions = %q, output = %q; expected one session", record, sessions, output)
		}
	}
}

// Each record is a template for the sessions a and b.
func TestImportNamesTheFlagsThatReadNestedRecords(t *testing.T) {
	suggestion := regexp.MustCompile(`pass ((?:--\S+-field "[^"]+" ?)+)`)
	for record, expected := range (textByName{
		`{"role":"user","content":"","metadata":{"session_id":"ID"}}`:                 "RECORD",
		`{"role":"user","content":"","metadata":"{\"threadId\":\"ID\"}"}`:             "RECORD",
		`{"role":"user","content":"","chatId":{"$oid":"ID"}}`:                         "RECORD",
		`{"conversation":{"id":"ID"},"message":` + answer + `}`:                       "RECORD",
		`{"config":{"thread_id":"ID"},"values":{"messages":` + exchangeList + `}}`:    exchange,
		`{"id":"ID","type":"chat","data":{"log":[{"type":"ai","content":""}]}}`:       `{"type":"ai","content":""}`,
		`{"meta":{"session_id":"ID"},"messages":` + strconv.Quote(exchangeList) + `}`: exchange,
		`{"session_id":"ID","history":` + strconv.Quote(exchangeList) + `}`:           exchange,
		`{"session_id":"ID","state":` + strconv.Quote(conversation) + `}`:             exchange,
		`{"session_id":"ID","items":[` + strconv.Quote(answer) + `]}`:                 answer,
		`{"id":1,"session_id":"ID","message_data":` + strconv.Quote(question) + `}`:   question,
		`{"session_id":"ID","message":` + strconv.Quote(strconv.Quote(answer)) + `}`:  answer,
	}) {
		files, expectedSessions := textByName{}, textByName{}
		for _, id := range []string{"a", "b"} {
			line := strings.Replace(record, "ID", id, 1)
			files["f.jsonl"] += line + "\n"
			expectedSessions[id] = strings.Replace(expected, "RECORD", line, 1)
		}
		sessions, output, err := importFiles(t, files, "")
		flags := suggestion.FindStringSubmatch(output)
		if err == nil || len(sessions) > 0 || flags == nil {
			t.Errorf("%s: sessions = %q, output = %q; expected a refusal that names flags", record, sessions, output)
			continue
		}
		sessions, output, err = importFiles(t, files, strings.ReplaceAll(flags[1], `"`, ""))
		if err != nil || !maps.Equal(sessions, expectedSessions) {
			t.Errorf("%s with %s: sessions = %q, output = %q", record, flags[1], sessions, output)
		}
	}
}

func TestImportOfRowsNeverSucceedsWithAlteredConversations(t *testing.T) {
	const flags = "--session-field s --messages-field m"
	row := `{"s":"a","time":1,"m":` + strconv.Quote(answer) + "}\n"
	runImportTests(t, true, map[string]importTest{
		"metadata": {
			files: textByName{"f.jsonl": row}, flags: flags + " --keep-fields", expectedOutput: "between the messages",
		},
		"skipped rows": {
			files:            textByName{"f.jsonl": row + `{"s":"a","m":"{\"ro"}` + "\n" + `{"m":1}`},
			flags:            flags + " --skip-damaged",
			expectedSessions: textByName{"a": answer}, expectedOutput: "lack the 2 skipped records",
		},
		"content without its role": {
			files: textByName{"f.jsonl": `{"s":"a","role":"user","m":"x"}`}, flags: flags,
			expectedOutput: "omit --messages-field",
		},
		"mixed strings": {
			files: textByName{"f.jsonl": `{"s":"a","m":"x"}` + "\n" + row}, flags: flags, expectedOutput: "one form",
		},
		"conversation as a message": {
			files: textByName{"f.jsonl": `{"s":"a","m":{"messages":[1]}}`}, flags: flags,
			expectedOutput: `--messages-field "m.messages"`,
		},
	})
}

func TestImportDryRunStoresNothing(t *testing.T) {
	runImportTests(t, false, map[string]importTest{
		"several commits": {
			files: textByName{"a.jsonl": strings.Repeat(answer+"\n", 25_000)}, flags: "--dry-run",
			expectedOutput: "\"a\"\t25000 messages\t`" + answer + "`\ndry run",
		},
		"trimmed session": {
			files: textByName{"a.jsonl": `{"session_id":"t","first_index":10005,"encoding":"json","messages":[7]}`},
			flags: "--dry-run --json", expectedOutput: `[{"session_id":"t","message_count":1,"preview":"7"}]`,
		},
	})
}

func TestImportSkipsDamageOnRequest(t *testing.T) {
	compressed := compressWithGzip(conversation + conversation)
	runImportTests(t, true, map[string]importTest{
		"lines": {
			files: textByName{"a.jsonl": "{\"mess\n" + conversation + "\"\xe9\"\n" + conversation + conversation[:20]},
			flags: "--skip-damaged", expectedSessions: textByName{"a/2": exchange, "a/4": exchange},
			expectedOutput: "3 damaged records skipped",
		},
		"truncated files": {
			files: textByName{"a.jsonl.gz": compressed[:len(compressed)-30], "b.json": exchangeList[:50]},
			flags: "--skip-damaged", expectedSessions: textByName{"a/1": exchange, "b": question},
			expectedOutput: "b.json: record 2: ",
		},
	})
	const exportLine = `{"session_id":%q,"first_index":%d,"encoding":"json","messages":[1]}` + "\n"
	runImportTests(t, true, map[string]importTest{
		"gap in an export": {
			files: textByName{"a.jsonl": fmt.Sprintf(exportLine+"x\n"+exportLine+exportLine, "a", 0, "a", 2, "b", 0)},
			flags: "--skip-damaged", expectedSessions: textByName{"a": "1", "b": "1"},
			expectedOutput: "its next index is 1",
		},
		"wrong gzip checksum": {
			files: textByName{"a.jsonl.gz": strings.Replace(compressWithGzip(question), "user", "usex", 1)},
			flags: "--skip-damaged", expectedOutput: "invalid checksum",
		},
		"no valid line": {files: textByName{"a.jsonl": "a,b"}, flags: "--skip-damaged", expectedOutput: "no message"},
	})
}
