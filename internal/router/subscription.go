package router

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	// PushCredit is the largest one. A Subscription bounds its queue itself, so only a slow caller needs another read.
	PushCredit = math.MaxUint32
	// watchQueueSize bounds the pushes that wait for the caller of a watch, with pushOverhead for each.
	watchQueueSize = 1 << 20
	pushOverhead   = 384
	// queueGrowthSize is the least that a queue takes from QueueOptions.Memory at once.
	queueGrowthSize = 32 << 10
	// maxSubscribingCount bounds a router's requests for subscriptions to one partition that are neither answered nor
	// overdue. After a failover, commits then wait behind few of them. The tokens take turns.
	maxSubscribingCount = 256
)

// Memory is a node's budget for what waits for slow clients. Each result is nil, or releases the bytes.
type Memory interface {
	TryAcquire(size int) (release func())
	Acquire(ctx context.Context, size int) (release func(), _ error)
}

// QueueOptions bound the pushes that wait in a Subscription.
type QueueOptions struct {
	// Size is what the queue can always hold. With Memory it grows up to MaxSize, until it is empty again.
	Size, MaxSize int
	Memory        Memory
}

// Subscription receives the pushes that follow one response. docs/subscriptions.md has the rules. Its methods ignore
// a nil receiver, which stands for a request that the node has not subscribed.
type Subscription struct {
	// These fields are constant after the response.
	group   *subscriptionGroup
	id      uint64
	options QueueOptions

	mutex sync.Mutex // guards the fields below; acquired last
	// pushes has size bytes. Beyond its bounds it is dropped, because reading then costs no memory.
	pushes             []Push
	size, acquiredSize int
	releases           []func()
	isEnded            bool
	notify             func()
}

// Push has the field of the subscription's operation. It shares no memory with another one.
type Push struct {
	Read        *pb.ReadResponse
	WatchPrefix *pb.WatchPrefixResponse
	ListChanges *pb.ListChangesResponse
	size        int
}

// SetNotify has notify called now, and whenever TakePush may have a new result. It must neither block nor call the
// router, except for TakePush.
func (s *Subscription) SetNotify(notify func()) {
	if s == nil {
		return
	}
	s.mutex.Lock()
	s.notify = notify
	s.mutex.Unlock()
	notify()
}

