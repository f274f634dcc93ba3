package importer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/keyspace"
)

// maxPaddingCount bounds the first index of an imported session, which costs one commit per 10,000.
const maxPaddingCount = 100_000_000

// errMismatch marks an error that concerns one session, after which the import continues.
var errMismatch = errors.New("the session does not match the input")

// trimmedInput describes the messages of one session that were neither stored nor compared.
type trimmedInput struct {
	start        location
	messageCount uint64
	// hasCommonMessage is set once a later message of the input matches the session.
	hasCommonMessage bool
}

// checkIsAllowed returns nil only for the trimmed start of a matching session, and only with allowsTrimmed.
func (t *trimmedInput) checkIsAllowed(allowsTrimmed bool) error {
	switch {
	case !t.hasCommonMessage:
		return fmt.Errorf("%w: they have no message in common, because the session is trimmed beyond the input's "+
			"end; delete it or use another prefix", errMismatch)
	case !allowsTrimmed:
		return fmt.Errorf("%w: %d messages precede its first index, and were neither stored nor compared; if a "+
			"later part of the input was imported first, delete the session and repeat the command, and if the "+
			"session was trimmed, pass --allow-trimmed", errMismatch, t.messageCount)
	}
	return nil
}

// writer commits the chunks of the sessions assigned to it, in order.
type writer struct {
	cluster       Cluster
	progress      *Progress
	reportWarning func(format string, arguments ...any)
	// omitsTimes and pipelineSlots are shared by all writers.
	omitsTimes    *atomic.Bool
	pipelineSlots *semaphore.Weighted
	// matchedVersions holds, by session hash, the last version that is known to have the history of the input.
	matchedVersions map[keyspace.SessionHash]uint64
	// writtenVersions holds, by session hash, the version of this import's last commit.
	writtenVersions map[keyspace.SessionHash]uint64
	// paddedIndexes holds, by session hash, the index up to which this import has padded.
	paddedIndexes map[keyspace.SessionHash]uint64
	// trimmedSessions holds the sessions with input below their first index.
	trimmedSessions map[string]*trimmedInput
	// unfinishedSteps holds the sessions whose lines of extract have started and not ended.
	unfinishedSteps map[string]*stepProgress
	// The last known head of sessionID. A missing session has version 0.
	sessionID                      string
	version, firstIndex, nextIndex uint64
	state                          sessionState
	// updateTime is the time of the last commit, or 0 if this import has made that without an original time.
	updateTime int64
	// isResuming is set if the last session whose head was loaded existed.
	isResuming bool
}

// writeChunk makes the session contain the chunk. Every commit is conditional on the version whose
// next index it relies on, so no message is appended twice, whatever ran before or runs concurrently.
func (w *writer) writeChunk(ctx context.Context, c *chunk) error {
	if c.step != nil {
		defer func() { w.sessionID = "" }() // A step does not maintain the last known head.
		return w.writeStep(ctx, c)
	}
	if w.sessionID != c.sessionID {
		// Assuming a new session saves a round trip; a conflict corrects it. A resumed import finds
		// long sequences of existing sessions.
		w.sessionID, w.version, w.firstIndex, w.nextIndex = c.sessionID, 0, 0, 0
		w.state, w.updateTime = sessionState{}, 0
		if c.firstIndex > 0 || w.isResuming || c.unnumberedID != "" {
			if err := w.loadHead(ctx); err != nil {
				return err
			}
		}
	}
	if err := w.checkUnnumberedSession(ctx, c); err != nil {
		return err
	}
	for {
		err := w.appendMissing(ctx, c)
		// A closed session refuses messages before it compares the version.
		isUnexpectedlyClosed := errors.Is(err, client.ErrSessionClosed) && !w.state.isClosed
		if !errors.Is(err, client.ErrVersionConflict) && !isUnexpectedlyClosed {
			return err
		}
		if err := w.loadHead(ctx); err != nil {
			return err
		}
	}
}

// checkUnnumberedSession refuses to create a second session for the first conversation of a file that has grown.
func (w *writer) checkUnnumberedSession(ctx context.Context, c *chunk) error {
	if c.unnumberedID == "" || w.version != 0 || len(c.messages) == 0 {
		return nil
	}
	page, err := w.cluster.Read(ctx, &client.ReadRequest{SessionId: c.unnumberedID, Limit: uint64(len(c.messages))})
	if err != nil && !errors.Is(err, client.ErrNotFound) {
		return err
	}
	stored, expected := page.GetMessages(), c.messages[min(page.GetFirstIndex(), c.getNextIndex()):]
	count := min(len(stored), len(expected))
	if count == 0 || !slices.EqualFunc(stored[:count], expected[:count], bytes.Equal) {
		return nil
	}
	return fmt.Errorf("%w: the conversation was imported as session %q when it was the only one of its file; "+
		"delete that session and repeat the command", errMismatch, c.unnumberedID)
}

