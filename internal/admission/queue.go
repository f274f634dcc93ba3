package admission

import (
	"container/heap"
	"container/list"
	"errors"
	"time"
)

// Queue.CheckQueueSize returns these errors.
var (
	ErrQueueFull   = errors.New("the queue is full")
	ErrWaitTooLong = errors.New("the queue is too long for the timeout")
)

// totalQueueFactor times maxQueueSize bounds the queues of all tokens of a Queue together.
const totalQueueFactor = 6

// Key names the owners of a request, from the widest to the narrowest.
type Key struct {
	Token string
	// Group is a comparable value for requests that can stall together, such as those of one partition.
	Group any
	// Client is a comparable value. The requests of one client to one group are admitted in arrival order.
	Client any
}

// SharedGroup marks a Key.Group of independent clients, each of which can block the others.
type SharedGroup interface{ MarkShared() }

// Request asks a Queue for a part of its capacity.
type Request struct {
	Key
	// Cost is the capacity that the request holds from its admission to its release. It is positive.
	Cost int
	// Size is the memory that the request occupies while it waits, in bytes. It is positive.
	Size int
	// Timeout is the time for which the caller still waits for the response.
	Timeout time.Duration
	// IsResumed puts the request before its token's others. It is for a request that was admitted, and has released
	// its Grant only to ask for a larger one. Waiting twice would make every such request expire in overload.
	IsResumed bool
}

// GetMaxWaitTime returns the time after which r expires at the latest.
func (r Request) GetMaxWaitTime() time.Duration { return r.Timeout - r.Timeout/4 }

// Grant is the capacity that an admitted request holds. The zero value holds nothing.
type Grant struct {
	group *owner
	cost  int
}

// IsHeld reports whether g belongs to an admitted request.
func (g Grant) IsHeld() bool { return g.group != nil }

// Waiter is a request that has been enqueued.
type Waiter[T any] struct {
	Value T
	// Dequeue sets WaitTime, and Grant unless the request has expired.
	Grant    Grant
	WaitTime time.Duration
	// Cause is nil unless ExpireGroup has ended the wait.
	Cause error

	client                    *owner
	element                   *list.Element // nil after the request has left the queue
	arrival                   *list.Element
	cost, size                int
	heapIndex, groupHeapIndex int
	arrivalTime               time.Duration
}

// Queue divides a fixed capacity among requests, and holds those that must wait. It has no clock and no
// goroutine, and is not safe for concurrent use. docs/overload.md explains why these rules are stable:
//
//  1. A token gets at most half of the capacity that the other tokens leave, and a group at most half of what
//     the other groups leave of their token's part. So whoever stalls or floods cannot exclude the others.
//  2. Admission does not depend on the request's own cost, so small requests cannot starve a large one. Each
//     limit can therefore be exceeded by one request.
//  3. Waiting requests are admitted round-robin by token, then by group. A group alternates between its most
//     urgent request and round-robin by client, so that the delay is divided between clients of high and low rates.
//     The most urgent one expires first. After a quarter of its timeout it also takes the round-robin turns, but
//     leaves them to an oldest request that has waited for less than a quarter of its own. Once the queue has had
//     refusals, the most urgent one is the oldest, and round-robin keeps its turns. A quiet client always does.
//     A request that has already had its turn (Request.IsResumed) comes first.
//  4. A request expires unless it can be finished within three quarters of its timeout. The group's throughput
//     predicts the execution time, which counts for at most half of it. Under rule 6 it counts in full, and the
//     request must be finished within half of its timeout.
//  5. A queue is bounded by maxQueueSize for each token. While a group refuses a third of its requests, its
//     queue is also bounded by what it serves in half of a request's timeout. A bound applies to the clients that
//     have at least an equal part of it, and twice maxQueueSize to all. Both shrink so that a token gets at most
//     half of what the others leave of the total, and at least one request.
//  6. Once a group's queue has taken a maximum wait, and until it is empty, a client gets no credit while it has an
//     equal part of what the group serves in a shorter target wait. A client that obeys stays within rule 5.
type Queue[T any] struct {
	capacity, maxQueueSize int
	root                   owner
	// tokens is never pruned, because its keys come from the cluster's token file.
	tokens       map[string]*owner
	expiries     expiryHeap
	arrivalCount uint64
	spareOwners  []*owner
}

