package controller

import (
	"slices"
	"time"
)

// unrecordedRemovals lists, oldest first, the removals that have left a node's replicas, until a controller leader
// has recorded who else may hold their bytes. A removal can begin and end while the controller has no leader.
type unrecordedRemovals []unrecordedRemoval

// unrecordedRemoval has times of the monotonic clock.
type unrecordedRemoval struct{ removedAt, resolvedAt time.Duration }

// maxUnrecordedRemovalCount bounds the list during a controller outage. The last entry covers all later removals.
const maxUnrecordedRemovalCount = 64

func (u *unrecordedRemovals) addRemoval(removedAt, now time.Duration) {
	if count := len(*u); count == maxUnrecordedRemovalCount {
		removedAt, *u = min(removedAt, (*u)[count-1].removedAt), (*u)[:count-1]
	}
	*u = append(*u, unrecordedRemoval{removedAt: removedAt, resolvedAt: now})
}

func (u *unrecordedRemovals) dropResolvedBefore(cutoff time.Duration) {
	*u = slices.DeleteFunc(*u, func(removal unrecordedRemoval) bool { return removal.resolvedAt < cutoff })
}

// getOldestAge returns 0 if the list is empty.
func (u *unrecordedRemovals) getOldestAge(now time.Duration) (age time.Duration) {
	for _, removal := range *u {
		age = max(age, now-removal.removedAt, time.Millisecond)
	}
	return age
}
