package importer

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/messagetext"
)

// Format is the meaning of a source's records.
type Format string

// The formats.
const (
	// FormatAuto decides by the first record, and refuses a source whose later records contradict it. It
	// stores a source as one session only if its records are recognizably messages.
	FormatAuto Format = "auto"
	// FormatMessages is one session, in which each record is a message.
	FormatMessages Format = "messages"
	// FormatConversations has one session in each record.
	FormatConversations Format = "conversations"
	// FormatRows has records that name their sessions, in any interleaving.
	FormatRows Format = "rows"
	// FormatExport is the output of `qcommit export`: each record is one commit.
	FormatExport Format = "export"
)

// byteOrderMark starts a later line if files were concatenated.
const byteOrderMark = "\xef\xbb\xbf"

var errNoConversation = errors.New("the file is one JSON object without a list of messages")

// damageError concerns one record, which Options.SkipsDamaged can skip.
type damageError struct{ error }

func newDamageError(format string, arguments ...any) error {
	return damageError{fmt.Errorf(format, arguments...)}
}

// parser turns the records of one source into chunks.
type parser struct {
	*importer
	source Source
	format Format
	emit   func(*chunk) error

	location location
	record   record
	// recordCount includes damaged records, so that their repair changes no session ID.
	recordCount int
	current     *chunk
	// followsDamage is set if a record was skipped after the last valid line of an export.
	followsDamage  bool
	hasInvalidTime bool

	// firstSessionValues holds the first value of each session field in a conversation file.
	firstSessionValues sessionValues
	groups             groupDetector
	// needsMessage is set while an automatically detected conversation file has had only other records.
	needsMessage bool
	stringKind   stringKind
	// firstConversation is set while its session ID depends on whether another record follows.
	firstConversation *conversation
	// ignoredFields avoids the importer's lock for a field that this source has reported.
	ignoredFields map[string]bool
}

func (i *importer) newParser(source Source, emit func(*chunk) error) *parser {
	return &parser{
		importer: i, source: source, format: i.options.Format, emit: emit, location: location{sourceName: source.Name},
		firstSessionValues: sessionValues{}, groups: newGroupDetector(), ignoredFields: map[string]bool{},
	}
}

func (p *parser) parseSource(input io.Reader) error {
	input, err := decompressInput(input)
	if err != nil {
		return fmt.Errorf("%s: %w", p.source.Name, err)
	}
	err = p.readRecords(input)
	if decompressor, isGzip := input.(*gzipReader); isGzip && decompressor.err != nil {
		_, isDamage := errors.AsType[damageError](err)
		if isDamage || err == nil {
			err = fmt.Errorf("%s: %w", p.location, decompressor.err)
		}
	}
	if errors.Is(err, io.ErrUnexpectedEOF) {
		err = p.skipDamage(err, "")
	}
	if err != nil {
		return err
	}
	return p.finishSource()
}

func (p *parser) readRecords(input io.Reader) (err error) {
	p.location.layout, input, err = p.detectLayout(messagetext.DecodeByteOrderMark(input))
	if err != nil {
		return fmt.Errorf("%s: %w", p.source.Name, err)
	}
	if p.location.layout == layoutLines {
		return messagetext.ReadLines(p.source.Name, input, func(lineNumber int, line []byte) error {
			p.location.number = lineNumber
			return p.parseRecord(bytes.TrimPrefix(line, []byte(byteOrderMark)))
		})
	}
	if err := p.readDocument(input); err != nil {
		return fmt.Errorf("%s: %w", p.location, err)
	}
	return nil
}

func (p *parser) parseRecord(text []byte) error {
	p.recordCount++
	err := p.dispatchRecord(text)
	if _, isDamage := errors.AsType[damageError](err); isDamage {
		return p.skipDamage(err, p.location.String()+": ")
	}
	return err
}

// skipDamage reports damage, and returns nil if the options permit that.
func (p *parser) skipDamage(damage error, locationPrefix string) error {
	if !p.options.SkipsDamaged {
		return fmt.Errorf("%w (--skip-damaged skips it)", damage)
	}
	p.followsDamage = true
	p.options.Progress.SkippedRecordCount.Add(1)
	p.reportWarning("skipped %s%v", locationPrefix, damage)
	return nil
}

func (p *parser) dispatchRecord(text []byte) error {
	if p.format != FormatExport {
		if err := p.record.decode(text); err != nil {
			return err
		}
	}
	if p.format == FormatAuto {
		p.format = p.record.detectFormat(p.options)
		p.needsMessage = p.format == FormatMessages && !p.source.IsSessionExplicit
	}
	if p.options.KeepsFields && p.format != FormatConversations && p.options.MessagesField != "" {
		return fmt.Errorf("--keep-fields would store each record's other fields between the messages; "+
			"to store whole records, pass --format %s without --messages-field", p.format)
	}
	if p.source.IsSessionExplicit && (p.format == FormatExport || p.format == FormatRows) {
		return fmt.Errorf("format %s names its sessions, so --session does not apply; "+
			"pass --prefix, or --format messages to store the records themselves", p.format)
	}
	switch p.format {
	case FormatExport:
		return p.parseExport(text)
	case FormatConversations:
		return p.parseConversation()
	case FormatRows:
		return p.parseRow()
	default:
		return p.parseMessage()
	}
}

func (p *parser) finishSource() error {
	if p.recordCount == 0 {
		p.reportWarning("%s: the file has no records", p.source.Name)
	}
	if p.isUnrelatedDocument() {
		return fmt.Errorf("%s: %w (--format messages stores it as one message)", p.source.Name, errNoConversation)
	}
	if p.needsMessage {
		return fmt.Errorf("%s: %w", p.source.Name, p.newAmbiguityError(errNoMessage))
	}
	if first := p.firstConversation; first != nil {
		if p.recordCount == 1 {
			first.id, first.unnumberedID = p.source.SessionID, ""
		}
		if err := p.addConversation(first); err != nil {
			return fmt.Errorf("%s: %w", first.location, err)
		}
	}
	return p.replaceCurrent(nil)
}

// replaceCurrent emits the current chunk, if there is one.
func (p *parser) replaceCurrent(next *chunk) error {
	previous := p.current
	p.current = next
	if previous == nil {
		return nil
	}
	return p.emit(previous)
}

// startSession returns the first chunk of a session that no other part of the input has.
func (p *parser) startSession(id string, start location) (*chunk, error) {
	sessionID := p.options.Prefix + id
	if err := backend.ValidateSessionID(sessionID); err != nil {
		return nil, damageError{err}
	}
	return &chunk{sessionID: sessionID, location: start}, p.claimSession(sessionID, p.source.Name)
}
