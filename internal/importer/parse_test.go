package importer

import (
	"encoding/json"
	"reflect"
	"slices"
	"testing"
)

func TestExportLayoutAgreesWithDecoder(t *testing.T) {
	const line = `{"session_id":"chat/é","version":12,"first_index":34,"commit_time":"2027-01-01T00:00:00Z","encoding":"json","messages":[]}`
	if matchExportLayout([]byte(line)).SessionID == nil {
		t.Fatalf("%s does not match the layout", line)
	}
	for offset := range len(line) {
		for value := range 256 {
			changed := slices.Insert([]byte(line), offset, byte(value))
			var expected exportLine
			if actual := matchExportLayout(changed); actual.SessionID != nil && (json.Unmarshal(changed, &expected) != nil || !reflect.DeepEqual(actual, expected)) {
				t.Fatalf("%q gives %+v; expected %+v", changed, actual, expected)
			}
		}
	}
}
