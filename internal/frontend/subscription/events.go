package subscription

import (
	"sync"

	"github.com/qcommit/qcommit/internal/session"
)

// The work of an event is the number of subscriptions that it visits, at about 30 ns each.
const (
	// maxInlineVisitCount bounds the work of one round of AddEvent, whose caller also completes all commits.
	maxInlineVisitCount = 4096
	// maxBacklogVisitCount is the work of one backlog beyond which events arrive faster than they can be pushed.
	maxBacklogVisitCount = 1 << 21
	// maxTopicVisitCount is the work that a topic may cause beyond that, before its subscriptions end.
	maxTopicVisitCount = 4096
)

// eventQueue has the events that exceed the budget of AddEvent, and all later ones until a task has handled them.
type eventQueue struct {
	// The caller of AddEvent owns inlineBudget.
	inlineBudget visitBudget

	mutex   sync.Mutex // guards the fields below
	backlog []any
	hasTask bool
}

// visitBudget counts the work of a round of AddEvent, or of one backlog.
type visitBudget struct {
	visitCount int
	// topicVisitCounts is nil for a round. For a backlog it has the work beyond maxBacklogVisitCount.
	topicVisitCounts map[*topic]int
}

// tryAddVisits returns false if the work must wait in the backlog.
func (b *visitBudget) tryAddVisits(count int) bool {
	b.visitCount += count
	return b.topicVisitCounts != nil || b.visitCount <= maxInlineVisitCount
}

// isExceededBy precedes a push to t, and reports whether its subscriptions must end instead. Their clients then read,
// which is charged to their tokens. The first push is always allowed, because ending them is as much work.
func (b *visitBudget) isExceededBy(t *topic) bool {
	if b.topicVisitCounts == nil || b.visitCount <= maxBacklogVisitCount {
		return false
	}
	previousCount := b.topicVisitCounts[t]
	b.topicVisitCounts[t] += len(t.subscriptions) - 1 // One visit per record is part of the cost of a commit.
	return previousCount > maxTopicVisitCount
}

// AddEvent takes ownership of a *session.AppliedWrites, Progress or LostRange. One task calls it, in the order of the
// events, and then FinishRound. The work of that task does not grow with the number of subscriptions.
func (h *Hub) AddEvent(event any) {
	q := &h.events
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.hasTask && h.handleEvent(event, &q.inlineBudget) {
		return
	}
	if q.backlog = append(q.backlog, event); !q.hasTask {
		q.hasTask = true
		h.options.Runtime.Go(h.handleBacklog)
	}
}

// FinishRound renews the budget of AddEvent.
func (h *Hub) FinishRound() { h.events.inlineBudget = visitBudget{} }

func (h *Hub) handleBacklog() {
	for events := h.events.takeBacklog(); len(events) > 0; events = h.events.takeBacklog() {
		budget := visitBudget{topicVisitCounts: map[*topic]int{}}
		for _, event := range events {
			h.handleEvent(event, &budget)
			h.options.StartSenders()
		}
	}
}

// takeBacklog ends the task if it returns no event.
func (q *eventQueue) takeBacklog() (events []any) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	events, q.backlog = q.backlog, nil
	q.hasTask = len(events) > 0
	return events
}

// handleEvent returns false if event, or its remainder, exceeds budget.
func (h *Hub) handleEvent(event any, budget *visitBudget) (isComplete bool) {
	if writes, isWrites := event.(*session.AppliedWrites); isWrites {
		return h.handleWrites(writes, budget)
	}
	if !budget.tryAddVisits(int(h.prefixCount.Load())) {
		return false
	}
	if progress, isProgress := event.(*session.Progress); isProgress {
		h.handleProgress(progress)
	} else {
		h.handleLoss(event.(*session.LostRange).Hashes)
	}
	return true
}
