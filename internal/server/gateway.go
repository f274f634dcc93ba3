package server

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/security"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// maxForwarderCount is the number of tokens that get their own connections to the leaders. Further tokens share
// one more forwarder, whose requests name their tokens.
const maxForwarderCount = 8

// gateway bounds the connections in a large cluster. A client gets a partition map that names a few nodes, and
// those forward every request of its connections, over connections that all their clients share.
type gateway struct {
	options Options
	layout  atomic.Pointer[gatewayLayout]

	mutex      sync.Mutex // guards forwarders, whose key is a token name
	forwarders map[string]*client.Forwarder
}

// gatewayLayout caches what follows from the node count of routes.
type gatewayLayout struct {
	routes      *pb.Routes
	sectorCount int
}

func newGateway(options Options) *gateway {
	g := &gateway{options: options, forwarders: map[string]*client.Forwarder{}}
	g.layout.Store(&gatewayLayout{})
	return g
}

func (g *gateway) getLayout() *gatewayLayout {
	layout := g.layout.Load()
	if routes := g.options.GetRoutes(); routes != layout.routes {
		nodeCount := routes.CountNodes()
		layout = &gatewayLayout{routes, getSectorCount(g.options.ClientRouting, nodeCount)}
		g.layout.Store(layout)
	}
	return layout
}

// selectRoutes returns the partition map for the client with seed.
func (g *gateway) selectRoutes(seed uint32) *pb.Routes {
	layout := g.getLayout()
	if seed == 0 || layout.sectorCount == 0 {
		return layout.routes
	}
	return newGatewayRoutes(layout, seed)
}

func (g *gateway) getForwarder(tokenName string) *client.Forwarder {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.forwarders[tokenName] == nil && len(g.forwarders) >= maxForwarderCount {
		tokenName = ""
	}
	if g.forwarders[tokenName] == nil {
		g.forwarders[tokenName] = client.NewForwarder(g.options.GetRoutes, g.options.Security.NewPeerClientTLS(),
			tokenName)
	}
	return g.forwarders[tokenName]
}

func (g *gateway) close() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, forwarder := range g.forwarders {
		forwarder.Close()
	}
}

// applyHello makes s either end of a forwarded request's path, if hello asks for that.
func (s *stream) applyHello(hello *pb.Hello, principal *security.Principal) {
	if hello.TokenName != "" && s.credential.IsNode() {
		s.token = s.server.metrics.getToken(hello.TokenName)
	}
	if hello.GatewaySeed != 0 {
		// All connections of an SDK client have its seed. With a turn of their own, its reads would be served in
		// full during an overload, and only its commits refused.
		s.queueClient = hello.GatewaySeed
	}
	if g := s.server.gateway; hello.GatewaySeed != 0 && g.getLayout().sectorCount > 0 {
		s.forwarder, s.gatewaySeed = g.getForwarder(principal.Name), hello.GatewaySeed
		s.resources = s.server.gatewayResources
	}
}

// forwardWrite answers request unless it returns an error. The leader validates its content.
func (s *stream) forwardWrite(request *pb.Request, pending pendingRequest) *pb.Error {
	if err := authorizeWrite(pending.batch.principal, request.Commit, request.Delete); err != nil {
		return err
	}
	firstSendTime, err := s.getFirstSendTime(request.Age, pending.batch.startTime, pending.batch.size)
	if err != nil {
		return err
	}
	s.server.metrics.forwardedRequests.Inc()
	if request.TimeoutMs > 0 {
		request.TimeoutMs -= uint32(pending.waitTime.Milliseconds()) // A request expires before this reaches 0.
	}
	request.TokenName = s.token.name
	pending.retainData()
	deliverResult := func(response *pb.Response, err error) {
		if err != nil {
			response = &pb.Response{Error: backend.ConvertError(err)}
		}
		response.Id = pending.id
		s.server.reportRequest(s.caller, pending.newReport(operationForward, response.Error))
		pending.execution.release()
		pending.releaseData()
		s.outbox.Deliver(&pb.ResponseBatch{Responses: []*pb.Response{response}})
	}
	ctx := backend.WithFirstSendTime(s.ctx, firstSendTime)
	if err := s.forwarder.ForwardWrite(ctx, request, deliverResult); err != nil {
		deliverResult(nil, err)
	}
	return nil
}

func (q *streamQuery) forward(ctx context.Context) (*pb.Response, error) {
	q.stream.server.metrics.forwardedRequests.Inc()
	if read, isRead := q.request.(*pb.ReadRequest); isRead {
		page, err := reserveBeforeTransfer(deductWaitTime(q.forwardRead), &q.memory)(ctx, read)
		return &pb.Response{Id: q.id, Read: page}, err
	}
	response, err := q.stream.forwarder.ForwardQuery(ctx, q.request)
	if err == nil {
		response.Id = q.id
	}
	return response, err
}

func (q *streamQuery) forwardRead(ctx context.Context, request *pb.ReadRequest) (*pb.ReadResponse, error) {
	response, err := q.stream.forwarder.ForwardQuery(ctx, request)
	return response.GetRead(), err
}
