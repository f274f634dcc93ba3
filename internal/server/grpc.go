package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/reflection"
	"google.golang.org/protobuf/proto"

	"github.com/qcommit/qcommit/internal/admission"
	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/grpcwire"
	"github.com/qcommit/qcommit/internal/security"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	// streamWindowSize is what a client can send ahead of the node's reads. It allows 250 MB/s on one
	// stream at a round trip of 3 ms. Fixed windows also switch off gRPC's bandwidth-probing pings.
	streamWindowSize     = 1 << 20
	connectionWindowSize = 16 << 20
	maxHeaderSize        = 16 << 10
	maxConnectionStreams = 1024
	idleTimeout          = 5 * time.Minute
)

func (s *Server) newGRPCServer() *grpc.Server {
	options := []grpc.ServerOption{
		grpc.ForceServerCodecV2(serverCodec{}),
		experimental.BufferPool(grpcwire.BufferPool),
		grpc.StaticStreamWindowSize(streamWindowSize),
		grpc.StaticConnWindowSize(connectionWindowSize),
		grpc.ReadBufferSize(64 << 10),
		grpc.WriteBufferSize(64 << 10),
		grpc.MaxHeaderListSize(maxHeaderSize),
		grpc.MaxConcurrentStreams(maxConnectionStreams),
		grpc.ConnectionTimeout(s.options.StallTimeout / 2),
		grpc.KeepaliveParams(keepalive.ServerParameters{
			MaxConnectionIdle: idleTimeout, Time: time.Minute, Timeout: defaultStallTimeout,
		}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
	}
	if config := s.options.Security.NewGRPCServerTLS(); config != nil {
		options = append(options, grpc.Creds(credentials.NewTLS(config)))
	}
	server := grpc.NewServer(options...)
	server.RegisterService(s.describeSessionsService(), nil)
	registrar := controlRegistrar{Server: server, owner: s}
	if s.options.Admin != nil {
		pb.RegisterAdminServer(registrar, s.options.Admin)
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
			{StreamName: "GetRoutes", Handler: newUnaryHandler[pb.GetRoutesRequest](s)},
		},
	}
}

func getGRPCCredential(ctx context.Context) security.Credential {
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

func describeGRPCCall(ctx context.Context, principal *security.Principal) callReport {
	origin, _ := peer.FromContext(ctx)
	method, _ := grpc.Method(ctx)
	return callReport{principal, origin.Addr.String(), protocolGRPC, method}
}

// newCallHandler returns a handler that authenticates the caller and then runs serve.
func (s *Server) newCallHandler(serve func(*grpcCall, *security.Principal) error) grpc.StreamHandler {
	return func(_ any, stream grpc.ServerStream) error {
		call, err := newGRPCCall(stream, s.options.StallTimeout)
		if err == nil {
			principal, authenticationError := s.options.Security.Authenticate(call.credential)
			if authenticationError != nil {
				err = authenticationError
			} else {
				err = s.serveCounted(call, principal, serve)
			}
		}
		if err != nil && stream.Context().Err() == nil {
			s.reportFailure(describeGRPCCall(stream.Context(), nil), err)
		}
		return convertToGRPCError(err)
	}
}

// serveCounted bounds the calls of Sessions, also while they are idle or wait for their request or their client.
func (s *Server) serveCounted(
	call *grpcCall, principal *security.Principal, serve func(*grpcCall, *security.Principal) error,
) error {
	counted, isAdmitted := s.sessionCalls.tryAcquire(admission.Key{Token: principal.Name, Group: call.connection}, 1)
	if !isAdmitted {
		return s.sessionCalls.refusal
	}
	defer counted.release()
	return serve(call, principal)
}

func newUnaryHandler[T any, P interface {
	*T
	message
}](s *Server) grpc.StreamHandler {
	return s.newCallHandler(func(call *grpcCall, principal *security.Principal) error {
		call.connection.requestCount.Add(1)
		defer call.connection.requestCount.Add(-1)
		memory := &reservation{caller: s.newCaller(protocolGRPC, principal, call.connection.trackedConnection)}
		defer memory.release()
		response, err := s.executeUnary(call, principal, P(new(T)), memory)
		if err != nil {
			return err
		}
		return call.send(response)
	})
}

func (s *Server) executeUnary(
	call *grpcCall, principal *security.Principal, request message, memory *reservation,
) (message, error) {
	buffer, err := call.receiveOnly(memory.caller)
	if err != nil {
		return nil, err
	}
	memory.caller.requestMemory = &buffer.memory
	defer func() { buffer.release() }()
	if _, isCommit := request.(*pb.CommitRequest); isCommit {
		if count := countFields(*buffer.data, commitMessagesField); count > backend.MaxMessageCount {
			return nil, backend.NewMessageCountError(count)
		}
	}
	if err := request.UnmarshalVT(*buffer.data); err != nil {
		return nil, backend.NewInvalidArgumentError("the request is not valid protobuf: %v", err)
	}
	// Forwarded unknown fields could exceed the leader's frame limit, which ends a connection that callers share.
	request.(proto.Message).ProtoReflect().SetUnknown(nil)
	if _, isGetRoutes := request.(*pb.GetRoutesRequest); isGetRoutes {
		return cmp.Or(s.options.GetRoutes(), &pb.Routes{}), nil
	}
	return s.execute(call.Context(), principal, request, memory)
}
