package admission

import "time"

// maxUncontendedTokenCount is the number of waiting tokens above which rule 7 applies. Fewer tokens may all wait for
// their own limits beside free capacity, so the throughput of the whole queue would say nothing about another's wait.
const maxUncontendedTokenCount = 64

// IsContended reports whether rule 7 applies.
func (q *Queue[T]) IsContended() bool { return q.root.waiting.Len() > maxUncontendedTokenCount }

// estimateContendedCost returns the cost that is admitted before a request of key with that cost, if every waiting
// token has as many requests as its own. It is 0 unless rule 7 applies.
func (q *Queue[T]) estimateContendedCost(key Key, cost int) int {
	if !q.IsContended() {
		return 0
	}
	if token := q.tokens[key.Token]; token != nil {
		if group := token.children.findChild(key.Group); group != nil {
			if client := group.children.findChild(key.Client); client != nil {
				cost += min(group.queuedCost, client.queuedCost*group.waiting.Len()) * token.waiting.Len()
			}
		}
	}
	return min(q.root.queuedCost, cost*q.root.waiting.Len())
}

// isContendedWaitTooLong applies rule 5 to the whole queue.
func (q *Queue[T]) isContendedWaitTooLong(request Request) bool {
	meter := &q.root.throughput
	return meter.isOverloaded() &&
		meter.estimateDuration(q.estimateContendedCost(request.Key, request.Cost)) >= request.Timeout/2
}

// shouldWithholdContendedCredit applies rule 6 to the whole queue.
func (q *Queue[T]) shouldWithholdContendedCredit(grant Grant, client any, maxWait, targetWait time.Duration) bool {
	if !q.IsContended() || q.root.updateLongestWait() < maxWait {
		return false
	}
	key := Key{grant.group.parent.name, grant.group.key, client}
	return q.root.throughput.estimateRoughDuration(q.estimateContendedCost(key, grant.cost)) >= targetWait
}
