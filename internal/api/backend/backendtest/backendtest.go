// Package backendtest lets tests write to a backend.Backend without the request pipeline.
package backendtest

import (
	"context"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/platform/sched"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// NewSubmission returns a submission of writes. A new task of runtime passes each response to handleResponse.
func NewSubmission(
	runtime sched.Runtime, handleResponse func(*pb.Response), writes ...backend.Write,
) backend.Submission {
	queue := backend.NewResultQueue(runtime)
	runtime.Go(func() {
		for resultCount := 0; resultCount < len(writes); {
			for _, result := range queue.Take(context.Background(), sched.NoTimeout) {
				resultCount++
				handleResponse(result.Response)
			}
		}
	})
	return backend.Submission{Writes: writes, Sink: backend.Sink{Queue: queue}}
}

// SubmitWrite returns the future response of target to write.
func SubmitWrite(runtime sched.Runtime, target backend.Backend, write backend.Write) *sched.Future[*pb.Response] {
	result := sched.NewFuture[*pb.Response](runtime)
	target.Submit(NewSubmission(runtime, func(response *pb.Response) { result.Set(response, nil) }, write))
	return result
}
