package read

import (
	"context"
	"errors"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/session"
	"github.com/qcommit/qcommit/internal/storage/tree"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// maxMemoryReadCount bounds the messages and the records that a memory-only read visits.
const maxMemoryReadCount = 256

var errWouldBlock = errors.New("the read is large, or needs data that is not in memory")

// readFromMemory implements backend.Snapshot.TryReadPage. It releases the view unless it returns nil.
func (v sessionView) readFromMemory(ctx context.Context, request *pb.ReadRequest) *pb.ReadResponse {
	if low, _ := getRequestedRange(request, v.head); !v.isNearEnd(low) {
		return nil
	}
	v.tree = v.tree.GetMemoryView()
	v.isMemoryOnly = true
	response, err := v.readPage(ctx, request)
	if err != nil {
		return nil
	}
	v.tree.Release()
	return response
}

// isNearEnd reports whether few messages and few records follow messageIndex.
func (v *sessionView) isNearEnd(messageIndex uint64) bool {
	if v.head.NextIndex-messageIndex > maxMemoryReadCount {
		return false
	}
	recordCount := 0
	for _, c := range v.chains {
		for r := range c.IterateRecords() {
			if r.MessageCount > 0 && r.Head.NextIndex-uint64(r.MessageCount) <= messageIndex {
				return true
			}
			recordCount++
			if recordCount > maxMemoryReadCount {
				return false
			}
		}
	}
	return true
}

func (v *sessionView) readPayloadFromMemory(r *session.IndexedRecord) ([]byte, error) {
	data := v.log.GetDataInMemory(r.EntryIndex)
	if data == nil || r.Flags&session.IsFragmented != 0 {
		return nil, errWouldBlock
	}
	return data[r.PayloadOffset:][:r.PayloadSize:r.PayloadSize], nil
}

func (v *sessionView) reserveMemory(ctx context.Context, size int) error {
	if v.isMemoryOnly && size > tree.MaxMemoryReadSize {
		return errWouldBlock
	}
	return backend.ReserveReadMemory(ctx, size)
}
