package partition

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/platform/sched"
)

// watch is a long poll that waits for the next change of one session.
type watch struct {
	partition *partition
	sessionID string
	change    *sched.Future[struct{}]
}

func (p *partition) addWatch(sessionID string) *watch {
	if p.watches == nil {
		p.watches = map[string][]*sched.Future[struct{}]{}
	}
	change := sched.NewFuture[struct{}](p.manager.options.Runtime)
	p.watches[sessionID] = append(p.watches[sessionID], change)
	return &watch{p, sessionID, change}
}

func (p *partition) wakeWatches(sessionID string) {
	for _, change := range p.watches[sessionID] {
		change.Set(struct{}{}, nil)
	}
	delete(p.watches, sessionID)
}

func (p *partition) wakeAllWatches() {
	for _, sessionID := range slices.Sorted(maps.Keys(p.watches)) {
		p.wakeWatches(sessionID)
	}
}

// wait blocks until the session or its leader changes, timeout expires or ctx is canceled. It runs
// outside the event loop.
func (w *watch) wait(ctx context.Context, timeout time.Duration) {
	if _, err := w.change.Wait(ctx, timeout); err == nil {
		return
	}
	p := w.partition
	p.manager.host.Post(func() {
		remaining := slices.DeleteFunc(p.watches[w.sessionID], func(other *sched.Future[struct{}]) bool {
			return other == w.change
		})
		if len(remaining) == 0 {
			delete(p.watches, w.sessionID)
		} else {
			p.watches[w.sessionID] = remaining
		}
	})
}
