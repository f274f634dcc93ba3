package importer

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/qcommit/qcommit/internal/backend"
	"github.com/qcommit/qcommit/internal/jsonscan"
	"github.com/qcommit/qcommit/internal/messagetext"
)

// Format is the content of a source's lines.
type Format string

// The formats.
const (
	// FormatAuto selects FormatExport if the first line has that format's fields.
	FormatAuto Format = "auto"
	// FormatMessages is a conversation file: each line is one JSON message.
	FormatMessages Format = "messages"
	// FormatExport is the output of `qcommit export`: each line is one commit.
	FormatExport Format = "export"
)

// targetChunkSize is the size up to which consecutive lines are merged into one commit.
const targetChunkSize = 512 << 10

// chunk holds consecutive messages of one session, from whole lines.
type chunk struct {
	sessionID  string
	firstIndex uint64
	messages   [][]byte
	size       int
	// isContinuation is set if the previous line belongs to the same session.
	isContinuation bool
	// sourceName and lineNumber locate the first line.
	sourceName string
	lineNumber int
}

func (c *chunk) getNextIndex() uint64 { return c.firstIndex + uint64(len(c.messages)) }

// getMemorySize estimates the memory of the chunk, whose messages can keep their whole lines alive.
func (c *chunk) getMemorySize() int64 { return int64(c.size + 200*len(c.messages)) }

// parser turns the lines of one source into chunks.
type parser struct {
	source Source
	format Format
	prefix string
	// claimSession is called before the first chunk of a conversation file.
	claimSession func(sessionID, sourceName string) error
	emit         func(*chunk) error
	current      *chunk
}

func (p *parser) parse(input io.Reader) error {
	if err := messagetext.ReadLines(p.source.Name, input, p.parseLine); err != nil || p.current == nil {
		return err
	}
	return p.emit(p.current)
}

func (p *parser) parseLine(lineNumber int, line []byte) error {
	if p.format == FormatAuto {
		if bytes.HasPrefix(bytes.TrimSpace(line), []byte("[")) {
			return errors.New("the file starts with a JSON array; convert it with `jq -c '.[]'`, or pass --format messages if each line is one message")
		}
		p.format = FormatMessages
		if hasExportFields(line) {
			p.format = FormatExport
		}
	}
	parseFormat := p.parseMessage
	if p.format == FormatExport {
		parseFormat = p.parseExport
	}
	next, err := parseFormat(line)
	if err != nil {
		return err
	}
	if err := backend.ValidateMessages(next.messages); err != nil {
		return err
	}
	for _, message := range next.messages {
		next.size += len(message)
	}
	next.sourceName, next.lineNumber = p.source.Name, lineNumber
	return p.add(next)
}

// add merges next into the current chunk, or emits that and starts another.
func (p *parser) add(next *chunk) error {
	current := p.current
	next.isContinuation = current != nil && current.sessionID == next.sessionID
	if !next.isContinuation {
		if err := backend.ValidateSessionID(next.sessionID); err != nil {
			return err
		}
	} else if next.firstIndex != current.getNextIndex() {
		return fmt.Errorf("first_index of session %q is %d; expected %d", next.sessionID, next.firstIndex, current.getNextIndex())
	} else if current.size+next.size <= targetChunkSize && len(current.messages)+len(next.messages) <= backend.MaxMessageCount {
		current.messages, current.size = append(current.messages, next.messages...), current.size+next.size
		return nil
	}
	if p.current = next; current == nil {
		return nil
	}
	return p.emit(current)
}

func (p *parser) parseMessage(line []byte) (*chunk, error) {
	message, err := messagetext.JSON.Parse(line)
	if err != nil {
		return nil, fmt.Errorf("%w; expected one JSON value per line", err)
	}
	next := &chunk{messages: [][]byte{bytes.Clone(message)}}
	if p.current != nil {
		next.sessionID, next.firstIndex = p.current.sessionID, p.current.getNextIndex()
		return next, nil
	}
	if p.source.SessionID == "" {
		return nil, errors.New("the input is a conversation without a file name; pass --session")
	}
	next.sessionID = p.prefix + p.source.SessionID
	return next, p.claimSession(next.sessionID, p.source.Name)
}

