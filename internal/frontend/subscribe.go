package frontend

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/qcommit/qcommit/internal/admission"
	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/frontend/capacity"
	"github.com/qcommit/qcommit/internal/frontend/subscription"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/router"
	"github.com/qcommit/qcommit/internal/security"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// The memory that a subscription is charged, besides its session ID or prefix.
const (
	subscriptionSize = 384
	// relaySize is added for one that this node passes on from a leader.
	relaySize = 512
)

// The pushes that wait for an event stream, or until a gateway has queued the response, take relayQueueSize. With
// memory of Limiter.WatchQueues they take up to maxRelayQueueSize.
const (
	relayQueueSize    = 2 << 10
	maxRelayQueueSize = 256 << 10
)

// watchMemory implements router.Memory for one watch.
type watchMemory struct {
	pool      *capacity.Pool
	tokenName string
}

func (p *Pipeline) newWatchMemory(tokenName string) *watchMemory {
	return &watchMemory{p.Limiter.WatchQueues, tokenName}
}

func (m *watchMemory) TryAcquire(size int) (release func()) {
	if memory, isAcquired := m.pool.TryAcquire(admission.Key{Token: m.tokenName, Group: m}, size); isAcquired {
		return memory.Release
	}
	return nil
}

func (m *watchMemory) Acquire(ctx context.Context, size int) (release func(), _ error) {
	memory, err := m.pool.Acquire(ctx, admission.Request{
		Key: admission.Key{Token: m.tokenName, Group: m}, Cost: size, Size: capacity.WaitingRequestSize,
	})
	return memory.Release, err
}

// subscribingState is the part of a query that has push_credit.
type subscribingState struct {
	// downstream pushes to the caller. It is nil for a Call.
	downstream *subscription.Subscription
	// upstream or feed is the source of the pushes, unless this node leads the partition.
	upstream *router.Subscription
	feed     *router.PrefixFeed
	// missingVersion is the version as of which the session of a read does not exist.
	missingVersion uint64
}

// getPushCredit returns 0 for an operation that asks for no subscription.
func getPushCredit(operation any) uint32 {
	if request, maySubscribe := operation.(interface{ GetPushCredit() uint32 }); maySubscribe {
		return request.GetPushCredit()
	}
	return 0
}

// addSubscription precedes the execution of q, whose operation has push_credit.
func (s *Stream) addSubscription(q *query) *pb.Error {
	p, size := s.pipeline, subscriptionSize+q.size
	_, isFeed := q.operation.(*pb.WatchPrefixRequest)
	if s.isGateway() {
		size += relaySize
	}
	pool := p.Limiter.Subscriptions
	memory, isAdmitted := pool.TryAcquire(q.getConnectionKey(), size)
	if !isAdmitted {
		return pool.Refusal
	}
	request := subscription.Request{ID: q.id, Credit: getPushCredit(q.operation), Memory: memory}
	q.subscribing = new(subscribingState)
	read, isRead := q.operation.(*pb.ReadRequest)
	switch outlet := s.outbox.outlet; {
	case isFeed || s.isGateway():
		q.subscribing.downstream = outlet.AddRelay(request)
	case isRead:
		q.subscribing.downstream = outlet.AddSession(request, read)
	default:
		q.subscribing.downstream = outlet.AddPrefix(request, q.operation.(*pb.ListChangesRequest))
	}
	s.rights.recordPrincipal(s, q.principal)
	return nil
}

