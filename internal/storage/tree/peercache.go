package tree

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/payload"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/cache"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// peerReadDelay is several times the latency of a GET. A read that the store has not answered by then also asks the
// other replicas.
const peerReadDelay = 200 * time.Millisecond

// fetchExtents appends the commits of extents from memory or from the store. If the store fails or is slow, the disk
// caches of the other replicas supply them: what a replica has missed, another one has usually copied from its log.
func (r *sessionReader) fetchExtents(
	ctx context.Context, commits []format.Commit, extents []RunExtent, ranges []cache.Range,
) ([]format.Commit, error) {
	options := &r.tree.store.options
	fetched := sched.NewFuture[[][]byte](options.Runtime)
	isMissing := func(requested cache.Range) bool { return !options.Cache.IsCached(requested) }
	needsStore := slices.ContainsFunc(ranges, isMissing)
	if needsStore {
		if err := backend.StartStoreWait(ctx); err != nil {
			return nil, err
		}
	}
	if options.ReadPeerCaches == nil || r.cacheVersion == 0 || !needsStore {
		fetched.Set(options.Cache.Read(ctx, ranges))
	} else {
		fetchCtx, cancel := context.WithCancel(ctx)
		defer cancel()
		options.Runtime.Go(func() {
			contents, err := options.Cache.Read(fetchCtx, ranges)
			fetched.Set(contents, err)
			if err == nil {
				cancel() // The read must not wait for a replica that does not answer.
			}
		})
		if _, err := fetched.Wait(ctx, peerReadDelay); err != nil && !IsObjectDamage(err) && ctx.Err() == nil {
			if cached, err := r.readReplicaCaches(fetchCtx, extents); err == nil {
				return append(commits, cached...), r.reserveRecords(ctx, len(commits)+len(cached), nil)
			}
		}
	}
	contents, err := fetched.Wait(ctx, sched.NoTimeout)
	if err == nil {
		err = r.reserveRecords(ctx, len(commits), extents)
	}
	if err != nil {
		return nil, err
	}
	return r.decodeExtents(commits, extents, ranges, contents)
}

// readReplicaCaches joins the commits of extents from the disk caches of all replicas, each of which can have gaps.
func (r *sessionReader) readReplicaCaches(ctx context.Context, extents []RunExtent) ([]format.Commit, error) {
	var commits []format.Commit
	for _, extent := range extents {
		for low := max(r.low, extent.FirstIndex); low < extent.NextIndex; {
			part := r.onDisk.ReadPrefix(low, extent.NextIndex)
			if len(part) == 0 {
				var err error
				part, err = r.readPeerCaches(ctx, low, r.onDisk.FindGapEnd(low, extent.NextIndex))
				if err != nil {
					return nil, err
				}
			}
			if last := len(commits) - 1; last >= 0 && commits[last].FirstIndex >= part[0].FirstIndex {
				commits = commits[:last] // The previous cache had only the first messages of this commit.
			}
			commits, low = append(commits, part...), part[len(part)-1].GetNextIndex()
		}
	}
	return commits, nil
}

// readPeerCaches returns the commits of a nonempty prefix of the messages [low, high), and adds them to the disk cache.
func (r *sessionReader) readPeerCaches(ctx context.Context, low, high uint64) ([]format.Commit, error) {
	options := &r.tree.store.options
	commits, err := options.ReadPeerCaches(ctx, r.sessionID, r.cacheVersion, low, high)
	if err != nil {
		return nil, err
	}
	if len(commits) == 0 || commits[len(commits)-1].GetNextIndex() <= low {
		return nil, errors.New("another replica returned none of the requested messages")
	}
	// Removed messages expire in the other cache. A copy of them would start a new lifetime in this one.
	for index, commit := range commits {
		if commit.FirstIndex < r.trimIndex || int(commit.MessageCount) != payload.GetMessageCount(commit.Payload) {
			commits[index], err = format.CutCommit(commit, r.trimIndex)
			if err != nil {
				return nil, err
			}
		}
	}
	if !r.tree.isRetired.Load() {
		options.DiskCache.AddFetchedCommits(r.sessionID, r.cacheVersion, commits)
	}
	return commits, nil
}
