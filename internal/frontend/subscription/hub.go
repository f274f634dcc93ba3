// Package subscription pushes the writes that a node's leaders apply to the connections that have subscribed to them.
// docs/subscriptions.md has the protocol.
//
// A subscription has no queue. It relies on these invariants:
//
//  1. It is added, as pending, before its request takes a snapshot. From that snapshot on, the Hub receives every write
//     of the partition in log order, or a session.LostRange.
//  2. It becomes active only if the response covers every write that it has seen while pending. It ignores the later
//     events that the response covers too.
//  3. Each push continues the previous one. Whatever would not ends the subscription, and its client asks again.
package subscription

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/qcommit/qcommit/internal/frontend/capacity"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/session"
)

// stepLength is the number of topics or subscriptions that a long operation visits while it holds the mutex.
const stepLength = 256

// Options configure a Hub. Every field is required.
type Options struct {
	Runtime      sched.Runtime
	GetClusterID func() uint64
	// StartSenders follows the calls of Connection.ScheduleSend on the Hub's own tasks.
	StartSenders func()
}

// Hub has all subscriptions of a node. It is safe for concurrent use, and none of its methods blocks.
type Hub struct {
	options Options
	// unsentSize is the size of the pushes in all outlets.
	unsentSize atomic.Int64
	// count and pushCount are for the metrics.
	count, pushCount atomic.Int64
	// prefixCount is the number of subscriptions to prefixes.
	prefixCount atomic.Int64
	events      eventQueue

	// mutex guards the fields below, every Subscription and topic, and Outlet.subscriptions.
	mutex              sync.Mutex
	sessions, prefixes topicTable
	// prefixCounts has the number of topics in prefixes by the length of their key, and prefixLengths its keys.
	prefixCounts  map[int]int
	prefixLengths []int
	// lostRanges has those whose subscriptions are still being ended.
	lostRanges  []keyspace.Range
	pages       pageEncoder
	foundTopics []*topic
	// lastSerial numbers the encoded pushes.
	lastSerial uint64
}

// topic has the subscriptions to one session ID or prefix.
type topic struct {
	table *topicTable
	key   string
	// index is that in table.ordered.
	index         int
	subscriptions []*Subscription
	// initialSubscriptions saves an allocation and a cache miss for most sessions.
	initialSubscriptions [3]*Subscription
}

type topicTable struct {
	byKey map[string]*topic
	// ordered makes an iteration deterministic.
	ordered []*topic
}

// NewHub returns an empty Hub.
func NewHub(options Options) *Hub {
	h := &Hub{options: options, prefixCounts: map[int]int{}}
	h.sessions.byKey, h.prefixes.byKey = map[string]*topic{}, map[string]*topic{}
	return h
}

// GetCount returns the number of subscriptions, including the pending ones.
func (h *Hub) GetCount() int64 { return h.count.Load() }

// GetPushCount returns the number of pages that subscriptions have received.
func (h *Hub) GetPushCount() int64 { return h.pushCount.Load() }

// handleWrites pushes the records of one entry. If it returns false, writes has the records that exceed budget.
func (h *Hub) handleWrites(writes *session.AppliedWrites, budget *visitBudget) (isComplete bool) {
	clusterID := h.options.GetClusterID()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.sessions.ordered)+len(h.prefixes.ordered) == 0 {
		return true
	}
	defer h.pages.releaseRecord()
	var record session.Record
	for remaining := writes.Records; writes.Records.ReadRecord(&record); remaining = writes.Records {
		if record.Head.Version == 0 {
			continue // The delete of a missing session changes nothing.
		}
		topics, visitCount := h.findTopicsLocked(record.SessionID)
		if !budget.tryAddVisits(visitCount) {
			writes.Records = remaining
			return false
		}
		for _, t := range topics {
			switch {
			case budget.isExceededBy(t) || t.table == &h.sessions && h.isLostLocked(t):
				t.endSubscriptionsLocked()
			case t.table == &h.sessions:
				h.pushToSessionLocked(t, &record, writes.HistoryVersion, clusterID)
			default:
				h.pushToPrefixLocked(t, &record, writes.HistoryVersion)
			}
		}
	}
	return true
}

// findTopicsLocked returns the topics of sessionID, which are valid until the next call, and their subscription count.
func (h *Hub) findTopicsLocked(sessionID []byte) (_ []*topic, subscriptionCount int) {
	h.foundTopics = slices.Delete(h.foundTopics, 0, len(h.foundTopics))
	addTopic := func(found *topic) {
		if found != nil {
			h.foundTopics = append(h.foundTopics, found)
			subscriptionCount += len(found.subscriptions)
		}
	}
	addTopic(h.sessions.byKey[string(sessionID)])
	for _, length := range slices.Backward(h.prefixLengths) {
		if length <= len(sessionID) {
			addTopic(h.prefixes.byKey[string(sessionID[:length])])
		}
	}
	return h.foundTopics, subscriptionCount
}

// handleLoss stops the pushes for the sessions in hashes. A new task ends their subscriptions, because that takes long
// for very many, and the caller also completes the commits of other partitions.
func (h *Hub) handleLoss(hashes keyspace.Range) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.visitPrefixSubscriptionsLocked(hashes, func(s *Subscription) { s.endLocked(true) })
	h.lostRanges = append(h.lostRanges, hashes)
	h.options.Runtime.Go(func() { h.endLostSessions(hashes) })
}