type exportLine struct {
	SessionID  *string           `json:"session_id"`
	FirstIndex *uint64           `json:"first_index"`
	Encoding   string            `json:"encoding"`
	Messages   []json.RawMessage `json:"messages"`
}

// hasExportFields ignores the values, so that an export with an invalid one is an error and not a conversation.
func hasExportFields(line []byte) bool {
	var fields struct {
		SessionID json.RawMessage `json:"session_id"`
		Encoding  json.RawMessage `json:"encoding"`
		Messages  json.RawMessage `json:"messages"`
	}
	return json.Unmarshal(line, &fields) == nil && fields.SessionID != nil && fields.Encoding != nil && fields.Messages != nil
}

// exportLayout holds the text around the values of a line as export writes it, without messages.
var exportLayout = [...]string{`{"session_id":"`, `","version":`, `,"first_index":`, `,"commit_time":"`, `","encoding":"`, `","messages":[]}`}

// matchExportLayout avoids the reflection of encoding/json. It returns the zero value for any other layout.
func matchExportLayout(line []byte) exportLine {
	var values [len(exportLayout)]string
	remainder := string(line)
	for index, separator := range exportLayout {
		var isFound bool
		if values[index], remainder, isFound = strings.Cut(remainder, separator); !isFound || strings.ContainsAny(values[index], `"\`) {
			return exportLine{}
		}
	}
	firstIndex, err := strconv.ParseUint(values[3], 10, 64)
	if err != nil || values[0] != "" || remainder != "" || !jsonscan.IsValid(line) {
		return exportLine{}
	}
	return exportLine{SessionID: new(values[1]), FirstIndex: &firstIndex, Encoding: values[5], Messages: []json.RawMessage{}}
}

// decodeExportLine returns messages that do not alias line.
func decodeExportLine(line []byte) (decoded exportLine, err error) {
	messages, remainder, isCut := jsonscan.CutArray(bytes.Clone(line), "messages", backend.MaxMessageCount)
	if isCut {
		line = remainder
	}
	if decoded = matchExportLayout(line); decoded.SessionID == nil {
		if err := json.Unmarshal(line, &decoded); err != nil {
			return decoded, fmt.Errorf("invalid export line: %w", err)
		}
	}
	if decoded.SessionID == nil || decoded.FirstIndex == nil || decoded.Encoding == "" || decoded.Messages == nil {
		return decoded, errors.New("invalid export line: expected session_id, first_index, encoding and messages")
	}
	decoded.Messages = slices.Grow(decoded.Messages, len(messages))
	for _, message := range messages {
		decoded.Messages = append(decoded.Messages, message)
	}
	return decoded, nil
}

func (p *parser) parseExport(line []byte) (*chunk, error) {
	if p.source.IsSessionExplicit {
		return nil, errors.New("an export names its sessions, so --session does not apply; pass --prefix, or --format messages to store the lines themselves")
	}
	decoded, err := decodeExportLine(line)
	if err != nil {
		return nil, err
	}
	encoding := messagetext.Encoding(decoded.Encoding)
	if encoding != messagetext.JSON && encoding != messagetext.Base64 {
		return nil, fmt.Errorf("encoding is %q; expected json or base64", encoding)
	}
	next := &chunk{sessionID: p.prefix + *decoded.SessionID, firstIndex: *decoded.FirstIndex, messages: make([][]byte, len(decoded.Messages))}
	for index, value := range decoded.Messages {
		if encoding == messagetext.JSON {
			next.messages[index] = value
		} else if next.messages[index], err = decodeBase64String(value); err != nil {
			return nil, fmt.Errorf("messages[%d] is %.40s; expected a base64 string", index, value)
		}
	}
	return next, nil
}

func decodeBase64String(value []byte) (message []byte, err error) {
	switch {
	case value[0] != '"':
		return nil, errors.New("the value is not a string")
	case bytes.IndexByte(value, '\\') >= 0:
		err = json.Unmarshal(value, &message)
		return message, err
	default:
		return base64.StdEncoding.AppendDecode(nil, value[1:len(value)-1])
	}
}
