package importer

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/qcommit/qcommit/client"
)

// maxPipelinedCount bounds the pipelined commits of all sessions.
const maxPipelinedCount = 2048

// commitPipelined sends requests without waiting for each. Every one is conditional on its predecessor, so those that
// take effect are a prefix, and no other client's commit lies between them. It returns the first error.
func (w *writer) commitPipelined(ctx context.Context, requests []*client.CommitRequest) error {
	responses, errs := make([]*client.CommitResponse, len(requests)), make([]error, len(requests))
	var calls sync.WaitGroup
	var hasFailed atomic.Bool
	for index, request := range requests {
		if errs[index] = w.pipelineSlots.Acquire(ctx, 1); errs[index] != nil {
			break
		}
		request.SessionId, request.CommitId = w.sessionID, client.NewCommitID()
		if index == 0 {
			request.ExpectedVersion = new(w.version)
		} else {
			request.ExpectedCommitId = requests[index-1].CommitId
		}
		calls.Add(1)
		w.cluster.CommitAsync(ctx, request, func(response *client.CommitResponse, err error) {
			if responses[index], errs[index] = response, err; err != nil {
				hasFailed.Store(true)
			}
			w.pipelineSlots.Release(1)
			calls.Done()
		})
		if hasFailed.Load() {
			break
		}
	}
	calls.Wait()
	for index, request := range requests {
		if errs[index] != nil {
			return errs[index]
		}
		w.recordCommit(request, responses[index])
	}
	return nil
}
