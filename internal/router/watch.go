package router

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/readcursor"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// ReadFunction executes a read, which may have push_credit, and returns a page with messages.
type ReadFunction func(context.Context, *pb.ReadRequest) (*pb.ReadResponse, *Subscription, error)

// Watch follows one session with reads and subscriptions. One task uses it, and must call Close.
type Watch struct {
	Position readcursor.Position

	read         ReadFunction
	subscription *Subscription
	hasPush      sched.Signal
	// isBehind is set while the pages are too large for the connection that carries the pushes.
	isBehind bool
	// needsLongPoll is set while the node answers without a subscription, as one of release 0.4.0 does.
	needsLongPoll bool
}

// NewWatch returns a Watch that starts at position.
func NewWatch(runtime sched.Runtime, position readcursor.Position, read ReadFunction) *Watch {
	return &Watch{Position: position, read: read, hasPush: runtime.NewSignal()}
}

// Watch returns a Watch whose reads pass through r.
func (r *Router) Watch(position readcursor.Position) *Watch {
	return NewWatch(r.dispatcher.runtime, position, r.readForWatch)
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
	response, subscription, err := r.Subscribe(ctx, request, DefaultQueueSize)
	if err != nil {
		return nil, nil, err
	}
	page, err := DecodePage(request.SessionId, response.Read)
	return page, subscription, err
}

// NextPage returns the next page, and whether it has anything for the caller. The page of a missing session has version
// 0. It returns none if the subscription has had no push for idleTimeout, which may be sched.NoTimeout. It must not be
// called once Position.IsFinished is set.
func (w *Watch) NextPage(ctx context.Context, idleTimeout time.Duration) (_ *pb.ReadResponse, isNew bool, _ error) {
	for ctx.Err() == nil {
		push, hasPush, isEnded := w.subscription.TakePush()
		if hasPush {
			isNew, err := w.Position.AdvanceWatch(push.Read)
			return push.Read, isNew, err
		} else if isEnded {
			break
		} else if !w.hasPush.Wait(ctx, idleTimeout) && ctx.Err() == nil {
			return nil, false, nil
		}
	}
	page, err := w.readPage(ctx) // It also reports the end of ctx.
	if err != nil {
		return nil, false, err
	}
	isNew, err = w.Position.AdvanceWatch(page)
	return page, isNew, err
}

func (w *Watch) readPage(ctx context.Context) (page *pb.ReadResponse, err error) {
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
		return w.readPage(ctx)
	} else if hasCode(details, pb.ErrorCode_ERROR_CODE_NOT_FOUND) {
		page, err = new(pb.ReadResponse), nil
	}
	w.subscription.SetNotify(w.hasPush.Notify)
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
			Prefix: request.Prefix, Cursor: cursor, SkipExisting: request.SkipExisting, PushCredit: PushCredit,
		}, 4*DefaultQueueSize)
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
