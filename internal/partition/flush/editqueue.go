package flush

import (
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/platform/sched"
)

// pendingEdit is a maintainer's edit. Its result is set once the local tree contains it.
type pendingEdit struct {
	edit *formatpb.Edit
	// index is 0 until the edit is proposed.
	index       uint64
	submittedAt time.Duration
	result      *sched.Future[struct{}]
}

// editQueue holds the manifest edits of the maintenance tasks, in the order of their proposals.
type editQueue []*pendingEdit

func (q *editQueue) addEdit(pending *pendingEdit) { *q = append(*q, pending) }

func (q *editQueue) proposeEdits(propose func(*formatpb.Edit) (index uint64)) {
	for _, pending := range *q {
		if pending.index != 0 {
			continue
		}
		if err := validateEditSize(pending.edit); err != nil {
			pending.result.Set(struct{}{}, err)
		} else {
			pending.index = propose(pending.edit)
		}
	}
	*q = slices.DeleteFunc(*q, func(pending *pendingEdit) bool { return pending.index == 0 })
}

// handleAppliedEdit fails a rejected edit. An accepted one waits for releaseEdits.
func (q *editQueue) handleAppliedEdit(index uint64, rejection error) {
	*q = slices.DeleteFunc(*q, func(pending *pendingEdit) bool {
		if pending.index == index && rejection != nil {
			pending.result.Set(struct{}{}, rejection)
		}
		return pending.result.IsSet()
	})
}

// releaseEdits completes the edits that the local tree, whose manifest has treeIndex, contains.
func (q *editQueue) releaseEdits(treeIndex uint64) {
	for _, pending := range *q {
		if pending.index == 0 || pending.index > treeIndex {
			return
		}
		pending.result.Set(struct{}{}, nil)
		*q = (*q)[1:]
	}
}

// mayWaitForFlush reports whether the edits can share the manifest of the next flush. The rewrite of a
// single run does not wait, because an erasure can consist of many in sequence. Nor do the edits of a search for
// orphans, which an erasure repeats after a split.
func (q editQueue) mayWaitForFlush(now, maxDelay time.Duration) bool {
	if len(q) == 0 {
		return false
	}
	last := q[len(q)-1].edit
	isFromSearch := last.GetFence() != nil || len(last.GetOrphanKeys()) > 0
	return len(last.GetCompaction().GetInputs()) != 1 && !isFromSearch && now-q[0].submittedAt < maxDelay
}
