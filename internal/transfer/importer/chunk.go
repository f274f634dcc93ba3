package importer

import (
	"fmt"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/unflushed"
)

// targetChunkSize is the size up to which consecutive messages are merged into one commit.
const targetChunkSize = 512 << 10

// messageOverhead estimates the memory of a message besides its bytes. It can keep its whole line alive.
const messageOverhead = 200

// location identifies a record. number counts lines with layoutLines, and otherwise records.
type location struct {
	sourceName string
	layout     layout
	number     int
}

func (l location) String() string {
	if l.layout == layoutLines {
		return fmt.Sprintf("%s:%d", l.sourceName, l.number)
	}
	return fmt.Sprintf("%s: record %d", l.sourceName, l.number)
}

// exportedCommit stands for consecutive lines of an export that have one commitTime, which is 0 if they have none. They
// end before the message index nextIndex.
type exportedCommit struct {
	nextIndex  uint64
	commitTime int64
}

// chunk holds consecutive messages of one session.
type chunk struct {
	sessionID  string
	firstIndex uint64
	messages   [][]byte
	size       int
	// commits is empty unless the chunk is from an export. Only the last one can be without messages.
	commits []exportedCommit
	// sessionState is zero unless the chunk ends an exported session.
	sessionState
	// isContinuation is set if the input has earlier messages of the session.
	isContinuation bool
	// hasSuccessor is set if the next line of an export continues the session.
	hasSuccessor bool
	// followsUnreadInput is set if damaged input may have earlier messages of the session.
	followsUnreadInput bool
	// step is nil unless the chunk is one line of extract.
	step *unflushed.Step
	// unnumberedID is the session that an import created for this conversation if it was the only one of its file.
	unnumberedID string
	// location is that of the first record.
	location location
}

func (c *chunk) getNextIndex() uint64 { return c.firstIndex + uint64(len(c.messages)) }

func (c *chunk) getMemorySize() int64 {
	return int64(c.size + len(c.metadata) + messageOverhead*len(c.messages))
}

func (c *chunk) hasCapacity(messageCount, size int) bool {
	return len(c.messages) == 0 || messageCount == 0 ||
		c.size+size <= targetChunkSize && len(c.messages)+messageCount <= backend.MaxMessageCount
}

// appendMessage returns c or, after it has emitted a full c, its successor.
func (p *parser) appendMessage(c *chunk, message []byte) (*chunk, error) {
	if !c.hasCapacity(1, len(message)) {
		full := c
		c = &chunk{sessionID: c.sessionID, firstIndex: c.getNextIndex(), isContinuation: true, location: p.location}
		if err := p.emit(full); err != nil {
			return c, err
		}
	}
	c.messages = append(c.messages, message)
	c.size += len(message)
	return c, nil
}

// validateMessages checks that each message fits into a commit.
func validateMessages(messages ...[]byte) error {
	for index := range messages {
		if err := backend.ValidateMessages(messages[index : index+1]); err != nil {
			return damageError{err}
		}
	}
	return nil
}

// listCommits returns at least one commit. With isMerged, that has all messages.
func (c *chunk) listCommits(isMerged bool) []exportedCommit {
	if isMerged || len(c.commits) == 0 {
		return []exportedCommit{{nextIndex: c.getNextIndex()}}
	}
	return c.commits
}
