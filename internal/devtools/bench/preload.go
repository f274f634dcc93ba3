package bench

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/qcommit/qcommit/client"
)

const (
	// storedMessageCount is the number of messages in each commit of a stored session.
	storedMessageCount = 2
	// preloadWindowBytes and preloadWindowCount bound the commits in flight of each preloading goroutine.
	preloadWindowBytes = 16 << 20
	preloadWindowCount = 2048
)

// formatStoredID names a stored session by everything that determines its content, so that later runs find it.
func (o *Options) formatStoredID(index int) string {
	return fmt.Sprintf("bench/stored-%s-%dx%d/%09d", o.Payload, o.StoredCommitCount, o.StoredCommitSize, index)
}

// Preload writes and flushes the stored sessions of the resume workload, as fast as the cluster
// accepts them. It does nothing if the workload has none, or if they exist.
func (r *Run) Preload(ctx context.Context) error {
	if r.workload.storedCommitShare == 0 {
		return nil
	}
	// The last session is written after all others, so it marks a complete preload.
	lastIndex := r.options.SessionCount - 1
	last, err := r.clients.getClient(0).Stat(ctx, &client.StatRequest{SessionId: r.options.formatStoredID(lastIndex)})
	if err != nil && !errors.Is(err, client.ErrNotFound) {
		return fmt.Errorf("preload: %w", err)
	}
	if last.GetNextIndex() >= uint64(r.options.StoredCommitCount)*storedMessageCount {
		return nil
	}
	if r.options.ProcessCount > 1 {
		return fmt.Errorf("session %q is missing; preload from a single process first",
			r.options.formatStoredID(lastIndex))
	}
	if err := r.preloadRange(ctx, 0, lastIndex); err != nil {
		return err
	}
	if err := r.preloadRange(ctx, lastIndex, lastIndex+1); err != nil {
		return err
	}
	return r.Flush(ctx)
}

// preloadRange writes the sessions from firstIndex to before endIndex in rounds of one commit each,
// so that a session is spread over flushes as a live one is.
func (r *Run) preloadRange(ctx context.Context, firstIndex, endIndex int) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	clients, err := r.clients.newBulkPool()
	if err != nil {
		return err
	}
	defer clients.closeClients()
	workerCount := runtime.GOMAXPROCS(0)
	for round := 0; round < r.options.StoredCommitCount && ctx.Err() == nil; round++ {
		var workers sync.WaitGroup
		for worker := range workerCount {
			workers.Go(func() {
				window := make(chan struct{}, min(preloadWindowCount, preloadWindowBytes/r.options.StoredCommitSize))
				callback := func(_ *client.CommitResponse, err error) {
					<-window
					if err != nil {
						cancel(fmt.Errorf("preload: %w", err))
					}
				}
				var builder commitBuilder
				for index := firstIndex + worker; index < endIndex && ctx.Err() == nil; index += workerCount {
					window <- struct{}{}
					clients.getClient(worker).CommitAsync(ctx, r.buildStoredCommit(&builder, index, round), callback)
				}
				for range cap(window) {
					window <- struct{}{}
				}
			})
		}
		workers.Wait()
	}
	return context.Cause(ctx)
}

// buildStoredCommit truncates at the commit's own position, so that an interrupted preload can be repeated.
func (r *Run) buildStoredCommit(builder *commitBuilder, index, round int) *client.CommitRequest {
	id, size := r.options.formatStoredID(index), r.options.StoredCommitSize/storedMessageCount
	return &client.CommitRequest{
		SessionId: id, TruncateFrom: new(uint64(round) * storedMessageCount),
		Messages: builder.buildMessages(r.codec, xxhash.Sum64String(id), uint64(round), []int{size, size}),
	}
}
