package frontend

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/frontend/capacity"
	"github.com/qcommit/qcommit/internal/frontend/report"
	"github.com/qcommit/qcommit/internal/frontend/routing"
	"github.com/qcommit/qcommit/internal/router"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// maxForwarderCount is the number of tokens that get their own connections from a gateway to the leaders. Further
// tokens share one more forwarder, whose requests name their tokens.
const maxForwarderCount = 8

var errUninitialized = pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
	"the node has no partition map: it is starting, or the cluster is not initialized (see qcommit init)")

// routerSet has the routers with which a node forwards requests.
type routerSet struct {
	// entry retries on behalf of a Call, as an SDK does.
	entry          *router.Router
	gatewayOptions router.Options
	isClosed       atomic.Bool

	mutex      sync.Mutex // guards forwarders, whose key is a token name
	forwarders map[string]*router.Router
}

func newRouterSet(options Options, directory *routing.Directory) *routerSet {
	gatewayOptions := router.Options{
		Runtime: options.Runtime, Transport: options.Transport, CheckPeer: options.CheckPeer,
		GetRoutes: options.GetRoutes, IgnoresCredits: true,
	}
	entryOptions, gatewaySeed := gatewayOptions, uint32(options.Runtime.Uint64())|1
	entryOptions.GetRoutes = func() *pb.Routes { return directory.SelectRoutes(gatewaySeed) }
	entryOptions.FailOnBufferFull = true
	// The pools bound each token's requests. All tokens would share a bound of the router, so none is reachable.
	entryOptions.MaxInFlightCount, entryOptions.MaxInFlightBytes = 4*capacity.CallCapacity, 1<<44
	return &routerSet{
		entry: router.New(entryOptions), gatewayOptions: gatewayOptions, forwarders: map[string]*router.Router{},
	}
}

// getForwarder returns the router for a gateway's streams of the token called tokenName.
func (s *routerSet) getForwarder(tokenName string) *router.Router {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.forwarders[tokenName] == nil && len(s.forwarders) >= maxForwarderCount {
		tokenName = ""
	}
	if s.forwarders[tokenName] == nil {
		s.forwarders[tokenName] = router.NewForwarder(s.gatewayOptions, tokenName)
	}
	return s.forwarders[tokenName]
}

func (s *routerSet) close() {
	if s.isClosed.Swap(true) {
		return
	}
	s.entry.Close()
	s.mutex.Lock()
	forwarders := maps.Clone(s.forwarders)
	s.mutex.Unlock()
	for _, tokenName := range slices.Sorted(maps.Keys(forwarders)) {
		forwarders[tokenName].Close()
	}
}

// isForwardable reports whether another attempt, on the current leader, may succeed.
func isForwardable(err *pb.Error) bool {
	switch err.GetCode() {
	case pb.ErrorCode_ERROR_CODE_NOT_LEADER, pb.ErrorCode_ERROR_CODE_UNAVAILABLE:
		return true
	case pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN:
		return !err.IsExpired
	default:
		return false
	}
}

// forwardWrite sends a write of a gateway's stream to its leader, which validates the content. It does not block.
func (r *request) forwardWrite(content requestContent) {
	forwarded, c, envelope := *r, r.caller, content.envelope
	forwarded.label = report.OperationForward
	c.pipeline.Reporter.CountForwardedRequest()
	if envelope.TimeoutMs > 0 {
		envelope.TimeoutMs -= uint32(r.queueTime.Milliseconds()) // A request expires before this reaches 0.
	}
	envelope.TokenName = c.origin.Token.Name
	forwarded.batch.retain()
	handleResponse := func(response *pb.Response, err error) {
		if err != nil {
			response = &pb.Response{Error: backend.ConvertError(err)}
		}
		forwarded.finish(response)
		forwarded.batch.release()
		c.pipeline.senders.startSenders()
	}
	ctx := backend.WithFirstSendTime(c.ctx, content.firstSendTime)
	if err := c.forwarder.ForwardWrite(ctx, envelope, handleResponse); err != nil {
		handleResponse(nil, err)
	}
}

// startForwarding precedes each forwarded request that waits for its response.
func (p *Pipeline) startForwarding() error {
	if len(p.Options.GetRoutes().GetRoutes()) == 0 {
		return errUninitialized
	}
	p.Reporter.CountForwardedRequest()
	return nil
}

func (q *query) forward(ctx context.Context) (message, error) {
	if err := q.caller.pipeline.startForwarding(); err != nil {
		return nil, err
	}
	forwarder := q.caller.forwarder
	switch operation := q.operation.(type) {
	case *pb.ReadRequest:
		return q.forwardRead(ctx)
	case *pb.FlushRequest:
		return forwarder.Flush(ctx, operation)
	case *pb.ListRequest:
		list, err := q.acquireList(ctx)
		if err != nil {
			return nil, err
		}
		defer list.Release()
		return forwarder.List(ctx, operation)
	default:
		response, err := q.forwardQuery(ctx, operation)
		return getResult(response), err
	}
}

// forwardRead makes the leader send a large page only once memory is reserved for it here. Otherwise an overloaded
// node would spend its time on pages that it drops.
func (q *query) forwardRead(ctx context.Context) (*pb.ReadResponse, error) {
	for {
		read := q.newReadAttempt()
		read.SizeLimit = uint32(max(q.memory.size, capacity.MediumSizeLimit))
		if q.memory.limit > 0 {
			read.SizeLimit = min(read.SizeLimit, uint32(q.memory.limit))
		}
		page, err := q.readFromLeader(ctx, read)
		requiredSize := int(backend.ConvertError(err).GetRequiredSize())
		if requiredSize == 0 {
			return page, err
		}
		// requiredSize can include unrequested commits. The page is known only to exceed the limit.
		if err := q.memory.Reserve(requiredSize, int(read.SizeLimit)+1); err != nil {
			return nil, err
		}
	}
}

// readFromLeader leaves the encoding of a gateway's page to the client and the leader.
func (q *query) readFromLeader(ctx context.Context, read *pb.ReadRequest) (*pb.ReadResponse, error) {
	if !q.isRelayed() {
		return q.caller.forwarder.Read(ctx, read)
	}
	response, err := q.forwardQuery(ctx, read)
	return response.GetRead(), err
}

// forwardQuery keeps the leader's subscription, if operation asks for one.
func (q *query) forwardQuery(ctx context.Context, operation message) (response *pb.Response, err error) {
	if q.subscribing == nil {
		return q.caller.forwarder.ForwardQuery(ctx, operation)
	}
	q.subscribing.closeSource()
	response, q.subscribing.upstream, err = q.caller.forwarder.Subscribe(ctx, operation, router.QueueOptions{
		Size: relayQueueSize, MaxSize: maxRelayQueueSize, Memory: q.caller.pipeline.newWatchMemory(q.token.Name),
	})
	return response, err
}