func (w *writer) loadHead(ctx context.Context) error {
	head, err := w.statSession(ctx, w.sessionID)
	if err != nil {
		return err
	}
	w.version, w.firstIndex, w.nextIndex = head.GetVersion(), head.GetFirstIndex(), head.GetNextIndex()
	w.state, w.updateTime = getSessionState(head), head.GetUpdateTime()
	w.isResuming = head != nil
	return nil
}

func (w *writer) appendMissing(ctx context.Context, c *chunk) error {
	if paddedIndex := w.paddedIndexes[keyspace.HashSessionID(w.sessionID)]; c.firstIndex < paddedIndex {
		return fmt.Errorf("%w: the input is out of order: index %d follows index %d, at which the session now starts; "+
			"delete the session, and pass its lines and files in order", errMismatch, c.firstIndex, paddedIndex)
	}
	trimmedCount := min(max(w.firstIndex, c.firstIndex), c.getNextIndex()) - c.firstIndex
	existingCount := min(max(w.nextIndex, c.firstIndex), c.getNextIndex()) - c.firstIndex
	if err := w.compareExisting(ctx, c, c.firstIndex+existingCount); err != nil {
		return err
	}
	missing := c.messages[existingCount:]
	var err error
	switch {
	case w.nextIndex < c.firstIndex || w.hasOnlyPadding(c):
		err = w.commitAfterPadding(ctx, c)
	case len(missing) == 0 && w.version != 0:
	case w.state.isClosed:
		err = fmt.Errorf("%w: it is closed at index %d; delete the session or use another prefix",
			errMismatch, w.nextIndex)
	case w.hasInputHistory():
		err = w.commitMessages(ctx, c)
	default:
		err = fmt.Errorf(
			"%w: they have no message in common before index %d, so their histories may differ; delete the "+
				"session or use another prefix",
			errMismatch, w.nextIndex)
	}
	if err == nil {
		err = w.completeState(ctx, c)
	}
	if err != nil {
		return err
	}
	w.progress.ImportedMessageCount.Add(int64(len(missing)))
	w.progress.ExistingMessageCount.Add(int64(existingCount - trimmedCount))
	w.progress.TrimmedMessageCount.Add(int64(trimmedCount))
	w.recordTrimmedInput(c, trimmedCount)
	return nil
}

func (w *writer) recordTrimmedInput(c *chunk, trimmedCount uint64) {
	if trimmedCount > 0 && w.trimmedSessions[w.sessionID] == nil {
		w.trimmedSessions[w.sessionID] = &trimmedInput{start: c.location}
	}
	if trimmed := w.trimmedSessions[w.sessionID]; trimmed != nil {
		trimmed.messageCount += trimmedCount
		trimmed.hasCommonMessage = w.hasInputHistory()
	}
}

// hasOnlyPadding reports whether the session is as commitAfterPadding leaves it before a separate commit of c.
func (w *writer) hasOnlyPadding(c *chunk) bool {
	if c.isContinuation || c.firstIndex == 0 || w.firstIndex != c.firstIndex || w.nextIndex != c.firstIndex {
		return false
	}
	lastPaddingCount := (c.firstIndex-1)%backend.MaxMessageCount + 1
	return lastPaddingCount+uint64(len(c.messages)) > backend.MaxMessageCount
}

// commitMessages appends the messages of c after the session's end. A commit has one time, so each exported commit
// needs its own. The state of c is atomic with the last messages, so that an interrupted import cannot omit it.
func (w *writer) commitMessages(ctx context.Context, c *chunk) error {
	var requests []*client.CommitRequest
	startIndex := w.nextIndex
	for _, exported := range c.listCommits(w.omitsTimes.Load()) {
		if exported.nextIndex > startIndex || len(c.messages) == 0 && len(requests) == 0 {
			requests = append(requests, &client.CommitRequest{
				Messages:     c.messages[startIndex-c.firstIndex : exported.nextIndex-c.firstIndex],
				OriginalTime: exported.commitTime,
			})
			startIndex = exported.nextIndex
		}
	}
	w.addMissingState(c, requests[len(requests)-1])
	// The first commit shows whether the cluster takes original times.
	if err := w.commit(ctx, requests[0]); err != nil || len(requests) == 1 {
		return err
	} else if w.omitsTimes.Load() {
		return w.commitMessages(ctx, c)
	}
	return w.commitPipelined(ctx, requests[1:])
}

