package session

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/qcommit/qcommit/internal/api/backend"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func TestCountedSizeIsExactAndCoversAllThatNoRemovalHasCut(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		// The session starts with two messages of an older release.
		e, sizes, isCut := NewEvaluator(&extensionState{}, 7), []int{5, 6}, true
		for range rapid.IntRange(1, 8).Draw(t, "commit count") {
			request, keptCount := &pb.CommitRequest{SessionId: "s"}, len(sizes)
			if rapid.IntRange(0, 3).Draw(t, "truncates") == 0 {
				keptCount = rapid.IntRange(0, len(sizes)).Draw(t, "truncate_from")
				request.TruncateFrom = new(uint64(keptCount))
			}
			isCut, sizes = isCut || keptCount < len(sizes), sizes[:keptCount]
			for _, size := range rapid.SliceOfN(rapid.IntRange(0, 300), 0, 3).Draw(t, "sizes") {
				request.Messages, sizes = append(request.Messages, make([]byte, size)), append(sizes, size)
			}
			if rapid.IntRange(0, 3).Draw(t, "trims") == 0 {
				request.TrimBefore, isCut = new(uint64(rapid.IntRange(0, len(sizes)).Draw(t, "trim_before"))), true
			}
			write, _ := backend.PrepareCommit(request)
			_, r := describeWrite(e, write)
			isCut = isCut && int(r.Head.FirstIndex) < keptCount
			values, expectedSize := r.Extensions.Decode(), 0
			for _, size := range sizes[r.Head.FirstIndex+values.UncountedCount:] {
				expectedSize += size
			}
			if !values.HasSize || int(values.CountedBytes) != expectedSize || values.UncountedCount > 0 && !isCut ||
				int(r.Head.FirstIndex+values.UncountedCount) > max(keptCount, int(r.Head.FirstIndex)) {
				t.Fatalf("head %+v has %+v, expected %d counted bytes of %v", r.Head, values, expectedSize, sizes)
			}
		}
	})
}
