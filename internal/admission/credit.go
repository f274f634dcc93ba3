package admission

import "time"

// ShouldWithholdCredit applies rule 6 to a complete write of client, which holds grant.
func (q *Queue[T]) ShouldWithholdCredit(grant Grant, client any, maxWait, targetWait time.Duration) bool {
	group := grant.group
	if group.queuedSize == 0 {
		return false
	}
	meter := &group.throughput
	meter.longestWait = max(meter.longestWait, meter.estimateRoughDuration(group.queuedCost+group.heldCost))
	if meter.longestWait < maxWait {
		return false
	}
	// A client that has no other request here adds little, and a window could make its next one wait for a slow one.
	waiting := group.children[client]
	if waiting == nil {
		return false
	}
	cost := min(group.queuedCost, (grant.cost+waiting.queuedCost)*group.waiting.Len())
	return meter.estimateRoughDuration(cost) >= targetWait
}
