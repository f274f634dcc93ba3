package importer

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/qcommit/qcommit/internal/api/jsonscan"
	"github.com/qcommit/qcommit/internal/api/messagetext"
)

// The field names that are recognized without an option, in order of precedence.
var (
	messagesFields = []string{"messages", "conversations", "conversation", "chat_messages"}
	speakerFields  = []string{"role", "from", "sender", "speaker", "author"}
	recordIDFields = []string{"id", "uuid", "_id", "ID", "Id"}
)

// isSessionField recognizes names such as session_id, threadId and "Conversation ID".
func isSessionField(name []byte) bool {
	letters := make([]byte, 0, 32)
	for _, character := range name {
		if character != '_' && character != '-' && character != ' ' {
			letters = append(letters, character|('a'-'A'))
		}
	}
	for _, suffix := range [...]string{"uuid", "id", "key"} {
		letters = bytes.TrimSuffix(letters, []byte(suffix))
	}
	switch string(letters) {
	case "session", "chatsession", "conversation", "conv", "thread", "chat", "dialog", "dialogue":
		return true
	}
	return false
}

// record is a valid JSON value: a line, or an element of a file's array.
type record struct {
	text []byte
	// members holds the members of an object or the elements of an array, and aliases text.
	members []jsonscan.Member
}

// decode replaces the record. It reuses the memory of members.
func (r *record) decode(text []byte) error {
	r.text = bytes.Trim(text, jsonWhitespace)
	var isAccepted bool
	if r.members, isAccepted = jsonscan.AppendMembers(r.members[:0], r.text); isAccepted {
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
		var member jsonscan.Member
		if r.isObject() {
			member.QuotedName = readValue()
		}
		if member.Value = readValue(); member.Value == nil {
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

func getName(member jsonscan.Member) []byte {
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

// iterateSessionFields yields the names and values of the fields that seem to hold a session ID.
func (r *record) iterateSessionFields(yield func(name, value []byte) bool) {
	if !r.isObject() {
		return
	}
	for _, member := range r.members {
		if name := getName(member); isID(member.Value) && isSessionField(name) && !yield(name, member.Value) {
			return
		}
	}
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

// detectFormat returns the format of a source whose first valid record is r.
func (r *record) detectFormat(options Options) Format {
	_, messages := r.findField(options.getMessagesFields(), isArrayValue)
	hasFieldOption := options.SessionField != "" || options.MessagesField != ""
	switch {
	// The values are ignored, so that an export with an invalid one is an error and not a conversation.
	case !hasFieldOption && r.hasField("session_id") && r.hasField("encoding") && r.hasField("messages"):
		return FormatExport
	case options.SessionField != "" && messages == nil:
		return FormatRows
	case hasFieldOption, messages != nil && !r.hasField("role"):
		return FormatConversations
	case r.isArray() && (len(r.members) == 0 || r.members[0].Value[0] == '{'):
		return FormatConversations
	default:
		return FormatMessages
	}
}

// checkSingleMessage returns an error if r seems to contain a conversation.
func (r *record) checkSingleMessage() error {
	if r.isArray() && startsWithMessage(r.text) {
		return errors.New("the value is an array of messages")
	}
	if !r.isObject() {
		return nil
	}
	if name, value := r.findField(messagesFields, isArrayValue); value != nil {
		return newMessageListError(name)
	}
	if r.hasField("role") {
		return nil
	}
	if r.hasField("mapping") && r.hasField("current_node") {
		return errors.New(`field "mapping" is a tree of messages, as in a ChatGPT export; convert it to an array`)
	}
	for _, member := range r.members {
		name := getName(member)
		isList := string(name) == "messages" || string(name) == "conversations"
		if isList && (member.Value[0] == '{' || bytes.HasPrefix(member.Value, []byte(`"[`))) {
			return fmt.Errorf("field %q is %.20s...; convert it to an array", name, member.Value)
		}
		if isArrayValue(member.Value) && startsWithMessage(member.Value) {
			return newMessageListError(string(name))
		}
	}
	return nil
}

func newMessageListError(field string) error {
	return fmt.Errorf("field %.80q is a list of messages; pass --messages-field %.80q for one session per record",
		field, field)
}

// startsWithMessage reports whether the first element of array is a message or a conversation.
func startsWithMessage(array []byte) bool {
	elements := decodeMember(array).members
	if len(elements) == 0 {
		return false
	}
	first := decodeMember(elements[0].Value)
	return first.hasField(speakerFields...) || first.hasField(messagesFields...)
}
