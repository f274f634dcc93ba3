package importer

import "bytes"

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
	_, value := p.record.findField([]string{p.options.SessionField}, isAnyValue)
	id, err := decodeID(p.options.SessionField, value)
	if err != nil {
		return err
	}
	messages, err := p.copyRowMessages()
	if err != nil {
		return err
	}
	if err := validateMessages(messages...); err != nil {
		return err
	}
	session, err := p.openRowSession(id)
	if err != nil {
		return err
	}
	for _, message := range messages {
		if session.chunk, err = p.appendMessage(session.chunk, message); err != nil {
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

// copyRowMessages returns the whole row, or the value or the elements of Options.MessagesField.
func (p *parser) copyRowMessages() ([][]byte, error) {
	field := p.options.MessagesField
	if field == "" {
		return [][]byte{bytes.Clone(p.record.text)}, nil
	}
	switch _, value := p.record.findField([]string{field}, isAnyValue); {
	case value == nil || string(value) == "null":
		return nil, newDamageError("field %q is missing or null; expected a message or an array of messages", field)
	case isArrayValue(value):
		return p.addOtherFields(copyElements(value), field, p.options.SessionField), nil
	default:
		return p.addOtherFields([][]byte{bytes.Clone(value)}, field, p.options.SessionField), nil
	}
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
