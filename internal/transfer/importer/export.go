package importer

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/messagetext"
	"github.com/qcommit/qcommit/internal/api/unflushed"
)

var errChangeFeed = errors.New("the line is a record of the change feed, whose removals an import cannot apply; " +
	"import the output of export without --cursor-file")

func (p *parser) parseExport(line []byte) error {
	next, err := p.decodeCommit(line)
	if errors.Is(err, errChangeFeed) {
		return err
	} else if err != nil {
		return damageError{err}
	}
	if next.step != nil {
		return p.parseStep(next)
	}
	return p.addExportedCommit(next)
}

// addExportedCommit merges next into the current chunk, or starts another.
func (p *parser) addExportedCommit(next *chunk) error {
	next.followsUnreadInput, p.followsDamage = p.followsDamage, false
	current := p.current
	next.isContinuation = current != nil && current.sessionID == next.sessionID
	switch {
	case !next.isContinuation:
		if err := backend.ValidateSessionID(next.sessionID); err != nil {
			return damageError{err}
		}
	case next.firstIndex > current.getNextIndex() && p.options.SkipsDamaged:
		// The writer reports the gap, and continues with the other sessions.
	case next.firstIndex != current.getNextIndex():
		return fmt.Errorf("first_index of session %q is %d; expected %d",
			next.sessionID, next.firstIndex, current.getNextIndex())
	case current.canMerge(next):
		current.messages = append(current.messages, next.messages...)
		if last := len(current.commits) - 1; current.commits[last].commitTime == next.commits[0].commitTime {
			current.commits = current.commits[:last]
		}
		current.commits = append(current.commits, next.commits...)
		current.size += next.size
		current.sessionState = next.sessionState
		return nil
	}
	if next.isContinuation {
		current.hasSuccessor = true
	}
	return p.replaceCurrent(next)
}

// canMerge keeps the first commit of a trimmed session alone, because it shares one commit with its padding.
func (c *chunk) canMerge(next *chunk) bool {
	isAfterPadding := !c.isContinuation && c.firstIndex > 0 && len(c.messages) > 0
	return c.hasCapacity(len(next.messages), next.size) && (!isAfterPadding || len(next.messages) == 0)
}

type exportLine struct {
	SessionID  *string           `json:"session_id"`
	FirstIndex *uint64           `json:"first_index"`
	Encoding   string            `json:"encoding"`
	Messages   []json.RawMessage `json:"messages"`
	// Metadata is nil if it is absent or null, as in an export that another tool has rewritten.
	Metadata        *json.RawMessage `json:"metadata"`
	CommitTime      string           `json:"commit_time"`
	IsClosed        bool             `json:"closed"`
	TTLMilliseconds uint64           `json:"ttl_ms"`
	// Step and SessionFirstIndex exist only in the output of extract.
	Step              *unflushed.Step `json:"unflushed"`
	SessionFirstIndex *uint64         `json:"session_first_index"`
	// IsLast and TrimBefore exist only in the change feed.
	IsLast     *json.RawMessage `json:"is_last"`
	TrimBefore *json.RawMessage `json:"trim_before"`
}

// exportLayout holds the text around the values of a line as export writes it, without messages.
var exportLayout = [...]string{
	`{"session_id":"`, `","version":`, `,"first_index":`, `,"commit_time":"`, `","encoding":"`, `","messages":[]}`,
}

// matchExportLayout avoids the reflection of encoding/json. It returns the zero value for any other layout.
func matchExportLayout(line []byte) exportLine {
	var values [len(exportLayout)]string
	remainder := string(line)
	for index, separator := range exportLayout {
		var isFound bool
		values[index], remainder, isFound = strings.Cut(remainder, separator)
		if !isFound || strings.ContainsAny(values[index], `"\`) {
			return exportLine{}
		}
	}
	firstIndex, err := strconv.ParseUint(values[3], 10, 64)
	if err != nil || values[0] != "" || remainder != "" || !messagetext.IsValidJSON(line) {
		return exportLine{}
	}
	return exportLine{
		SessionID: new(values[1]), FirstIndex: &firstIndex, CommitTime: values[4], Encoding: values[5],
		Messages: []json.RawMessage{},
	}
}

// decodeExportLine returns messages that do not alias line.
func decodeExportLine(line []byte) (decoded exportLine, err error) {
	messages, remainder, isCut := messagetext.CutJSONArray(bytes.Clone(line), "messages", backend.MaxMessageCount)
	if isCut {
		line = remainder
	}
	decoded = matchExportLayout(line)
	if decoded.SessionID == nil {
		if err := json.Unmarshal(line, &decoded); err != nil {
			return decoded, fmt.Errorf("invalid export line: %w", err)
		}
	}
	if decoded.IsLast != nil || decoded.TrimBefore != nil {
		return decoded, errChangeFeed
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

func (p *parser) decodeCommit(line []byte) (*chunk, error) {
	decoded, err := decodeExportLine(line)
	if err != nil {
		return nil, err
	}
	encoding := messagetext.Encoding(decoded.Encoding)
	if encoding != messagetext.JSON && encoding != messagetext.Base64 {
		return nil, fmt.Errorf("encoding is %q; expected json or base64", encoding)
	}
	next := &chunk{
		sessionID: p.options.Prefix + *decoded.SessionID, firstIndex: *decoded.FirstIndex,
		messages: make([][]byte, len(decoded.Messages)), location: p.location, step: decoded.getStep(),
	}
	next.commits = []exportedCommit{{next.getNextIndex(), p.parseCommitTime(decoded.CommitTime)}}
	next.isClosed, next.ttlMilliseconds = decoded.IsClosed, decoded.TTLMilliseconds
	if err := backend.ValidateExtensionOptions(&client.CommitRequest{TtlMs: &next.ttlMilliseconds}); err != nil {
		return nil, err
	}
	for index, value := range decoded.Messages {
		next.messages[index] = value
		if encoding != messagetext.JSON {
			next.messages[index], err = decodeBase64String(value)
			if err != nil {
				return nil, fmt.Errorf("messages[%d] is %.40s; expected a base64 string", index, value)
			}
		}
		next.size += len(next.messages[index])
	}
	if err := backend.ValidateMessages(next.messages); err != nil {
		return nil, err
	}
	if decoded.Metadata != nil {
		metadata, err := messagetext.ParseMetadata(*decoded.Metadata)
		if err != nil {
			return nil, err
		}
		next.metadata = metadata
	}
	return next, nil
}

// parseCommitTime returns 0 for a time that is not kept. Another tool may have rewritten the export.
func (p *parser) parseCommitTime(text string) int64 {
	commitTime, err := time.Parse(time.RFC3339, text)
	if err != nil && text != "" && !p.hasInvalidTime {
		p.hasInvalidTime = true
		p.reportWarning("%s: commit_time %.60q is not an RFC 3339 time, so such commits get new times",
			p.location, text)
	}
	return max(commitTime.UnixMicro(), 0)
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
