package frontend

import (
	"context"
	"time"

	"github.com/qcommit/qcommit/internal/frontend/report"
	"github.com/qcommit/qcommit/internal/frontend/routing"
	"github.com/qcommit/qcommit/internal/security"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// Handshake is a node's answer to a client that opens a stream.
type Handshake struct {
	// Response is sent to a client of the framed protocol. If it has an error, no stream may be opened.
	Response *pb.ResponseBatch

	pipeline   *Pipeline
	connection Connection
	credential security.Credential
	principal  *security.Principal
	hello      *pb.Hello
	// startTime precedes the sending of Response.
	startTime time.Duration
}

// AnswerHello authenticates a client. hello is nil for a gRPC stream. The cluster and the address are checked before
// the token, because a client takes a refused token as final.
func (p *Pipeline) AnswerHello(connection Connection, credential security.Credential, hello *pb.Hello) *Handshake {
	routes, response := p.Options.GetRoutes(), new(pb.ResponseBatch)
	h := &Handshake{
		Response: response, pipeline: p, connection: connection, credential: credential, hello: hello,
		startTime: p.runtime.Elapsed(),
	}
	switch address := p.Options.Address; {
	case hello.GetClusterId() != 0 && hello.ClusterId != routes.GetClusterId():
		response.Error = pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"the node belongs to cluster %016x, expected %016x", routes.GetClusterId(), hello.ClusterId)
	case address != "" && hello.GetAddress() != "" && address != hello.Address && routes.HasAddress(hello.Address):
		response.Error = pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"the connection for %s has reached another node; check the name resolution", hello.Address)
	case p.isOutdatedNode(credential, hello):
		response.Error = pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"the cluster is finalized, and accepts no request through a node of release 0.4.0; upgrade or stop it")
	default:
		h.principal, response.Error = p.Options.Security.Authenticate(credential)
	}
	if response.Error == nil && hello.GetRequestsRoutes() {
		response.Routes = p.Directory.SelectRoutes(hello.GatewaySeed)
	}
	return h
}

// isOutdatedNode reports whether hello comes from a refused node, which would forward a commit without its writer
// epoch. Later releases name the dialed address. Without credentials, such a node looks like an SDK of its release.
func (p *Pipeline) isOutdatedNode(credential security.Credential, hello *pb.Hello) bool {
	isOldForwarder := credential.IsNode() && hello != nil && hello.Address == "" && !hello.RequestsRoutes
	return isOldForwarder && p.Options.IsFinalized != nil && p.Options.IsFinalized()
}

// StreamOptions describe the transport of a Stream.
type StreamOptions struct {
	// WakeSender is called, from any task, when TakeBatch or GetFinalError may have a new result. It must not block.
	// The first call can precede the return of OpenStream.
	WakeSender func()
	// UnreadInputSize is what the transport may buffer while the receiver waits. It is 0 if input stays in a socket.
	UnreadInputSize int
}

// OpenStream returns the client's stream. The caller must call Stream.Close.
func (h *Handshake) OpenStream(options StreamOptions) *Stream {
	p, tokenName, seed := h.pipeline, h.principal.Name, h.hello.GetGatewaySeed()
	if h.hello.GetTokenName() != "" && h.credential.IsNode() {
		tokenName = h.hello.TokenName
	}
	s := &Stream{options: options, credential: h.credential, hasHello: h.hello != nil, handshakeTime: h.startTime}
	s.Caller = Caller{
		pipeline: p, source: s, connection: h.connection, queueClient: h.connection, hop: p.Limiter.Leader,
		results: p.results, clientKey: p.runtime.Uint64(),
		origin: report.Origin{
			Protocol: report.ProtocolStream, Token: p.Reporter.GetToken(tokenName), Connection: h.connection,
		},
	}
	if seed != 0 {
		// All connections of an SDK client have its seed. With a turn of their own, its reads would be served in
		// full during an overload, and only its commits refused.
		s.queueClient = seed
	}
	if p.Directory.UsesGateways(seed) {
		s.hop, s.forwarder = p.Limiter.Gateway, p.routers.getForwarder(h.principal.Name)
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.queryContext, s.cancelQueries = context.WithCancel(s.ctx)
	s.outbox = newOutbox(&s.Caller, s.sendNow, p.subscriptions.NewOutlet((*outletConnection)(s)))
	s.watcher = p.Directory.NewWatcher(routing.Client{
		SendRoutes: s.outbox.addAnnouncements, Forwarder: s.forwarder, GatewaySeed: seed,
	})
	s.removeDrainHook = p.drainHooks.addHook(func() { s.EndInput(ErrDraining) })
	return s
}