// owner is the root, a token, a group or a client.
type owner struct {
	key      any
	parent   *owner
	children map[any]*owner
	// heldCost is 0 for a client.
	heldCost, queuedCost, queuedSize int
	// waiting holds the children that have waiters or, for a client, its waiters. The front is next.
	waiting list.List
	// arrivals holds all waiters of a group, the oldest first. expiries holds the same waiters.
	arrivals         list.List
	expiries         expiryHeap
	isRoundRobinNext bool
	// throughput is that of the current queue of a group.
	throughput throughputMeter
	// element is in parent.waiting while queuedSize is positive.
	element *list.Element
}

// NewQueue returns an empty Queue. maxQueueSize applies to the sum of Request.Size of each token.
func NewQueue[T any](capacity, maxQueueSize int) *Queue[T] {
	return &Queue[T]{capacity: capacity, maxQueueSize: maxQueueSize, tokens: map[string]*owner{}}
}

// TryAcquire admits a request if there is capacity for it that no waiting request of its token can take.
func (q *Queue[T]) TryAcquire(key Key, cost int) (grant Grant, isAdmitted bool) {
	token := q.getToken(key.Token)
	group := q.getChild(token, key.Group)
	if !q.hasCapacity(token, group.heldCost) || q.findAdmissibleGroup(token) != nil {
		q.pruneOwner(group)
		return Grant{}, false
	}
	group.addCost(cost)
	return Grant{group, cost}, true
}

// Release returns the capacity of grant. The caller then calls Dequeue.
func (q *Queue[T]) Release(grant Grant) {
	if grant.IsHeld() {
		grant.group.addCost(-grant.cost)
		q.pruneOwner(grant.group)
	}
}

// Shrink returns the replacement of grant that holds only cost, which is positive. The caller then calls Dequeue.
func (q *Queue[T]) Shrink(grant Grant, cost int) Grant {
	grant.group.addCost(cost - grant.cost)
	return Grant{grant.group, cost}
}

// CanMove reports whether grant is in the group groupKey of its token, or rule 1 lets that group take it.
func (q *Queue[T]) CanMove(grant Grant, groupKey any) bool {
	token := grant.group.parent
	group := token.children[groupKey]
	if group == nil || group == grant.group {
		return true
	}
	grant.group.addCost(-grant.cost)
	defer grant.group.addCost(grant.cost)
	return group.queuedSize == 0 && q.hasCapacity(token, group.heldCost)
}

// Move returns the replacement of grant in the group groupKey of the same token. It is for a request whose release
// starts to depend on something else. The caller then calls Dequeue.
func (q *Queue[T]) Move(grant Grant, groupKey any) Grant {
	group := q.getChild(grant.group.parent, groupKey)
	group.addCost(grant.cost)
	q.Release(grant)
	return Grant{group, grant.cost}
}

