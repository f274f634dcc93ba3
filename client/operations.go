package client

import (
	"context"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/router"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// The requests and responses are the messages of the gRPC API, which documents their fields. Times
// are microseconds since the Unix epoch. No method changes its request or uses it after returning.
type (
	CommitRequest  = pb.CommitRequest
	CommitResponse = pb.CommitResponse
	DeleteRequest  = pb.DeleteRequest
	DeleteResponse = pb.DeleteResponse
	ReadRequest    = pb.ReadRequest
	ReadResponse   = pb.ReadResponse
	StatRequest    = pb.StatRequest
	StatResponse   = pb.StatResponse
	ListRequest    = pb.ListRequest
	ListResponse   = pb.ListResponse
	SessionSummary = pb.SessionSummary
	FlushRequest   = pb.FlushRequest
	FlushResponse  = pb.FlushResponse
)

// OrderRecent is the ListRequest.Order that starts with the most recently updated session.
const OrderRecent = pb.ListOrder_LIST_ORDER_RECENT

// The request and the response of DeletePrefix.
type (
	DeletePrefixRequest  = pb.DeletePrefixRequest
	DeletePrefixResponse = pb.DeletePrefixResponse
)

// The request and the pages of WatchPrefix.
type (
	WatchPrefixRequest  = pb.WatchPrefixRequest
	WatchPrefixResponse = pb.WatchPrefixResponse
	SessionChange       = pb.SessionChange
)

// Commit changes a session atomically, and returns once two replicas have synced the change.
func (c *Client) Commit(ctx context.Context, request *CommitRequest) (*CommitResponse, error) {
	return c.router.Commit(ctx, request)
}

// CommitAsync starts a commit and calls callback exactly once with its result. It blocks only while
// the client is at MaxInFlightCount or MaxInFlightBytes. Writes to one session take effect and
// succeed in call order.
//
// Callbacks run one at a time and must not block. Only for a commit that is refused before
// it is queued does callback run before CommitAsync returns. A deadline or cancellation of ctx takes
// effect within 25 ms.
func (c *Client) CommitAsync(ctx context.Context, request *CommitRequest, callback func(*CommitResponse, error)) {
	c.router.CommitAsync(ctx, request, callback)
}

// Delete removes a session. Deleting a missing session is not an error.
func (c *Client) Delete(ctx context.Context, request *DeleteRequest) (*DeleteResponse, error) {
	return c.router.Delete(ctx, request)
}

// Read returns one page of a session, and is a long poll with AfterVersion and WaitMs. ReadPages
// returns all pages.
func (c *Client) Read(ctx context.Context, request *ReadRequest) (*ReadResponse, error) {
	return c.router.Read(ctx, request)
}

// Stat returns the version, index range and metadata of a session.
func (c *Client) Stat(ctx context.Context, request *StatRequest) (*StatResponse, error) {
	return c.router.Stat(ctx, request)
}

// Flush returns when all earlier acknowledged changes of the session, or of every session if
// SessionId is empty, are published in the bucket.
func (c *Client) Flush(ctx context.Context, request *FlushRequest) (*FlushResponse, error) {
	return c.router.Flush(ctx, request)
}

// List returns one page of sessions, sorted by ID unless Order is set. The response has a Cursor if there may be more.
// Behind many deleted sessions, a page with a Cursor can be short or empty.
func (c *Client) List(ctx context.Context, request *ListRequest) (*ListResponse, error) {
	return c.router.List(ctx, request)
}

// DeletePrefix deletes, or with DryRun counts, the sessions with a nonempty prefix that exist when it starts. It is not
// atomic. Without a deadline in ctx, the client's timeout applies to each page of 1,000 sessions.
//
// The response has the counts of all pages. It also accompanies ErrOutcomeUnknown, which is the only error once
// a session may have been deleted: a request with its Cursor then continues the same operation, and counts all
// skipped sessions.
func (c *Client) DeletePrefix(ctx context.Context, request *DeletePrefixRequest) (*DeletePrefixResponse, error) {
	return c.router.DeletePrefix(ctx, request)
}

// Connect fetches the partition map, and fails if no endpoint supplies it within 3 s of its name resolution.
// It is optional: requests fetch the map themselves, and keep trying until their deadline.
func (c *Client) Connect(ctx context.Context) error {
	return c.router.Connect(ctx)
}

// NewCommitID returns a unique commit ID that holds its creation time, so that a node refuses it
// once it is older than the deduplication window. A request without a CommitId gets one.
func NewCommitID() string { return router.NewCommitID(systemRuntime) }

// FetchVersionBounds returns the next version of every partition, with which the delete of prefix would start.
// Applications use DeletePrefix.
func (c *Client) FetchVersionBounds(ctx context.Context, prefix string) (backend.VersionBounds, error) {
	return c.router.FetchVersionBounds(ctx, prefix)
}
