package read

import (
	"container/list"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/session"
)

// watch is a long poll that waits for the next change of one session.
type watch struct {
	owner     *Replica
	sessionID string
	change    *sched.Future[struct{}]
	// element is in sessionWatches, which wakeSession detaches from the partition.
	sessionWatches *list.List
	element        *list.Element
}

// watchTable has the *watch values of each session ID, oldest first. A list removes one in constant time.
type watchTable map[string]*list.List

func (r *Replica) addWatch(sessionID string) *watch {
	if r.watches == nil {
		r.watches = watchTable{}
	}
	watches := r.watches[sessionID]
	if watches == nil {
		watches = list.New()
		r.watches[sessionID] = watches
	}
	change := sched.NewFuture[struct{}](r.State.Node.Runtime)
	added := &watch{owner: r, sessionID: sessionID, change: change, sessionWatches: watches}
	added.element = watches.PushBack(added)
	return added
}

func (r *Replica) removeWatch(removed *watch) {
	watches := removed.sessionWatches
	watches.Remove(removed.element)
	if watches.Len() == 0 && r.watches[removed.sessionID] == watches {
		delete(r.watches, removed.sessionID)
	}
}

func (r *Replica) wakeSession(sessionID string) {
	watches := r.watches[sessionID]
	if watches == nil {
		return
	}
	for element := watches.Front(); element != nil; element = element.Next() {
		element.Value.(*watch).change.Set(struct{}{}, nil)
	}
	delete(r.watches, sessionID)
}

// WakeWatches ends the long polls for the sessions of applied records.
func (r *Replica) WakeWatches(records []session.Record) {
	for index := 0; index < len(records) && len(r.watches) > 0; index++ {
		r.wakeSession(string(records[index].SessionID))
	}
}

// WakeAllWatches makes every long poll take a new snapshot.
func (r *Replica) WakeAllWatches() {
	if len(r.watches) == 0 {
		return
	}
	for _, sessionID := range slices.Sorted(maps.Keys(r.watches)) {
		r.wakeSession(sessionID)
	}
}

// wait blocks until the session or its leader changes, timeout expires or ctx is canceled. It runs
// outside the event loop.
func (w *watch) wait(ctx context.Context, timeout time.Duration) {
	if _, err := w.change.Wait(ctx, timeout); err == nil {
		return
	}
	w.owner.State.Host.Post(func() { w.owner.removeWatch(w) })
}