// CheckQueueSize applies rule 5. After an error the caller refuses request, and otherwise calls Enqueue. The two are
// separate so that the caller copies no request that is refused.
func (q *Queue[T]) CheckQueueSize(request Request) (err error) {
	token := q.getToken(request.Token)
	remainingSize := totalQueueFactor*q.maxQueueSize - (q.root.queuedSize - token.queuedSize)
	maxQueueSize := min(q.maxQueueSize, remainingSize/4)
	if token.queuedSize >= max(1, 2*maxQueueSize) {
		return ErrQueueFull
	}
	group := token.children[request.Group]
	if group == nil {
		return nil
	}
	client := group.children[request.Client]
	if client == nil {
		return nil
	}
	// Each minimum reaches a bound only if the whole queue does, and the client has an equal part of that bound.
	cost := min(group.queuedCost, client.queuedCost*group.waiting.Len())
	size := min(token.queuedSize, client.queuedSize*group.waiting.Len()*token.waiting.Len())
	switch {
	case group.throughput.isOverloaded() && group.throughput.estimateDuration(cost) >= request.Timeout/2:
		err = ErrWaitTooLong
	case size >= maxQueueSize:
		err = ErrQueueFull
	default:
		return nil
	}
	group.throughput.offeredCost += request.Cost
	group.throughput.refusedCost += request.Cost
	return err
}

// HasOverdueRequest reports whether the client of key waits in a group with a request that expired before limit.
func (q *Queue[T]) HasOverdueRequest(key Key, limit time.Duration) bool {
	group := q.getToken(key.Token).children[key.Group]
	if group == nil || group.children[key.Client] == nil {
		return false
	}
	expiryTime := group.expiries[0].time // It is 0 for a resumed request.
	return expiryTime > 0 && expiryTime < limit
}

// Enqueue makes request wait. The caller then calls Dequeue if CanAdmit returns true.
func (q *Queue[T]) Enqueue(now time.Duration, request Request, value T) *Waiter[T] {
	token := q.getToken(request.Token)
	group := q.getChild(token, request.Group)
	client := q.getChild(group, request.Client)
	if group.queuedSize == 0 {
		group.throughput = throughputMeter{}
	}
	group.throughput.offeredCost += request.Cost
	waiter := &Waiter[T]{Value: value, client: client, cost: request.Cost, size: request.Size, arrivalTime: now}
	waiter.element = client.waiting.PushBack(waiter)
	waiter.arrival = group.arrivals.PushBack(waiter)
	q.arrivalCount++
	expiryTime := now + request.GetMaxWaitTime()
	heap.Push(&q.expiries, expiry{expiryTime, q.arrivalCount, waiter, &waiter.heapIndex})
	for o := client; o != &q.root; o = o.parent {
		if o.queuedSize == 0 {
			o.element = o.parent.waiting.PushBack(o)
		}
		o.queuedSize += waiter.size
		o.queuedCost += waiter.cost
	}
	q.root.queuedSize += waiter.size
	if request.IsResumed {
		client.waiting.MoveToFront(waiter.element)
		group.arrivals.MoveToFront(waiter.arrival)
		group.waiting.MoveToFront(client.element)
		token.waiting.MoveToFront(group.element)
		expiryTime = 0
	}
	heap.Push(&group.expiries, expiry{expiryTime, q.arrivalCount, waiter, &waiter.groupHeapIndex})
	return waiter
}

// CanAdmit reports whether there is capacity for a waiting request.
func (q *Queue[T]) CanAdmit() bool { return q.findNextGroup() != nil }

// Dequeue returns a request that has expired or is admitted, or nil if all must wait. While requests wait, the
// caller also calls it periodically, so that expired ones are refused in time.
func (q *Queue[T]) Dequeue(now time.Duration) *Waiter[T] {
	if len(q.expiries) > 0 && q.expiries[0].time <= now {
		return q.expireWaiter(now, q.expiries[0].waiter.(*Waiter[T]))
	}
	group := q.findNextGroup()
	if group == nil {
		return nil
	}
	waiter := selectClient[T](now, group).waiting.Front().Value.(*Waiter[T])
	expiryTime := q.expiries[waiter.heapIndex].time
	if now+group.predictFinishTime(expiryTime-waiter.arrivalTime) >= expiryTime {
		return q.expireWaiter(now, waiter)
	}
	group.parent.waiting.MoveToBack(group.element)
	q.root.waiting.MoveToBack(group.parent.element)
	group.addCost(waiter.cost)
	group.throughput.addAdmission(now, waiter.cost)
	waiter.Grant = Grant{group, waiter.cost}
	waiter.WaitTime = now - waiter.arrivalTime
	q.Remove(waiter)
	return waiter
}

