package importer

import (
	"bytes"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/qcommit/qcommit/internal/api/messagetext"
)

// record is a valid JSON value: a line, or an element of a file's array.
type record struct {
	text []byte
	// members holds the members of an object or the elements of an array, and aliases text.
	members []messagetext.JSONMember
}

// decode replaces the record. It reuses the memory of members.
func (r *record) decode(text []byte) error {
	r.text = bytes.Trim(text, jsonWhitespace)
	var isAccepted bool
	r.members, isAccepted = messagetext.AppendJSONMembers(r.members[:0], r.text)
	if isAccepted {
		return nil
	}
	r.members = r.members[:0]
	if _, err := messagetext.JSON.Parse(r.text); err != nil {
		return newDamageError("%w; expected one JSON value", err)
	}
	if r.isArray() || r.isObject() {
		r.decodeDeeplyNested()
	}
	return nil
}

// decodeDeeplyNested ignores errors, because text is valid.
func (r *record) decodeDeeplyNested() {
	decoder := newDecoder(bytes.NewReader(r.text))
	readValue := func() []byte {
		value, _ := decoder.ReadValue()
		return value.Clone()
	}
	_, _ = decoder.ReadToken()
	for kind := decoder.PeekKind(); kind != ']' && kind != '}' && kind != 0; kind = decoder.PeekKind() {
		var member messagetext.JSONMember
		if r.isObject() {
			member.QuotedName = readValue()
		}
		member.Value = readValue()
		if member.Value == nil {
			return
		}
		r.members = append(r.members, member)
	}
}

// decodeMember returns the record of a member's value.
func decodeMember(value []byte) *record {
	var result record
	_ = result.decode(value) // The enclosing record is valid.
	return &result
}

func (r *record) isArray() bool  { return r.text[0] == '[' }
func (r *record) isObject() bool { return r.text[0] == '{' }

func getName(member messagetext.JSONMember) []byte {
	if bytes.IndexByte(member.QuotedName, '\\') < 0 {
		return member.QuotedName[1 : len(member.QuotedName)-1]
	}
	name, _ := jsontext.AppendUnquote(nil, member.QuotedName) // A lone surrogate becomes U+FFFD.
	return name
}

func isAnyValue([]byte) bool         { return true }
func isArrayValue(value []byte) bool { return value[0] == '[' }

func isID(value []byte) bool {
	return value[0] == '"' && len(value) > len(`""`) || value[0] == '-' || '0' <= value[0] && value[0] <= '9'
}

// findField returns the first of names whose value is accepted, or a nil value.
func (r *record) findField(names []string, isAccepted func([]byte) bool) (name string, value []byte) {
	if !r.isObject() {
		return "", nil
	}
	for _, member := range r.members {
		memberName := getName(member)
		for index, candidate := range names {
			if candidate == string(memberName) && isAccepted(member.Value) {
				name, value, names = candidate, member.Value, names[:index]
				break
			}
		}
	}
	return name, value
}

// findPath returns the value of the field path or, if there is none, of the nested field whose names path joins with
// dots. It returns nil for a missing field.
func (r *record) findPath(path string) []byte {
	if _, value := r.findField([]string{path}, isAnyValue); value != nil || !r.isObject() {
		return value
	}
	for index, character := range path {
		if character != '.' {
			continue
		}
		if _, value := r.findField([]string{path[:index]}, isAnyValue); value != nil {
			return decodeMember(expandJSONText(value)).findPath(path[index+1:])
		}
	}
	return nil
}

func (r *record) hasField(names ...string) bool {
	_, value := r.findField(names, isAnyValue)
	return value != nil
}

// decodeID returns the content of a string, or the digits of a number. value is nil for a missing field.
func decodeID(field string, value []byte) (string, error) {
	switch {
	case value == nil:
		return "", newDamageError("field %q is missing; expected a session ID", field)
	case !isID(value):
		return "", newDamageError("field %q is %.40s; expected a nonempty string or a number", field, value)
	case value[0] != '"':
		// pandas writes an integer column with a missing value as floats.
		return string(bytes.TrimSuffix(value, []byte(".0"))), nil
	}
	id, err := jsontext.AppendUnquote(nil, value)
	if err != nil {
		return "", newDamageError("field %q: %w", field, err)
	}
	return string(id), nil
}
