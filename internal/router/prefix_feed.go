package router

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/prefixcursor"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	// maxPrefixPageSize bounds the session IDs of a page, with changeOverhead for each, so that it fits into one
	// server-sent event even if each byte of an ID is escaped.
	maxPrefixPageSize = 20 << 10
	changeOverhead    = 128
	// A range always has smallRangeSize for a response, and as much for pushes. With the feed's Memory, the ranges
	// together have feedResponseSize and feedQueueSize, and each has at least largeRangeSize.
	smallRangeSize   = 2 << 10
	largeRangeSize   = 64 << 10
	feedResponseSize = 16 << 20
	feedQueueSize    = 4 << 20

	// A PrefixFeed takes feedSize with the page that its caller sends, and feedRangeSize for each range.
	feedSize      = 64 << 10
	feedRangeSize = 2*smallRangeSize + 1<<10
	// A cursor has a position for each partition that its node knew. It may have twice as many as this node knows, and
	// unknownPartitionCount more.
	unknownPartitionCount = 64
)

// FeedOptions configure a PrefixFeed. Every field is required.
type FeedOptions struct {
	// Routes is the node's partition map.
	Routes *pb.Routes
	// Reserve charges what the feed holds until Close, or returns the refusal. It does not block.
	Reserve func(size int) (release func(), refusal *pb.Error)
	// Memory has the large responses and queues.
	Memory Memory
}

// PrefixFeed merges the changes of a prefix in all partitions. A node runs it for a client's watch. One task uses it,
// and must call Close.
type PrefixFeed struct {
	router       *Router
	prefix       string
	skipExisting bool
	clusterID    uint64
	options      FeedOptions
	// releases return the memory of the feed and of reservedCount ranges.
	releases      []func()
	reservedCount int
	// ctx ends at Close.
	ctx      context.Context
	cancel   context.CancelFunc
	hasInput sched.Signal

	// ranges is sorted and covers every hash. The next page starts at startIndex, so that none is starved.
	ranges     []*feedRange
	startIndex int
	// These fields describe what no page has reported yet.
	areDeletesMissing, hasProgress bool
	hasSentPage                    bool
	lastPageTime                   time.Duration
}

// feedRange is a part of one partition. It has at most one of loading and subscription.
type feedRange struct {
	// position is that of the returned changes.
	position     *pb.ChangePosition
	isAnswered   bool
	loading      *sched.Future[rangeResult]
	subscription *Subscription
	// unreturned is nil, or the rest of a response or push.
	unreturned *pb.ListChangesResponse
	// isBehind is set if the last response had more. releaseMemory is nil unless that was a large one.
	isBehind      bool
	releaseMemory func()
}

func (r *feedRange) discardResponse() {
	if r.unreturned = nil; r.releaseMemory != nil {
		r.releaseMemory()
		r.releaseMemory = nil
	}
}

type rangeResult struct {
	response     *pb.ListChangesResponse
	subscription *Subscription
	// releaseMemory may be called more than once.
	releaseMemory func()
}

func (r rangeResult) discard() {
	if r.subscription.Cancel(); r.releaseMemory != nil {
		r.releaseMemory()
	}
}

// NewPrefixFeed starts at the cursor of a validated request. The values of ctx apply to its requests.
func (r *Router) NewPrefixFeed(
	ctx context.Context, request *pb.WatchPrefixRequest, options FeedOptions,
) (_ *PrefixFeed, refusal *pb.Error) {
	clusterID, partitionCount := options.Routes.GetClusterId(), len(options.Routes.GetRoutes())
	f := &PrefixFeed{
		router: r, prefix: request.Prefix, skipExisting: request.SkipExisting, clusterID: clusterID,
		options: options, hasInput: r.dispatcher.runtime.NewSignal(),
	}
	f.ctx, f.cancel = context.WithCancel(ctx)
	defer func() {
		if refusal != nil {
			f.Close()
		}
	}()
	if err := f.reserveRanges(max(1, partitionCount)); err != nil {
		return nil, err
	}
	positions := []*pb.ChangePosition{{LastHash: keyspace.AllHashes.Last}}
	if request.Cursor != "" {
		cursor, err := prefixcursor.Parse(request.Cursor, request.Prefix)
		if err != nil {
			return nil, err
		}
		f.skipExisting = false
		if f.areDeletesMissing = cursor.ClusterID != 0 && clusterID != 0 &&
			cursor.ClusterID != clusterID; !f.areDeletesMissing {
			positions, f.clusterID = cursor.Positions, cmp.Or(clusterID, cursor.ClusterID)
		}
	}
	if len(positions) > 2*partitionCount+unknownPartitionCount {
		return nil, newUnavailableError("cursor has positions in %d partitions, but this node knows only %d",
			len(positions), partitionCount)
	}
	// With the partition map, which a node has locally, all ranges start at once. Without it they start in turn.
	_ = r.Connect(ctx)
	for _, position := range positions {
		if err := f.insertRanges(len(f.ranges), position); err != nil {
			return nil, err
		}
	}
	return f, nil
}

