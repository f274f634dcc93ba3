package router

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"slices"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/payload"
	"github.com/qcommit/qcommit/internal/platform/sched"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// largeCommitSize is the payload size from which a commit uses the connection for large commits.
const largeCommitSize = 64 << 10

// A read of at most maxSmallReadCount messages shares the connection of small writes, unless its page
// exceeds largeCommitSize. That halves the connections of a typical client.
const maxSmallReadCount = 32

// Commit implements client.Client.Commit.
func (r *Router) Commit(ctx context.Context, request *pb.CommitRequest) (*pb.CommitResponse, error) {
	call, err := r.newCommitCall(request)
	if err != nil {
		return nil, err
	}
	response, err := r.dispatcher.execute(ctx, call)
	return response.GetCommit(), err
}

// CommitAsync implements client.Client.CommitAsync.
func (r *Router) CommitAsync(
	ctx context.Context, request *pb.CommitRequest, callback func(*pb.CommitResponse, error),
) {
	call, err := r.newCommitCall(request)
	if err == nil {
		call.callback = callback
		err = r.dispatcher.submit(ctx, call)
	}
	if err != nil {
		callback(nil, err)
	}
}

// newCommitCall validates and copies request, and encodes its messages.
func (r *Router) newCommitCall(request *pb.CommitRequest) (*call, error) {
	if err := validateCommit(request); err != nil {
		return nil, NewRequestError(err)
	}
	return r.newValidCommitCall(request), nil
}

func (r *Router) newValidCommitCall(request *pb.CommitRequest) *call {
	call := callPool.Get().(*call)
	commit := &call.commit
	if len(request.Payload) > 0 {
		commit.Payload = append(commit.Payload, request.Payload...)
	} else {
		commit.Payload = payload.Append(commit.Payload, request.Messages)
	}
	if request.Sequence == 0 {
		commit.CommitId = call.selectCommitID(r.dispatcher.runtime, request.CommitId)
	}
	commit.SessionId, commit.WriterEpoch, commit.Sequence = request.SessionId, request.WriterEpoch, request.Sequence
	commit.AcquireWriter, commit.Close = request.AcquireWriter, request.Close
	commit.ExpectedCommitId, commit.OwnsEpoch = request.ExpectedCommitId, request.OwnsEpoch
	commit.TtlMs, commit.OriginalTime = clonePointer(request.TtlMs), request.OriginalTime
	commit.ExpectedVersion = clonePointer(request.ExpectedVersion)
	commit.TruncateFrom = clonePointer(request.TruncateFrom)
	commit.TrimBefore = clonePointer(request.TrimBefore)
	commit.Metadata = slices.Clone(request.Metadata)
	call.request.Commit = commit
	call.setSession(request.SessionId, smallWrites)
	if len(commit.Payload) >= largeCommitSize {
		call.class = largeWrites
	}
	return call
}

// validateCommit refuses what would exceed a node's message size limit and so fail the shared stream.
func validateCommit(request *pb.CommitRequest) *pb.Error {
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
	return cmp.Or(backend.ValidateMetadataSize(request.Metadata), backend.ValidateMessages(request.Messages),
		backend.ValidateExtensionOptions(request))
}

func validateWrite(sessionID, commitID string) *pb.Error {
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
func (call *call) selectCommitID(runtime sched.Runtime, commitID string) string {
	call.hasCallerCommitID = commitID != ""
	if call.hasCallerCommitID {
		return commitID
	}
	return NewCommitID(runtime)
}

// NewCommitID implements client.NewCommitID.
func NewCommitID(runtime sched.Runtime) string {
	var fields [20]byte
	binary.BigEndian.PutUint64(fields[:], uint64(runtime.Now().UnixMicro()))
	binary.BigEndian.PutUint64(fields[8:], runtime.Uint64())
	binary.BigEndian.PutUint32(fields[16:], uint32(runtime.Uint64()))
	id := hex.AppendEncode(append(make([]byte, 0, 64), "qc1-"...), fields[1:8])
	return string(hex.AppendEncode(append(id, '-'), fields[8:]))
}

// Delete implements client.Client.Delete.
func (r *Router) Delete(ctx context.Context, request *pb.DeleteRequest) (*pb.DeleteResponse, error) {
	call, err := r.newDeleteCall(request)
	if err != nil {
		return nil, err
	}
	response, err := r.dispatcher.execute(ctx, call)
	return response.GetDelete(), err
}

func (r *Router) newDeleteCall(request *pb.DeleteRequest) (*call, error) {
	if err := validateWrite(request.SessionId, request.CommitId); err != nil {
		return nil, NewRequestError(err)
	}
	call := &call{request: pb.Request{Delete: request.CloneVT()}}
	call.request.Delete.CommitId = call.selectCommitID(r.dispatcher.runtime, request.CommitId)
	call.setSession(request.SessionId, smallWrites)
	return call, nil
}

// Read implements client.Client.Read.
func (r *Router) Read(ctx context.Context, request *pb.ReadRequest) (*pb.ReadResponse, error) {
	page, err := r.ReadEncodedPage(ctx, request)
	if err != nil {
		return nil, err
	}
	return DecodePage(request.SessionId, page)
}

// ReadEncodedPage returns a page that may have payloads instead of messages.
func (r *Router) ReadEncodedPage(ctx context.Context, request *pb.ReadRequest) (*pb.ReadResponse, error) {
	if err := backend.ValidateRead(request); err != nil {
		return nil, NewRequestError(err)
	}
	count := cmp.Or(request.GetLastCount(), request.Limit)
	if count > 0 && count <= maxSmallReadCount && request.SizeLimit == 0 && request.WaitMs == 0 {
		page, err := r.executeRead(ctx, request, smallWrites, largeCommitSize)
		if details, _ := errors.AsType[*pb.Error](err); details.GetRequiredSize() == 0 {
			return page, err
		}
	}
	return r.executeRead(ctx, request, reads, request.SizeLimit)
}

func (r *Router) executeRead(
	ctx context.Context, request *pb.ReadRequest, class streamClass, sizeLimit uint32,
) (*pb.ReadResponse, error) {
	call := &call{request: pb.Request{Read: request.CloneVT()}}
	call.request.Read.AcceptsPayloads = true
	call.request.Read.SizeLimit = sizeLimit
	call.setSession(request.SessionId, class)
	response, err := r.dispatcher.execute(ctx, call)
	return response.GetRead(), err
}

// DecodePage replaces the payloads of page by their messages.
func DecodePage(sessionID string, page *pb.ReadResponse) (_ *pb.ReadResponse, err error) {
	if len(page.GetPayloads()) == 0 {
		return page, nil
	}
	page.Messages, err = payload.DecodeAll(page.Payloads)
	if err != nil {
		return nil, NewRequestError(pb.NewError(pb.ErrorCode_ERROR_CODE_STORE_UNAVAILABLE,
			"decode a page of session %q: %v", sessionID, err))
	}
	page.Payloads = nil
	return page, nil
}

// Stat implements client.Client.Stat.
func (r *Router) Stat(ctx context.Context, request *pb.StatRequest) (*pb.StatResponse, error) {
	if err := backend.ValidateSessionID(request.SessionId); err != nil {
		return nil, NewRequestError(err)
	}
	call := &call{request: pb.Request{Stat: request.CloneVT()}}
	call.setSession(request.SessionId, reads)
	response, err := r.dispatcher.execute(ctx, call)
	return response.GetStat(), err
}
