package partition

import (
	"container/list"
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
	// element is in sessionWatches, which wakeWatches detaches from the partition.
	sessionWatches *list.List
	element        *list.Element
}

// watchTable has the *watch values of each session ID, oldest first. A list removes one in constant time.
type watchTable map[string]*list.List

func (p *partition) addWatch(sessionID string) *watch {
	if p.watches == nil {
		p.watches = watchTable{}
	}
	watches := p.watches[sessionID]
	if watches == nil {
		watches = list.New()
		p.watches[sessionID] = watches
	}
	change := sched.NewFuture[struct{}](p.manager.options.Runtime)
	added := &watch{partition: p, sessionID: sessionID, change: change, sessionWatches: watches}
	added.element = watches.PushBack(added)
	return added
}

func (p *partition) removeWatch(removed *watch) {
	watches := removed.sessionWatches
	watches.Remove(removed.element)
	if watches.Len() == 0 && p.watches[removed.sessionID] == watches {
		delete(p.watches, removed.sessionID)
	}
}

func (p *partition) wakeWatches(sessionID string) {
	watches := p.watches[sessionID]
	if watches == nil {
		return
	}
	for element := watches.Front(); element != nil; element = element.Next() {
		element.Value.(*watch).change.Set(struct{}{}, nil)
	}
	delete(p.watches, sessionID)
}

func (p *partition) wakeAllWatches() {
	if len(p.watches) == 0 {
		return
	}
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
	w.partition.manager.host.Post(func() { w.partition.removeWatch(w) })
}
