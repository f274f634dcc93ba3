package flush

import (
	"time"

	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// publicationRepair schedules scrub.Node.RepairPublication for one flusher. It runs once per
// timeouts.BucketCheckInterval, because the flushes of other nodes can require this partition's last publication, and
// sooner if a local flush has missed it.
type publicationRepair struct {
	isRunning bool
	dueAt     time.Duration
}

// startIfDue follows a lineage check that began at checkedAt and has found the published manifest.
func (r *publicationRepair) startIfDue(term *flushTerm, checkedAt time.Duration) {
	current := term.state.Tree
	if r.isRunning || checkedAt < r.dueAt || current == nil {
		return
	}
	r.isRunning, r.dueAt = true, checkedAt+timeouts.BucketCheckInterval
	current.Retain()
	term.node.StartTask(func() {
		err := term.service.maintainerOptions.Scrub.RepairPublication(term.ctx, current)
		current.Release()
		term.post(func() {
			r.isRunning = false
			if err != nil {
				term.state.Logger.Warn("cannot check or repair the newest index file; will retry", "error", err)
			}
		})
	})
}
