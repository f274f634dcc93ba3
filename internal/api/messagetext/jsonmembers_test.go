package messagetext

import (
	"encoding/json"
	"reflect"
	"slices"
	"testing"
	"unicode/utf8"
)

func TestAppendMembersAgreesWithDecoder(t *testing.T) {
	const object = `{"a" : [1,{"b":2}], "c\"":"é","d":null}`
	for offset := range len(object) + 1 {
		for value := range 256 {
			data := slices.Insert([]byte(object), offset, byte(value))
			var expected map[string]json.RawMessage
			isValid := json.Unmarshal(data, &expected) == nil && utf8.Valid(data)
			members, isAccepted := AppendJSONMembers(nil, data)
			actual := map[string]json.RawMessage{}
			for _, member := range members {
				var name string
				if err := json.Unmarshal(member.QuotedName, &name); err != nil && isAccepted {
					t.Fatal(err)
				}
				actual[name] = member.Value
			}
			if isAccepted != isValid || isValid && !reflect.DeepEqual(actual, expected) {
				t.Fatalf("%q gives %s, %t; expected %s, %t", data, actual, isAccepted, expected, isValid)
			}
		}
	}
}
