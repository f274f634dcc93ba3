package frontend

import (
	"maps"
	"slices"
	"sync"
	"time"
)

// watcherGroup is the admission.Key.Group of the pages for the event streams of one session. One ticket opens any
// number of connections, which must together leave response memory for the other reads of its token.
type watcherGroup struct {
	groups    *watcherGroups
	sessionID string
	// connections has those that load or send a page. Each carries one event stream.
	connections map[Connection]struct{}
}

// watcherGroups has the groups that have a connection. The zero value is empty.
type watcherGroups struct {
	mutex       sync.Mutex // guards bySessionID and the connections of each group
	bySessionID map[string]*watcherGroup
}

// joinGroup must be followed by leaveGroup.
func (g *watcherGroups) joinGroup(sessionID string, connection Connection) *watcherGroup {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	group := g.bySessionID[sessionID]
	if group == nil {
		if g.bySessionID == nil {
			g.bySessionID = map[string]*watcherGroup{}
		}
		group = &watcherGroup{groups: g, sessionID: sessionID, connections: map[Connection]struct{}{}}
		g.bySessionID[sessionID] = group
	}
	group.connections[connection] = struct{}{}
	return group
}

func (g *watcherGroups) leaveGroup(group *watcherGroup, connection Connection) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if delete(group.connections, connection); len(group.connections) == 0 {
		delete(g.bySessionID, group.sessionID)
	}
}

// MarkShared implements admission.SharedGroup.
func (*watcherGroup) MarkShared() {}

// ReclaimMemory implements capacity.MemoryHolder.
func (g *watcherGroup) ReclaimMemory(stallTimeout time.Duration) {
	g.groups.mutex.Lock()
	connections := slices.Collect(maps.Keys(g.connections))
	g.groups.mutex.Unlock()
	for _, connection := range connections {
		connection.ReclaimMemory(stallTimeout)
	}
}
