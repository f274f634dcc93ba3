package importer

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/api/backend"
)

// maxPaddingCount bounds the first index of an imported session, which costs one commit per 10,000.
const maxPaddingCount = 100_000_000

// errMismatch marks an error that concerns one session, after which the import continues.
var errMismatch = errors.New("the session does not match the input")

// writer commits the chunks of the sessions assigned to it, in order.
type writer struct {
	cluster  Cluster
	progress *Progress
	// The last known head of sessionID. A missing session has version 0.
	sessionID                      string
	version, firstIndex, nextIndex uint64
	// isResuming is set if the last session whose head was loaded existed.
	isResuming bool
}

// writeChunk makes the session contain the chunk. Every commit is conditional on the version whose
// next index it relies on, so no message is appended twice, whatever ran before or runs concurrently.
func (w *writer) writeChunk(ctx context.Context, c *chunk) error {
	if w.sessionID != c.sessionID {
		// Assuming a new session saves a round trip; a conflict corrects it. A resumed import finds
		// long sequences of existing sessions.
		w.sessionID, w.version, w.firstIndex, w.nextIndex = c.sessionID, 0, 0, 0
		if c.firstIndex > 0 || w.isResuming {
			if err := w.loadHead(ctx); err != nil {
				return err
			}
		}
	}
	for {
		err := w.appendMissing(ctx, c)
		if !errors.Is(err, client.ErrVersionConflict) {
			return err
		}
		if err := w.loadHead(ctx); err != nil {
			return err
		}
	}
}

func (w *writer) loadHead(ctx context.Context) error {
	head, err := w.cluster.Stat(ctx, &client.StatRequest{SessionId: w.sessionID})
	if err != nil && !errors.Is(err, client.ErrNotFound) {
		return err
	}
	w.version, w.firstIndex, w.nextIndex = head.GetVersion(), head.GetFirstIndex(), head.GetNextIndex()
	w.isResuming = err == nil
	return nil
}

func (w *writer) appendMissing(ctx context.Context, c *chunk) error {
	if w.nextIndex < c.firstIndex {
		if err := w.skipTrimmedIndexes(ctx, c); err != nil {
			return err
		}
	}
	existingCount := min(w.nextIndex, c.getNextIndex()) - c.firstIndex
	if err := w.compareExisting(ctx, c, c.firstIndex+existingCount); err != nil {
		return err
	}
	missing := c.messages[existingCount:]
	if len(missing) > 0 || w.version == 0 {
		if err := w.commit(ctx, &client.CommitRequest{Messages: missing}); err != nil {
			return err
		}
	}
	w.progress.ImportedMessageCount.Add(int64(len(missing)))
	w.progress.ExistingMessageCount.Add(int64(existingCount))
	return nil
}

// skipTrimmedIndexes advances an empty session to the first index of a trimmed one, with empty
// messages that the same commit trims.
func (w *writer) skipTrimmedIndexes(ctx context.Context, c *chunk) error {
	if c.isContinuation || w.firstIndex != w.nextIndex {
		return fmt.Errorf("%w: its next index is %d, but the input continues at %d", errMismatch, w.nextIndex, c.firstIndex)
	}
	if c.firstIndex > maxPaddingCount {
		return fmt.Errorf("%w: first_index is %d; the limit is %d", errMismatch, c.firstIndex, maxPaddingCount)
	}
	for w.nextIndex < c.firstIndex {
		count := min(c.firstIndex-w.nextIndex, backend.MaxMessageCount)
		if err := w.commit(ctx, &client.CommitRequest{Messages: make([][]byte, count), TrimBefore: new(w.nextIndex + count)}); err != nil {
			return err
		}
		w.firstIndex = w.nextIndex
	}
	return nil
}

// compareExisting checks the stored messages of the chunk below endIndex, except trimmed ones.
func (w *writer) compareExisting(ctx context.Context, c *chunk, endIndex uint64) error {
	for index := max(c.firstIndex, w.firstIndex); index < endIndex; {
		page, err := w.cluster.Read(ctx, &client.ReadRequest{SessionId: c.sessionID, FromIndex: &index, Limit: endIndex - index})
		if err != nil && !errors.Is(err, client.ErrNotFound) {
			return err
		}
		if len(page.GetMessages()) == 0 || page.FirstIndex != index {
			return fmt.Errorf("%w: message %d was removed during the import", errMismatch, index)
		}
		for _, message := range page.Messages {
			if !bytes.Equal(message, c.messages[index-c.firstIndex]) {
				return fmt.Errorf("%w: it has another message at index %d; delete the session or use another prefix", errMismatch, index)
			}
			index++
		}
	}
	return nil
}

func (w *writer) commit(ctx context.Context, request *client.CommitRequest) error {
	request.SessionId, request.ExpectedVersion = w.sessionID, new(w.version)
	response, err := w.cluster.Commit(ctx, request)
	if err != nil {
		return err
	}
	if w.version == 0 {
		w.progress.CreatedSessionCount.Add(1)
	}
	w.version, w.nextIndex = response.Version, response.NextIndex
	return nil
}
