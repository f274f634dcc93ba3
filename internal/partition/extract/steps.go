package extract

import (
	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/payload"
	"github.com/qcommit/qcommit/internal/api/unflushed"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// stepWriter turns a change into steps. The first step has the combined effect of all writes up to the last removal,
// so no removed message returns, and each later write is a step of its own. Apart from its TTL, the session therefore
// passes only through states that it once had, unless a step exceeds the limits of a commit and must be divided.
type stepWriter struct {
	emit func(format.Commit, unflushed.Step) error
	// targets holds the results of the steps that are not emitted yet.
	targets []write
	// finalTTLMilliseconds is the TTL after the last step, or 0.
	finalTTLMilliseconds uint64
	// step, firstIndex, messages and size belong to the step that leads to targets[0].
	step       unflushed.Step
	firstIndex uint64
	messages   [][]byte
	size       int
}

// listTargets returns the writes from the last removal on. A recreation includes its delete.
func listTargets(writes []write) []write {
	for index := len(writes) - 1; index > 0; index-- {
		if writes[index].hasRemoval || writes[index-1].IsDeleted {
			return writes[index:]
		}
	}
	return writes
}

// ReadSteps passes the lines that apply c to emit.
func (c Change) ReadSteps(emit func(format.Commit, unflushed.Step) error) error {
	if len(c.writes) == 0 {
		return nil
	}
	w := stepWriter{emit: emit, targets: listTargets(c.writes)}
	w.finalTTLMilliseconds = c.writes[len(c.writes)-1].Extensions.Decode().TTLMilliseconds
	if err := w.startChange(c.base, getKeptEndIndex(c.writes)); err != nil || len(w.targets) == 0 {
		return err
	}
	var flushedVersion uint64
	if flushedCount := len(c.session.writes) - len(c.writes); flushedCount > 0 {
		flushedVersion = c.session.writes[flushedCount-1].Version
	}
	err := c.session.ReadCommits(func(commit format.Commit) error {
		if commit.Version <= flushedVersion {
			return nil
		}
		return w.addCommit(commit)
	})
	for err == nil && len(w.targets) > 0 {
		err = w.emitTarget()
	}
	return err
}

// startChange emits the steps that precede the first message.
func (w *stepWriter) startChange(base *format.Head, keptEndIndex uint64) error {
	target, startIndex := w.targets[0], max(keptEndIndex, w.targets[0].FirstIndex)
	needsDelete := target.IsDeleted
	if base != nil {
		w.step.ExpectedVersion, w.step.ExpectedTime = new(base.Version), base.GetCommitTime()
		startIndex = min(keptEndIndex, base.NextIndex)
		// Only a delete reopens a session. Any other recreation is a truncation, which is atomic.
		isReopened := base.Extensions.IsClosed() && (!target.Extensions.IsClosed() || target.NextIndex > startIndex)
		needsDelete = needsDelete || isReopened
	}
	if needsDelete {
		if target.IsDeleted {
			w.targets = nil
		}
		w.step.IsDelete, startIndex = true, 0
		if err := w.emitStep(format.Head{Version: target.Version, UpdateTime: target.UpdateTime}); err != nil {
			return err
		}
	}
	for w.step.TruncateFrom = startIndex; ; {
		w.firstIndex = min(max(startIndex, target.FirstIndex), w.step.TruncateFrom+backend.MaxMessageCount)
		if w.firstIndex >= target.FirstIndex {
			return nil
		} else if err := w.emitPart(); err != nil {
			return err
		}
	}
}

func (w *stepWriter) getNextIndex() uint64 { return w.firstIndex + uint64(len(w.messages)) }

func (w *stepWriter) addCommit(commit format.Commit) error {
	messages, err := commit.DecodeMessages()
	for err == nil && w.targets[0].Version < commit.Version {
		err = w.emitTarget()
	}
	if err != nil {
		return err
	}
	size := 0
	for _, message := range messages {
		size += len(message)
	}
	// A damaged log entry leaves a gap, at which the import stops.
	hasGap := commit.FirstIndex != w.getNextIndex()
	count := w.getNextIndex() - w.step.TruncateFrom
	if count > 0 && (hasGap || count+uint64(len(messages)) > backend.MaxMessageCount ||
		w.size+size > backend.MaxCommitSize) {
		err = w.emitPart()
	}
	if hasGap {
		w.step.TruncateFrom, w.firstIndex = commit.FirstIndex, commit.FirstIndex
	}
	w.messages, w.size = append(w.messages, messages...), w.size+size
	return err
}

// emitPart emits a step that does not reach its target, and therefore leaves the session open.
func (w *stepWriter) emitPart() error {
	head := w.targets[0].Head
	values := head.Extensions.Decode()
	values.IsClosed = false
	head.Extensions = format.Extensions(values.AppendEncoding(nil))
	return w.emitStep(head)
}

func (w *stepWriter) emitTarget() error {
	head := w.targets[0].Head
	if w.getNextIndex() != head.NextIndex { // A damaged log entry had the last messages.
		if len(w.messages) > 0 {
			if err := w.emitPart(); err != nil {
				return err
			}
		}
		w.step.TruncateFrom, w.firstIndex = head.NextIndex, head.NextIndex
	}
	w.targets = w.targets[1:]
	return w.emitStep(head)
}

// extendTTL keeps a TTL that a later step removes or extends from deleting the session while the import is interrupted.
func (w *stepWriter) extendTTL(extensions format.Extensions) format.Extensions {
	values := extensions.Decode()
	if values.TTLMilliseconds == 0 || w.finalTTLMilliseconds != 0 && values.TTLMilliseconds >= w.finalTTLMilliseconds {
		return extensions
	}
	values.TTLMilliseconds = w.finalTTLMilliseconds
	return format.Extensions(values.AppendEncoding(nil))
}

func (w *stepWriter) emitStep(head format.Head) error {
	step, nextIndex := w.step, w.getNextIndex()
	step.TrimBefore, step.IsLast = min(head.FirstIndex, nextIndex), len(w.targets) == 0
	commit := format.Commit{
		Version: head.Version, FirstIndex: w.firstIndex, CommitTime: head.GetCommitTime(),
		MessageCount: uint32(len(w.messages)), Payload: payload.Append(nil, w.messages),
		Metadata: head.Metadata, Extensions: w.extendTTL(head.Extensions),
	}
	w.step = unflushed.Step{Number: step.Number + 1, TruncateFrom: nextIndex}
	w.firstIndex, w.messages, w.size = nextIndex, nil, 0
	return w.emit(commit, step)
}
