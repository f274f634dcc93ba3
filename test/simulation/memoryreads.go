package simulation

import (
	"context"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/platform/sched"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// readFromBackend reads like the request pipeline, which tries the memory first for only some of the reads.
func (c *client) readFromBackend(
	ctx context.Context, b backend.Backend, request *pb.ReadRequest,
) (*pb.ReadResponse, error) {
	if request.WaitMs != 0 || (c.id%2 == 0) != c.swapsReadPath {
		return b.Read(ctx, request)
	}
	queue := backend.NewResultQueue(c.main)
	b.Submit(backend.Submission{Read: request, Sink: backend.Sink{Queue: queue}})
	// Reading the page releases the snapshot, so the result is needed also after ctx has ended.
	results := queue.Take(context.WithoutCancel(ctx), time.Minute)
	if len(results) == 0 {
		return nil, sched.ErrTimeout
	}
	if results[0].Snapshot == nil {
		return nil, results[0].Response.Error
	}
	startTime := c.scheduler.Elapsed()
	response := results[0].Snapshot.TryReadPage(ctx)
	if elapsed := c.scheduler.Elapsed() - startTime; elapsed > 0 {
		c.fail("a memory-only read of %q blocked for %v", request.SessionId, elapsed)
	}
	if response == nil {
		return results[0].ReadPage(ctx)
	}
	c.countEvent("memory-only read")
	return response, nil
}
