// Package channel carries the control messages between the agents of all nodes.
package channel

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/qcommit/qcommit/internal/api/clusterformat"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/network/transport"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

const (
	protocolVersion = 1
	// maxInboxLength and maxInboxSize bound the inbox. Every sender repeats a dropped message.
	maxInboxLength = 8192
	maxInboxSize   = 64 << 20
	// refusalLogInterval limits the log lines about messages from other clusters.
	refusalLogInterval = 10 * time.Second
)

// Message is a request, a response or a notification.
type Message = controllerpb.ControlMessage

// Options configure an Endpoint.
type Options struct {
	Runtime sched.Runtime
	Network transport.Network
	Logger  *slog.Logger
	Formats *clusterformat.Gate
	NodeID  uint64
	Address string
	// GetClusterID returns 0 until the node has joined a cluster.
	GetClusterID func() uint64
	// InboxSignal is notified when TakeInbox has a result.
	InboxSignal sched.Signal
	// OnFenceNotice and OnForeignRequest run in the network's task, and must not block.
	OnFenceNotice    func(*controllerpb.FenceNotice)
	OnForeignRequest func(address string, clusterID uint64)
}

// Endpoint sends and receives on the control channel. It matches responses with their requests,
// refuses messages from other clusters, and queues the rest for the agent's task.
type Endpoint struct {
	options Options

	mutex                 sync.Mutex // guards the fields below
	inbox                 []*Message
	inboxSize             int
	disconnectedAddresses []string
	responses             map[uint64]*sched.Future[*Message]
	nextRefusalLog        time.Duration
}

// NewEndpoint returns an endpoint, which the caller registers as the handler of transport.Control.
func NewEndpoint(options Options) *Endpoint {
	return &Endpoint{options: options, responses: map[uint64]*sched.Future[*Message]{}}
}

// Send takes ownership of outgoing.
func (e *Endpoint) Send(address string, outgoing *Message) {
	options := &e.options
	outgoing.ProtocolVersion = protocolVersion
	outgoing.SupportedFormatVersion = uint32(options.Formats.GetSupportedVersion())
	outgoing.ClusterId = options.GetClusterID()
	outgoing.FromAddress = options.Address
	if address == options.Address {
		e.receive(outgoing, 0)
	} else {
		options.Network.Send(transport.Control, address, outgoing)
	}
}

// Respond answers request, unless it is a notification.
func (e *Endpoint) Respond(request, response *Message) {
	if request.RequestId != 0 {
		response.ResponseId = request.RequestId
		e.Send(request.FromAddress, response)
	}
}

// NewErrorResponse returns a response that Call turns into a gRPC status.
func NewErrorResponse(code codes.Code, format string, arguments ...any) *Message {
	return &Message{Content: &controllerpb.ControlMessage_Error{
		Error: &controllerpb.ControlError{Code: uint32(code), Message: fmt.Sprintf(format, arguments...)},
	}}
}

// Call repeats an idempotent request until it is answered. It returns sched.ErrTimeout, the
// context's error, or the recipient's error as a gRPC status.
func (e *Endpoint) Call(
	ctx context.Context, address string, request *Message, timeout time.Duration,
) (*Message, error) {
	runtime := e.options.Runtime
	requestID, future := runtime.Uint64()|1, sched.NewFuture[*Message](runtime)
	e.mutex.Lock()
	e.responses[requestID] = future
	e.mutex.Unlock()
	defer func() {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		delete(e.responses, requestID)
	}()
	for deadline := runtime.Elapsed() + timeout; ; {
		e.Send(address, &Message{ToNodeId: request.ToNodeId, RequestId: requestID, Content: request.Content})
		response, err := future.Wait(ctx, max(0, min(timeouts.ControlResendInterval, deadline-runtime.Elapsed())))
		if failure := response.GetError(); failure != nil {
			return nil, grpcstatus.Error(max(codes.Code(failure.Code), codes.Unknown), failure.Message)
		}
		if !errors.Is(err, sched.ErrTimeout) || runtime.Elapsed() >= deadline {
			return response, err
		}
	}
}

// HandleMessage implements transport.Handler.
func (e *Endpoint) HandleMessage(data []byte) {
	incoming := &Message{}
	if err := incoming.UnmarshalVT(data); err != nil {
		e.logRefusal(incoming, err.Error())
		return
	}
	e.receive(incoming, len(data))
}

