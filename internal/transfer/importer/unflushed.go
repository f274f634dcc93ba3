package importer

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/unflushed"
)

const prefixAdvice = "--prefix imports its lines as another session"

var (
	errUnflushedInput = errors.New("the line comes from extract; --continue-sessions applies such lines, which can " +
		"also remove messages and sessions, and --prefix imports them as other sessions")
	errChangedSession = fmt.Errorf("%w: it is not in the state that the extracted changes follow, because it was "+
		"changed or deleted before or after an import of them; %s", errMismatch, prefixAdvice)
)

// stepProgress is the position of the import in the steps of one session.
type stepProgress struct {
	location   location
	nextNumber int
	// head is the session's, and nil if the session is missing.
	head *client.StatResponse
	// isAtNextStep is true if head is the state that the next step follows.
	isAtNextStep bool
	// skippedMessageCount counts the messages of the steps that an earlier import has applied, if it finds one.
	skippedMessageCount int64
}

// parseStep takes a line of extract. With a prefix, it is imported like an export, and removes nothing.
func (p *parser) parseStep(c *chunk) error {
	if p.options.Prefix != "" {
		step := c.step
		if c.step = nil; step.IsDelete || len(c.messages) == 0 && !step.IsLast {
			return nil
		}
		return p.addExportedCommit(c)
	}
	if !p.options.ContinuesSessions {
		return errUnflushedInput
	}
	if err := validateStep(c); err != nil {
		return damageError{err}
	}
	if err := p.replaceCurrent(nil); err != nil {
		return err
	}
	return p.emit(c)
}

func validateStep(c *chunk) error {
	if err := backend.ValidateSessionID(c.sessionID); err != nil {
		return err
	}
	step := c.step
	if step.TruncateFrom > c.firstIndex || c.getNextIndex()-step.TruncateFrom > backend.MaxMessageCount ||
		step.TrimBefore > c.getNextIndex() || step.TruncateFrom < c.firstIndex && step.TrimBefore < c.firstIndex {
		return fmt.Errorf("truncate_from %d and trim_before %d do not describe one commit of the indexes [%d, %d)",
			step.TruncateFrom, step.TrimBefore, c.firstIndex, c.getNextIndex())
	}
	return nil
}

// writeStep applies one line of extract with one request, which is conditional on the state that the line follows. An
// interrupted import continues after the step whose result the session still is.
func (w *writer) writeStep(ctx context.Context, c *chunk) error {
	progress, err := w.advanceSteps(ctx, c)
	if err != nil {
		return err
	}
	isApplied, err := w.hasResultOfStep(ctx, c, progress.head)
	switch {
	case err != nil:
		return err
	case isApplied:
		progress.isAtNextStep = true
		w.progress.ExistingMessageCount.Add(progress.skippedMessageCount + int64(len(c.messages)))
		progress.skippedMessageCount = 0
	case progress.isAtNextStep:
		progress.head, err = w.applyStep(ctx, c, progress.head)
		if errors.Is(err, client.ErrVersionConflict) || errors.Is(err, client.ErrSessionClosed) ||
			errors.Is(err, client.ErrCommitIDReused) {
			return errChangedSession
		} else if err != nil {
			return err
		}
		w.progress.ImportedMessageCount.Add(int64(len(c.messages)))
	case c.step.IsLast:
		return errChangedSession
	default:
		progress.skippedMessageCount += int64(len(c.messages))
	}
	if c.step.IsLast {
		delete(w.unfinishedSteps, c.sessionID)
	}
	return nil
}

// advanceSteps checks that c is the next line of its session.
func (w *writer) advanceSteps(ctx context.Context, c *chunk) (*stepProgress, error) {
	progress := w.unfinishedSteps[c.sessionID]
	if progress == nil {
		progress = &stepProgress{}
		w.unfinishedSteps[c.sessionID] = progress
	}
	if c.step.Number != progress.nextNumber {
		return nil, fmt.Errorf("%w: step is %d, expected %d; pass the complete output of extract as one file",
			errMismatch, c.step.Number, progress.nextNumber)
	}
	progress.location, progress.nextNumber = c.location, progress.nextNumber+1
	if c.step.Number > 0 {
		return progress, nil
	}
	if c.step.ExpectedVersion == nil {
		return nil, fmt.Errorf("%w: extract has not found the state that its changes follow; %s",
			errMismatch, prefixAdvice)
	}
	head, err := w.statSession(ctx, c.sessionID)
	progress.head = head
	progress.isAtNextStep = head.GetVersion() == *c.step.ExpectedVersion && head.GetUpdateTime() == c.step.ExpectedTime
	return progress, err
}

