package messagetext

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"
)

var samples = []string{
	`{"a": [1, -0.5e+10, 0, 12E3, true, false, null, {}, []], "messages": [ "héllo \"wörld\" \\ \u00e9\uD800\n ` +
		`0123456789", {"b":{"c":[]}} ] }`,
	`{"messages":[],"z":1}`, `{"messages":[1],"messages":[2]}`, ` "a long string with a ! and a # and a ] in it" `,
	`-12.5`,
}

// checkAgainstDecoder compares the fast path with encoding/json.
func checkAgainstDecoder(t *testing.T, data []byte) {
	isValid := json.Valid(data) && utf8.Valid(data)
	end := skipValue(data, skipWhitespace(data, 0), 0)
	isAccepted := end != rejected && skipWhitespace(data, end) == len(data)
	if isAccepted && !isValid || isValid && !isAccepted && len(data) <= maxDepth || IsValidJSON(data) != isValid {
		t.Fatalf("%q: accepted is %t; expected %t", data, isAccepted, isValid)
	}
	elements, remainder, isCut := CutJSONArray(data, "messages", 100)
	if !isCut {
		return
	}
	if isRemainderValid := IsValidJSON(remainder); isRemainderValid != isValid {
		t.Fatalf("%q: validity of the remainder %q is %t; expected %t", data, remainder, isRemainderValid, isValid)
	}
	var members map[string]json.RawMessage
	if json.Unmarshal(data, &members) != nil || bytes.Count(data, []byte("messages")) > 1 ||
		bytes.Contains(data, []byte(`\u006`)) || bytes.Contains(data, []byte(`\u007`)) {
		return // The decoder prefers the last of two equal names.
	}
	var expected []json.RawMessage
	err := json.Unmarshal(members["messages"], &expected)
	if err != nil || !slices.EqualFunc(elements, expected, func(a []byte, b json.RawMessage) bool {
		return bytes.Equal(a, b)
	}) {
		t.Fatalf("%q: elements are %q; expected %q (error %v)", data, elements, expected, err)
	}
}

func TestEveryByteChangeAgreesWithDecoder(t *testing.T) {
	for _, sample := range samples {
		for offset := range len(sample) + 1 {
			checkAgainstDecoder(t, []byte(sample[:offset]))
			for value := 0; value < 256 && offset < len(sample); value++ {
				checkAgainstDecoder(t, slices.Replace([]byte(sample), offset, offset+1, byte(value)))
				checkAgainstDecoder(t, slices.Insert([]byte(sample), offset, byte(value)))
			}
		}
	}
}

func TestLimits(t *testing.T) {
	deep := strings.Repeat("[", 2*maxDepth) + strings.Repeat("]", 2*maxDepth)
	if !IsValidJSON([]byte(deep)) {
		t.Errorf("a value of depth %d is invalid", 2*maxDepth)
	}
	for object, expected := range map[string]bool{
		`{"a":[1,2]}`: true, `{"a":[1,2,3]}`: false, `{"a":[` + deep + `]}`: false, `{"ab":[]}`: false,
		`{"b":{"a":[]}}`: false,
	} {
		if _, _, isCut := CutJSONArray([]byte(object), "a", 2); isCut != expected {
			t.Errorf("%.30s: isCut is %t; expected %t", object, isCut, expected)
		}
	}
}

func FuzzAgainstDecoder(f *testing.F) {
	for _, sample := range samples {
		f.Add([]byte(sample))
	}
	f.Fuzz(checkAgainstDecoder)
}

func BenchmarkValidation(b *testing.B) {
	message := []byte(`{"role":"assistant","content":"` + strings.Repeat(
		`The function returns \"ok\" when both of the replicas have synced the change.\n`, 12) + `","tokens":312}`)
	for name, isValid := range map[string]func([]byte) bool{"messagetext": IsValidJSON, "encoding/json": json.Valid} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(message)))
			for b.Loop() {
				isValid(message)
			}
		})
	}
}
