package client

import (
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/qcommit/qcommit/internal/api/backend"
)

// watchWaitMilliseconds is the duration of each long poll of Watch.
const watchWaitMilliseconds = 20_000

// ReadPages returns the pages of a read. Limit and LastCount apply to all pages together. The pages
// form one contiguous history: otherwise the iteration ends with ErrHistoryChanged. The page after a
// large one is requested before that is returned.
func (c *Client) ReadPages(ctx context.Context, request *ReadRequest) iter.Seq2[*ReadResponse, error] {
	return func(yield func(*ReadResponse, error) bool) {
		reader := pageReader{client: c, request: request.CloneVT(), mayPrefetch: true}
		if lastCount := request.GetLastCount(); lastCount > 0 && (request.Limit == 0 || lastCount < request.Limit) {
			reader.request.Limit = lastCount
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		for {
			page, err := reader.readPage(ctx)
			if !yield(page, err) || err != nil || !page.HasMore || reader.isLimitReached {
				return
			}
		}
	}
}

// Watch returns the messages that request selects and then each new commit's, as nonempty pages.
// It waits for a missing session to be created. It ends at Limit messages, or with an error:
// ErrHistoryChanged as ReadPages does, or that of a read, which includes the end of ctx.
// A FromIndex above 0 requires ResumeWatch.
func (c *Client) Watch(ctx context.Context, request *ReadRequest) iter.Seq2[*ReadResponse, error] {
	return c.ResumeWatch(ctx, request, 0)
}

// ResumeWatch is Watch after a page: request.FromIndex is its NextIndex, and rewriteVersion its RewriteVersion.
// A replacement of the history reuses indexes, so an index alone does not identify a position.
func (c *Client) ResumeWatch(
	ctx context.Context, request *ReadRequest, rewriteVersion uint64,
) iter.Seq2[*ReadResponse, error] {
	return func(yield func(*ReadResponse, error) bool) {
		if request.GetFromIndex() > 0 && rewriteVersion == 0 {
			yield(nil, newRequestError(backend.NewInvalidArgumentError(
				"FromIndex is %d without a rewriteVersion; call ResumeWatch with the last page's RewriteVersion",
				request.GetFromIndex())))
			return
		}
		reader := pageReader{
			client: c, request: request.CloneVT(), hasPage: rewriteVersion > 0, rewriteVersion: rewriteVersion,
		}
		for !reader.isLimitReached {
			page, err := reader.readPage(ctx)
			switch {
			case errors.Is(err, ErrNotFound):
				// Every message of a session that is created later is new.
				reader.request.LastCount = nil
			case err != nil:
				yield(nil, err)
				return
			case len(page.Messages) > 0 && !yield(page, nil):
				return
			}
			if !page.GetHasMore() {
				reader.request.AfterVersion, reader.request.WaitMs = new(page.GetVersion()), watchWaitMilliseconds
			}
		}
	}
}

// pageReader reads consecutive pages and checks that they belong to one history.
type pageReader struct {
	client *Client
	// request reads the next page.
	request        *ReadRequest
	hasPage        bool
	rewriteVersion uint64
	isLimitReached bool
	mayPrefetch    bool
	// prefetched is nil or receives the page of request, which is nil after an error.
	prefetched chan *ReadResponse
}

// startPrefetch overlaps the transfer of the next page with the decoding and the use of the current one.
func (r *pageReader) startPrefetch(ctx context.Context) {
	request, prefetched := r.request, make(chan *ReadResponse, 1)
	r.prefetched = prefetched
	go func() {
		page, _ := r.client.readEncodedPage(ctx, request) // receivePage repeats a read that failed.
		prefetched <- page
	}()
}

// receivePage uses a prefetched page only if the session has not changed since, because the caller may
// have seen messages removed meanwhile. A session that changes is read without further prefetches.
func (r *pageReader) receivePage(ctx context.Context) (*ReadResponse, error) {
	if r.prefetched != nil {
		current, err := r.client.Stat(ctx, &StatRequest{SessionId: r.request.SessionId})
		page := <-r.prefetched
		r.prefetched = nil
		if err == nil && page != nil && page.Version == current.Version {
			return page, nil
		}
		r.mayPrefetch = false
	}
	return r.client.readEncodedPage(ctx, r.request)
}

func (r *pageReader) readPage(ctx context.Context) (*ReadResponse, error) {
	request := r.request
	page, err := r.receivePage(ctx)
	switch {
	case r.hasPage && errors.Is(err, ErrNotFound):
		return nil, fmt.Errorf("%w: session %q was deleted", ErrHistoryChanged, request.SessionId)
	case err != nil:
		return nil, err
	case r.hasPage && page.RewriteVersion != r.rewriteVersion:
		return nil, fmt.Errorf("%w: session %q was truncated or recreated at version %d",
			ErrHistoryChanged, request.SessionId, page.RewriteVersion)
	case r.hasPage && request.FromIndex != nil && page.FirstIndex > *request.FromIndex:
		return nil, fmt.Errorf("%w: messages %d to %d of session %q were trimmed",
			ErrHistoryChanged, *request.FromIndex, page.FirstIndex-1, request.SessionId)
	}
	r.hasPage, r.rewriteVersion = true, page.RewriteVersion
	r.request = &ReadRequest{SessionId: request.SessionId, FromIndex: new(max(page.NextIndex, request.GetFromIndex()))}
	r.request.WithCommitTimes = request.WithCommitTimes
	if request.Limit > 0 {
		r.request.Limit = request.Limit - (page.NextIndex - page.FirstIndex)
		r.isLimitReached = r.request.Limit == 0
	}
	if r.mayPrefetch && len(page.Payloads) > 0 && page.HasMore && !r.isLimitReached {
		r.startPrefetch(ctx)
	}
	return decodePage(request.SessionId, page)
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
