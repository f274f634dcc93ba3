package controller

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/network/transport"
	"github.com/qcommit/qcommit/internal/platform/sched"
)

const (
	protocolVersion = 1
	// maxInboxLength and maxInboxSize bound the inbox. Every sender repeats a dropped message.
	maxInboxLength = 8192
	maxInboxSize   = 64 << 20
	// resendInterval is the period at which a request is repeated until it is answered.
	resendInterval = 500 * time.Millisecond
	// refusalLogInterval limits the log lines about messages from other clusters.
	refusalLogInterval = 10 * time.Second
)

type message = controllerpb.ControlMessage

// endpoint sends and receives on the control channel. It matches responses with their requests,
// refuses messages from other clusters, and queues the rest for the agent's task.
type endpoint struct {
	agent *Agent

	mutex                 sync.Mutex // guards the fields below
	inbox                 []*message
	inboxSize             int
	disconnectedAddresses []string
	responses             map[uint64]*sched.Future[*message]
	nextRefusalLog        time.Duration
}

func newEndpoint(agent *Agent) *endpoint {
	return &endpoint{agent: agent, responses: map[uint64]*sched.Future[*message]{}}
}

// send takes ownership of outgoing.
func (e *endpoint) send(address string, outgoing *message) {
	options := &e.agent.options
	outgoing.ProtocolVersion, outgoing.ClusterId, outgoing.FromAddress = protocolVersion, e.agent.clusterID.Load(), options.Address
	if address == options.Address {
		e.receive(outgoing, 0)
	} else {
		options.Network.Send(transport.Control, address, outgoing)
	}
}

func (e *endpoint) respond(request, response *message) {
	if request.RequestId != 0 {
		response.ResponseId = request.RequestId
		e.send(request.FromAddress, response)
	}
}

func newErrorResponse(code codes.Code, format string, arguments ...any) *message {
	return &message{Content: &controllerpb.ControlMessage_Error{Error: &controllerpb.ControlError{Code: uint32(code), Message: fmt.Sprintf(format, arguments...)}}}
}

// call repeats an idempotent request until it is answered. It returns sched.ErrTimeout, the
// context's error, or the recipient's error as a gRPC status.
func (e *endpoint) call(ctx context.Context, address string, request *message, timeout time.Duration) (*message, error) {
	runtime := e.agent.options.Runtime
	requestID, future := runtime.Uint64()|1, sched.NewFuture[*message](runtime)
	e.mutex.Lock()
	e.responses[requestID] = future
	e.mutex.Unlock()
	defer func() {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		delete(e.responses, requestID)
	}()
	for deadline := runtime.Elapsed() + timeout; ; {
		e.send(address, &message{ToNodeId: request.ToNodeId, RequestId: requestID, Content: request.Content})
		response, err := future.Wait(ctx, max(0, min(resendInterval, deadline-runtime.Elapsed())))
		if failure := response.GetError(); failure != nil {
			return nil, grpcstatus.Error(max(codes.Code(failure.Code), codes.Unknown), failure.Message)
		}
		if !errors.Is(err, sched.ErrTimeout) || runtime.Elapsed() >= deadline {
			return response, err
		}
	}
}

// HandleMessage implements transport.Handler.
func (e *endpoint) HandleMessage(data []byte) {
	incoming := &message{}
	if err := incoming.UnmarshalVT(data); err != nil {
		e.logRefusal(incoming, err.Error())
		return
	}
	e.receive(incoming, len(data))
}

// HandleDisconnect implements transport.Handler.
func (e *endpoint) HandleDisconnect(address string) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if len(e.disconnectedAddresses) < maxInboxLength && !slices.Contains(e.disconnectedAddresses, address) {
		e.disconnectedAddresses = append(e.disconnectedAddresses, address)
		e.agent.signal.Notify()
	}
}

func (e *endpoint) receive(incoming *message, size int) {
	if incoming.ProtocolVersion != protocolVersion {
		e.logRefusal(incoming, fmt.Sprintf("protocol version %d, expected %d", incoming.ProtocolVersion, protocolVersion))
		return
	}
	if notice := incoming.GetFenceNotice(); notice != nil {
		e.agent.options.Guard.handleNotice(notice)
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
		e.agent.signal.Notify()
	}
}

// acceptRequest checks the recipient and the cluster ID. Only probes and invitations pass between a
// node with a cluster ID and one without.
func (e *endpoint) acceptRequest(incoming *message) bool {
	clusterID := e.agent.clusterID.Load()
	switch {
	case incoming.ToNodeId != 0 && incoming.ToNodeId != e.agent.nodeID:
		return false
	case clusterID == 0 || incoming.ClusterId == 0:
		return incoming.GetProbe() != nil || incoming.GetInvitation() != nil
	case incoming.ClusterId != clusterID:
		reason := fmt.Sprintf("node %s belongs to cluster %016x, but node %s belongs to cluster %016x",
			incoming.FromAddress, incoming.ClusterId, e.agent.options.Address, clusterID)
		e.logRefusal(incoming, reason)
		e.agent.notifyIfReplaced(incoming.FromAddress, incoming.ClusterId)
		e.respond(incoming, newErrorResponse(codes.FailedPrecondition, "%s", reason))
		return false
	}
	return true
}

func (e *endpoint) logRefusal(incoming *message, reason string) {
	now := e.agent.options.Runtime.Elapsed()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if now >= e.nextRefusalLog {
		e.nextRefusalLog = now + refusalLogInterval
		e.agent.options.Logger.Error("refused a control message", "from", incoming.FromAddress, "reason", reason)
	}
}

func (e *endpoint) hasQueuedReport() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return slices.ContainsFunc(e.inbox, func(queued *message) bool { return queued.GetReport() != nil })
}

func (e *endpoint) takeInbox() (messages []*message, disconnectedAddresses []string) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	messages, disconnectedAddresses = e.inbox, e.disconnectedAddresses
	e.inbox, e.inboxSize, e.disconnectedAddresses = nil, 0, nil
	return messages, disconnectedAddresses
}
