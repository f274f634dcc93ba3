package router

import (
	"cmp"
	"context"
	"errors"
	"math"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/readcursor"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// prefixCredit bounds the queue of a prefix watch. Dropping that instead would make the nodes repeat their scans.
const prefixCredit = 4 << 20

// ReadFunction executes a read, which may have push_credit, and returns a page with messages.
type ReadFunction func(context.Context, *pb.ReadRequest) (*pb.ReadResponse, *Subscription, error)

// Watch follows one session with reads and subscriptions. One task uses it, and must call Close.
type Watch struct {
	Position readcursor.Position

	read         ReadFunction
	subscription *Subscription
	notify       func()
	// hasPush is nil for a result of NewWatch.
	hasPush sched.Signal
	// isBehind is set while the pages are too large for the connection that carries the pushes.
	isBehind bool
	// needsLongPoll is set while the node answers without a subscription, as one of release 0.4.0 does.
	needsLongPoll bool
}

// NewWatch returns a Watch for a caller that uses ReadPage and TakePushedPage itself. notify is passed to
// Subscription.SetNotify.
func NewWatch(position readcursor.Position, read ReadFunction, notify func()) *Watch {
	return &Watch{Position: position, read: read, notify: notify}
}

// Watch returns a Watch whose reads pass through r.
func (r *Router) Watch(position readcursor.Position) *Watch {
	hasPush := r.dispatcher.runtime.NewSignal()
	return &Watch{Position: position, read: r.readForWatch, notify: hasPush.Notify, hasPush: hasPush}
}

func (r *Router) readForWatch(ctx context.Context, request *pb.ReadRequest) (*pb.ReadResponse, *Subscription, error) {
	if request.PushCredit == 0 {
		page, err := r.Read(ctx, request)
		return page, nil, err
	}
	if err := backend.ValidateRead(request); err != nil {
		return nil, nil, NewRequestError(err)
	}
	request.AcceptsPayloads = true
	response, subscription, err := r.Subscribe(ctx, request, QueueOptions{Size: watchQueueSize})
	if err != nil {
		return nil, nil, err
	}
	page, err := DecodePage(request.SessionId, response.Read)
	return page, subscription, err
}

// NextPage waits for the next page, and reports whether it has anything for the caller. The page of a missing session
// has version 0. There is no page once Position.IsFinished is set.
func (w *Watch) NextPage(ctx context.Context) (_ *pb.ReadResponse, isNew bool, _ error) {
	if w.NeedsRead() {
		return w.ReadPage(ctx)
	}
	for ctx.Err() == nil {
		page, isNew, isEnded, err := w.TakePushedPage()
		if page != nil {
			return page, isNew, err
		} else if isEnded {
			break
		}
		w.hasPush.Wait(ctx, sched.NoTimeout)
	}
	return w.ReadPage(ctx) // It also reports the end of ctx.
}

// NeedsRead reports whether a caller that has been busy must continue with ReadPage. The queue of an ended subscription
// can hold messages that were deleted meanwhile.
func (w *Watch) NeedsRead() bool { return w.subscription.hasEnded() }

// TakePushedPage is NextPage without a wait. If it has no page, isEnded reports whether ReadPage must follow.
func (w *Watch) TakePushedPage() (_ *pb.ReadResponse, isNew, isEnded bool, err error) {
	push, hasPush, isEnded := w.subscription.TakePush()
	if hasPush {
		isNew, err = w.Position.AdvanceWatch(push.Read)
	}
	return push.Read, isNew, isEnded, err
}

// ReadPage is NextPage by a read, which replaces the subscription.
func (w *Watch) ReadPage(ctx context.Context) (_ *pb.ReadResponse, isNew bool, _ error) {
	page, err := w.sendRead(ctx)
	if err == nil {
		isNew, err = w.Position.AdvanceWatch(page)
	}
	return page, isNew, err
}

func (w *Watch) sendRead(ctx context.Context) (page *pb.ReadResponse, err error) {
	w.Close()
	request := w.Position.Request.CloneVT()
	if !w.isBehind {
		request.PushCredit = PushCredit
		request.SizeLimit = min(cmp.Or(request.SizeLimit, largeCommitSize), largeCommitSize)
	}
	if w.needsLongPoll {
		request.AfterVersion, request.WaitMs = new(w.Position.Version), uint32(timeouts.WatchPoll.Milliseconds())
	}
	page, w.subscription, err = w.read(ctx, request)
	details, _ := errors.AsType[*pb.Error](err)
	if details.GetRequiredSize() > 0 && !w.isBehind {
		w.isBehind, w.needsLongPoll = true, false
		return w.sendRead(ctx)
	} else if hasCode(details, pb.ErrorCode_ERROR_CODE_NOT_FOUND) {
		page, err = new(pb.ReadResponse), nil
	}
	w.subscription.SetNotify(w.notify)
	w.needsLongPoll = !w.isBehind && w.subscription == nil && !page.GetHasMore()
	w.isBehind = page.GetHasMore()
	return page, err
}

// Close ends the subscription.
func (w *Watch) Close() {
	w.subscription.Cancel()
	w.subscription = nil
}

// WatchPrefix implements client.Client.WatchPrefix. It returns nil when deliver has returned false.
func (r *Router) WatchPrefix(
	ctx context.Context, request *pb.WatchPrefixRequest, deliver func(*pb.WatchPrefixResponse) bool,
) error {
	if err := backend.ValidateWatchPrefix(request); err != nil {
		return NewRequestError(err)
	}
	hasPush, cursor := r.dispatcher.runtime.NewSignal(), request.Cursor
	for {
		response, subscription, err := r.Subscribe(ctx, &pb.WatchPrefixRequest{
			Prefix: request.Prefix, Cursor: cursor, SkipExisting: request.SkipExisting, PushCredit: prefixCredit,
		}, QueueOptions{Size: math.MaxInt})
		if err != nil {
			return err
		}
		subscription.SetNotify(hasPush.Notify)
		for push, isEnded := (Push{WatchPrefix: response.WatchPrefix}), false; !isEnded && ctx.Err() == nil; {
			if page := push.WatchPrefix; page == nil {
				hasPush.Wait(ctx, sched.NoTimeout)
			} else if cursor = page.Cursor; !deliver(page) {
				subscription.Cancel()
				return nil
			}
			push, _, isEnded = subscription.TakePush()
		}
		subscription.Cancel()
	}
}
