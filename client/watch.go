package client

import (
	"context"
	"iter"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/readcursor"
	"github.com/qcommit/qcommit/internal/router"
)

// FormatCursor returns the position after page, which comes from any read or watch of the session.
// Every SDK, the command line and the HTTP API can resume from it.
func FormatCursor(sessionID string, page *ReadResponse) string {
	return readcursor.FormatCursor(sessionID, page)
}

// Watch returns the messages that request selects and then each new commit's, as nonempty pages.
// With WithMetadata or WithTruncations, a page can instead have only Metadata or Truncated. It waits for a missing
// session to be created. It ends at Limit messages, after the last page of a closed session, or with an error:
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
		position.Request.KnownVersion, position.Request.PushCredit = max(request.KnownVersion, rewriteVersion), 0
		refusal := position.ApplyCursor(cursor)
		if refusal == nil && request.GetFromIndex() > 0 && position.RewriteVersion == 0 {
			refusal = backend.NewInvalidArgumentError("from_index is %d, and an index cannot reveal a replaced "+
				"history; resume the watch from a cursor", request.GetFromIndex())
		}
		if refusal != nil {
			yield(nil, router.NewRequestError(refusal))
			return
		}
		// A context of its own keeps thousands of watches from contending for the channel of a shared one.
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		watch := c.router.Watch(position)
		defer watch.Close()
		for !watch.Position.IsFinished {
			page, isNew, err := watch.NextPage(ctx)
			if err != nil {
				yield(nil, err)
				return
			}
			if isNew && !yield(page, nil) {
				return
			}
		}
	}
}

// WatchPrefix returns the changes of the sessions with a prefix, deletes included, as pages with a cursor from which a
// later watch resumes. The first page can be empty, and so can one that only advances the cursor. It ends with the
// error of a request, which includes the end of ctx.
func (c *Client) WatchPrefix(ctx context.Context, request *WatchPrefixRequest) iter.Seq2[*WatchPrefixResponse, error] {
	request = request.CloneVT()
	return func(yield func(*WatchPrefixResponse, error) bool) {
		err := c.router.WatchPrefix(ctx, request, func(page *WatchPrefixResponse) bool { return yield(page, nil) })
		if err != nil {
			yield(nil, err)
		}
	}
}