// finishSubscribing queues result, and activates or ends the subscription of q.
func (s *Stream) finishSubscribing(q *query, result queryResult) {
	state, response := q.subscribing, result.response
	queueResponse := func(isSubscribed bool) {
		response.IsSubscribed = isSubscribed
		s.outbox.queueQueryResult(result)
	}
	switch {
	case response.Error != nil || s.isGateway() && state.upstream == nil && state.feed == nil:
		state.closeSource()
		state.downstream.End()
		queueResponse(false)
	case state.feed != nil:
		ctx, cancel := context.WithCancel(s.ctx)
		state.downstream.ActivateRelay(cancel, queueResponse)
		s.pipeline.runtime.Go(func() { s.pipeline.relayFeed(ctx, state) })
	case state.upstream != nil:
		state.downstream.ActivateRelay(state.upstream.Cancel, queueResponse)
		relay := &pushRelay{pipeline: s.pipeline, upstream: state.upstream, downstream: state.downstream}
		state.upstream.SetNotify(relay.passPushes)
	case response.Read != nil:
		state.downstream.ActivateSession(response.Read, max(response.Read.Version, state.missingVersion), queueResponse)
	default:
		state.downstream.ActivatePrefix(response.ListChanges, queueResponse)
		s.pipeline.senders.startSenders()
	}
}

// closeSource also precedes each attempt, because the result of an earlier one is discarded while memory is short.
func (s *subscribingState) closeSource() {
	s.upstream.Cancel()
	if s.feed != nil {
		s.feed.Close()
	}
	s.upstream, s.feed = nil, nil
}

// pushRelay passes the pushes of a leader to the client of a gateway, without a task of its own.
type pushRelay struct {
	pipeline *Pipeline
	// mutex keeps the pushes in order.
	mutex      sync.Mutex
	upstream   *router.Subscription
	downstream *subscription.Subscription
}

func (r *pushRelay) passPushes() {
	defer r.pipeline.senders.startSenders()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for {
		push, hasPush, isEnded := r.upstream.TakePush()
		if isEnded {
			r.downstream.End()
		}
		if !hasPush {
			return
		}
		r.downstream.Push(&pb.Push{Read: push.Read, ListChanges: push.ListChanges})
	}
}

// relayFeed ends the subscription after an error, which the client's next request then gets.
func (p *Pipeline) relayFeed(ctx context.Context, state *subscribingState) {
	for {
		page, err := state.feed.NextPage(ctx, sched.NoTimeout)
		if err != nil {
			break
		}
		state.downstream.Push(&pb.Push{WatchPrefix: page})
		p.senders.startSenders()
	}
	state.feed.Close()
	state.downstream.End()
	p.senders.startSenders()
}

// watchPrefix returns the first page. It does not require that the node leads a partition.
func (q *query) watchPrefix(ctx context.Context, request *pb.WatchPrefixRequest) (message, error) {
	feed, err := q.caller.pipeline.NewPrefixFeed(q.getConnectionKey(), request)
	if err != nil {
		return nil, err
	}
	if q.subscribing == nil {
		defer feed.Close()
	} else {
		q.subscribing.closeSource()
		q.subscribing.feed = feed
	}
	return feed.NextPage(ctx, sched.NoTimeout)
}

// NewPrefixFeed starts an authorized watch, whose memory is charged to key and whose requests name its token.
func (p *Pipeline) NewPrefixFeed(key admission.Key, request *pb.WatchPrefixRequest) (*router.PrefixFeed, error) {
	if err := p.startForwarding(); err != nil {
		return nil, err
	}
	reserve := func(size int) (release func(), refusal *pb.Error) {
		if memory, isAdmitted := p.Limiter.Subscriptions.TryAcquire(key, size); isAdmitted {
			return memory.Release, nil
		}
		return nil, p.Limiter.Subscriptions.Refusal
	}
	feed, refusal := p.routers.entry.NewPrefixFeed(backend.WithTokenName(p.draining, key.Token), request,
		router.FeedOptions{Routes: p.Options.GetRoutes(), Reserve: reserve, Memory: p.newWatchMemory(key.Token)})
	if refusal != nil {
		return nil, refusal
	}
	return feed, nil
}

