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
}

func (p *parser) parseConversation() error {
	messagesField, array := "", p.record.text
	if !p.record.isArray() {
		fields := p.options.getMessagesFields()
		if messagesField, array = p.record.findField(fields, isArrayValue); array == nil {
			return newDamageError("the record is no conversation; expected an array in the field %s",
				strings.Join(fields, " or "))
		}
	}
	idField, id, err := p.getConversationID()
	if err != nil {
		return err
	}
	messages := copyElements(array)
	if p.options.Format == FormatAuto && len(messages) > 0 && isConversation(decodeMember(messages[0])) {
		return fmt.Errorf("the file is ambiguous: the record is a list of conversations; extract them with "+
			"`jq -c '.%s[]'`, or pass --format conversations to store each as one message", messagesField)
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

func (p *parser) isObjectDocument() bool {
	return p.source.hasJSONExtension() && p.location.layout != layoutArray
}

func isConversation(r *record) bool {
	_, messages := r.findField(messagesFields, isArrayValue)
	return messages != nil || r.isArray() && startsWithMessage(r.text)
}

// getConversationID returns empty strings if the session is named after the source.
func (p *parser) getConversationID() (field, id string, err error) {
	if p.source.IsSessionExplicit {
		return "", "", nil
	}
	field, value := p.findIDField()
	if field != "" {
		id, err = decodeID(field, value)
	}
	return field, id, err
}

func (p *parser) findIDField() (field string, value []byte) {
	if field = p.options.SessionField; field != "" {
		_, value = p.record.findField([]string{field}, isAnyValue)
		return field, value
	}
	for name, value := range p.record.iterateSessionFields {
		return string(name), value
	}
	return p.record.findField(recordIDFields, isID)
}

func copyElements(array []byte) [][]byte {
	members := decodeMember(bytes.Clone(array)).members
	elements := make([][]byte, len(members))
	for index, member := range members {
		elements[index] = member.Value
	}
	return elements
}

// addOtherFields prepends an object with the record's fields except usedFields, or reports them.
func (p *parser) addOtherFields(messages [][]byte, usedFields ...string) [][]byte {
	if !p.record.isObject() {
		return messages
	}
	var fields [][]byte
	for _, member := range p.record.members {
		switch name := getName(member); {
		case slices.Contains(usedFields, string(name)):
		case p.options.KeepsFields:
			fields = append(fields, slices.Concat(member.QuotedName, []byte(":"), member.Value))
		case !p.ignoredFields[string(name)] && len(p.ignoredFields) < maxIgnoredFieldCount:
			p.ignoredFields[string(name)] = true
			p.reportIgnoredField(string(name), p.location)
		}
	}
	if len(fields) == 0 {
		return messages
	}
	return slices.Insert(messages, 0, fmt.Appendf(nil, "{%s}", bytes.Join(fields, []byte(","))))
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
	if err := p.replaceCurrent(first); err != nil {
		return err
	}
	for _, message := range next.messages {
		if p.current, err = p.appendMessage(p.current, message); err != nil {
			return err
		}
	}
	return nil
}
