package controller

import (
	"slices"
	"time"
)

// unrecordedRemovals lists, oldest first, the removals that have left a node's replicas, until a controller leader
// has recorded who else may hold their bytes. A removal can begin and end while the controller has no leader.
type unrecordedRemovals []unrecordedRemoval

type unrecordedRemoval struct {
	removalTimes
	// resolvedAt is a time of the monotonic clock.
	resolvedAt time.Duration
}

// maxUnrecordedRemovalCount bounds the list during a controller outage. The last entry covers all later removals.
const maxUnrecordedRemovalCount = 64

func (u *unrecordedRemovals) addRemoval(times removalTimes, now time.Duration) {
	if count := len(*u); count == maxUnrecordedRemovalCount {
		last := (*u)[count-1]
		times.removedAt, times.observedAt = min(times.removedAt, last.removedAt), min(times.observedAt, last.observedAt)
		times.wallTime, *u = min(times.wallTime, last.wallTime), (*u)[:count-1]
	}
	*u = append(*u, unrecordedRemoval{removalTimes: times, resolvedAt: now})
}

func (u *unrecordedRemovals) dropResolvedBefore(cutoff time.Duration) {
	*u = slices.DeleteFunc(*u, func(removal unrecordedRemoval) bool { return removal.resolvedAt < cutoff })
}

// getOldestAge returns 0 if the list is empty.
func (u *unrecordedRemovals) getOldestAge(now time.Duration, wallTime time.Time) (age time.Duration) {
	for _, removal := range *u {
		age = max(age, removal.getAge(now, wallTime))
	}
	return age
}
