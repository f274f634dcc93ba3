package read

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/payload"
	"github.com/qcommit/qcommit/internal/partition/logentry"
	"github.com/qcommit/qcommit/internal/session"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	pageSize        = backend.PageSize
	messageOverhead = backend.MessageOverhead
	// minEncodedCommitSize is the mean commit size below which payloads cost more than plain messages.
	minEncodedCommitSize = 128
	// maxReadAttempts bounds the restarts of a read whose snapshot was released or collected.
	maxReadAttempts = 8
)

// isSnapshotReleased reports whether a flush or a merge has removed local data that a read needed.
func isSnapshotReleased(err error) bool {
	return errors.Is(err, raft.ErrCompacted) || errors.Is(err, tree.ErrIndexClosed)
}

// getRequestedRange returns the message indexes [low, high) that request selects.
func getRequestedRange(request *pb.ReadRequest, head format.Head) (low, high uint64) {
	low = min(max(request.GetFromIndex(), head.FirstIndex), head.NextIndex)
	if request.LastCount != nil && *request.LastCount < head.NextIndex-low {
		low = head.NextIndex - *request.LastCount
	}
	if request.Limit != 0 && request.Limit < head.NextIndex-low {
		return low, low + request.Limit
	}
	return low, head.NextIndex
}

// page collects contiguous commits up to pageSize.
type page struct {
	commits   []format.Commit
	size      int
	nextIndex uint64
}

func (p *page) addCommit(commit format.Commit) error {
	if commit.FirstIndex > p.nextIndex || commit.GetNextIndex() <= p.nextIndex {
		return fmt.Errorf("version %d holds messages %d to %d, expected message %d",
			commit.Version, commit.FirstIndex, commit.GetNextIndex(), p.nextIndex)
	}
	size, err := payload.GetDecodedSize(commit.Payload)
	p.commits, p.nextIndex = append(p.commits, commit), commit.GetNextIndex()
	p.size += size + messageOverhead*int(commit.MessageCount)
	return err
}

// getPayloads returns payloads that hold exactly the messages [low, high). Only a commit that also has
// other messages, which may be removed ones, is decoded.
func (p *page) getPayloads(low, high uint64) ([][]byte, error) {
	payloads := make([][]byte, 0, len(p.commits))
	for _, commit := range p.commits {
		encoded, start, end := commit.Payload, low-commit.FirstIndex, min(high, commit.GetNextIndex())-commit.FirstIndex
		if start > 0 || end != uint64(payload.GetMessageCount(encoded)) {
			var err error
			encoded, err = commit.SlicePayload(int(start), int(end))
			if err != nil {
				return nil, err
			}
		}
		payloads, low = append(payloads, encoded), commit.FirstIndex+end
	}
	return payloads, nil
}

// getCommitTimes returns the commit time of each of the messages [low, high).
func (p *page) getCommitTimes(low, high uint64) []int64 {
	times := make([]int64, 0, high-low)
	for _, commit := range p.commits {
		for ; low < min(high, commit.GetNextIndex()); low++ {
			times = append(times, commit.CommitTime)
		}
	}
	return times
}

func (v *sessionView) readPage(ctx context.Context, request *pb.ReadRequest) (*pb.ReadResponse, error) {
	if v.head.IsDeleted {
		return &pb.ReadResponse{KnownVersion: v.head.Version}, nil
	}
	truncationIndex, isTruncated, err := v.findTruncation(ctx, request)
	if err != nil {
		return nil, err
	} else if isTruncated {
		request = request.CloneVT()
		request.FromIndex = &truncationIndex
	}
	low, high := getRequestedRange(request, v.head)
	collected, err := v.collectCommits(ctx, request.SessionId, low, high)
	if err != nil {
		return nil, err
	}
	if len(collected.commits) > 0 {
		if err := v.checkCertainty(ctx, request.SessionId, low, collected.commits[0].Version); err != nil {
			return nil, err
		}
	}
	if err := v.reserveMemory(ctx, collected.size); err != nil {
		return nil, err
	}
	high = min(high, collected.nextIndex)
	response := &pb.ReadResponse{
		FirstIndex: low, NextIndex: high, HasMore: high < v.head.NextIndex, Closed: v.head.Extensions.IsClosed(),
		Version: v.head.Version, RewriteVersion: max(v.head.RewriteVersion, v.manifest.HistoryVersion),
		Truncated: isTruncated,
	}
	if request.WithTruncations {
		response.KnownVersion = max(response.Version, response.RewriteVersion)
	}
	if request.WithMetadata {
		response.Metadata = []byte{}
		if !format.IsUncertainVersion(v.manifest, v.head.Version) {
			response.Metadata = append(response.Metadata, v.head.Metadata...)
		}
	}
	if request.WithCommitTimes {
		response.CommitTimes = collected.getCommitTimes(low, high)
	}
	if request.AcceptsPayloads && collected.size >= minEncodedCommitSize*max(1, len(collected.commits)) {
		response.Payloads, err = collected.getPayloads(low, high)
		return response, err
	}
	response.Messages = make([][]byte, 0, high-low)
	for _, commit := range collected.commits {
		messages, err := commit.DecodeMessages()
		if err != nil {
			return nil, err
		}
		nextIndex := low + uint64(len(response.Messages))
		response.Messages = append(response.Messages,
			messages[nextIndex-commit.FirstIndex:min(high, commit.GetNextIndex())-commit.FirstIndex]...)
	}
	return response, nil
}

