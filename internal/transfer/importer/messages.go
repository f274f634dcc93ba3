package importer

import (
	"errors"
	"fmt"
)

var (
	errNoFileName = errors.New("the input is a conversation without a file name; pass --session")
	errNoMessage  = errors.New("no record so far is a message with a role and content; " +
		"pass --session-field with the field that names each record's session")
)

func (p *parser) parseMessage() error {
	messages, err := p.copyRecordMessages()
	if err != nil {
		return err
	}
	if p.options.Format == FormatAuto {
		if err := p.checkSingleSession(messages); err != nil {
			return p.newAmbiguityError(err)
		}
	}
	for _, message := range messages {
		if err := p.addMessage(message); err != nil {
			return err
		}
	}
	return nil
}

func (p *parser) addMessage(message []byte) (err error) {
	if p.current == nil && p.firstConversation == nil {
		if p.source.SessionID == "" {
			return errNoFileName
		}
		// An unrelated chat.json must not claim the session of chat.jsonl.
		p.firstConversation = &conversation{id: p.source.SessionID, messages: [][]byte{message}, location: p.location}
		return nil
	}
	if err := p.addFirstConversation(); err != nil {
		return err
	}
	if p.needsMessage && !p.current.hasCapacity(1, len(message)) {
		return p.newAmbiguityError(errNoMessage)
	}
	p.current, err = p.appendMessage(p.current, message)
	return err
}

// checkSingleSession returns an error unless the record, which has messages, recognizably continues one conversation.
func (p *parser) checkSingleSession(messages [][]byte) error {
	if p.record.isArray() && p.recordCount == 1 {
		return errors.New("the first record is an array; pass --format conversations for one session per record")
	}
	content, message := p.record.inspectContent(), &p.record
	if p.options.MessagesField == "" {
		if err := p.record.checkSingleMessage(&content); err != nil {
			return err
		}
	} else if path, list := p.record.findMessageList(p.options); list != nil || len(messages) != 1 {
		return fmt.Errorf("field %q is a list, unlike in the first record; convert the records to one form", path)
	} else {
		message = decodeMember(messages[0])
	}
	if err := p.firstSessionValues.checkFields(content.sessionFields); err != nil {
		return err
	}
	// finishSource skips a document that remains without a second record.
	mayBeUnrelated := p.recordCount == 1 && p.isObjectDocument()
	switch {
	case message.isMessage():
		p.needsMessage = false
		if p.source.IsSessionExplicit || p.record.isTranscriptEvent() {
			return p.groups.checkFields(content.otherIDFields)
		}
		return p.groups.checkFields(append(content.otherIDFields, content.unknownFields...))
	case message.isEvent() || p.source.IsSessionExplicit || mayBeUnrelated:
	case len(content.sessionFields) > 0:
		return fmt.Errorf("the record is no message with a role and content; "+
			"pass --session-field %.80q for one session per value", content.sessionFields[0].path)
	default:
		return errors.New("the record is no message with a role and content; " +
			"name its session with --session-field or its list of messages with --messages-field")
	}
	return nil
}

func (p *parser) newAmbiguityError(cause error) error {
	err := fmt.Errorf("the file is ambiguous: %w, or pass --format messages to store the file as one session", cause)
	if p.current != nil && p.current.firstIndex > 0 {
		return fmt.Errorf("%w; session %q has the first %d records", err, p.current.sessionID, p.current.firstIndex)
	}
	return err
}

// isUnrelatedDocument reports whether the parsed source is a *.json file such as a configuration.
func (p *parser) isUnrelatedDocument() bool {
	return p.needsMessage && p.recordCount == 1 && p.isObjectDocument()
}
