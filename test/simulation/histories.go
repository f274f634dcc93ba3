package simulation

import (
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/keyspace"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// pageCache holds what a client with a cache remembers: the last page of each existing session.
type pageCache map[string]*pb.ReadResponse

func (sim *simulatedCluster) readPageCache() pageCache {
	cache, c := pageCache{}, sim.newClient()
	c.timeout = 3 * time.Second
	for _, cached := range sim.sessions {
		sim.waitUntil("a read of "+cached.id, func() error {
			page, err := c.readSession(&pb.ReadRequest{SessionId: cached.id, LastCount: new(uint64(1))}, 1)
			if err == nil {
				cache[cached.id] = page
			} else if !isErrorCode(err, pb.ErrorCode_ERROR_CODE_NOT_FOUND) {
				return err
			}
			return nil
		})
	}
	return cache
}

// checkNewHistory requires that no page of cache, which precedes a restore or a recovery, can be continued.
func (sim *simulatedCluster) checkNewHistory(cache pageCache) {
	current := sim.readPageCache()
	for _, checked := range sim.sessions {
		old, page := cache[checked.id], current[checked.id]
		if old == nil || page == nil {
			continue
		}
		sim.countEvent("invalidated page")
		if page.RewriteVersion == old.RewriteVersion {
			sim.fail("history: session %q has kept rewrite_version %d of a replaced history",
				checked.id, old.RewriteVersion)
		}
	}
}

// selectRecoveredSessions returns the pages of the partitions that survivor continues alone.
func (p pageCache) selectRecoveredSessions(survivor *machine, response *pb.RecoverResponse) pageCache {
	selected := pageCache{}
	if survivor.node == nil {
		return selected // It has lost its power since the response.
	}
	for id, page := range p {
		name := clustermap.FormatGroupID(
			survivor.node.Agent().FindRoute(uint64(keyspace.HashSessionID(id))).GetFirstHash())
		if slices.ContainsFunc(response.Groups, func(group *pb.RecoveredGroup) bool { return group.Name == name }) {
			selected[id] = page
		}
	}
	return selected
}
