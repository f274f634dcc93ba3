package client

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/payload"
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

// largeCommitSize is the payload size from which a commit uses the connection for large commits.
const largeCommitSize = 64 << 10

// A read of at most maxSmallReadCount messages shares the connection of small writes, unless its page
// exceeds largeCommitSize. That halves the connections of a typical client.
const maxSmallReadCount = 32

// Commit changes a session atomically, and returns once two replicas have synced the change.
func (c *Client) Commit(ctx context.Context, request *CommitRequest) (*CommitResponse, error) {
	call, err := newCommitCall(request)
	if err != nil {
		return nil, err
	}
	response, err := c.execute(ctx, call)
	return response.GetCommit(), err
}

// CommitAsync starts a commit and calls callback exactly once with its result. It blocks only while
// the client is at MaxInFlightCount or MaxInFlightBytes. Writes to one session take effect and
// succeed in call order.
//
// Callbacks run one at a time and must not block. Only for a commit that is refused before
// it is queued does callback run before CommitAsync returns. A deadline or cancellation of ctx takes
// effect within 25 ms.
func (c *Client) CommitAsync(ctx context.Context, request *CommitRequest, callback func(*CommitResponse, error)) {
	call, err := newCommitCall(request)
	if err == nil {
		call.callback = callback
		err = c.submit(ctx, call)
	}
	if err != nil {
		callback(nil, err)
	}
}

// newCommitCall validates and copies request, and encodes its messages.
func newCommitCall(request *CommitRequest) (*call, error) {
	if err := validateCommit(request); err != nil {
		return nil, newRequestError(err)
	}
	call := callPool.Get().(*call)
	commit := &call.commit
	if len(request.Payload) > 0 {
		commit.Payload = append(commit.Payload, request.Payload...)
	} else {
		commit.Payload = payload.Append(commit.Payload, request.Messages)
	}
	commit.SessionId, commit.CommitId = request.SessionId, call.selectCommitID(request.CommitId)
	commit.ExpectedVersion = clonePointer(request.ExpectedVersion)
	commit.TruncateFrom = clonePointer(request.TruncateFrom)
	commit.TrimBefore = clonePointer(request.TrimBefore)
	commit.Metadata = slices.Clone(request.Metadata)
	call.request.Commit = commit
	call.setSession(request.SessionId, smallWrites)
	if len(commit.Payload) >= largeCommitSize {
		call.class = largeWrites
	}
	return call, nil
}

// validateCommit refuses what would exceed a node's message size limit and so fail the shared stream.
func validateCommit(request *CommitRequest) *Error {
	const maxPayloadSize = payload.MaxSize + (payload.MaxMessageCount+1)*binary.MaxVarintLen32
	if len(request.Payload) > maxPayloadSize {
		return backend.NewTooLargeError("payload", len(request.Payload), maxPayloadSize, "bytes")
	}
	if len(request.Payload) > 0 && len(request.Messages) > 0 {
		return backend.NewInvalidArgumentError("payload (%d bytes) and messages (%d) are mutually exclusive",
			len(request.Payload), len(request.Messages))
	}
	if err := validateWrite(request.SessionId, request.CommitId); err != nil {
		return err
	}
	return cmp.Or(backend.ValidateMetadataSize(request.Metadata), backend.ValidateMessages(request.Messages))
}

func validateWrite(sessionID, commitID string) *Error {
	if len(commitID) > backend.MaxCommitIDSize {
		return backend.NewTooLargeError("commit_id", len(commitID), backend.MaxCommitIDSize, "bytes")
	}
	return backend.ValidateSessionID(sessionID)
}

func clonePointer(value *uint64) *uint64 {
	if value == nil {
		return nil
	}
	return new(*value)
}

// selectCommitID returns the caller's commitID, or a new one if that is empty.
func (call *call) selectCommitID(commitID string) string {
	call.hasCallerCommitID = commitID != ""
	if call.hasCallerCommitID {
		return commitID
	}
	return NewCommitID()
}

