package importer

import (
	"errors"
	"fmt"
	"slices"
)

// These bound the search for nested fields. Each level scans its bytes again, and each path repeats its parent's name.
const (
	maxSearchDepth      = 8
	maxSearchedNameSize = 80
)

// The names that are recognized without an option, in order of precedence.
var (
	messagesFields = []string{"messages", "conversations", "conversation", "chat_messages"}
	speakerFields  = []string{"role", "from", "sender", "speaker", "author"}
	contentFields  = []string{
		"content", "text", "value", "message", "body", "parts", "utterance", "tool_calls", "function_call",
	}
	// wrapperFields hold the message of an event in agent transcripts and in LangChain's serialization.
	wrapperFields = []string{"message", "payload", "data", "kwargs", "item", "content"}
	// toolFields hold arbitrary data of a message, which says nothing about the structure of the file.
	toolFields     = []string{"content", "text", "arguments", "input", "output", "toolUseResult"}
	speakerTypes   = []string{`"human"`, `"ai"`, `"user"`, `"assistant"`, `"system"`, `"tool"`}
	recordIDFields = []string{"id", "uuid", "_id", "ID", "Id"}
)

func isSpeakerType(value []byte) bool { return slices.Contains(speakerTypes, string(value)) }

// isBareMessage reports whether r has a speaker and content.
func (r *record) isBareMessage() bool {
	_, speakerType := r.findField([]string{"type"}, isSpeakerType)
	return (speakerType != nil || r.hasField(speakerFields...)) && r.hasField(contentFields...)
}

// isMessage also accepts an event or a row that wraps one message.
func (r *record) isMessage() bool {
	if r.isBareMessage() {
		return true
	}
	_, speakerType := r.findField([]string{"type"}, isSpeakerType)
	_, wrapped := r.findField(wrapperFields, func(value []byte) bool {
		inner := decodeMember(value)
		return inner.isBareMessage() || speakerType != nil && inner.hasField(contentFields...)
	})
	return wrapped != nil
}

// isEvent reports whether r can be an entry between the messages of a transcript, such as a tool call or a summary.
func (r *record) isEvent() bool { return r.hasField("type", "role") }

// isTranscriptEvent reports whether r wraps a message as in an agent's transcript. The other fields of such an event
// describe the agent's state, such as its directory or version, and change within a session.
func (r *record) isTranscriptEvent() bool {
	_, wrapped := r.findField(wrapperFields, func(value []byte) bool { return value[0] == '{' })
	return wrapped != nil && r.hasField("type")
}

// isMessageList reports whether one of the first elements of array is a message or a conversation.
func isMessageList(array []byte) bool {
	const inspectedCount = 8
	elements := decodeMember(array).members
	for _, element := range elements[:min(len(elements), inspectedCount)] {
		r := decodeMember(expandJSONText(element.Value))
		if r.isMessage() || r.hasField(speakerFields...) || r.hasField(messagesFields...) {
			return true
		}
	}
	return false
}

// recordContent describes the fields of a record, at any depth, that decide what the record is.
type recordContent struct {
	sessionFields []sessionField
	// otherIDFields holds the IDs whose names do not say what they identify.
	otherIDFields []sessionField
	// unknownFields holds the other strings and numbers that are not known to describe one message.
	unknownFields []sessionField
	// listPaths names the lists of messages, and encodedPaths the single messages that are JSON text.
	listPaths, encodedPaths []string
}

func (r *record) inspectContent() (content recordContent) {
	content.addFields(r, "", r.isBareMessage(), 0)
	return content
}

// addFields adds the members of r, whose paths start with prefix.
func (c *recordContent) addFields(r *record, prefix string, isInMessage bool, depth int) {
	if !r.isObject() || depth == maxSearchDepth {
		return
	}
	isEvent := r.isEvent()
	hasToolFields := isInMessage || r.hasField("call_id", "callId")
	for _, member := range r.members {
		name := getName(member)
		if len(name) > maxSearchedNameSize || hasToolFields && slices.Contains(toolFields, string(name)) {
			continue
		}
		switch value := expandJSONText(member.Value); {
		case value[0] == '{':
			nested := decodeMember(value)
			if member.Value[0] == '"' && (nested.isMessage() || nested.isEvent() && !isInMessage && !isEvent) {
				c.encodedPaths = append(c.encodedPaths, prefix+string(name))
			}
			c.addFields(nested, prefix+string(name)+".", isInMessage || nested.isBareMessage(), depth+1)
		case value[0] == '[':
			if slices.Contains(messagesFields, string(name)) || isMessageList(value) {
				c.listPaths = append(c.listPaths, prefix+string(name))
			}
		case isID(value):
			c.addIDField(prefix, name, value, len(r.members) == 1)
		}
	}
}

