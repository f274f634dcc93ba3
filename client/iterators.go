package client

import (
	"context"
	"iter"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/readcursor"
	"github.com/qcommit/qcommit/internal/router"
)

// ReadPages returns the pages of a read. Limit and LastCount apply to all pages together. The pages
// form one contiguous history: otherwise the iteration ends with ErrHistoryChanged. The page after a
// large one is requested before that is returned.
func (c *Client) ReadPages(ctx context.Context, request *ReadRequest) iter.Seq2[*ReadResponse, error] {
	request = request.CloneVT() // Each iteration then advances its own copy of this one.
	return func(yield func(*ReadResponse, error) bool) {
		reader := pageReader{Position: readcursor.Position{Request: request.CloneVT()}, client: c, mayPrefetch: true}
		if lastCount := request.GetLastCount(); lastCount > 0 && (request.Limit == 0 || lastCount < request.Limit) {
			reader.Request.Limit = lastCount
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		for {
			page, err := reader.readPage(ctx)
			if !yield(page, err) || err != nil || !page.HasMore || reader.IsLimitReached {
				return
			}
		}
	}
}

// pageReader reads consecutive pages and checks that they belong to one history.
type pageReader struct {
	readcursor.Position
	client      *Client
	mayPrefetch bool
	// prefetched is nil or receives the page of Request, which is nil after an error.
	prefetched chan *ReadResponse
}

// startPrefetch overlaps the transfer of the next page with the decoding and the use of the current one.
func (r *pageReader) startPrefetch(ctx context.Context) {
	request, prefetched := r.Request.CloneVT(), make(chan *ReadResponse, 1)
	r.prefetched = prefetched
	go func() {
		page, _ := r.client.router.ReadEncodedPage(ctx, request) // receivePage repeats a read that failed.
		prefetched <- page
	}()
}

// receivePage uses a prefetched page only if the session has not changed since, because the caller may
// have seen messages removed meanwhile. A session that changes is read without further prefetches.
func (r *pageReader) receivePage(ctx context.Context) (*ReadResponse, error) {
	if r.prefetched != nil {
		current, err := r.client.Stat(ctx, &StatRequest{SessionId: r.Request.SessionId})
		page := <-r.prefetched
		r.prefetched = nil
		if err == nil && page != nil && page.Version == current.Version {
			return page, nil
		}
		r.mayPrefetch = false
	}
	return r.client.router.ReadEncodedPage(ctx, r.Request)
}

func (r *pageReader) readPage(ctx context.Context) (*ReadResponse, error) {
	page, readError := r.receivePage(ctx)
	if err := r.Advance(page, readError); err != nil {
		return nil, err
	}
	if r.mayPrefetch && len(page.Payloads) > 0 && page.HasMore && !r.IsLimitReached {
		r.startPrefetch(ctx)
	}
	return router.DecodePage(r.Request.SessionId, page)
}

// ListAll returns every session whose ID starts with prefix, sorted by ID. It ends after an error.
func (c *Client) ListAll(ctx context.Context, prefix string) iter.Seq2[*SessionSummary, error] {
	return func(yield func(*SessionSummary, error) bool) {
		for request := (&ListRequest{Prefix: prefix, Limit: backend.MaxListLimit}); ; {
			page, err := c.List(ctx, request)
			if err != nil {
				yield(nil, err)
				return
			}
			for _, session := range page.Sessions {
				if !yield(session, nil) {
					return
				}
			}
			request.Cursor = page.Cursor
			if page.Cursor == "" {
				return
			}
		}
	}
}
