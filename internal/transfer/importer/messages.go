package importer

import (
	"bytes"
	"errors"
	"fmt"
)

var errNoFileName = errors.New("the input is a conversation without a file name; pass --session")

func (p *parser) parseMessage() (err error) {
	if p.options.Format == FormatAuto {
		if err := p.checkSingleSession(); err != nil {
			return p.newAmbiguityError(err)
		}
	}
	if err := validateMessages(p.record.text); err != nil {
		return err
	}
	message := bytes.Clone(p.record.text)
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
	p.current, err = p.appendMessage(p.current, message)
	return err
}

// checkSingleSession returns an error if the record indicates that the source has several conversations.
func (p *parser) checkSingleSession() error {
	if p.record.isArray() && p.recordCount == 1 {
		return errors.New("the first record is an array; pass --format conversations for one session per record")
	}
	if err := p.record.checkSingleMessage(); err != nil {
		return err
	}
	for field, value := range p.record.iterateSessionFields {
		if first, isKnown := p.firstSessionValues[string(field)]; !isKnown {
			p.firstSessionValues[string(field)] = string(value)
		} else if first != string(value) {
			return fmt.Errorf("field %q changes from %.80s to %.80s; pass --session-field %q for one session per value",
				field, first, value, field)
		}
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
	isSingleMessage := p.options.Format == FormatAuto && p.format == FormatMessages && p.recordCount == 1
	if !isSingleMessage || p.firstConversation == nil || p.location.layout == layoutArray {
		return false
	}
	return p.source.hasJSONExtension() && !decodeMember(p.firstConversation.messages[0]).hasField("role")
}