func (c *recordContent) addIDField(prefix string, name, value []byte, isOnlyMember bool) {
	path := append(append(make([]byte, 0, 64), prefix...), name...)
	// MongoDB and DynamoDB export an ID as an object with one member, which names its type.
	isTypedID := isOnlyMember && isQualifiedSessionField([]byte(prefix))
	if isTypedID || isPlainSessionField(name) || isQualifiedSessionField(path) {
		c.sessionFields = append(c.sessionFields, sessionField{string(path), value})
	} else if isUnknownIDField(name) {
		c.otherIDFields = append(c.otherIDFields, sessionField{string(path), value})
	} else if !isMessageAttribute(path, name) {
		c.unknownFields = append(c.unknownFields, sessionField{string(path), value})
	}
}

// describeFlags returns the flags that read the messages at path.
func (c *recordContent) describeFlags(path string) string {
	if len(c.sessionFields) == 0 {
		return fmt.Sprintf("--messages-field %.80q", path)
	}
	return fmt.Sprintf("--session-field %.80q --messages-field %.80q", c.sessionFields[0].path, path)
}

// checkSingleMessage returns an error if storing r as one message would hide a conversation or keep JSON text.
func (r *record) checkSingleMessage(content *recordContent) error {
	switch {
	case r.isArray() && isMessageList(r.text):
		return errors.New("the value is an array of messages")
	case r.text[0] == '"' && expandJSONText(r.text)[0] != '"':
		return errors.New("the record is JSON text; decode it with `jq -c fromjson`")
	case r.hasField("mapping") && r.hasField("current_node"):
		return errors.New(`field "mapping" is a tree of messages, as in a ChatGPT export; convert it to an array`)
	case len(content.listPaths) > 1:
		return fmt.Errorf(
			"fields %.80q and %.80q are both lists of messages; convert the file to one list per record, "+
				"pass %s to store only the first",
			content.listPaths[0], content.listPaths[1], content.describeFlags(content.listPaths[0]))
	case len(content.listPaths) == 1:
		return fmt.Errorf("field %.80q is a list of messages; pass %s for one session per record",
			content.listPaths[0], content.describeFlags(content.listPaths[0]))
	case len(content.encodedPaths) > 0:
		return fmt.Errorf("field %.80q is a message as JSON text; pass %s to decode it",
			content.encodedPaths[0], content.describeFlags(content.encodedPaths[0]))
	}
	return nil
}

// detectFormat returns the format of a source whose first valid record is r.
func (r *record) detectFormat(options Options) Format {
	_, messages := r.findMessageList(options)
	hasFieldOption := options.SessionField != "" || options.MessagesField != ""
	switch {
	// The values are ignored, so that an export with an invalid one is an error and not a conversation.
	case !hasFieldOption && r.hasField("session_id") && r.hasField("encoding") && r.hasField("messages"):
		return FormatExport
	// parseExport refuses the change feed.
	case !hasFieldOption && r.hasField("session_id") && r.hasField("is_last") && r.hasField("trim_before"):
		return FormatExport
	case messages != nil && (hasFieldOption || !r.hasField("role")):
		return FormatConversations
	case options.SessionField != "":
		return FormatRows
	case r.isArray() && (len(r.members) == 0 || r.members[0].Value[0] == '{'):
		return FormatConversations
	default:
		return FormatMessages
	}
}

// findMessageList returns the array of a conversation, or a nil array.
func (r *record) findMessageList(options Options) (path string, array []byte) {
	for _, path := range options.getMessagesFields() {
		if value := expandJSONText(r.findPath(path)); value != nil && isArrayValue(value) {
			return path, value
		}
	}
	return "", nil
}
