package frontend

import (
	"context"
	"testing"

	"github.com/qcommit/qcommit/internal/api/backend"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func TestRecordsOfCommitsAreReleasedOnceThePageIsBuilt(t *testing.T) {
	runPipeline(t, 1, func(f *fixture) {
		const pageSize = backend.PageSize
		memory := reservation{caller: &f.openStream().Caller, limit: pageSize}
		defer memory.release()
		pool := f.pipeline.Limiter.Leader.Responses.GetClass(pageSize)
		_, err := memory.loadResult(t.Context(), func(ctx context.Context) (message, error) {
			_ = backend.ReserveReadMemory(ctx, pageSize)
			err := backend.ReserveCommitRecords(ctx, pageSize, pageSize/backend.MessageOverhead)
			if size := pool.GetHeldCost(); size < 8*pageSize {
				t.Errorf("%d bytes are reserved while the page is built; expected at least %d", size, 8*pageSize)
			}
			return new(pb.ReadResponse), err
		})
		if size := pool.GetHeldCost(); err != nil || size != addEncodingMargin(pageSize) {
			t.Errorf("%d bytes stay reserved, with error %v; expected those of the page", size, err)
		}
	})
}