// collectCommits returns the commits of a prefix of the messages [low, high): first from the tree,
// then from the log.
func (v *sessionView) collectCommits(ctx context.Context, sessionID string, low, high uint64) (*page, error) {
	unflushed, err := v.measureBufferedCommits(sessionID, low, high)
	if err != nil {
		return nil, err
	}
	collected, flushedHigh := &page{nextIndex: low}, unflushed.flushedHigh
	if low < flushedHigh {
		commits, err := v.tree.ReadCommits(ctx, sessionID, low, flushedHigh, pageSize)
		if err != nil {
			return nil, err
		}
		collected.commits = commits[:0] // Each commit replaces itself.
		for _, commit := range commits {
			commit.MessageCount = uint32(min(commit.GetNextIndex(), flushedHigh) - commit.FirstIndex)
			if err := collected.addCommit(commit); err != nil || collected.size >= pageSize {
				return collected, err
			}
		}
		if len(commits) == 0 {
			return nil, fmt.Errorf("the index has no commit for message %d", low)
		}
	}
	if collected.nextIndex < flushedHigh {
		return collected, nil
	}
	return collected, v.addBufferedCommits(ctx, collected, sessionID, unflushed)
}

// addBufferedCommits fills collected with the commits of unflushed.
func (v *sessionView) addBufferedCommits(
	ctx context.Context, collected *page, sessionID string, unflushed bufferedRange,
) error {
	size := min(collected.size+unflushed.spilledSize+unflushed.memtableSize, pageSize)
	if err := v.reserveLoadMemory(ctx, size); err != nil {
		return err
	}
	commitCount := len(collected.commits) + v.countListedCommits(unflushed)
	if err := backend.ReserveCommitRecords(ctx, size, commitCount); err != nil {
		return err
	}
	buffered, err := v.appendBufferedCommits(make([]session.LiveCommit, 0, 16), sessionID, unflushed)
	if err != nil {
		return err
	}
	payloads := logentry.PayloadReader{Log: v.log}
	if err := v.reservePayloads(ctx, &payloads, collected.size, buffered); err != nil {
		return err
	}
	collected.commits = slices.Grow(collected.commits, len(buffered))
	for _, commit := range buffered {
		if collected.size >= pageSize {
			break
		}
		data, err := v.readPayload(&payloads, commit.IndexedRecord)
		if err == nil {
			err = cmp.Or(collected.addCommit(commit.WithPayload(data)), ctx.Err())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (v *sessionView) reserveLoadMemory(ctx context.Context, size int) error {
	if v.isMemoryOnly {
		return nil // Such a read copies no payload.
	}
	return backend.ReserveLoadMemory(ctx, size, size)
}

// reservePayloads reserves a page of size bytes plus the unflushed commits that it may take. Their decoded size
// is known only once they are loaded, and is reserved before they are decoded.
func (v *sessionView) reservePayloads(
	ctx context.Context, payloads *logentry.PayloadReader, size int, buffered []session.LiveCommit,
) error {
	for _, commit := range buffered {
		if size >= pageSize || v.isMemoryOnly {
			break
		}
		payloadSize, err := readPayloadSize(payloads, commit.IndexedRecord)
		if err != nil {
			return err
		}
		size += payloadSize + messageOverhead*int(commit.MessageCount)
	}
	return v.reserveLoadMemory(ctx, size)
}

// readPayloadSize returns the size of the result of readPayload, without reading a fragment.
func readPayloadSize(payloads *logentry.PayloadReader, r *session.IndexedRecord) (int, error) {
	if r.Flags&session.IsFragmented == 0 {
		return int(r.PayloadSize), nil
	}
	encodedList, err := payloads.ReadPayload(r.EntryIndex, r.PayloadOffset, r.PayloadSize, false)
	size, _ := binary.Uvarint(encodedList)
	return int(size), err
}

// readPayload returns the payload of an unflushed commit.
func (v *sessionView) readPayload(payloads *logentry.PayloadReader, r *session.IndexedRecord) ([]byte, error) {
	if v.isMemoryOnly {
		return v.readPayloadFromMemory(r)
	}
	return payloads.ReadPayload(r.EntryIndex, r.PayloadOffset, r.PayloadSize, r.Flags&session.IsFragmented != 0)
}

func newNotFoundError(sessionID string) *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_NOT_FOUND, "session %q does not exist", sessionID)
}

// copyMetadata returns nil for a head without metadata, as a decoded response has.
func copyMetadata(head format.Head) []byte { return append([]byte(nil), head.Metadata...) }
