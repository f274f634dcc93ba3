package read

import (
	"context"
	"strings"

	"github.com/qcommit/qcommit/internal/api/payload"
	"github.com/qcommit/qcommit/internal/partition/replica"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/session"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// findSize returns the size_bytes of a plain stat. It is nil if the head lacks the size of some messages, and neither
// an earlier measurement nor a memory-only read can supply it: such a stat never waits for the store.
func (v sessionView) findSize(ctx context.Context, sessionID string, sizes *replica.SizeCache) *uint64 {
	v.tree, v.isMemoryOnly = v.tree.GetMemoryView(), true
	size, _ := v.measureSize(ctx, sessionID, sizes) // Any error leaves the size unknown.
	return size
}

// startMeasurement lets a later stat have the size of the session. A node measures one session at a time, and ignores
// the others meanwhile, so stats cause little traffic to the store.
func (r *Reader) startMeasurement(sessionID string) {
	node, request := r.node, &pb.StatRequest{SessionId: strings.Clone(sessionID), MeasuresSize: true}
	if node.MeasuredSizes.IsMeasuring.CompareAndSwap(false, true) {
		node.StartTask(func() {
			defer node.MeasuredSizes.IsMeasuring.Store(false)
			_, _ = r.Stat(node.Context, request) // After an error, the next stat starts another.
			_ = sched.Sleep(node.Context, node.Runtime, timeouts.SizeMeasurementInterval)
		})
	}
}

// measureSize reads the uncounted messages unless sizes has them. A memory-only view reads at most one short page.
func (v *sessionView) measureSize(ctx context.Context, sessionID string, sizes *replica.SizeCache) (*uint64, error) {
	extensions := v.head.Extensions.Decode()
	low, high := v.head.FirstIndex, v.head.FirstIndex+extensions.GetUncountedCount(v.head)
	if low == high {
		return &extensions.CountedBytes, nil
	}
	messages := session.NewUncountedRange(session.NewKey(sessionID), v.head, &extensions, v.manifest.HistoryVersion)
	size, isFound := sizes.FindSize(messages)
	for !isFound && low < high {
		if v.isMemoryOnly && (low > v.head.FirstIndex || !v.isNearEnd(low)) {
			return nil, nil
		}
		collected, err := v.collectCommits(ctx, sessionID, low, high)
		if err != nil {
			return nil, err
		}
		for _, commit := range collected.commits {
			end := min(high, commit.GetNextIndex())
			size += uint64(payload.GetSizeFrom(commit.Payload, int(low-commit.FirstIndex)) -
				payload.GetSizeFrom(commit.Payload, int(end-commit.FirstIndex)))
			low = end
		}
	}
	if !isFound {
		sizes.AddSize(messages, size)
	}
	return new(extensions.CountedBytes + size), nil
}
