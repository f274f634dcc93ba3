package importer

import (
	"encoding/json"
	"reflect"
	"slices"
	"strings"
	"testing"
)

func TestExportLayoutAgreesWithDecoder(t *testing.T) {
	const line = `{"session_id":"chat/é","version":12,"first_index":34,"commit_time":"2027-01-01T00:00:00Z",` +
		`"encoding":"json","messages":[]}`
	if matchExportLayout([]byte(line)).SessionID == nil {
		t.Fatalf("%s does not match the layout", line)
	}
	for offset := range len(line) {
		for value := range 256 {
			changed := slices.Insert([]byte(line), offset, byte(value))
			var expected exportLine
			actual := matchExportLayout(changed)
			if actual.SessionID != nil &&
				(json.Unmarshal(changed, &expected) != nil || !reflect.DeepEqual(actual, expected)) {
				t.Fatalf("%q gives %+v; expected %+v", changed, actual, expected)
			}
		}
	}
}

func TestExportWithInvalidFirstLineIsNotAConversation(t *testing.T) {
	cluster := startClient(t)
	for _, firstIndex := range []string{"0.0", `"0"`, "-1", "null"} {
		line := `{"session_id":"e","first_index":` + firstIndex + `,"encoding":"json","messages":[1]}`
		_, err := runImport(t, cluster, newSource("x", line))
		if err == nil || !strings.Contains(err.Error(), "x.jsonl:1: ") ||
			!strings.Contains(err.Error(), "first_index") {
			t.Errorf("first_index %s gives error %v; expected one that names the line and the field", firstIndex, err)
		}
	}
}