func (q *Queue[T]) expireWaiter(now time.Duration, waiter *Waiter[T]) *Waiter[T] {
	waiter.client.parent.throughput.refusedCost += waiter.cost
	waiter.WaitTime = now - waiter.arrivalTime
	q.Remove(waiter)
	return waiter
}

// ExpireGroup makes the waiting requests of the group that holds grant expire with cause, which is not nil. It is for
// an error that each of them would get too.
func (q *Queue[T]) ExpireGroup(grant Grant, cause error) {
	for element := grant.group.arrivals.Back(); element != nil; element = element.Prev() {
		waiter := element.Value.(*Waiter[T])
		if waiter.Cause != nil {
			return // An earlier call has covered this request and the older ones.
		}
		waiter.Cause = cause
		q.expiries[waiter.heapIndex].time = waiter.arrivalTime
		heap.Fix(&q.expiries, waiter.heapIndex)
	}
}

// Remove withdraws waiter. It returns false if waiter has already left the queue.
func (q *Queue[T]) Remove(waiter *Waiter[T]) bool {
	if waiter.element == nil {
		return false
	}
	client, group := waiter.client, waiter.client.parent
	client.waiting.Remove(waiter.element)
	group.arrivals.Remove(waiter.arrival)
	waiter.element = nil
	heap.Remove(&q.expiries, waiter.heapIndex)
	heap.Remove(&group.expiries, waiter.groupHeapIndex)
	for o := client; o != &q.root; o = o.parent {
		o.queuedSize -= waiter.size
		o.queuedCost -= waiter.cost
		if o.queuedSize == 0 {
			o.parent.waiting.Remove(o.element)
		}
	}
	q.root.queuedSize -= waiter.size
	q.pruneOwner(client)
	q.pruneOwner(group)
	return true
}

// CountWaiters returns the number of waiting requests.
func (q *Queue[T]) CountWaiters() int { return len(q.expiries) }

// GetNextExpiry returns the time at which the first waiting request expires, or 0 if none waits.
func (q *Queue[T]) GetNextExpiry() time.Duration {
	if len(q.expiries) == 0 {
		return 0
	}
	return q.expiries[0].time
}

// GetHeldCost returns the capacity that all admitted requests hold.
func (q *Queue[T]) GetHeldCost() int { return q.root.heldCost }

// GetBlockingGroups returns the Key.Group of each group that holds or awaits capacity for which another group
// waits, and of each SharedGroup that waits. Other tokens count only while the whole capacity is held, because each
// token has its own part until then.
func (q *Queue[T]) GetBlockingGroups() (keys []any) {
	isExhausted := q.root.heldCost >= q.capacity && len(q.expiries) > 0
	for _, token := range q.tokens {
		for key, group := range token.children {
			otherWaitingCount := token.waiting.Len() - min(group.queuedSize, 1)
			_, isShared := key.(SharedGroup)
			if isExhausted || otherWaitingCount > 0 || isShared && group.queuedSize > 0 {
				keys = append(keys, key)
			}
		}
	}
	return keys
}

// hasCapacity applies rule 1 to a group of token that holds groupCost.
func (q *Queue[T]) hasCapacity(token *owner, groupCost int) bool {
	tokenLimit := (q.capacity - (q.root.heldCost - token.heldCost) + 1) / 2
	groupLimit := (tokenLimit - (token.heldCost - groupCost) + 1) / 2
	return groupCost < groupLimit
}

// findNextGroup returns nil if there is no capacity for any waiting request.
func (q *Queue[T]) findNextGroup() *owner {
	for element := q.root.waiting.Front(); element != nil; element = element.Next() {
		if group := q.findAdmissibleGroup(element.Value.(*owner)); group != nil {
			return group
		}
	}
	return nil
}

