package http

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/qcommit/qcommit/internal/admission"
	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/grpcwire"
	"github.com/qcommit/qcommit/internal/api/readcursor"
	"github.com/qcommit/qcommit/internal/frontend"
	"github.com/qcommit/qcommit/internal/frontend/sockets"
	"github.com/qcommit/qcommit/internal/security"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// heartbeatComment is ignored by clients. It keeps proxies from closing an idle stream, and reveals a dead connection.
// It has no blank line, at which some libraries would deliver an event without data.
const heartbeatComment = ":\n"

// eventStreamSize is the memory of an idle stream: the goroutines and buffers of package http, and its subscription.
const eventStreamSize = 40 << 10

// maxUncheckedSize holds each event that has more than one commit, and eventEnd is the last line of an event.
const (
	maxUncheckedSize = 64 << 10
	eventEnd         = "\n\n"
)

var (
	errClientDisconnected = errors.New("the client has disconnected or stalled")
	errSessionClosed      = errors.New("the session is closed")
)

// eventStream is one GET /v1/watch, whose pages are sent as server-sent events.
type eventStream struct {
	watchQuery
	server     *Server
	writer     http.ResponseWriter
	request    *http.Request
	connection *sockets.Connection
	// principal is nil until the first successful authentication, which holds until authenticationEnd.
	principal         *security.Principal
	authenticationEnd time.Time
	lastSendTime      time.Time
}

// serveWatch answers only an invalid or denied request with an HTTP error. Every other failure is an event, because
// an EventSource never reconnects after an HTTP error, and hides its body from the page.
func (s *Server) serveWatch(writer http.ResponseWriter, request *http.Request, _ *security.Principal) error {
	query, err := parseWatchQuery(request)
	if err != nil {
		return err
	}
	stream := &eventStream{watchQuery: query, server: s, writer: writer, request: request}
	stream.connection = getConnection(request.Context())
	if denial := stream.authorizeCaller(); denial != nil {
		s.recordFailure(stream.principal, request, request.URL.Path, denial)
		s.writeError(writer, request, denial, 0)
		return nil
	}
	writer.Header().Set("Content-Type", "text/event-stream; charset=utf-8")
	writer.Header().Set("Cache-Control", "no-store, no-transform")
	writer.Header().Set("X-Accel-Buffering", "no") // Otherwise nginx buffers the events.
	if request.Method != http.MethodHead {
		stream.sendFinalEvent(stream.sendPages())
	}
	return nil
}

// authorizeCaller checks the ticket or the token against the current credentials. It precedes every event, so it checks
// the signature of a ticket only once per heartbeat.
func (e *eventStream) authorizeCaller() (denial *pb.Error) {
	config, now := e.server.pipeline.Options.Security, time.Now()
	var principal *security.Principal
	switch {
	case now.Before(e.authenticationEnd):
		principal, denial = config.Reauthenticate(e.principal)
	case e.ticket != "":
		principal, denial = config.AuthenticateWatchTicket(e.ticket, e.position.Request.SessionId)
		e.authenticationEnd = now.Add(min(e.getHeartbeatInterval(), security.GetTicketExpiry(e.ticket).Sub(now)))
	default:
		principal, denial = config.Authenticate(security.ParseCredential(e.request.Header.Get("Authorization"), nil))
		e.authenticationEnd = now.Add(e.getHeartbeatInterval())
	}
	if denial != nil {
		e.authenticationEnd = time.Time{}
		return denial
	}
	e.principal = principal
	return e.authorize(principal)
}

func (e *eventStream) getHeartbeatInterval() time.Duration {
	return e.server.pipeline.Options.StallTimeout / 2
}

// getHeartbeatDelay returns the time until a heartbeat is due.
func (e *eventStream) getHeartbeatDelay() time.Duration {
	return max(0, e.getHeartbeatInterval()-time.Since(e.lastSendTime))
}