// Subscribe is Execute for a read that may have push_credit. The caller must cancel the subscription, and check
// its client's rights before it uses a push.
func (c *Call) Subscribe(ctx context.Context, read *pb.ReadRequest) (*pb.ReadResponse, *router.Subscription, error) {
	c.watchers = c.pipeline.watchers.joinGroup(read.SessionId, c.connection)
	result, err := c.Execute(ctx, read)
	page, _ := result.(*pb.ReadResponse)
	if c.query == nil || c.query.subscribing == nil {
		return page, nil, err
	}
	if err != nil {
		c.query.subscribing.closeSource()
	}
	return page, c.query.subscribing.upstream, err
}

// addSubscription makes the leader send its pushes to the router of this node, even if that is the leader. One
// connection then carries those of all calls, and the router follows the changes of leader.
func (c *Call) addSubscription(q *query) *pb.Error {
	if c.watchers != nil {
		q.subscribing = new(subscribingState)
	} else if read, isRead := q.operation.(*pb.ReadRequest); isRead {
		read.PushCredit = 0
	}
	return nil
}

// subscriberRights has the rights with which the subscriptions of a stream were authorized.
type subscriberRights struct {
	principal atomic.Pointer[security.Principal]
	// isOutdated is set if a later subscription had other rights.
	isOutdated, isCheckScheduled atomic.Bool
}

func haveEqualRights(a, b *security.Principal) bool {
	return a == b || a.Role == b.Role && a.Prefix == b.Prefix
}

func (r *subscriberRights) recordPrincipal(s *Stream, principal *security.Principal) {
	if s.pipeline.Options.Security == nil {
		return
	}
	if previous := r.principal.Swap(principal); previous != nil && !haveEqualRights(previous, principal) {
		r.isOutdated.Store(true)
	}
	r.scheduleCheck(s)
}

// scheduleCheck makes the sender check the rights of a stream that has no pushes.
func (r *subscriberRights) scheduleCheck(s *Stream) {
	if !s.outbox.outlet.HasSubscriptions() || r.isCheckScheduled.Swap(true) {
		return
	}
	sched.AfterFunc(s.pipeline.runtime, timeouts.SubscriberCheckInterval, func() {
		r.isCheckScheduled.Store(false)
		s.sendNow()
		r.scheduleCheck(s)
	})
}

// checkRights runs on the sender after it has taken a batch, so no push with a later commit passes a revocation. It
// returns false if it has ended the subscriptions, whose clients then repeat their requests with the current rights.
func (r *subscriberRights) checkRights(s *Stream) (isUnchanged bool) {
	previous := r.principal.Load()
	if previous == nil {
		return true
	}
	current, err := s.pipeline.Options.Security.Authenticate(s.credential)
	if isOutdated := r.isOutdated.Swap(false); err == nil && !isOutdated && haveEqualRights(previous, current) {
		return true
	}
	r.principal.CompareAndSwap(previous, current)
	s.outbox.outlet.EndAll()
	return false
}

// outletConnection implements subscription.Connection.
type outletConnection Stream

func (c *outletConnection) ScheduleSend() { (*Stream)(c).scheduleSend() }

// CountSubscriptions keeps the connection from counting as idle.
func (c *outletConnection) CountSubscriptions(change int32) { c.connection.CountRequests(change) }

// copyPrefixQuery is copyQuery for the operations of a prefix watch.
func copyPrefixQuery(request *pb.Request) message {
	if watch := request.WatchPrefix; watch != nil {
		return &pb.WatchPrefixRequest{
			Prefix: strings.Clone(watch.Prefix), Cursor: strings.Clone(watch.Cursor), SkipExisting: watch.SkipExisting,
			PushCredit: watch.PushCredit,
		}
	}
	list, position := request.ListChanges, request.ListChanges.Position
	return &pb.ListChangesRequest{
		Prefix: strings.Clone(list.Prefix), SkipExisting: list.SkipExisting, PushCredit: list.PushCredit,
		SizeLimit: list.SizeLimit,
		Position: &pb.ChangePosition{
			FirstHash: position.GetFirstHash(), LastHash: position.GetLastHash(),
			NextVersion: position.GetNextVersion(), NextDeleteVersion: position.GetNextDeleteVersion(),
		},
	}
}