func (q *Queue[T]) findAdmissibleGroup(token *owner) *owner {
	if !q.hasCapacity(token, 0) {
		return nil
	}
	for element := token.waiting.Front(); element != nil; element = element.Next() {
		if group := element.Value.(*owner); q.hasCapacity(token, group.heldCost) {
			return group
		}
	}
	return nil
}

func (q *Queue[T]) getToken(name string) *owner {
	token := q.tokens[name]
	if token == nil {
		token = &owner{parent: &q.root}
		q.tokens[name] = token
	}
	return token
}

// getChild reuses pruned owners, because on a healthy node nearly every request creates a group.
func (q *Queue[T]) getChild(parent *owner, key any) *owner {
	child := parent.children[key]
	if child != nil {
		return child
	}
	if last := len(q.spareOwners) - 1; last >= 0 {
		child, q.spareOwners = q.spareOwners[last], q.spareOwners[:last]
	} else {
		child = new(owner)
	}
	if parent.children == nil {
		parent.children = map[any]*owner{}
	}
	child.key, child.parent = key, parent
	parent.children[key] = child
	return child
}

// pruneOwner removes a group or client that neither holds capacity nor waits.
func (q *Queue[T]) pruneOwner(o *owner) {
	if o.heldCost == 0 && o.queuedSize == 0 {
		delete(o.parent.children, o.key)
		*o = owner{}
		q.spareOwners = append(q.spareOwners, o)
	}
}

// selectClient applies rule 3 to group.
func selectClient[T any](now time.Duration, group *owner) *owner {
	isRoundRobin := group.isRoundRobinNext
	group.isRoundRobinNext = !isRoundRobin
	oldest := group.arrivals.Front().Value.(*Waiter[T])
	// With an excess no order serves every request, and short timeouts must not displace long ones or quiet clients.
	urgent, first := oldest, group.expiries[0]
	if !group.throughput.hasExcess {
		urgent = first.waiter.(*Waiter[T])
	}
	if !isRoundRobin {
		return urgent.client
	}
	client := group.waiting.Front().Value.(*owner)
	group.waiting.MoveToBack(client.element)
	switch {
	case group.throughput.hasExcess || isQuietClient(client) || !isNearExpiry(now, urgent.arrivalTime, first.time):
		return client
	case isNearExpiry(now, oldest.arrivalTime, group.expiries[oldest.groupHeapIndex].time):
		return urgent.client // Round-robin would serve new requests while old ones expire.
	default:
		return oldest.client // The order of expiry alone would starve a long timeout.
	}
}

// isQuietClient reports whether client has less than a quarter of an equal part of its group's waiting requests.
func isQuietClient(client *owner) bool {
	group := client.parent
	return 4*client.waiting.Len()*group.waiting.Len() < group.arrivals.Len()
}

// isNearExpiry reports whether a request has waited for a quarter of its timeout, after which rule 4 may refuse it.
func isNearExpiry(now, arrivalTime, expiryTime time.Duration) bool {
	return now+getMaxExecutionTime(arrivalTime, expiryTime) >= expiryTime
}

// predictFinishTime returns by how much rule 4 advances the expiry of a request of the group o.
func (o *owner) predictFinishTime(maxWait time.Duration) time.Duration {
	executionTime := o.throughput.estimateDuration(o.heldCost)
	if o.throughput.longestWait >= maxWait {
		return executionTime + maxWait/3 // Some must be refused anyway, so those with least time left are.
	}
	return min(executionTime, getMaxExecutionTime(0, maxWait))
}

// getMaxExecutionTime returns the most by which rule 4 advances expiryTime, which is half of the timeout.
func getMaxExecutionTime(arrivalTime, expiryTime time.Duration) time.Duration {
	return (expiryTime - arrivalTime) * 2 / 3
}

func (o *owner) addCost(cost int) {
	for ; o != nil; o = o.parent {
		o.heldCost += cost
	}
}