// sendPages returns the reason why the stream ends.
func (e *eventStream) sendPages() error {
	// The connection of a stream is never idle and so never replaced. Without these bounds, the holder of one ticket
	// could occupy every connection of the node, or its memory.
	_, target := e.getTarget()
	limiter, key := e.server.pipeline.Limiter, admission.Key{Token: e.principal.Name, Group: target}
	stream, isAdmitted := limiter.EventStreams.TryAcquire(key, 1)
	defer stream.Release()
	if !isAdmitted || !e.connection.TryStartEventStream() {
		return limiter.EventStreams.Refusal
	}
	defer e.connection.EndEventStream()
	e.connection.CountRequests(1)
	defer e.connection.CountRequests(-1)
	memory, isAdmitted := limiter.Subscriptions.TryAcquire(key, eventStreamSize)
	if !isAdmitted {
		return limiter.Subscriptions.Refusal
	}
	defer memory.Release()
	if err := e.sendText([]byte(heartbeatComment)); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(e.request.Context())
	defer cancel()
	defer context.AfterFunc(e.server.pipeline.GetDrainContext(), cancel)()
	var err error
	if e.prefix != nil {
		err = e.sendPrefixPages(ctx, key)
	} else {
		err = e.sendSessionPages(ctx)
	}
	switch {
	case e.request.Context().Err() != nil:
		return errClientDisconnected
	case ctx.Err() != nil:
		return frontend.ErrDraining
	}
	return err
}

func (e *eventStream) sendHeartbeat() error {
	if denial := e.authorizeCaller(); denial != nil {
		return denial
	}
	return e.sendText([]byte(heartbeatComment))
}

// sendEvents checks the caller's rights after the content of events has been committed, and again after each
// maxUncheckedSize bytes. As in writeChunks, the client must read frontend.TransferChunkSize within the stall timeout.
func (e *eventStream) sendEvents(events []byte) (err error) {
	e.connection.Output.StartTransfer()
	defer e.connection.Output.EndTransfer()
	controller := http.NewResponseController(e.writer)
	for offset, deadlineOffset := 0, 0; offset < len(events) && err == nil; {
		if denial := e.authorizeCaller(); denial != nil {
			if offset == 0 || bytes.HasSuffix(events[:offset], []byte(eventEnd)) {
				return denial
			}
			// No event can follow a part of one. The client discards that part, and is denied when it reconnects.
			e.connection.Close()
			return errClientDisconnected
		}
		if offset >= deadlineOffset {
			_ = controller.SetWriteDeadline(time.Now().Add(e.server.pipeline.Options.StallTimeout))
			deadlineOffset += frontend.TransferChunkSize
		}
		part := events[offset:min(offset+maxUncheckedSize, len(events))]
		if index := bytes.LastIndex(part, []byte(eventEnd)); index >= 0 {
			part = part[:index+len(eventEnd)]
		}
		_, err = e.writer.Write(part)
		offset += len(part)
	}
	return e.finishWrite(err)
}

// writeEvents is sendEvents for a connection that does not block.
func (e *eventStream) writeEvents(events []byte) error {
	if denial := e.authorizeCaller(); denial != nil {
		return denial
	}
	_, err := e.writer.Write(events)
	return e.finishWrite(err)
}

// appendProtobufData completes an event.
func appendProtobufData(event []byte, page backend.Message) []byte {
	buffer := grpcwire.BufferPool.Get(page.SizeVT())
	defer grpcwire.BufferPool.Put(buffer)
	_, _ = page.MarshalToSizedBufferVT(*buffer) // It fails only for a buffer that is too small.
	return append(base64.StdEncoding.AppendEncode(event, *buffer), "\n\n"...)
}

// sendFinalEvent sends no ID, so a client that reconnects continues after its last page.
func (e *eventStream) sendFinalEvent(cause error) {
	var event []byte
	switch {
	case errors.Is(cause, errClientDisconnected):
		return
	case errors.Is(cause, errSessionClosed):
		event = []byte("event: closed\ndata: {}\n\n")
	case errors.Is(cause, readcursor.ErrHistoryChanged):
		event = fmt.Appendf(nil, "event: history_changed\ndata: {\"message\":%s}\n\n", quoteJSON(cause.Error()))
	default:
		e.server.recordFailure(e.principal, e.request, e.request.URL.Path, cause)
		event = fmt.Appendf(nil, "event: failure\ndata: %s\n", encodeError(backend.ConvertError(cause)))
	}
	_ = e.sendText(event) // The stream ends in either case.
}

func (e *eventStream) sendText(text []byte) error {
	return e.finishWrite(e.server.writeChunks(e.writer, text))
}

func (e *eventStream) finishWrite(err error) error {
	e.lastSendTime = time.Now()
	if err != nil || http.NewResponseController(e.writer).Flush() != nil {
		return errClientDisconnected
	}
	return nil
}
