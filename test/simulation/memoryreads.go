package simulation

import (
	"context"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/platform/sched"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// readFromBackend reads like a unary call for half of the clients, and like a busy stream for the others.
func (c *client) readFromBackend(
	ctx context.Context, b backend.Backend, request *pb.ReadRequest,
) (*pb.ReadResponse, error) {
	if request.WaitMs != 0 || (c.id%2 == 0) != c.swapsReadPath {
		return b.Read(ctx, request)
	}
	confirmation := sched.NewFuture[backend.ReadFunction](c.main)
	b.Submit(backend.Submission{
		Read: request, ContinueRead: func(finish backend.ReadFunction) { confirmation.Set(finish, nil) },
	})
	// finish releases the read's snapshot, so it is needed also after ctx has ended.
	finish, err := confirmation.Wait(context.WithoutCancel(ctx), time.Minute)
	if err != nil {
		return nil, err
	}
	startTime := c.scheduler.Elapsed()
	response, err := finish(backend.WithMemoryOnly(ctx), request)
	if elapsed := c.scheduler.Elapsed() - startTime; elapsed > 0 {
		c.fail("a memory-only read of %q blocked for %v", request.SessionId, elapsed)
	}
	if err != nil {
		return finish(ctx, request)
	}
	c.countEvent("memory-only read")
	return response, nil
}
