package server

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/security"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	// maxForwarderCount is the number of tokens that get their own connections to the leaders, and with them
	// their own concurrency limit there. Further tokens share one more forwarder.
	maxForwarderCount = 8
	// forwardedWriteOverhead is the memory of a forwarded write besides its content.
	forwardedWriteOverhead = 1 << 10
)

// gateway bounds the connections in a large cluster. A client gets a partition map that names a few nodes, and
// those forward every request of its connections, over connections that all their clients share.
type gateway struct {
	options Options
	// budgets is separate from Server.streamBudgets for the same reason as Server.unaryBudgets.
	budgets budgets
	layout  atomic.Pointer[gatewayLayout]

	mutex      sync.Mutex // guards forwarders, whose key is a token name
	forwarders map[string]*client.Forwarder
}

// gatewayLayout caches what follows from the node count of routes.
type gatewayLayout struct {
	routes        *pb.Routes
	sectorCount   int
	overloadError *pb.Error
}

func newGateway(options Options) *gateway {
	g := &gateway{options: options, budgets: newNodeBudgets(), forwarders: map[string]*client.Forwarder{}}
	// Each class exceeds maxStreamRequestBytes, so that a single client is delayed and not refused.
	g.budgets.requests = newBudget(64<<20, 64<<20, 128<<20)
	g.layout.Store(&gatewayLayout{overloadError: errOverloaded})
	return g
}

func (g *gateway) getLayout() *gatewayLayout {
	layout := g.layout.Load()
	if routes := g.options.GetRoutes(); routes != layout.routes {
		nodeCount := routes.CountNodes()
		layout = &gatewayLayout{routes, getSectorCount(g.options.ClientRouting, nodeCount), scaleRetryHint(nodeCount)}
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
	return newGatewayRoutes(layout.routes, layout.sectorCount, seed)
}

func (g *gateway) getForwarder(tokenName string) *client.Forwarder {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.forwarders[tokenName] == nil && len(g.forwarders) >= maxForwarderCount {
		tokenName = ""
	}
	if g.forwarders[tokenName] == nil {
		g.forwarders[tokenName] = client.NewForwarder(g.options.GetRoutes, g.options.Security.NewPeerClientTLS(), tokenName)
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
		s.tenant = hello.TokenName
	}
	if g := s.server.gateway; hello.GatewaySeed != 0 && g.getLayout().sectorCount > 0 {
		s.forwarder = g.getForwarder(principal.Name)
		s.responseBudgets[len(s.responseBudgets)-1] = g.budgets.responses
	}
}

// forwardWrite answers request, whose encoding has size bytes, unless it returns an error. The leader
// validates its content.
func (s *stream) forwardWrite(request *pb.Request, size int, principal *security.Principal) *pb.Error {
	if err := authorizeWrite(principal, request.Commit, request.Delete); err != nil {
		return err
	}
	memory := s.server.gateway.budgets.requests
	size += forwardedWriteOverhead
	if !memory.tryAcquire(size) {
		return errOverloaded
	}
	s.server.metrics.forwardedRequests.Inc()
	s.outbox.addRequestBytes(size)
	id := request.Id
	deliverResult := func(response *pb.Response, err error) {
		memory.release(size)
		s.outbox.addRequestBytes(-size)
		if err != nil {
			response = &pb.Response{Error: convertError(err)}
		}
		response.Id = id
		s.outbox.Deliver(&pb.ResponseBatch{Responses: []*pb.Response{response}})
	}
	if err := s.forwarder.ForwardWrite(s.ctx, request, deliverResult); err != nil {
		deliverResult(nil, err)
	}
	return nil
}

func (q *streamQuery) forward(ctx context.Context) (*pb.Response, error) {
	q.stream.server.metrics.forwardedRequests.Inc()
	response, err := q.stream.forwarder.ForwardQuery(ctx, q.request)
	if err == nil {
		response.Id = q.id
	}
	return response, err
}
