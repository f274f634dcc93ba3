package client

import (
	"context"
	"iter"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/readcursor"
	"github.com/qcommit/qcommit/internal/router"
)

// watchPollDuration is the duration of each long poll of a watch.
const watchPollDuration = 20 * time.Second

// FormatCursor returns the position after page, which comes from any read or watch of the session.
// Every SDK, the command line and the HTTP API can resume from it.
func FormatCursor(sessionID string, page *ReadResponse) string {
	return readcursor.FormatCursor(sessionID, page)
}

// Watch returns the messages that request selects and then each new commit's, as nonempty pages.
// It waits for a missing session to be created. It ends at Limit messages, or with an error:
// ErrHistoryChanged as ReadPages does, or that of a read, which includes the end of ctx.
// It refuses a FromIndex above 0: use WatchFromCursor.
func (c *Client) Watch(ctx context.Context, request *ReadRequest) iter.Seq2[*ReadResponse, error] {
	return c.watchPages(ctx, request, 0, "")
}

// WatchFromCursor is Watch from a result of FormatCursor. Unless cursor is empty, it replaces FromIndex and LastCount.
func (c *Client) WatchFromCursor(
	ctx context.Context, request *ReadRequest, cursor string,
) iter.Seq2[*ReadResponse, error] {
	return c.watchPages(ctx, request, 0, cursor)
}

// ResumeWatch is Watch after a page: request.FromIndex is its NextIndex, and rewriteVersion its RewriteVersion.
func (c *Client) ResumeWatch(
	ctx context.Context, request *ReadRequest, rewriteVersion uint64,
) iter.Seq2[*ReadResponse, error] {
	return c.watchPages(ctx, request, rewriteVersion, "")
}

func (c *Client) watchPages(
	ctx context.Context, request *ReadRequest, rewriteVersion uint64, cursor string,
) iter.Seq2[*ReadResponse, error] {
	request = request.CloneVT() // Each iteration then advances its own copy of this one.
	return func(yield func(*ReadResponse, error) bool) {
		position := readcursor.Position{Request: request.CloneVT(), RewriteVersion: rewriteVersion}
		refusal := position.ApplyCursor(cursor)
		if refusal == nil && request.GetFromIndex() > 0 && position.RewriteVersion == 0 {
			refusal = backend.NewInvalidArgumentError("from_index is %d, and an index cannot reveal a replaced "+
				"history; resume the watch from a cursor", request.GetFromIndex())
		}
		if refusal != nil {
			yield(nil, router.NewRequestError(refusal))
			return
		}
		for !position.IsLimitReached {
			page, readError := c.Read(ctx, position.Request)
			if err := position.AdvanceWatch(page, readError, watchPollDuration); err != nil {
				yield(nil, err)
				return
			}
			if len(page.GetMessages()) > 0 && !yield(page, nil) {
				return
			}
		}
	}
}
