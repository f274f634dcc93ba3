package server

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
)

// routeCheckInterval bounds how late a watch learns of a split or a new replica. It learns of a leadership at once.
const routeCheckInterval = time.Second

// announcer answers the route watches of all connections, outside the event loop. docs/sdk-rules.md describes how
// clients use them.
type announcer struct {
	leaderships *backend.Leaderships
	coreCount   int

	mutex    sync.Mutex // guards watchers
	watchers map[*routeWatcher]struct{}
}

func newAnnouncer(options Options) *announcer {
	return &announcer{
		leaderships: options.Leaderships, coreCount: max(options.CoreCount, 1),
		watchers: map[*routeWatcher]struct{}{},
	}
}

// addWatcher serves watcher until ctx ends.
func (a *announcer) addWatcher(ctx context.Context, watcher *routeWatcher) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.watchers[watcher] = struct{}{}
	context.AfterFunc(ctx, func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		delete(a.watchers, watcher)
	})
}

func (a *announcer) run(ctx context.Context) {
	for ctx.Err() == nil {
		a.answerAllWatchers()
		a.leaderships.WaitForGain(ctx, routeCheckInterval)
	}
}

// answerAllWatchers uses every core, because after an election each connection needs a system call, and its client
// waits for that.
func (a *announcer) answerAllWatchers() {
	a.mutex.Lock()
	watchers := slices.Collect(maps.Keys(a.watchers))
	a.mutex.Unlock()
	var group sync.WaitGroup
	for chunk := range slices.Chunk(watchers, len(watchers)/a.coreCount+1) {
		group.Go(func() {
			for _, watcher := range chunk {
				watcher.answerWatches()
			}
		})
	}
	group.Wait()
}
