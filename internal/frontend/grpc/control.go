package grpc

import (
	"context"
	"errors"
	"io"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/qcommit/qcommit/internal/admission"
	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/security"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// A control call is a call to a gRPC service other than Sessions.
const (
	// maxAdminMessageSize bounds a request that needs the admin role, and maxControlMessageSize any other.
	maxAdminMessageSize   = 1 << 20
	maxControlMessageSize = 4 << 10
	// A control call is charged its possible input, and controlCallOverhead for its goroutine and headers.
	controlCallOverhead = 32 << 10
)

// controlRegistrar registers every method as a stream handler, which is the same on the wire. gRPC's own handlers
// would receive a request before authentication, and without a timeout or a bound of the node.
type controlRegistrar struct {
	*grpc.Server
	owner *Server
}

// RegisterService implements grpc.ServiceRegistrar.
func (r controlRegistrar) RegisterService(description *grpc.ServiceDesc, implementation any) {
	guarded := *description
	guarded.Methods, guarded.Streams = nil, nil
	for _, method := range description.Methods {
		guarded.Streams = append(guarded.Streams, grpc.StreamDesc{
			StreamName: method.MethodName,
			Handler: func(service any, stream grpc.ServerStream) error {
				call := stream.(*controlCall)
				response, err := method.Handler(service, call.Context(), call.RecvMsg, call.executeAndAudit)
				if err != nil {
					return err
				}
				return call.SendMsg(response)
			},
		})
	}
	guarded.Streams = append(guarded.Streams, description.Streams...)
	for index, stream := range guarded.Streams {
		method := "/" + description.ServiceName + "/" + stream.StreamName
		guarded.Streams[index].Handler = r.owner.newControlHandler(method, stream)
	}
	r.Server.RegisterService(&guarded, implementation)
}

// controlAccess selects who may make a control call.
type controlAccess int

const (
	accessPublic controlAccess = iota
	accessAnyToken
	accessStatus
	accessAdmin
)

func getControlAccess(method string) controlAccess {
	switch {
	case strings.HasPrefix(method, "/grpc.health.v1.Health/"):
		return accessPublic
	case strings.HasPrefix(method, "/grpc.reflection."):
		return accessAnyToken
	case method == pb.Admin_GetStatus_FullMethodName:
		return accessStatus
	default:
		return accessAdmin
	}
}

// controlCall is the grpc.ServerStream of a control call. Its errors are gRPC status errors.
type controlCall struct {
	*serverCall
	server          *Server
	access          controlAccess
	hasClientStream bool
	// principal is nil for accessPublic.
	principal *security.Principal
}

func (s *Server) newControlHandler(method string, description grpc.StreamDesc) grpc.StreamHandler {
	access := getControlAccess(method)
	return func(service any, stream grpc.ServerStream) error {
		transport, err := newServerCall(stream, s.pipeline.Options.StallTimeout)
		if err != nil {
			return err
		}
		call := &controlCall{
			serverCall: transport, server: s, access: access, hasClientStream: description.ClientStreams,
		}
		call.maxRequestSize = maxControlMessageSize
		if access == accessAdmin {
			call.maxRequestSize = maxAdminMessageSize
		}
		if err := call.authorizeCaller(); err != nil {
			return err
		}
		release, err := call.acquireMemory()
		if err != nil {
			return err
		}
		defer release()
		return description.Handler(service, call)
	}
}

// authorizeCaller checks the call's credential against the current tokens.
func (c *controlCall) authorizeCaller() error {
	if c.access == accessPublic {
		return nil
	}
	var err *pb.Error
	c.principal, err = c.server.pipeline.Options.Security.Authenticate(c.credential)
	switch {
	case err != nil, c.access == accessAnyToken:
	case c.access == accessStatus:
		err = c.principal.AuthorizeCluster(security.RoleReadOnly)
	default:
		err = c.principal.AuthorizeCluster(security.RoleAdmin)
	}
	if err != nil {
		return c.reportRefusal(err)
	}
	return nil
}

func (c *controlCall) reportRefusal(err *pb.Error) error {
	c.server.pipeline.Reporter.RecordFailure(describeCall(c.Context(), c.principal), err)
	return ConvertError(err)
}

// acquireMemory always admits one health call per connection, so that other callers without a token cannot make a
// probe fail. The connection limit bounds those calls.
func (c *controlCall) acquireMemory() (release func(), _ error) {
	if c.access == accessPublic && c.connection.hasHealthCall.CompareAndSwap(false, true) {
		return func() { c.connection.hasHealthCall.Store(false) }, nil
	}
	key, cost := admission.Key{Group: c.connection}, controlCallOverhead+c.maxRequestSize
	if c.principal != nil {
		key.Token = c.principal.Name
	}
	if c.hasClientStream {
		cost += streamWindowSize
	}
	memory, isAdmitted := c.server.pipeline.Limiter.ControlCalls.TryAcquire(key, cost)
	if !isAdmitted {
		return nil, c.reportRefusal(c.server.pipeline.Limiter.ControlCalls.Refusal)
	}
	return memory.Release, nil
}

// RecvMsg implements grpc.ServerStream. The token may have been revoked while the request was in transfer.
func (c *controlCall) RecvMsg(request any) error {
	switch err := c.receiveRequest(request); {
	case err == nil:
		return c.authorizeCaller()
	case errors.Is(err, io.EOF):
		return io.EOF
	default:
		return ConvertError(err)
	}
}

// readRest fills rest with the part of a message that follows its head.
func (c *controlCall) readRest(rest []byte) error {
	c.connection.Input.StartTransfer()
	defer c.connection.Input.EndTransfer()
	_, err := io.ReadFull(&bodyReader{c.serverCall, time.Now().Add(c.stallTimeout)}, rest)
	return err
}

func (c *controlCall) receiveRequest(request any) error {
	receiveHead := c.receiveOnlyHead
	if c.hasClientStream {
		receiveHead = c.receiveHead
	}
	size, head, err := receiveHead()
	if err != nil {
		return err
	}
	defer head.Free()
	data := make([]byte, size)
	if err := c.readRest(data[head.CopyTo(data):]); err != nil {
		return err
	}
	if err := (serverCodec{}).Unmarshal(mem.BufferSlice{mem.SliceBuffer(data)}, request); err != nil {
		return backend.NewInvalidArgumentError("the request is not valid protobuf: %v", err)
	}
	if c.hasClientStream {
		return nil
	}
	return c.receiveEnd()
}

// SendMsg implements grpc.ServerStream.
func (c *controlCall) SendMsg(response any) error {
	encoded, err := serverCodec{}.Marshal(response)
	if err != nil {
		return err
	}
	tracked := newTrackedMessage(encoded.Len())
	encoded.CopyTo(*tracked.data)
	encoded.Free()
	return ConvertError(c.sendEncoded(tracked))
}

// executeAndAudit is a grpc.UnaryServerInterceptor that records a call that can change the cluster.
func (c *controlCall) executeAndAudit(
	ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler,
) (any, error) {
	response, err := handler(ctx, request)
	if c.access == accessAdmin {
		c.server.pipeline.Reporter.RecordAdminCall(describeCall(ctx, c.principal), request.(proto.Message), err)
	}
	return response, err
}