// reserveRanges raises the reservation to rangeCount ranges.
func (f *PrefixFeed) reserveRanges(rangeCount int) *pb.Error {
	if rangeCount <= f.reservedCount {
		return nil
	}
	size := (rangeCount - f.reservedCount) * feedRangeSize
	if f.reservedCount == 0 {
		size += feedSize
	}
	release, refusal := f.options.Reserve(size)
	if refusal == nil {
		f.releases, f.reservedCount = append(f.releases, release), rangeCount
	}
	return refusal
}

// insertRanges cuts position at the known partition boundaries, and inserts the parts at index of f.ranges.
func (f *PrefixFeed) insertRanges(index int, position *pb.ChangePosition) *pb.Error {
	parts := f.router.divideRanges([]keyspace.Range{keyspace.GetRange(position)})
	if err := f.reserveRanges(len(f.ranges) + len(parts)); err != nil {
		return err
	}
	ranges := make([]*feedRange, 0, len(parts))
	for _, hashes := range parts {
		part := position.CloneVT()
		part.FirstHash, part.LastHash = hashes.First, hashes.Last
		ranges = append(ranges, &feedRange{position: part})
	}
	f.ranges = slices.Insert(f.ranges, index, ranges...)
	return nil
}

// NextPage returns nil if there is no page within idleTimeout, which may be sched.NoTimeout. The first page waits for a
// response from every partition. A page without changes comes at most once per timeouts.PrefixProgressInterval.
func (f *PrefixFeed) NextPage(ctx context.Context, idleTimeout time.Duration) (*pb.WatchPrefixResponse, error) {
	runtime := f.router.dispatcher.runtime
	for startTime := runtime.Elapsed(); ctx.Err() == nil; {
		if err := f.receiveResponses(); err != nil {
			return nil, err
		}
		timeout, now := sched.NoTimeout, runtime.Elapsed()
		if f.hasSentPage || !slices.ContainsFunc(f.ranges, func(r *feedRange) bool { return !r.isAnswered }) {
			changes, progressDelay := f.takeChanges(), f.lastPageTime+timeouts.PrefixProgressInterval-now
			if len(changes) > 0 || f.areDeletesMissing || !f.hasSentPage || f.hasProgress && progressDelay <= 0 {
				return f.finishPage(changes, now), nil
			} else if f.hasProgress {
				timeout = progressDelay
			}
		}
		if remainingTime := startTime + idleTimeout - now; idleTimeout != sched.NoTimeout && remainingTime <= 0 {
			return nil, nil
		} else if idleTimeout != sched.NoTimeout && (timeout == sched.NoTimeout || remainingTime < timeout) {
			timeout = remainingTime
		}
		f.hasInput.Wait(ctx, timeout)
	}
	return nil, ctx.Err()
}

func (f *PrefixFeed) finishPage(changes []*pb.SessionChange, now time.Duration) *pb.WatchPrefixResponse {
	cursor := prefixcursor.Cursor{ClusterID: f.clusterID}
	for _, r := range f.ranges {
		cursor.Positions = append(cursor.Positions, r.position)
	}
	page := &pb.WatchPrefixResponse{
		Changes: changes, Cursor: cursor.Format(f.prefix), DeletesMissing: f.areDeletesMissing,
	}
	f.areDeletesMissing, f.hasProgress, f.hasSentPage, f.lastPageTime = false, false, true, now
	return page
}

