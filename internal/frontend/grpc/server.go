// Package grpc connects the service Sessions to the request pipeline, and serves Admin, health and reflection.
package grpc

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/reflection"

	"github.com/qcommit/qcommit/internal/admission"
	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/grpcwire"
	"github.com/qcommit/qcommit/internal/frontend"
	"github.com/qcommit/qcommit/internal/frontend/report"
	"github.com/qcommit/qcommit/internal/frontend/sockets"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/security"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	// streamWindowSize is what a client can send ahead of the node's reads. It allows 250 MB/s on one
	// stream at a round trip of 3 ms. Fixed windows also switch off gRPC's bandwidth-probing pings.
	streamWindowSize     = 1 << 20
	connectionWindowSize = 16 << 20
	maxConnectionStreams = 1024
)

// Server serves one gRPC listener.
type Server struct {
	pipeline    *frontend.Pipeline
	connections *sockets.Set
	grpc        *grpc.Server
}

// NewServer returns a Server that is not yet serving. admin may be nil.
func NewServer(pipeline *frontend.Pipeline, connections *sockets.Set, admin pb.AdminServer) *Server {
	s := &Server{pipeline: pipeline, connections: connections}
	s.grpc = s.newGRPCServer(admin)
	return s
}

// Serve serves listener and closes it.
func (s *Server) Serve(listener net.Listener) error {
	return s.grpc.Serve(boundedListener{s.connections.WrapListener(listener), s.pipeline.Options.StallTimeout})
}

// Shutdown closes the listener and waits for the calls in progress.
func (s *Server) Shutdown() { s.grpc.GracefulStop() }

// Close closes the listener and all connections.
func (s *Server) Close() { s.grpc.Stop() }