// NewCommitID returns a unique commit ID that holds its creation time, so that a node refuses it
// once it is older than the deduplication window. A request without a CommitId gets one.
func NewCommitID() string {
	var fields [20]byte
	binary.BigEndian.PutUint64(fields[:], uint64(time.Now().UnixMicro()))
	binary.BigEndian.PutUint64(fields[8:], rand.Uint64())
	binary.BigEndian.PutUint32(fields[16:], rand.Uint32())
	id := hex.AppendEncode(append(make([]byte, 0, 64), "qc1-"...), fields[1:8])
	return string(hex.AppendEncode(append(id, '-'), fields[8:]))
}

// Delete removes a session. Deleting a missing session is not an error.
func (c *Client) Delete(ctx context.Context, request *DeleteRequest) (*DeleteResponse, error) {
	call, err := newDeleteCall(request)
	if err != nil {
		return nil, err
	}
	response, err := c.execute(ctx, call)
	return response.GetDelete(), err
}

func newDeleteCall(request *DeleteRequest) (*call, error) {
	if err := validateWrite(request.SessionId, request.CommitId); err != nil {
		return nil, newRequestError(err)
	}
	call := &call{request: pb.Request{Delete: request.CloneVT()}}
	call.request.Delete.CommitId = call.selectCommitID(request.CommitId)
	call.setSession(request.SessionId, smallWrites)
	return call, nil
}

// Read returns one page of a session, and is a long poll with AfterVersion and WaitMs. ReadPages
// returns all pages.
func (c *Client) Read(ctx context.Context, request *ReadRequest) (*ReadResponse, error) {
	page, err := c.readEncodedPage(ctx, request)
	if err != nil {
		return nil, err
	}
	return decodePage(request.SessionId, page)
}

// readEncodedPage returns a page that may have payloads instead of messages.
func (c *Client) readEncodedPage(ctx context.Context, request *ReadRequest) (*ReadResponse, error) {
	if err := backend.ValidateRead(request); err != nil {
		return nil, newRequestError(err)
	}
	count := cmp.Or(request.GetLastCount(), request.Limit)
	if count > 0 && count <= maxSmallReadCount && request.SizeLimit == 0 && request.WaitMs == 0 {
		page, err := c.executeRead(ctx, request, smallWrites, largeCommitSize)
		if details, _ := errors.AsType[*Error](err); details.GetRequiredSize() == 0 {
			return page, err
		}
	}
	return c.executeRead(ctx, request, reads, request.SizeLimit)
}

func (c *Client) executeRead(
	ctx context.Context, request *ReadRequest, class streamClass, sizeLimit uint32,
) (*ReadResponse, error) {
	call := &call{request: pb.Request{Read: request.CloneVT()}}
	call.request.Read.AcceptsPayloads = true
	call.request.Read.SizeLimit = sizeLimit
	call.setSession(request.SessionId, class)
	response, err := c.execute(ctx, call)
	return response.GetRead(), err
}

func decodePage(sessionID string, page *ReadResponse) (_ *ReadResponse, err error) {
	if len(page.GetPayloads()) == 0 {
		return page, nil
	}
	page.Messages, err = payload.DecodeAll(page.Payloads)
	if err != nil {
		return nil, newRequestError(pb.NewError(pb.ErrorCode_ERROR_CODE_STORE_UNAVAILABLE,
			"decode a page of session %q: %v", sessionID, err))
	}
	page.Payloads = nil
	return page, nil
}

// Stat returns the version, index range and metadata of a session.
func (c *Client) Stat(ctx context.Context, request *StatRequest) (*StatResponse, error) {
	if err := backend.ValidateSessionID(request.SessionId); err != nil {
		return nil, newRequestError(err)
	}
	call := &call{request: pb.Request{Stat: request.CloneVT()}}
	call.setSession(request.SessionId, reads)
	response, err := c.execute(ctx, call)
	return response.GetStat(), err
}