// receiveResponses takes the results of the finished requests, and starts the first request of each range.
func (f *PrefixFeed) receiveResponses() error {
	for index := 0; index < len(f.ranges); index++ {
		r := f.ranges[index]
		if !r.isAnswered && r.loading == nil {
			f.startLoading(r)
		}
		if r.loading == nil || !r.loading.IsSet() {
			continue
		}
		result, err := r.loading.Wait(context.Background(), sched.NoTimeout)
		if err != nil {
			return err
		}
		r.loading, r.isAnswered, r.subscription, r.unreturned = nil, true, result.subscription, result.response
		r.isBehind, r.releaseMemory = result.response.HasMore, result.releaseMemory
		r.subscription.SetNotify(f.hasInput.Notify)
		answered := result.response.Position
		if answered.LastHash < r.position.LastHash {
			remainder := r.position.CloneVT()
			remainder.FirstHash, r.position.LastHash = answered.LastHash+1, answered.LastHash
			if err := f.insertRanges(index+1, remainder); err != nil {
				return err
			}
		}
		// The position from which the leader has scanned is that of the cursor, until the changes are returned.
		if result.response.DeletesMissing || r.position.NextDeleteVersion == 0 {
			r.position.NextVersion, r.position.NextDeleteVersion = answered.NextVersion, answered.NextDeleteVersion
			if changes := result.response.Changes; len(changes) > 0 {
				r.position.NextVersion = changes[0].Version
			}
		}
		f.areDeletesMissing = f.areDeletesMissing || result.response.DeletesMissing
	}
	return nil
}

func (f *PrefixFeed) startLoading(r *feedRange) {
	d := f.router.dispatcher
	request := &pb.ListChangesRequest{
		Prefix: f.prefix, Position: r.position.CloneVT(), SkipExisting: f.skipExisting, PushCredit: PushCredit,
	}
	if request.SizeLimit = smallRangeSize; r.isBehind {
		request.SizeLimit = uint32(min(max(feedResponseSize/len(f.ranges), largeRangeSize), backend.MaxChangesSize))
	}
	queue := QueueOptions{
		Size: smallRangeSize, MaxSize: max(feedQueueSize/len(f.ranges), largeRangeSize), Memory: f.options.Memory,
	}
	loading := sched.NewFuture[rangeResult](d.runtime)
	r.loading, r.subscription = loading, nil
	d.runtime.Go(func() {
		result, err := f.loadRange(request, queue)
		if loading.Set(result, err); f.ctx.Err() != nil || err != nil {
			result.discard() // Close may not have seen it.
		}
		f.hasInput.Notify()
	})
}

// loadRange waits for the memory of a large response.
func (f *PrefixFeed) loadRange(request *pb.ListChangesRequest, queue QueueOptions) (result rangeResult, _ error) {
	if request.SizeLimit > smallRangeSize {
		release, err := f.options.Memory.Acquire(f.ctx, int(request.SizeLimit))
		if err != nil {
			return result, err
		}
		result.releaseMemory = sync.OnceFunc(release)
	}
	response, subscription, err := f.router.Subscribe(f.ctx, request, queue)
	result.response, result.subscription = response.GetListChanges(), subscription
	return result, err
}

// takeChanges advances the positions, and repeats the requests of the ranges that have nothing left.
func (f *PrefixFeed) takeChanges() (changes []*pb.SessionChange) {
	size := 0
	for range f.ranges {
		f.startIndex = (f.startIndex + 1) % len(f.ranges)
		r := f.ranges[f.startIndex]
		for r.isAnswered && r.loading == nil && size < maxPrefixPageSize {
			if r.unreturned == nil {
				push, hasPush, isEnded := r.subscription.TakePush()
				if r.unreturned = push.ListChanges; isEnded {
					f.startLoading(r)
				}
				if !hasPush {
					break
				}
			}
			if change := r.takeChange(); change != nil {
				changes, size = append(changes, change), size+len(change.SessionId)+changeOverhead
			}
			f.hasProgress = true
		}
		if size >= maxPrefixPageSize {
			break
		}
	}
	return changes
}

// takeChange returns nil if r.unreturned has only a position.
func (r *feedRange) takeChange() (change *pb.SessionChange) {
	rest := r.unreturned
	if len(rest.Changes) > 0 {
		change, rest.Changes = rest.Changes[0], rest.Changes[1:]
	}
	if len(rest.Changes) > 0 {
		r.position.NextVersion = rest.Changes[0].Version
	} else {
		r.position.NextVersion = rest.Position.NextVersion
		r.discardResponse()
	}
	r.position.NextDeleteVersion = max(r.position.NextDeleteVersion, r.position.NextVersion)
	return change
}

// Close ends the requests and the subscriptions. It may be called more than once.
func (f *PrefixFeed) Close() {
	f.cancel()
	for _, r := range f.ranges {
		if r.loading != nil && r.loading.IsSet() {
			result, _ := r.loading.Wait(context.Background(), sched.NoTimeout)
			result.discard()
		}
		r.subscription.Cancel()
		r.discardResponse()
	}
	for _, release := range f.releases {
		release()
	}
	f.releases = nil
}