// hasInputHistory reports whether the session never had a message, or this import has compared or written the end of
// its current version. Adjacent indexes prove nothing, because a session can have been deleted and written again.
func (w *writer) hasInputHistory() bool {
	return w.nextIndex == 0 || w.matchedVersions[keyspace.HashSessionID(w.sessionID)] == w.version
}

// commitAfterPadding advances an empty session to the first index of a trimmed one, with empty messages that the same
// commit trims. The last padding shares the commit of c if it fits, so an interrupted import is recognizable by a next
// index that is a multiple of backend.MaxMessageCount.
func (w *writer) commitAfterPadding(ctx context.Context, c *chunk) error {
	isPadding := w.firstIndex == w.nextIndex && w.nextIndex%backend.MaxMessageCount == 0
	if c.isContinuation || !isPadding && !w.hasOnlyPadding(c) {
		return fmt.Errorf("%w: its next index is %d, but the input continues at %d",
			errMismatch, w.nextIndex, c.firstIndex)
	}
	if c.firstIndex > maxPaddingCount {
		return fmt.Errorf("%w: first_index is %d; the limit is %d", errMismatch, c.firstIndex, maxPaddingCount)
	}
	if c.followsUnreadInput {
		return fmt.Errorf("%w: the input starts at index %d, and the damaged input before it may have earlier "+
			"messages; repair or remove that", errMismatch, c.firstIndex)
	}
	w.paddedIndexes[keyspace.HashSessionID(w.sessionID)] = c.firstIndex
	for w.nextIndex < c.getNextIndex() {
		count := min(c.firstIndex-w.nextIndex, backend.MaxMessageCount)
		request := &client.CommitRequest{Messages: make([][]byte, count), TrimBefore: new(w.nextIndex + count)}
		if c.getNextIndex()-w.nextIndex <= backend.MaxMessageCount {
			request.Messages = append(request.Messages, c.messages...)
			w.addMissingState(c, request)
			request.OriginalTime = c.listCommits(false)[0].commitTime
		}
		if err := w.commit(ctx, request); err != nil {
			return err
		}
		w.firstIndex = request.GetTrimBefore()
	}
	return nil
}

// compareExisting checks the stored messages of the chunk below endIndex, except trimmed ones.
func (w *writer) compareExisting(ctx context.Context, c *chunk, endIndex uint64) error {
	for index := max(c.firstIndex, w.firstIndex); index < endIndex; {
		page, err := w.cluster.Read(ctx, &client.ReadRequest{
			SessionId: c.sessionID, FromIndex: &index, Limit: endIndex - index,
		})
		if err != nil && !errors.Is(err, client.ErrNotFound) {
			return err
		}
		if len(page.GetMessages()) == 0 || page.FirstIndex != index {
			return fmt.Errorf("%w: message %d was removed during the import", errMismatch, index)
		}
		for _, message := range page.Messages {
			if !bytes.Equal(message, c.messages[index-c.firstIndex]) {
				return fmt.Errorf("%w: it has another message at index %d; delete the session or use another prefix",
					errMismatch, index)
			}
			index++
		}
		w.matchedVersions[keyspace.HashSessionID(w.sessionID)] = w.version
	}
	return nil
}

func (w *writer) commit(ctx context.Context, request *client.CommitRequest) error {
	request.SessionId, request.ExpectedVersion = w.sessionID, new(w.version)
	if w.omitsTimes.Load() {
		request.OriginalTime = 0
	}
	response, err := w.cluster.Commit(ctx, request)
	if backend.IsUnfinalizedError(err) && request.OriginalTime != 0 {
		if !w.omitsTimes.Swap(true) {
			w.reportWarning("the commits get new times, because the cluster cannot store the original ones; %s",
				backend.FinalizationAdvice)
		}
		return w.commit(ctx, request)
	}
	if err != nil {
		return err
	}
	w.recordCommit(request, response)
	return nil
}

func (w *writer) recordCommit(request *client.CommitRequest, response *client.CommitResponse) {
	if w.version == 0 {
		w.progress.CreatedSessionCount.Add(1)
	}
	w.state.applyRequest(request)
	w.version, w.nextIndex = response.Version, response.NextIndex
	w.updateTime = request.OriginalTime
	w.writtenVersions[keyspace.HashSessionID(w.sessionID)] = w.version
	w.matchedVersions[keyspace.HashSessionID(w.sessionID)] = w.version
}
