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
	clientCost := grant.cost
	if waiting := group.children[client]; waiting != nil {
		clientCost += waiting.queuedCost
	}
	cost := min(group.queuedCost, clientCost*group.waiting.Len())
	return meter.estimateRoughDuration(cost) >= targetWait
}
