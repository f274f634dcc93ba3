package admission

import "time"

// ShouldWithholdCredit applies rule 6 to a complete write of client, which holds grant.
func (q *Queue[T]) ShouldWithholdCredit(grant Grant, client any, maxWait, targetWait time.Duration) bool {
	if q.shouldWithholdContendedCredit(grant, client, maxWait, targetWait) {
		return true
	}
	group := grant.group
	if group.queuedSize == 0 || group.updateLongestWait() < maxWait {
		return false
	}
	// A client that has no other request here adds little, and a window could make its next one wait for a slow one.
	waiting := group.children.findChild(client)
	if waiting == nil {
		return false
	}
	cost := min(group.queuedCost, (grant.cost+waiting.queuedCost)*group.waiting.Len())
	return group.throughput.estimateRoughDuration(cost) >= targetWait
}

// updateLongestWait returns the new throughputMeter.longestWait of o, a group or the root.
func (o *owner) updateLongestWait() time.Duration {
	meter := &o.throughput
	meter.longestWait = max(meter.longestWait, meter.estimateRoughDuration(o.queuedCost+o.heldCost))
	return meter.longestWait
}