// HandleDisconnect implements transport.Handler.
func (e *Endpoint) HandleDisconnect(address string) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if len(e.disconnectedAddresses) < maxInboxLength && !slices.Contains(e.disconnectedAddresses, address) {
		e.disconnectedAddresses = append(e.disconnectedAddresses, address)
		e.options.InboxSignal.Notify()
	}
}

func (e *Endpoint) receive(incoming *Message, size int) {
	if incoming.ProtocolVersion != protocolVersion {
		e.logRefusal(incoming, fmt.Sprintf("protocol version %d, expected %d",
			incoming.ProtocolVersion, protocolVersion))
		return
	}
	if notice := incoming.GetFenceNotice(); notice != nil {
		e.options.OnFenceNotice(notice)
		return
	}
	if incoming.ResponseId == 0 && !e.acceptRequest(incoming) {
		return
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if incoming.ResponseId != 0 {
		if future := e.responses[incoming.ResponseId]; future != nil {
			future.Set(incoming, nil)
		}
	} else if len(e.inbox) < maxInboxLength && e.inboxSize < maxInboxSize {
		e.inbox, e.inboxSize = append(e.inbox, incoming), e.inboxSize+size
		e.options.InboxSignal.Notify()
	}
}

// acceptRequest checks the recipient and the cluster ID. Only probes and join requests pass between a
// node with a cluster ID and one without.
func (e *Endpoint) acceptRequest(incoming *Message) bool {
	clusterID := e.options.GetClusterID()
	switch {
	case incoming.ToNodeId != 0 && incoming.ToNodeId != e.options.NodeID:
		return false
	case clusterID == 0 || incoming.ClusterId == 0:
		return incoming.GetProbe() != nil || incoming.GetJoinRequest() != nil
	case incoming.ClusterId != clusterID:
		reason := fmt.Sprintf("node %s belongs to cluster %016x, but node %s belongs to cluster %016x",
			incoming.FromAddress, incoming.ClusterId, e.options.Address, clusterID)
		e.logRefusal(incoming, reason)
		e.options.OnForeignRequest(incoming.FromAddress, incoming.ClusterId)
		e.Respond(incoming, NewErrorResponse(codes.FailedPrecondition, "%s", reason))
		return false
	}
	// Every release gets an answer to a probe, because it may take silence for the loss of this node.
	if err := e.AdmitSender(incoming); err != nil && incoming.GetProbe() == nil {
		e.Respond(incoming, NewErrorResponse(codes.FailedPrecondition, "%v", err))
		return false
	}
	return true
}

// AdmitSender fails if incoming is from a release that is too old. Up to 0.4.0, only a report announces the version.
func (e *Endpoint) AdmitSender(incoming *Message) error {
	version := cmp.Or(incoming.SupportedFormatVersion, uint32(clusterformat.Oldest))
	if report := incoming.GetReport(); report != nil {
		version = report.SupportedFormatVersion
	}
	return e.options.Formats.AdmitPeer(incoming.FromAddress, clusterformat.Version(version))
}

func (e *Endpoint) logRefusal(incoming *Message, reason string) {
	now := e.options.Runtime.Elapsed()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if now >= e.nextRefusalLog {
		e.nextRefusalLog = now + refusalLogInterval
		e.options.Logger.Error("refused a control message", "from", incoming.FromAddress, "reason", reason)
	}
}

// HasQueuedReport reports whether the inbox has the report of a node.
func (e *Endpoint) HasQueuedReport() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return slices.ContainsFunc(e.inbox, func(queued *Message) bool { return queued.GetReport() != nil })
}

// TakeInbox returns and clears the queued messages and disconnections.
func (e *Endpoint) TakeInbox() (messages []*Message, disconnectedAddresses []string) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	messages, disconnectedAddresses = e.inbox, e.disconnectedAddresses
	e.inbox, e.inboxSize, e.disconnectedAddresses = nil, 0, nil
	return messages, disconnectedAddresses
}

// NewRefusal returns the gRPC status of a request whose precondition does not hold.
func NewRefusal(format string, arguments ...any) error {
	return grpcstatus.Errorf(codes.FailedPrecondition, format, arguments...)
}
