package importer

import (
	"bytes"
	"fmt"
)

// maxRowBufferSize bounds the memory in which interleaved rows are grouped by session.
const maxRowBufferSize = 64 << 20

// rowBuffer is shared by all sources, which are then read in sequence: a session can span files.
type rowBuffer struct {
	// sessions is keyed by the ID without the prefix.
	sessions map[string]*rowSession
	// pending holds the sessions that have a chunk.
	pending []*rowSession
	size    int64
}

type rowSession struct {
	nextIndex uint64
	chunk     *chunk
}

func (p *parser) parseRow() error {
	id, err := decodeID(p.options.SessionField, p.record.findPath(p.options.SessionField))
	if err != nil {
		return err
	}
	messages, err := p.copyRecordMessages()
	if err != nil {
		return err
	}
	if p.options.Format == FormatAuto && p.options.MessagesField == "" {
		content := p.record.inspectContent()
		content.sessionFields = []sessionField{{path: p.options.SessionField}}
		if err := p.record.checkSingleMessage(&content); err != nil {
			return fmt.Errorf("the file is ambiguous: %w, or pass --format rows to store each record as one message",
				err)
		}
	}
	session, err := p.openRowSession(id)
	if err != nil {
		return err
	}
	for _, message := range messages {
		session.chunk, err = p.appendMessage(session.chunk, message)
		if err != nil {
			return err
		}
		session.nextIndex++
		p.rows.size += int64(len(message) + messageOverhead)
	}
	if p.rows.size < maxRowBufferSize {
		return nil
	}
	return p.rows.emitChunks(p.emit)
}

// copyRecordMessages returns the whole record, or the value or the elements of Options.MessagesField.
func (p *parser) copyRecordMessages() ([][]byte, error) {
	path := p.options.MessagesField
	if path == "" {
		return [][]byte{bytes.Clone(p.record.text)}, validateMessages(p.record.text)
	}
	value := p.record.findPath(path)
	if value == nil || string(value) == "null" {
		return nil, newDamageError("field %q is missing or null; expected a message or an array of messages", path)
	}
	messages := [][]byte{bytes.Clone(value)}
	if err := p.decodeMessages(messages); err != nil {
		return nil, err
	}
	if p.options.Format == FormatAuto {
		if err := p.checkMessagesField(decodeMember(messages[0])); err != nil {
			return nil, fmt.Errorf("the file is ambiguous: %w, or pass --format %s to store that field as it is",
				err, p.format)
		}
	}
	if isArrayValue(messages[0]) {
		messages = copyElements(messages[0])
		if err := p.decodeMessages(messages); err != nil {
			return nil, err
		}
	}
	return p.addOtherFields(messages, path, p.options.SessionField), validateMessages(messages...)
}

// checkMessagesField returns an error if the value of Options.MessagesField is more or less than a message.
func (p *parser) checkMessagesField(value *record) error {
	path := p.options.MessagesField
	isComplete := value.isMessage() || value.isEvent() || isConversation(value)
	if p.record.hasField(speakerFields...) && !isComplete {
		return fmt.Errorf("field %q lacks the record's role; omit --messages-field to store whole records", path)
	}
	if !value.isObject() {
		return nil
	}
	var content recordContent
	content.addFields(value, path+".", value.isBareMessage(), 0)
	content.sessionFields = nil
	return value.checkSingleMessage(&content)
}

// openRowSession returns a session that has a chunk.
func (p *parser) openRowSession(id string) (*rowSession, error) {
	session := p.rows.sessions[id]
	switch {
	case session == nil:
		first, err := p.startSession(id, p.location)
		if err != nil {
			return nil, err
		}
		session = &rowSession{chunk: first}
		p.rows.sessions[id] = session
	case session.chunk == nil:
		session.chunk = &chunk{
			sessionID: p.options.Prefix + id, firstIndex: session.nextIndex, isContinuation: true, location: p.location,
		}
	default:
		return session, nil
	}
	p.rows.pending = append(p.rows.pending, session)
	p.rows.size += messageOverhead
	return session, nil
}

func (b *rowBuffer) emitChunks(emit func(*chunk) error) error {
	pending := b.pending
	b.pending, b.size = nil, 0
	for _, session := range pending {
		if err := emit(session.chunk); err != nil {
			return err
		}
		session.chunk = nil
	}
	return nil
}