// TakePush returns the oldest push. Without one, isEnded reports whether the caller must repeat its request.
func (s *Subscription) TakePush() (push Push, hasPush, isEnded bool) {
	if s == nil {
		return Push{}, false, true
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch len(s.pushes) {
	case 0:
		return Push{}, false, s.isEnded
	case 1:
		push = s.pushes[0]
		s.clearQueueLocked()
	default:
		push, s.pushes[0], s.pushes = s.pushes[0], Push{}, s.pushes[1:]
		s.size -= push.size
	}
	return push, true, false
}

func (s *Subscription) hasEnded() bool {
	if s == nil {
		return true
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isEnded
}

// clearQueueLocked requires s.mutex. It keeps a short array for the next push.
func (s *Subscription) clearQueueLocked() {
	if s.pushes = slices.Delete(s.pushes, 0, len(s.pushes)); len(s.releases) > 0 || cap(s.pushes) > 8 {
		s.pushes = nil
	}
	for _, release := range s.releases {
		release()
	}
	s.size, s.acquiredSize, s.releases = 0, 0, nil
}

// tryReserveLocked requires s.mutex.
func (s *Subscription) tryReserveLocked(size int) bool {
	missingSize := s.size + size - s.options.Size - s.acquiredSize
	if missingSize <= 0 || s.size+size > s.options.MaxSize {
		return missingSize <= 0
	}
	release := s.options.Memory.TryAcquire(missingSize + queueGrowthSize)
	if release != nil {
		s.acquiredSize, s.releases = s.acquiredSize+missingSize+queueGrowthSize, append(s.releases, release)
	}
	return release != nil
}

// Cancel ends the subscription and drops its queue. It may be called more than once.
func (s *Subscription) Cancel() {
	if s == nil {
		return
	}
	d := s.group.stream.dispatcher
	d.mutex.Lock()
	defer d.mutex.Unlock()
	s.mutex.Lock()
	s.isEnded = true
	s.clearQueueLocked()
	s.mutex.Unlock()
	s.endLocked(true)
}

// tryAddPush returns false if the subscription must end, because its caller is too slow.
func (s *Subscription) tryAddPush(push Push) bool {
	s.mutex.Lock()
	isAdded := !s.isEnded && s.tryReserveLocked(push.size)
	if isAdded {
		s.pushes, s.size = append(s.pushes, push), s.size+push.size
	}
	notify := s.notify
	s.mutex.Unlock()
	if isAdded && notify != nil {
		notify()
	}
	return isAdded
}

// endLocked keeps the queued pushes, for a caller that is already waiting.
func (s *Subscription) endLocked(cancels bool) {
	stream := s.group.stream
	if !stream.subscriptions.tryRemove(s) {
		return
	}
	delete(s.group.members, s.id)
	if cancels && stream.failure == nil {
		stream.canceledIDs = append(stream.canceledIDs, s.id)
		stream.hasWork.Notify()
	}
	s.mutex.Lock()
	s.isEnded = true
	notify := s.notify
	s.mutex.Unlock()
	if notify != nil {
		notify()
	}
}

// subscriptionTable has the subscriptions of one stream. Its own mutex keeps pushes from delaying commits.
type subscriptionTable struct {
	// mutex is acquired after the client's. Both guard changes of byID, so either allows reading it.
	mutex sync.Mutex
	byID  map[uint64]*Subscription
	// The client's mutex guards groups.
	groups []*subscriptionGroup
}

// subscriptionGroup has the subscriptions of one stream to one partition, so that a sweep need not visit each.
type subscriptionGroup struct {
	stream              *stream
	firstHash, lastHash uint64
	members             map[uint64]*Subscription
}

func (t *subscriptionTable) isEmptyLocked() bool { return len(t.byID) == 0 }

func (t *subscriptionTable) tryRemove(s *Subscription) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isPresent := t.byID[s.id] != nil
	delete(t.byID, s.id)
	return isPresent
}

func (t *subscriptionTable) findSubscription(id uint64) *Subscription {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.byID[id]
}

// addSubscriptionLocked follows a response with IsSubscribed to the attempt of call.
func (d *dispatcher) addSubscriptionLocked(call *call) {
	stream, target, s := call.attempt.stream, d.partitions.findPartition(call.hash), call.subscription
	t := &stream.subscriptions
	index := slices.IndexFunc(t.groups, func(group *subscriptionGroup) bool {
		return group.firstHash == target.firstHash && group.lastHash == target.lastHash
	})
	if index < 0 {
		index, t.groups = len(t.groups), append(t.groups,
			&subscriptionGroup{stream, target.firstHash, target.lastHash, map[uint64]*Subscription{}})
	}
	s.group, s.id = t.groups[index], call.attempt.id
	s.group.members[s.id] = s
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byID == nil {
		t.byID = map[uint64]*Subscription{}
	}
	t.byID[s.id] = s
}

// handlePushes runs on the receiver of s, after the responses of batch and without the client's mutex.
func (s *stream) handlePushes(batch *pb.ResponseBatch) {
	for _, push := range batch.Pushes {
		for _, id := range push.Ids {
			if target := s.subscriptions.findSubscription(id); target != nil && !target.tryAddPush(copyPush(push)) {
				target.Cancel()
			}
		}
	}
	if len(batch.EndedIds) == 0 {
		return
	}
	s.dispatcher.mutex.Lock()
	defer s.dispatcher.mutex.Unlock()
	for _, id := range batch.EndedIds {
		if target := s.subscriptions.byID[id]; target != nil {
			target.endLocked(false)
		}
	}
}

// pushedPage holds a typical page in one allocation, besides the bytes of its messages.
type pushedPage struct {
	page     pb.ReadResponse
	messages [1][]byte
}

// copyPush shares nothing with the frame, which one retained message would otherwise keep in memory.
func copyPush(push *pb.Push) Push {
	source := push.Read
	if source == nil {
		return Push{
			WatchPrefix: cloneDeeply(push.WatchPrefix), ListChanges: cloneDeeply(push.ListChanges),
			size: pushOverhead + push.WatchPrefix.SizeVT() + push.ListChanges.SizeVT() +
				backend.ChangeOverhead*(len(push.WatchPrefix.GetChanges())+len(push.ListChanges.GetChanges())),
		}
	}
	copied := &pushedPage{page: pb.ReadResponse{
		FirstIndex: source.FirstIndex, NextIndex: source.NextIndex, Version: source.Version, HasMore: source.HasMore,
		RewriteVersion: source.RewriteVersion, ClusterId: source.ClusterId, Closed: source.Closed,
		Truncated: source.Truncated, KnownVersion: source.KnownVersion,
		Metadata: slices.Clone(source.Metadata), CommitTimes: slices.Clone(source.CommitTimes),
	}}
	size := 0
	for _, message := range source.Messages {
		size += len(message)
	}
	page, content := &copied.page, make([]byte, 0, size)
	if len(source.Messages) > 0 {
		page.Messages = slices.Grow(copied.messages[:0], len(source.Messages))
	}
	for _, message := range source.Messages {
		content = append(content, message...)
		page.Messages = append(page.Messages, content[len(content)-len(message):len(content):len(content)])
	}
	return Push{Read: page, size: pushOverhead + size + 32*len(page.Messages) + len(page.Metadata)}
}

// cloneDeeply also copies the strings of message, unlike CloneVT.
func cloneDeeply[T any, Pointer interface {
	*T
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}](message Pointer) (clone Pointer) {
	if message != nil {
		data, _ := message.MarshalVT() // Neither step fails for a message that was decoded.
		clone = new(T)
		_ = clone.UnmarshalVT(data)
	}
	return clone
}

// endLocked ends the members in the order of their requests.
func (g *subscriptionGroup) endLocked() {
	members := make([]*Subscription, 0, len(g.members))
	for _, member := range g.members {
		members = append(members, member)
	}
	slices.SortFunc(members, func(a, b *Subscription) int { return cmp.Compare(a.id, b.id) })
	for _, member := range members {
		member.endLocked(true)
	}
}

// checkSubscriptionsLocked treats the subscriptions of s like overdue attempts, since a deposed leader may be silent.
func (s *stream) checkSubscriptionsLocked() {
	d, now := s.dispatcher, s.dispatcher.runtime.Elapsed()
	s.subscriptions.groups = slices.DeleteFunc(s.subscriptions.groups, func(group *subscriptionGroup) bool {
		return len(group.members) == 0
	})
	for _, group := range s.subscriptions.groups {
		for _, target := range d.partitions.findPartitions(group.firstHash, group.lastHash) {
			if target.leader != s.address && !target.isLeaderGuessed {
				group.endLocked()
			} else {
				d.handleOverdueDestinationLocked(target, s, now)
			}
		}
	}
}

func (s *stream) isIdleLocked() bool { return s.inFlightCount == 0 && s.subscriptions.isEmptyLocked() }

func (d *dispatcher) hasSubscriptionsLocked() bool {
	return slices.ContainsFunc(d.streams.ordered, func(s *stream) bool { return !s.subscriptions.isEmptyLocked() })
}

// subscribe executes a call with push_credit. The Subscription is nil unless the node has accepted it.
func (d *dispatcher) subscribe(
	ctx context.Context, call *call, queue QueueOptions,
) (*pb.Response, *Subscription, error) {
	call.subscription = &Subscription{options: queue}
	// A node of release 0.4.0 holds a long poll.
	if call.getWaitDuration() == 0 {
		window, tokenName := d.getSubscribingWindow(call.hash), backend.GetTokenName(ctx)
		if !window.TryAcquire(tokenName) {
			if _, hasTimeout := sched.GetRemainingTime(ctx, d.runtime); !hasTimeout {
				var cancel context.CancelFunc
				ctx, cancel = sched.WithTimeout(ctx, d.runtime, min(d.options.Timeout, maxTimeout))
				defer cancel()
			}
			if err := window.Acquire(ctx, tokenName); err != nil {
				return nil, nil, call.newInterruptionError(err,
					newUnavailableError("%d earlier watches of the partition have no response", maxSubscribingCount))
			}
		}
		call.subscribingWindow = window
		defer call.releaseSubscribingSlot() // No sweep visits the call after execute.
	}
	response, err := d.execute(ctx, call)
	if call.subscription.group == nil {
		return response, nil, err
	} else if err != nil {
		call.subscription.Cancel()
		return nil, nil, err
	}
	return response, call.subscription, nil
}

func (call *call) releaseSubscribingSlot() {
	if call.subscribingWindow != nil {
		call.subscribingWindow.Release(call.request.TokenName)
		call.subscribingWindow = nil
	}
}

// releaseOverdueSlotsLocked frees the slots of the requests that a known leader has not answered in time. They wait
// there for the store or for memory, which the next request may not need.
func (d *dispatcher) releaseOverdueSlotsLocked(now time.Duration) {
	for _, call := range d.pending.filter(func(call *call) bool {
		return call.subscribingWindow != nil && call.state == callInFlight && call.attempt.isSent &&
			now-call.attempt.startTime >= timeouts.OverdueAttempt &&
			!d.partitions.findPartition(call.hash).isLeaderGuessed
	}) {
		call.releaseSubscribingSlot()
	}
}

func (d *dispatcher) getSubscribingWindow(hash uint64) *sched.FairSemaphore {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	target := d.partitions.findPartition(hash)
	if target.subscribingWindow == nil {
		target.subscribingWindow = sched.NewFairSemaphore(d.runtime, maxSubscribingCount, maxSubscribingCount)
	}
	return target.subscribingWindow
}

// Subscribe sends a validated read, ListChangesRequest or WatchPrefixRequest that has push_credit. The caller must
// cancel the Subscription.
func (r *Router) Subscribe(ctx context.Context, query any, queue QueueOptions) (*pb.Response, *Subscription, error) {
	response, subscription, err := r.dispatcher.subscribe(ctx, newQueryCall(query), queue)
	if details, _ := errors.AsType[*pb.Error](err); strings.Contains(details.GetMessage(), "Request has 0 operations") {
		err = NewRequestError(backend.NewInvalidArgumentError(
			"a node of release 0.4 cannot watch a prefix; upgrade every node"))
	}
	return response, subscription, err
}
