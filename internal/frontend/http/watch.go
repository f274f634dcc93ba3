package http

import (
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
	"github.com/qcommit/qcommit/internal/frontend/report"
	"github.com/qcommit/qcommit/internal/platform/bulk"
	"github.com/qcommit/qcommit/internal/security"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// heartbeatComment is ignored by clients. It keeps proxies from closing an idle stream, and reveals a dead connection.
// It has no blank line, at which some libraries would deliver an event without data.
const heartbeatComment = ":\n"

// maxEventMessagesSize bounds the encoded messages of an event that has more than one. With the other fields, its line
// stays below 64 KiB, the default limit of Go's bufio.Scanner.
const maxEventMessagesSize = 63 << 10

var errClientDisconnected = errors.New("the client has disconnected or stalled")

// eventStream is one GET /v1/watch: a series of ordinary reads and long polls, sent as server-sent events. It reads
// the next page only after the previous one is written, so nothing is queued for a slow client.
type eventStream struct {
	watchQuery
	server  *Server
	writer  http.ResponseWriter
	request *http.Request
	// principal is nil until the first successful authentication.
	principal   *security.Principal
	hasSentPage bool
	heartbeats  *time.Ticker
}

// serveWatch answers only an invalid or denied request with an HTTP error. Every other failure is an event, because
// an EventSource never reconnects after an HTTP error, and hides its body from the page.
func (s *Server) serveWatch(writer http.ResponseWriter, request *http.Request, _ *security.Principal) error {
	query, err := parseWatchQuery(request)
	if err != nil {
		return err
	}
	stream := &eventStream{watchQuery: query, server: s, writer: writer, request: request}
	if denial := stream.authorizeCaller(); denial != nil {
		s.recordFailure(stream.principal, request, request.URL.Path, denial)
		s.writeError(writer, request, denial, 0)
		return nil
	}
	writer.Header().Set("Content-Type", "text/event-stream")
	writer.Header().Set("Cache-Control", "no-store, no-transform")
	writer.Header().Set("X-Accel-Buffering", "no") // Otherwise nginx buffers the events.
	if request.Method != http.MethodHead {
		stream.sendFinalEvent(stream.sendPages())
	}
	return nil
}

// authorizeCaller checks the ticket or the token against the current credentials.
func (e *eventStream) authorizeCaller() (denial *pb.Error) {
	config, sessionID := e.server.pipeline.Options.Security, e.position.Request.SessionId
	var principal *security.Principal
	if e.ticket != "" {
		principal, denial = config.AuthenticateWatchTicket(e.ticket, sessionID)
	} else {
		principal, denial = config.Authenticate(security.ParseCredential(e.request.Header.Get("Authorization"), nil))
	}
	if denial != nil {
		return denial
	}
	e.principal = principal
	return authorizeWatch(principal, sessionID)
}

// sendPages returns the reason why the stream ends.
func (e *eventStream) sendPages() error {
	// The connection of a stream is never idle and so never replaced. Without this bound, the holder of one ticket
	// could occupy every HTTP connection of the node.
	streams, key := e.server.pipeline.Limiter.EventStreams, admission.Key{
		Token: e.principal.Name, Group: e.position.Request.SessionId,
	}
	stream, isAdmitted := streams.TryAcquire(key, 1)
	if !isAdmitted {
		return streams.Refusal
	}
	defer stream.Release()
	e.heartbeats = time.NewTicker(e.server.pipeline.Options.StallTimeout / 2)
	defer e.heartbeats.Stop()
	err := e.sendText([]byte(heartbeatComment))
	for err == nil {
		err = e.sendNextPage()
	}
	return err
}

func (e *eventStream) sendNextPage() error {
	ctx, cancel := context.WithCancel(e.request.Context())
	defer cancel()
	call := e.server.pipeline.StartCall(report.ProtocolHTTP, getConnection(ctx), e.principal)
	defer call.Close()
	stopHeartbeats := e.startHeartbeats(cancel)
	response, readError := call.Execute(ctx, e.position.Request.CloneVT())
	if err := stopHeartbeats(); err != nil {
		return err
	}
	if ctx.Err() != nil {
		return errClientDisconnected
	}
	if denial := e.authorizeCaller(); denial != nil {
		return denial
	}
	page, _ := response.(*pb.ReadResponse)
	if err := e.position.AdvanceWatch(page, readError, e.server.pipeline.Options.StallTimeout/2); err != nil {
		return err
	}
	// The first page is sent even without messages, and for a missing session. Otherwise a client with last_count
	// would have no cursor, and would skip what is committed while it reconnects.
	if page == nil {
		page = new(pb.ReadResponse)
	}
	if len(page.Messages) == 0 && e.hasSentPage {
		return nil
	}
	e.hasSentPage = true
	buffer := grpcwire.BufferPool.Get(estimateJSONSize(page))
	defer grpcwire.BufferPool.Put(buffer)
	events := (*buffer)[:0]
	var err error
	bulk.RunIfLarge(len(*buffer), func() {
		for rest := page; rest != nil && err == nil; {
			var part *pb.ReadResponse
			part, rest = cutPage(rest, e.encoding)
			cursor := readcursor.FormatCursor(e.position.Request.SessionId, part)
			events, err = appendPageEvent(events, cursor, part, e.encoding)
		}
	})
	if err != nil {
		return err
	}
	output := &getConnection(ctx).Output
	output.StartTransfer()
	defer output.EndTransfer()
	return e.sendText(events)
}

// cutPage returns the part of page that fits into one event, and the remainder or nil.
func cutPage(page *pb.ReadResponse, encoding messageEncoding) (part, rest *pb.ReadResponse) {
	size := 0
	for index, message := range page.Messages {
		if encoding == encodingBase64 {
			size += base64.StdEncoding.EncodedLen(len(message)) + len(`"",`)
		} else {
			size += len(message) + len(",")
		}
		if len(page.CommitTimes) > 0 {
			size += len(`"2006-01-02T15:04:05.000000Z",`)
		}
		if size > maxEventMessagesSize && index > 0 {
			return slicePage(page, 0, index), slicePage(page, index, len(page.Messages))
		}
	}
	return page, nil
}

// slicePage returns the page with page.Messages[start:end].
func slicePage(page *pb.ReadResponse, start, end int) *pb.ReadResponse {
	part := &pb.ReadResponse{
		Messages: page.Messages[start:end], HasMore: page.HasMore || end < len(page.Messages),
		FirstIndex: page.FirstIndex + uint64(start), NextIndex: page.FirstIndex + uint64(end),
		Version: page.Version, RewriteVersion: page.RewriteVersion, ClusterId: page.ClusterId,
	}
	if len(page.CommitTimes) > 0 {
		part.CommitTimes = page.CommitTimes[start:end]
	}
	return part
}

// startHeartbeats checks the credentials and sends comments during a read, which without a quorum outlasts its
// wait_ms. After a failure it calls cancelRead, and stop returns that failure.
func (e *eventStream) startHeartbeats(cancelRead func()) (stop func() error) {
	stopped, result := make(chan struct{}), make(chan error, 1)
	go func() {
		defer close(result)
		for {
			select {
			case <-stopped:
				return
			case <-e.heartbeats.C:
			}
			if err := e.sendHeartbeat(); err != nil {
				result <- err
				cancelRead()
				return
			}
		}
	}()
	return func() error {
		close(stopped)
		return <-result
	}
}

func (e *eventStream) sendHeartbeat() error {
	if denial := e.authorizeCaller(); denial != nil {
		return denial
	}
	return e.sendText([]byte(heartbeatComment))
}

func appendPageEvent(event []byte, cursor string, page *pb.ReadResponse, encoding messageEncoding) ([]byte, error) {
	event = fmt.Appendf(event, "id: %s\ndata: ", cursor)
	dataOffset := len(event)
	event, err := appendResponse(event, page, encoding)
	if err != nil {
		return nil, err
	}
	// A line break in a message would end the field. In valid JSON it can only be whitespace between tokens.
	data := event[dataOffset : len(event)-len("\n")]
	for index, character := range data {
		if character == '\n' || character == '\r' {
			data[index] = ' '
		}
	}
	return append(event, '\n'), nil
}

// sendFinalEvent sends no ID, so a client that reconnects continues after its last page.
func (e *eventStream) sendFinalEvent(cause error) {
	var event []byte
	switch {
	case errors.Is(cause, errClientDisconnected):
		return
	case errors.Is(cause, readcursor.ErrHistoryChanged):
		event = fmt.Appendf(nil, "event: history_changed\ndata: {\"message\":%s}\n\n", quoteJSON(cause.Error()))
	default:
		e.server.recordFailure(e.principal, e.request, e.request.URL.Path, cause)
		event = fmt.Appendf(nil, "event: failure\ndata: %s\n", encodeError(backend.ConvertError(cause)))
	}
	_ = e.sendText(event) // The stream ends in either case.
}

func (e *eventStream) sendText(text []byte) error {
	if err := e.server.writeChunks(e.writer, text); err != nil {
		return errClientDisconnected
	}
	if err := http.NewResponseController(e.writer).Flush(); err != nil {
		return errClientDisconnected
	}
	return nil
}
