package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"strings"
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
	// maxControlMessageSize bounds a request to any service other than Sessions.
	maxControlMessageSize = 1 << 20
	maxHeaderSize         = 16 << 10
	maxConnectionStreams  = 1024
	idleTimeout           = 5 * time.Minute
)

func (s *Server) newGRPCServer() *grpc.Server {
	options := []grpc.ServerOption{
		grpc.ForceServerCodecV2(serverCodec{}),
		experimental.BufferPool(grpcwire.BufferPool),
		grpc.StaticStreamWindowSize(streamWindowSize),
		grpc.StaticConnWindowSize(connectionWindowSize),
		grpc.ReadBufferSize(64 << 10),
		grpc.WriteBufferSize(64 << 10),
		grpc.MaxRecvMsgSize(maxControlMessageSize),
		grpc.MaxHeaderListSize(maxHeaderSize),
		grpc.MaxConcurrentStreams(maxConnectionStreams),
		grpc.ConnectionTimeout(s.options.StallTimeout / 2),
		grpc.KeepaliveParams(keepalive.ServerParameters{
			MaxConnectionIdle: idleTimeout, Time: time.Minute, Timeout: defaultStallTimeout,
		}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
		grpc.UnaryInterceptor(s.interceptUnaryCall),
		grpc.StreamInterceptor(
			func(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
				if _, err := s.authorizeMethod(stream.Context(), info.FullMethod); err != nil {
					return err
				}
				return handler(service, stream)
			}),
	}
	if config := s.options.Security.NewGRPCServerTLS(); config != nil {
		options = append(options, grpc.Creds(credentials.NewTLS(config)))
	}
	server := grpc.NewServer(options...)
	server.RegisterService(s.describeSessionsService(), nil)
	if s.options.Admin != nil {
		pb.RegisterAdminServer(server, s.options.Admin)
	}
	grpc_health_v1.RegisterHealthServer(server, &healthServer{server: s})
	reflection.Register(server)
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

// interceptUnaryCall authorizes a call to a service other than Sessions, and audits one that can change the cluster.
func (s *Server) interceptUnaryCall(
	ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler,
) (any, error) {
	principal, err := s.authorizeMethod(ctx, info.FullMethod)
	if err != nil {
		return nil, err
	}
	response, err := handler(ctx, request)
	if strings.HasPrefix(info.FullMethod, "/qcommit.v1.Admin/") &&
		info.FullMethod != pb.Admin_GetStatus_FullMethodName {
		s.reportAdminCall(describeGRPCCall(ctx, principal), request.(proto.Message), err)
	}
	return response, err
}

// authorizeMethod guards the services other than Sessions. An unlisted method requires the admin role.
func (s *Server) authorizeMethod(ctx context.Context, method string) (*security.Principal, error) {
	if strings.HasPrefix(method, "/qcommit.v1.Sessions/") || strings.HasPrefix(method, "/grpc.health.v1.Health/") {
		return nil, nil
	}
	principal, err := s.options.Security.Authenticate(getGRPCCredential(ctx))
	switch {
	case err != nil, strings.HasPrefix(method, "/grpc.reflection."):
	case method == pb.Admin_GetStatus_FullMethodName:
		err = principal.AuthorizeCluster(security.RoleReadOnly)
	default:
		err = principal.AuthorizeCluster(security.RoleAdmin)
	}
	if err == nil {
		return principal, nil
	}
	s.reportFailure(describeGRPCCall(ctx, principal), err)
	return nil, convertToGRPCError(err)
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
				err = serve(call, principal)
			}
		}
		if err != nil && stream.Context().Err() == nil {
			s.reportFailure(describeGRPCCall(stream.Context(), nil), err)
		}
		return convertToGRPCError(err)
	}
}

func newUnaryHandler[T any, P interface {
	*T
	message
}](s *Server) grpc.StreamHandler {
	return s.newCallHandler(func(call *grpcCall, principal *security.Principal) error {
		call.connection.requestCount.Add(1)
		defer call.connection.requestCount.Add(-1)
		memory := &reservation{caller: s.newCaller(protocolGRPC, principal, call.connection)}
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
	defer buffer.release()
	if _, isCommit := request.(*pb.CommitRequest); isCommit {
		if count := countFields(*buffer.data, commitMessagesField); count > backend.MaxMessageCount {
			return nil, backend.NewMessageCountError(count)
		}
	}
	if err := request.UnmarshalVT(*buffer.data); err != nil {
		return nil, backend.NewInvalidArgumentError("the request is not valid protobuf: %v", err)
	}
	if _, isGetRoutes := request.(*pb.GetRoutesRequest); isGetRoutes {
		return cmp.Or(s.options.GetRoutes(), &pb.Routes{}), nil
	}
	return s.execute(call.Context(), principal, request, memory)
}
