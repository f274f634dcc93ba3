package importer

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// maxIgnoredFieldCount bounds the warnings about fields that are not stored.
const maxIgnoredFieldCount = 100

// conversation is the start of a session. id lacks the prefix.
type conversation struct {
	id       string
	messages [][]byte
	location location
	// unnumberedID is the field of chunk with the same name.
	unnumberedID string
}

func (p *parser) parseConversation() error {
	messagesField, array := "", p.record.text
	if !p.record.isArray() {
		messagesField, array = p.record.findMessageList(p.options)
		if array == nil {
			return newDamageError("the record is no conversation; expected an array in the field %s",
				strings.Join(p.options.getMessagesFields(), " or "))
		}
	}
	idField, id, err := p.getConversationID()
	if err != nil {
		return err
	}
	messages := copyElements(array)
	if err := p.decodeMessages(messages); err != nil {
		return err
	}
	if p.options.Format == FormatAuto {
		if err := checkSingleConversation(messagesField, messages); err != nil {
			return fmt.Errorf("the file is ambiguous: %w, or pass --format conversations to store it as one session",
				err)
		}
	}
	next := &conversation{id: id, messages: p.addOtherFields(messages, messagesField, idField), location: p.location}
	if err := validateMessages(next.messages...); err != nil {
		return err
	}
	if id == "" {
		if p.source.SessionID == "" {
			return errNoFileName
		}
		next.id = p.source.SessionID + "/" + strconv.Itoa(p.recordCount)
		if p.recordCount == 1 && (p.source.IsSessionExplicit || p.isObjectDocument() || p.record.isArray()) {
			next.unnumberedID = p.options.Prefix + p.source.SessionID
		}
		// A JSONL file can grow, so even its only conversation has a number.
		if p.recordCount == 1 && (p.source.IsSessionExplicit || p.isObjectDocument()) {
			p.firstConversation = next
			return nil
		}
	}
	if err := p.addFirstConversation(); err != nil {
		return err
	}
	return p.addConversation(next)
}

// checkSingleConversation returns an error if the elements of the array at path belong to several conversations.
func checkSingleConversation(path string, elements [][]byte) error {
	firstValues := sessionValues{}
	var element record
	for _, text := range elements {
		_ = element.decode(text) // The enclosing record is valid.
		content := element.inspectContent()
		if isConversation(&element) || len(content.listPaths) > 0 && !element.isMessage() {
			return fmt.Errorf("the record is a list of conversations; extract them with `jq -c '.%s[]'`", path)
		}
		if err := firstValues.checkFields(content.sessionFields); err != nil {
			return fmt.Errorf("the record is a list of rows; extract them with `jq -c '.%s[]'`, in whose output %w",
				path, err)
		}
	}
	return nil
}

func (p *parser) isObjectDocument() bool {
	return p.source.hasJSONExtension() && p.location.layout != layoutArray
}

func isConversation(r *record) bool {
	_, messages := r.findField(messagesFields, isArrayValue)
	return messages != nil || r.isArray() && isMessageList(r.text)
}

// getConversationID returns empty strings if the session is named after the source.
func (p *parser) getConversationID() (field, id string, err error) {
	if p.source.IsSessionExplicit {
		return "", "", nil
	}
	field = p.options.SessionField
	if field == "" {
		field, err = p.findIDField()
		if field == "" || err != nil {
			return "", "", err
		}
	}
	id, err = decodeID(field, p.record.findPath(field))
	return field, id, err
}

// findIDField returns "" for a conversation without an ID.
func (p *parser) findIDField() (string, error) {
	fields := p.record.inspectContent().sessionFields
	for _, field := range fields {
		if isPlainSessionField([]byte(field.path)) && p.record.hasField(field.path) {
			return field.path, nil
		}
	}
	name, _ := p.record.findField(recordIDFields, isID)
	if name == "" && len(fields) > 0 && p.options.Format == FormatAuto {
		return "", fmt.Errorf(
			"the file is ambiguous: field %.80q may be the session ID; pass --session-field %.80[1]q, "+
				"or pass --format conversations to number the sessions", fields[0].path)
	}
	return name, nil
}

func copyElements(array []byte) [][]byte {
	members := decodeMember(bytes.Clone(array)).members
	elements := make([][]byte, len(members))
	for index, member := range members {
		elements[index] = member.Value
	}
	return elements
}

// addOtherFields prepends an object with the record's fields except usedPaths, or reports them.
func (p *parser) addOtherFields(messages [][]byte, usedPaths ...string) [][]byte {
	if fields := p.collectOtherFields(&p.record, "", usedPaths); fields != nil {
		return slices.Insert(messages, 0, fields)
	}
	return messages
}

// collectOtherFields returns nil instead of an empty object. The paths of the members of r start with prefix.
func (p *parser) collectOtherFields(r *record, prefix string, usedPaths []string) []byte {
	if !r.isObject() {
		return nil
	}
	var fields [][]byte
	for _, member := range r.members {
		path := prefix + string(getName(member))
		var value []byte
		switch {
		case slices.Contains(usedPaths, path):
		case slices.ContainsFunc(usedPaths, func(used string) bool { return strings.HasPrefix(used, path+".") }):
			value = p.collectOtherFields(decodeMember(expandJSONText(member.Value)), path+".", usedPaths)
		case p.options.KeepsFields:
			value = member.Value
		case !p.ignoredFields[path] && len(p.ignoredFields) < maxIgnoredFieldCount:
			p.ignoredFields[path] = true
			p.reportIgnoredField(path, p.location, p.format)
		}
		if value != nil {
			fields = append(fields, slices.Concat(member.QuotedName, []byte(":"), value))
		}
	}
	if len(fields) == 0 {
		return nil
	}
	return fmt.Appendf(nil, "{%s}", bytes.Join(fields, []byte(",")))
}

// addFirstConversation returns no damageError, because its error does not concern the current record.
func (p *parser) addFirstConversation() error {
	first := p.firstConversation
	if first == nil {
		return nil
	}
	p.firstConversation = nil
	err := p.addConversation(first)
	if damage, isDamage := errors.AsType[damageError](err); isDamage {
		return damage.error
	}
	return err
}

func (p *parser) addConversation(next *conversation) error {
	first, err := p.startSession(next.id, next.location)
	if err != nil {
		return err
	}
	first.unnumberedID = next.unnumberedID
	if err := p.replaceCurrent(first); err != nil {
		return err
	}
	for _, message := range next.messages {
		p.current, err = p.appendMessage(p.current, message)
		if err != nil {
			return err
		}
	}
	return nil
}
