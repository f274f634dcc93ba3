package client

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/keyspace"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// fanOutParallelism bounds the concurrent partition requests of one List or Flush.
const fanOutParallelism = 128

// hashRange has inclusive bounds.
type hashRange struct{ first, last uint64 }

// visitPartitions calls visit concurrently until the calls have covered every hash once. visit
// covers a prefix of its range, less than all of it after a split, and returns the last hash covered.
func (c *Client) visitPartitions(
	ctx context.Context, visit func(context.Context, hashRange) (lastHash uint64, err error),
) error {
	for remaining := []hashRange{{0, math.MaxUint64}}; len(remaining) > 0; {
		ranges := c.divideRanges(remaining)
		lastHashes := make([]uint64, len(ranges))
		group, groupContext := errgroup.WithContext(ctx)
		group.SetLimit(fanOutParallelism)
		for index, hashes := range ranges {
			group.Go(func() (err error) {
				lastHashes[index], err = visit(groupContext, hashes)
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		remaining = nil
		for index, hashes := range ranges {
			if lastHashes[index] < hashes.last {
				remaining = append(remaining, hashRange{lastHashes[index] + 1, hashes.last})
			}
		}
		if len(remaining) > 0 {
			// Without the new boundaries, the rest of a split range would be visited sequentially.
			c.mutex.Lock()
			c.refreshRoutesLocked(time.Now(), minRefreshInterval)
			c.mutex.Unlock()
		}
	}
	return nil
}

// divideRanges cuts ranges at the known partition boundaries.
func (c *Client) divideRanges(ranges []hashRange) (divided []hashRange) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, hashes := range ranges {
		for _, target := range c.partitions.findPartitions(hashes.first, hashes.last) {
			divided = append(divided, hashRange{max(hashes.first, target.firstHash), min(hashes.last, target.lastHash)})
		}
	}
	return divided
}

// Flush returns when all earlier acknowledged changes of the session, or of every session if
// SessionId is empty, are published in the bucket.
func (c *Client) Flush(ctx context.Context, request *FlushRequest) (*FlushResponse, error) {
	var err error
	if request.SessionId == "" {
		err = c.visitPartitions(ctx, func(ctx context.Context, hashes hashRange) (uint64, error) {
			return c.flushPartition(ctx, hashes.first, "")
		})
	} else if details := backend.ValidateSessionID(request.SessionId); details != nil {
		err = newRequestError(details)
	} else {
		_, err = c.flushPartition(ctx, uint64(keyspace.HashSessionID(request.SessionId)), request.SessionId)
	}
	if err != nil {
		return nil, err
	}
	return &FlushResponse{}, nil
}

func (c *Client) flushPartition(ctx context.Context, hash uint64, sessionID string) (lastHash uint64, err error) {
	response, err := c.execute(ctx, &call{
		request:   pb.Request{FlushPartition: &pb.FlushPartitionRequest{FirstHash: hash}},
		sessionID: sessionID, hash: hash, class: reads,
	})
	return response.GetFlushPartition().GetLastHash(), err
}

// List returns one page of sessions, sorted by ID unless Order is set. The response has a Cursor if there may be more.
// Behind many deleted sessions, a page with a Cursor can be short or empty.
func (c *Client) List(ctx context.Context, request *ListRequest) (*ListResponse, error) {
	if err := backend.ValidateList(request.Prefix, request.Limit); err != nil {
		return nil, newRequestError(err)
	}
	afterKey, refusal := backend.ParseListCursor(request.Order, request.Cursor)
	if refusal != nil {
		return nil, newRequestError(refusal)
	}
	limit := int(cmp.Or(request.Limit, backend.DefaultListLimit))
	response := &ListResponse{Cursor: afterKey}
	for {
		round, err := c.listAfter(ctx, request, response.Cursor, limit-len(response.Sessions), 0)
		isRecent := request.Order == OrderRecent
		if err == nil && isRecent && round.lastKey != "" && len(round.sessions) < limit {
			// A page by recency is one round, because a session that changes between two would be in neither.
			round, err = c.listAfter(ctx, request, response.Cursor, limit, limit)
		}
		if err != nil {
			return nil, err
		}
		response.Sessions, response.Cursor = append(response.Sessions, round.sessions...), round.lastKey
		if len(response.Sessions) > limit {
			response.Sessions, response.Cursor = response.Sessions[:limit], getSortKey(response.Sessions[limit-1])
		}
		if isRecent && response.Cursor != "" {
			response.Cursor = backend.RecentCursorMarker + response.Cursor
		}
		if len(response.Sessions) == limit || round.lastKey == "" || round.isShort || isRecent {
			return response, nil
		}
	}
}

func getSortKey(session *SessionSummary) string { return session.SortPrefix + session.SessionId }

// listRound has all sessions with a sort key above the requested one and at most lastKey.
type listRound struct {
	sessions []*SessionSummary
	// lastKey is empty if there is no upper bound.
	lastKey string
	// isShort is true if a partition has ended its scan at lastKey because of deleted sessions.
	isShort bool
}

func (r *listRound) addPage(page *pb.ListPartitionResponse, hashes hashRange) {
	lastKey := page.GetLastScannedId()
	for _, session := range page.GetSessions() {
		// The partition can be wider than the range that the call covers.
		if hash := uint64(keyspace.HashSessionID(session.SessionId)); hash >= hashes.first && hash <= hashes.last {
			r.sessions = append(r.sessions, session)
		}
		lastKey = max(lastKey, getSortKey(session))
	}
	if page.GetHasMore() && (r.lastKey == "" || lastKey < r.lastKey) {
		r.lastKey, r.isShort = lastKey, page.LastScannedId != ""
	}
}

// listAfter chooses the round's lastKey for about expectedCount sessions. It asks each partition for at least minLimit.
func (c *Client) listAfter(
	ctx context.Context, list *ListRequest, afterKey string, expectedCount, minLimit int,
) (round listRound, err error) {
	var mutex sync.Mutex // guards round
	err = c.visitPartitions(ctx, func(ctx context.Context, hashes hashRange) (uint64, error) {
		// IDs are spread evenly over the hashes, so a partition needs little more than its share.
		share := float64(expectedCount) * float64(hashes.last-hashes.first) / math.MaxUint64
		request := &pb.ListPartitionRequest{
			FirstHash: hashes.first, Prefix: list.Prefix, Order: list.Order,
			AfterSessionId: afterKey, AcceptsShortPage: true,
			Limit: uint32(min(max(int(share+4*math.Sqrt(share))+8, minLimit), expectedCount)),
		}
		response, err := c.execute(ctx, &call{
			request: pb.Request{ListPartition: request}, hash: hashes.first, class: reads,
		})
		if err != nil {
			return 0, err
		}
		mutex.Lock()
		defer mutex.Unlock()
		round.addPage(response.GetListPartition(), hashes)
		return response.GetListPartition().GetLastHash(), nil
	})
	round.sessions = slices.DeleteFunc(round.sessions, func(session *SessionSummary) bool {
		return round.lastKey != "" && getSortKey(session) > round.lastKey
	})
	slices.SortFunc(round.sessions, func(a, b *SessionSummary) int {
		return cmp.Or(strings.Compare(a.SortPrefix, b.SortPrefix), strings.Compare(a.SessionId, b.SessionId))
	})
	return round, err
}
