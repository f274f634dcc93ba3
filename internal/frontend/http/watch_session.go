package http

import (
	"context"
	"encoding/base64"
	"time"

	"github.com/qcommit/qcommit/internal/api/grpcwire"
	"github.com/qcommit/qcommit/internal/api/readcursor"
	"github.com/qcommit/qcommit/internal/frontend"
	"github.com/qcommit/qcommit/internal/frontend/report"
	"github.com/qcommit/qcommit/internal/frontend/sockets"
	"github.com/qcommit/qcommit/internal/platform/bulk"
	"github.com/qcommit/qcommit/internal/router"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// maxEventMessagesSize bounds the encoded messages of an event that has more than one commit. With the other fields,
// its line stays below 64 KiB, the default limit of Go's bufio.Scanner.
const maxEventMessagesSize = 62 << 10

// sessionReader executes the reads of an event stream's watch. The next one follows the write of the previous page, so
// a slow client gets no queue beyond that of its subscription.
type sessionReader struct {
	stream *eventStream
	// call holds the memory of the page that is being sent, or is nil.
	call *frontend.Call
}

func (e *eventStream) sendSessionPages(ctx context.Context) error {
	reader := &sessionReader{stream: e}
	defer reader.releasePage()
	socket, err := sockets.NewNonblockingWriter(e.connection)
	if err != nil {
		return errClientDisconnected
	}
	sender := &pushSender{stream: e, socket: socket, wakeOwner: e.server.pipeline.Options.Runtime.NewSignal()}
	watch := router.NewWatch(e.position, reader.readPage, sender.schedule)
	defer watch.Close()
	sender.watch = watch
	// The first page is sent even without messages, and for a missing session. Otherwise a client with last_count
	// would have no cursor, and would skip what is committed while it reconnects.
	for isFirst := true; !watch.Position.IsFinished; isFirst = false {
		page, isNew, err := watch.ReadPage(ctx)
		if err == nil && (isNew || isFirst) {
			err = e.sendPage(page)
		}
		if reader.releasePage(); err == nil && !watch.Position.IsFinished {
			err = sender.serveSubscription(ctx)
		}
		if err != nil {
			return err
		}
	}
	return errSessionClosed
}

// readPage implements router.ReadFunction.
func (r *sessionReader) readPage(
	ctx context.Context, request *pb.ReadRequest,
) (*pb.ReadResponse, *router.Subscription, error) {
	e := r.stream
	r.releasePage()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r.call = e.server.pipeline.StartCall(report.ProtocolHTTP, e.connection, e.principal)
	stopHeartbeats := e.startHeartbeats(cancel)
	page, subscription, err := r.call.Subscribe(ctx, request)
	if heartbeatError := stopHeartbeats(); heartbeatError != nil {
		subscription.Cancel()
		return nil, nil, heartbeatError
	}
	return page, subscription, err
}

func (r *sessionReader) releasePage() {
	if r.call != nil {
		r.call.Close()
		r.call = nil
	}
}

// startHeartbeats checks the credentials and sends comments during a read, which without a quorum takes long. After a
// failure it calls cancelRead, and stop returns that failure.
func (e *eventStream) startHeartbeats(cancelRead func()) (stop func() error) {
	stopped, result := make(chan struct{}), make(chan error, 1)
	timer := time.AfterFunc(e.getHeartbeatDelay(), func() {
		defer close(result)
		for {
			if err := e.sendHeartbeat(); err != nil {
				result <- err
				cancelRead()
				return
			}
			select {
			case <-stopped:
				return
			case <-time.After(e.getHeartbeatDelay()):
			}
		}
	})
	return func() error {
		if timer.Stop() {
			return nil
		}
		close(stopped)
		return <-result
	}
}

func (e *eventStream) sendPage(page *pb.ReadResponse) (err error) {
	buffer := grpcwire.BufferPool.Get(estimateJSONSize(page))
	defer grpcwire.BufferPool.Put(buffer)
	var events []byte
	if bulk.RunIfLarge(len(*buffer), func() { events, err = e.appendEvents((*buffer)[:0], page) }); err != nil {
		return err
	}
	return e.sendEvents(events)
}

func (e *eventStream) appendEvents(events []byte, page *pb.ReadResponse) (_ []byte, err error) {
	for rest := page; rest != nil && err == nil; {
		page, rest = e.cutPage(rest)
		if !e.sendsCommitTimes {
			page.CommitTimes = nil
		}
		events, err = appendPageEvent(events, e.position.Request.SessionId, page, e.encoding)
	}
	return events, err
}

// cutPage returns the whole commits of page that fit into one event, at least one, and the remainder or nil.
func (e *eventStream) cutPage(page *pb.ReadResponse) (part, rest *pb.ReadResponse) {
	if e.encoding == encodingProtobuf {
		return page, nil
	}
	size, commitStart := 0, 0
	for index, message := range page.Messages {
		// The messages of a commit share its time.
		if index > 0 && index < len(page.CommitTimes) && page.CommitTimes[index] != page.CommitTimes[index-1] {
			commitStart = index
		}
		if e.encoding == encodingBase64 {
			size += base64.StdEncoding.EncodedLen(len(message)) + len(`"",`)
		} else {
			size += getEscapedSize(message) + len(",")
		}
		if e.sendsCommitTimes {
			size += len(`"2006-01-02T15:04:05.000000Z",`)
		}
		if size > maxEventMessagesSize && commitStart > 0 {
			return slicePage(page, 0, commitStart), slicePage(page, commitStart, len(page.Messages))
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
		Closed: page.Closed, KnownVersion: page.KnownVersion,
	}
	if start == 0 {
		part.Truncated, part.Metadata = page.Truncated, page.Metadata
	}
	if len(page.CommitTimes) > 0 {
		part.CommitTimes = page.CommitTimes[start:end]
	}
	return part
}

func appendPageEvent(event []byte, sessionID string, page *pb.ReadResponse, encoding messageEncoding) ([]byte, error) {
	event = append(readcursor.AppendCursor(append(event, "id: "...), sessionID, page), "\ndata: "...)
	if encoding == encodingProtobuf {
		return appendProtobufData(event, page), nil
	}
	dataOffset := len(event)
	event, err := appendResponse(event, page, encoding)
	if err != nil {
		return nil, err
	}
	return appendEventEnd(event[:len(event)-len("\n")], dataOffset), nil
}
