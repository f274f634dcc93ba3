package messagetext

import (
	"strings"
	"testing"
)

func TestAppendLine(t *testing.T) {
	for _, test := range []struct {
		encoding   Encoding
		isTerminal bool
		message    string
		expected   string
	}{
		{Text, true, "héllo 世界\t<&>", "héllo 世界\t<&>\n"},
		{Text, true, "\x1b[2J\r\u009b\xff", `\x1b[2J\r\u009b\xff` + "\n"},
		{Text, false, "\x1b[2J\xff", "\x1b[2J\xff\n"},
		{JSON, false, "{\r\n \"a\": 1\n}", "{ \"a\": 1}\n"},
		{Base64, true, "\xff", "/w==\n"},
	} {
		line, err := test.encoding.AppendLine(nil, []byte(test.message), test.isTerminal)
		if err != nil || string(line) != test.expected {
			t.Errorf("%+v: line = %q, error %v", test, line, err)
		}
	}
}

func TestSelectEncoding(t *testing.T) {
	for message, expected := range map[string]Encoding{`{"a":1}`: JSON, "": Text, "hello": Text, "\"\xff\"": Base64} {
		if encoding := SelectEncoding([][]byte{[]byte("1"), []byte(message)}); encoding != expected {
			t.Errorf("encoding of %q = %s, expected %s", message, encoding, expected)
		}
	}
}

func TestIsEmbeddableJSONRequiresPortableJSON(t *testing.T) {
	nestArrays := func(depth int) string { return strings.Repeat("[", depth) + strings.Repeat("]", depth) }
	for expected, messages := range map[bool][]string{
		true: {`"\ud83d\uDE00"`, `"\\ud83d"`, `"\ufffd\ud7ff\ue000\n\\"`, nestArrays(256)},
		false: {
			`"\ud83d"`, `"\uDE00"`, `{"\ud83d":1}`, `"\\\ud83d"`, `"\ud83d\n"`, `"\ud83d\u0041"`, `"\ude00\ud83d"`,
			`"\ud83d\ude00\ude00"`, `["\ud83d","\ude00"]`, nestArrays(10_000),
		},
	} {
		for _, message := range messages {
			if IsEmbeddableJSON([]byte(message)) != expected {
				t.Errorf("IsEmbeddableJSON(%.40s) is not %t", message, expected)
			}
		}
	}
}