// statSession returns nil for a missing session.
func (w *writer) statSession(ctx context.Context, sessionID string) (*client.StatResponse, error) {
	head, err := w.cluster.Stat(ctx, &client.StatRequest{SessionId: sessionID})
	if errors.Is(err, client.ErrNotFound) {
		return nil, nil
	}
	return head, err
}

// hasResultOfStep recognizes a step by its original time, which no commit of a client has. A missing session does not
// show who deleted it, so no import continues after the delete of another.
func (w *writer) hasResultOfStep(ctx context.Context, c *chunk, head *client.StatResponse) (bool, error) {
	if c.step.IsDelete || head == nil {
		return c.step.IsDelete && c.step.IsLast && head == nil, nil
	}
	if head.UpdateTime != c.commits[0].commitTime || head.NextIndex != c.getNextIndex() ||
		head.FirstIndex != c.step.TrimBefore || !getSessionState(head).isEqual(c.sessionState) {
		return false, nil
	}
	w.sessionID, w.version, w.firstIndex = c.sessionID, head.Version, head.FirstIndex
	err := w.compareExisting(ctx, c, c.getNextIndex())
	if errors.Is(err, errMismatch) {
		return false, nil
	}
	return err == nil, err
}

// applyStep returns the session's next head. Its update time is invalid, so it is the result of no later step.
func (w *writer) applyStep(ctx context.Context, c *chunk, head *client.StatResponse) (*client.StatResponse, error) {
	if c.step.IsDelete {
		request := &client.DeleteRequest{SessionId: c.sessionID, ExpectedVersion: new(head.GetVersion())}
		_, err := w.cluster.Delete(ctx, request)
		if err == nil {
			w.progress.DeletedSessionCount.Add(1)
		}
		return nil, err
	}
	if c.step.TruncateFrom > head.GetNextIndex() {
		return nil, fmt.Errorf("%w: its next index is %d, and the logs have lost the messages up to index %d",
			errMismatch, head.GetNextIndex(), c.step.TruncateFrom)
	}
	request := newStepRequest(c, getSessionState(head))
	if head == nil {
		// Version 0 also matches after a client's delete, so the ID keeps a repetition from recreating the session.
		request.CommitId = fmt.Sprintf("unflushed-%d", request.OriginalTime)
	}
	w.sessionID, w.version = c.sessionID, head.GetVersion()
	if err := w.commit(ctx, request); err != nil {
		return nil, err
	}
	if head == nil {
		if created, err := w.statSession(ctx, c.sessionID); err != nil {
			return nil, err
		} else if created.GetVersion() != w.version {
			return nil, errChangedSession
		}
	}
	return &client.StatResponse{
		Version: w.version, FirstIndex: c.step.TrimBefore, NextIndex: w.nextIndex, UpdateTime: -1,
		Metadata: c.metadata, Closed: c.isClosed, TtlMs: c.ttlMilliseconds,
	}, nil
}

func newStepRequest(c *chunk, current sessionState) *client.CommitRequest {
	request := &client.CommitRequest{
		Messages:     append(make([][]byte, c.firstIndex-c.step.TruncateFrom), c.messages...),
		TruncateFrom: new(c.step.TruncateFrom), TrimBefore: new(c.step.TrimBefore),
		Close: c.isClosed, OriginalTime: c.commits[0].commitTime,
	}
	if !bytes.Equal(c.metadata, current.metadata) {
		request.Metadata = append([]byte{}, c.metadata...)
	}
	if c.ttlMilliseconds != current.ttlMilliseconds {
		request.TtlMs = new(c.ttlMilliseconds)
	}
	return request
}

// getStep returns nil for a line of an export. Release 0.5.0 marked only some lines of extract, and gave them no base.
func (l *exportLine) getStep() *unflushed.Step {
	if l.Step == nil && l.SessionFirstIndex != nil {
		return &unflushed.Step{TruncateFrom: *l.FirstIndex, IsLast: true}
	}
	return l.Step
}