func (s *Server) newGRPCServer(admin pb.AdminServer) *grpc.Server {
	options := []grpc.ServerOption{
		grpc.ForceServerCodecV2(serverCodec{}),
		experimental.BufferPool(grpcwire.BufferPool),
		grpc.StaticStreamWindowSize(streamWindowSize),
		grpc.StaticConnWindowSize(connectionWindowSize),
		grpc.ReadBufferSize(64 << 10),
		grpc.WriteBufferSize(64 << 10),
		grpc.MaxHeaderListSize(sockets.MaxHeaderSize),
		grpc.MaxConcurrentStreams(maxConnectionStreams),
		grpc.ConnectionTimeout(s.pipeline.Options.StallTimeout / 2),
		grpc.KeepaliveParams(keepalive.ServerParameters{
			MaxConnectionIdle: timeouts.IdleClientConnection,
			Time:              timeouts.GRPCKeepaliveInterval, Timeout: timeouts.ClientStall,
		}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
	}
	if config := s.pipeline.Options.Security.NewGRPCServerTLS(); config != nil {
		options = append(options, grpc.Creds(credentials.NewTLS(config)))
	}
	server := grpc.NewServer(options...)
	server.RegisterService(s.describeSessionsService(), nil)
	registrar := controlRegistrar{Server: server, owner: s}
	if admin != nil {
		pb.RegisterAdminServer(registrar, admin)
	}
	grpc_health_v1.RegisterHealthServer(registrar, &healthServer{server: s})
	reflection.Register(registrar)
	return server
}

// describeSessionsService registers every method as a stream handler, which is the same on the wire.
// A generated unary handler would receive the whole request before authentication and flow control.
func (s *Server) describeSessionsService() *grpc.ServiceDesc {
	return &grpc.ServiceDesc{
		ServiceName: pb.Sessions_ServiceDesc.ServiceName,
		Metadata:    pb.Sessions_ServiceDesc.Metadata,
		Streams: []grpc.StreamDesc{
			{StreamName: "Stream", Handler: s.newCallHandler(s.serveStream), ServerStreams: true, ClientStreams: true},
			{StreamName: "Commit", Handler: newUnaryHandler[pb.CommitRequest](s)},
			{StreamName: "Delete", Handler: newUnaryHandler[pb.DeleteRequest](s)},
			{StreamName: "DeletePrefix", Handler: newUnaryHandler[pb.DeletePrefixRequest](s)},
			{StreamName: "Read", Handler: newUnaryHandler[pb.ReadRequest](s)},
			{StreamName: "Stat", Handler: newUnaryHandler[pb.StatRequest](s)},
			{StreamName: "List", Handler: newUnaryHandler[pb.ListRequest](s)},
			{StreamName: "Flush", Handler: newUnaryHandler[pb.FlushRequest](s)},
			{StreamName: "CommitV3", Handler: newUnaryHandler[pb.CommitRequest](s)},
			{StreamName: "DeleteV2", Handler: newUnaryHandler[pb.DeleteRequest](s)},
			{StreamName: "GetRoutes", Handler: newUnaryHandler[pb.GetRoutesRequest](s)},
		},
	}
}

func getCredential(ctx context.Context) security.Credential {
	var authorization string
	if values := metadata.ValueFromIncomingContext(ctx, "authorization"); len(values) > 0 {
		authorization = values[0]
	}
	var state *tls.ConnectionState
	if caller, ok := peer.FromContext(ctx); ok {
		if info, isTLS := caller.AuthInfo.(credentials.TLSInfo); isTLS {
			state = &info.State
		}
	}
	return security.ParseCredential(authorization, state)
}

func describeCall(ctx context.Context, principal *security.Principal) report.Call {
	origin, _ := peer.FromContext(ctx)
	method, _ := grpc.Method(ctx)
	return report.Call{
		Principal: principal, Address: origin.Addr.String(), Protocol: report.ProtocolGRPC, Operation: method,
	}
}

// newCallHandler returns a handler that authenticates the caller and then runs serve.
func (s *Server) newCallHandler(serve func(*serverCall, *security.Principal) error) grpc.StreamHandler {
	return func(_ any, stream grpc.ServerStream) error {
		call, err := newServerCall(stream, s.pipeline.Options.StallTimeout)
		if err == nil {
			principal, authenticationError := s.pipeline.Options.Security.Authenticate(call.credential)
			if authenticationError != nil {
				err = authenticationError
			} else {
				err = s.serveCounted(call, principal, serve)
			}
		}
		if err != nil && stream.Context().Err() == nil {
			s.pipeline.Reporter.RecordFailure(describeCall(stream.Context(), nil), err)
		}
		return ConvertError(err)
	}
}

// serveCounted bounds the calls of Sessions, also while they are idle or wait for their request or their client.
func (s *Server) serveCounted(
	call *serverCall, principal *security.Principal, serve func(*serverCall, *security.Principal) error,
) error {
	calls := s.pipeline.Limiter.SessionCalls
	counted, isAdmitted := calls.TryAcquire(admission.Key{Token: principal.Name, Group: call.connection}, 1)
	if !isAdmitted {
		return calls.Refusal
	}
	defer counted.Release()
	return serve(call, principal)
}

func newUnaryHandler[T any, P interface {
	*T
	backend.Message
}](s *Server) grpc.StreamHandler {
	return s.newCallHandler(func(call *serverCall, principal *security.Principal) error {
		call.connection.CountRequests(1)
		defer call.connection.CountRequests(-1)
		unary := s.pipeline.StartCall(report.ProtocolGRPC, call.connection.Connection, principal)
		defer unary.Close()
		response, err := s.executeUnary(call, unary, P(new(T)))
		if err != nil {
			return err
		}
		return call.send(response)
	})
}

func (s *Server) executeUnary(
	call *serverCall, unary *frontend.Call, request backend.Message,
) (_ backend.Message, err error) {
	if unary.Body, err = call.receiveOnly(&unary.Caller); err != nil {
		return nil, err
	}
	defer unary.Body.Release()
	if err := frontend.DecodeOperation(*unary.Body.Data, request); err != nil {
		return nil, err
	}
	if _, isGetRoutes := request.(*pb.GetRoutesRequest); isGetRoutes {
		return cmp.Or(s.pipeline.Options.GetRoutes(), &pb.Routes{}), nil
	}
	return unary.Execute(call.Context(), request)
}