func (h *Hub) endLostSessions(hashes keyspace.Range) {
	h.mutex.Lock()
	defer h.options.StartSenders()
	defer h.mutex.Unlock()
	// A removed topic is replaced by the last one, so a backward iteration misses none.
	for index := len(h.sessions.ordered) - 1; index >= 0; index = min(index, len(h.sessions.ordered)) - 1 {
		if t := h.sessions.ordered[index]; hashes.ContainsSession(keyspace.HashSessionID(t.key)) {
			t.endSubscriptionsLocked()
		}
		if index%stepLength == stepLength-1 {
			h.yieldLocked()
		}
	}
	h.lostRanges = removeUnordered(h.lostRanges, slices.Index(h.lostRanges, hashes))
}

// yieldLocked lets the waiting pushes pass. This has no effect on a simulation.
func (h *Hub) yieldLocked() {
	h.mutex.Unlock()
	h.options.StartSenders()
	runtime.Gosched()
	h.mutex.Lock()
}

func (h *Hub) isLostLocked(t *topic) bool {
	return slices.ContainsFunc(h.lostRanges, func(hashes keyspace.Range) bool {
		return hashes.ContainsSession(keyspace.HashSessionID(t.key))
	})
}

func (t *topic) endSubscriptionsLocked() {
	for _, s := range slices.Backward(t.subscriptions) {
		s.endLocked(true)
	}
}

func (h *Hub) joinTopicLocked(s *Subscription, table *topicTable, key string) {
	t := table.byKey[key]
	if t == nil {
		t = &topic{table: table, key: key, index: len(table.ordered)}
		t.subscriptions = t.initialSubscriptions[:0]
		table.byKey[key], table.ordered = t, append(table.ordered, t)
		h.countPrefixLocked(t, 1)
	}
	s.topic, s.topicIndex, t.subscriptions = t, len(t.subscriptions), append(t.subscriptions, s)
	if table == &h.prefixes {
		h.prefixCount.Add(1)
	}
}

func (h *Hub) leaveTopicLocked(s *Subscription) {
	t, table := s.topic, s.topic.table
	if table == &h.prefixes {
		h.prefixCount.Add(-1)
	}
	t.subscriptions[len(t.subscriptions)-1].topicIndex = s.topicIndex
	if t.subscriptions = removeUnordered(t.subscriptions, s.topicIndex); len(t.subscriptions) == 0 {
		table.ordered[len(table.ordered)-1].index = t.index
		table.ordered = removeUnordered(table.ordered, t.index)
		delete(table.byKey, t.key)
		h.countPrefixLocked(t, -1)
	}
}

func (h *Hub) countPrefixLocked(t *topic, change int) {
	if t.table != &h.prefixes {
		return
	}
	length := len(t.key)
	h.prefixCounts[length] += change
	if index := slices.Index(h.prefixLengths, length); index < 0 {
		h.prefixLengths = append(h.prefixLengths, length)
	} else if h.prefixCounts[length] == 0 {
		h.prefixLengths = removeUnordered(h.prefixLengths, index)
	}
}

// removeUnordered replaces elements[index] with the last element.
func removeUnordered[T any](elements []T, index int) []T {
	last := len(elements) - 1
	elements[index] = elements[last]
	return slices.Delete(elements, last, last+1)
}

type state uint8

const (
	pending state = iota
	active
	ended
)

// Subscription is one request of an Outlet that gets pushes.
type Subscription struct {
	outlet *Outlet
	id     uint64
	state  state
	credit uint32
	// version is the highest one that an active subscription has covered, or that a pending one has seen.
	version uint64
	page    pagePosition
	// topic is nil if another node is the source of the pushes, and changes is nil except for a prefix.
	topic      *topic
	topicIndex int
	changes    *changePosition
	memory     capacity.Grant
	onEnd      func()
}

// End tells the client that an active subscription has ended, and keeps a pending one from becoming active.
func (s *Subscription) End() {
	s.outlet.hub.mutex.Lock()
	defer s.outlet.hub.mutex.Unlock()
	s.endLocked(true)
}

func (s *Subscription) endLocked(isAnnounced bool) {
	o, h := s.outlet, s.outlet.hub
	if s.state == ended {
		return
	}
	if s.state == active && isAnnounced {
		o.addEndedID(s.id)
	}
	if s.onEnd != nil {
		h.options.Runtime.Go(s.onEnd)
	}
	if s.topic != nil {
		h.leaveTopicLocked(s)
	}
	s.state, s.topic = ended, nil
	s.memory.Release()
	delete(o.subscriptions, s.id)
	o.count.Add(-1)
	o.connection.CountSubscriptions(-1)
	h.count.Add(-1)
}

// activateLocked passes to queueResponse whether the subscription is active. No push precedes that call.
func (s *Subscription) activateLocked(mayActivate bool, queueResponse func(isSubscribed bool)) {
	if s.state == pending && mayActivate {
		s.state = active
	} else {
		s.endLocked(false)
	}
	queueResponse(s.state == active)
}

// pushLocked sends the encoded fields of a Push, or ends the subscription. Equal content has an equal serial.
func (s *Subscription) pushLocked(serial uint64, content []byte) {
	cost := len(content) + pushOverhead
	if cost > int(s.credit) || !s.outlet.tryAddPush(s.id, serial, content) {
		s.endLocked(true)
		return
	}
	s.credit -= uint32(cost)
	s.outlet.hub.pushCount.Add(1)
}
