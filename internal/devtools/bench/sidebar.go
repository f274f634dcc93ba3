package bench

import (
	"context"
	"fmt"
	"strings"

	"github.com/qcommit/qcommit/client"
)

// sidebarLength is the number of sessions that a sidebar shows.
const sidebarLength = 20

// assignUsers gives each user consecutive slots, so the first user also has the hottest sessions.
func assignUsers(slotCount int, userSize logNormal, seed uint64) (userIndexes []int32) {
	sizes := userSize.buildTable(float64(slotCount))
	for userIndex := int32(0); len(userIndexes) < slotCount; userIndex++ {
		for range sizes.drawValue(mixHash(seed, uint64(userIndex))) {
			userIndexes = append(userIndexes, userIndex)
		}
	}
	return userIndexes
}

// getSlotPrefix ends with the routing key of the slot's user, if it has one.
func (t *sessionTable) getSlotPrefix(slotIndex int) string {
	if t.userIndexes == nil {
		return t.prefix
	}
	return fmt.Sprintf("%suser-%d}/", t.prefix, t.userIndexes[slotIndex])
}

// listSidebar lists the most recent sessions of the user of session.
func listSidebar(connection *client.Client, session *session) (violation, err error) {
	floor, prefix := session.getFloor(), session.id[:strings.IndexByte(session.id, '}')+2]
	page, err := connection.List(context.Background(),
		&client.ListRequest{Prefix: prefix, Order: client.OrderRecent, Limit: sidebarLength})
	if err != nil {
		return nil, err
	}
	session.mutex.Lock()
	defer session.mutex.Unlock()
	if session.wasRewrittenSinceLocked(floor) {
		floor = sessionFloor{}
	}
	return checkSidebar(page, prefix, session.id, floor), nil
}

// checkSidebar expects the session with floor in page, unless that is full of more recent ones.
func checkSidebar(page *client.ListResponse, prefix, sessionID string, floor sessionFloor) error {
	var previous *client.SessionSummary
	isListed := floor.version == 0
	for _, summary := range page.Sessions {
		isOrdered := previous == nil || summary.UpdateTime < previous.UpdateTime ||
			summary.UpdateTime == previous.UpdateTime && summary.SessionId > previous.SessionId
		if !isOrdered || !strings.HasPrefix(summary.SessionId, prefix) {
			return fmt.Errorf("session %q is out of order or lacks the prefix %q", summary.SessionId, prefix)
		}
		isListed, previous = isListed || summary.SessionId == sessionID && summary.Version >= floor.version, summary
	}
	switch {
	case len(page.Sessions) > sidebarLength || len(page.Sessions) < sidebarLength && page.Cursor != "":
		return fmt.Errorf("a page has %d sessions and the cursor %q", len(page.Sessions), page.Cursor)
	case !isListed && (page.Cursor == "" || previous.UpdateTime < floor.commitTime):
		return fmt.Errorf("the session is not listed with version %d or later", floor.version)
	}
	return nil
}
