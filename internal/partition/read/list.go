package read

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"math"
	"slices"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/replication"
	"github.com/qcommit/qcommit/internal/session"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/spillindex"
	"github.com/qcommit/qcommit/internal/storage/tree"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// The partitions together pass pageSkipCount deleted sessions for one page, in the memtables and again in the index
// files. Each gets the share of its hashes, so the cost of a page does not grow with their number, but at least
// minSkipCount, which takes less time than the request itself.
const (
	pageSkipCount = 32768
	minSkipCount  = 128
)

// maxShortScanCount bounds the heads that the list of a routing key visits before it waits for one of the node's few
// scans. It then takes about as long as a large read.
const maxShortScanCount = 2048

// listView is a snapshot of the session heads with one prefix in a partition.
type listView struct {
	tree                        *tree.Tree
	spilled                     spillindex.Index
	lastHash                    uint64
	nextVersion, historyVersion uint64
	scheme                      keyspace.Scheme
	prefix                      string
	// memtables has the heads with prefix, from the newest memtable to the oldest.
	memtables []session.Heads
	// visitCount counts the visited heads. Unless maxVisitCount is 0, every scan ends early above that.
	visitCount, maxVisitCount int
}

// ListPartition implements backend.Backend.
func (r *Reader) ListPartition(
	ctx context.Context, request *pb.ListPartitionRequest,
) (*pb.ListPartitionResponse, error) {
	listSessions := func(view *listView) (*pb.ListPartitionResponse, error) {
		response, err := view.listSessions(request)
		if err == nil {
			hideUncertainMetadata(view.tree.Manifest(), response.Sessions)
			response.NextVersion, response.HasRoutingKeys = view.nextVersion, view.scheme == keyspace.Keyed
		}
		return response, err
	}
	acquireView := func(leader *Replica) (listView, error) { return leader.acquireListView(request.Prefix) }
	if keyspace.HasRoutingKey(request.Prefix) {
		view, err := QueryLeader(r, request.FirstHash, nil, acquireView)
		if err != nil {
			return nil, err
		}
		view.maxVisitCount = maxShortScanCount
		response, err := listSessions(&view)
		if view.tree.Release(); err == nil && view.visitCount <= view.maxVisitCount {
			return response, nil
		}
	}
	return scanPartition(ctx, r, request.FirstHash, acquireView, listSessions)
}

// limitVisits applies maxVisitCount to visit.
func (v *listView) limitVisits(visit headVisitor) headVisitor {
	if v.maxVisitCount == 0 {
		return visit
	}
	return func(sessionID string, head format.Head) bool {
		v.visitCount++
		return v.visitCount <= v.maxVisitCount && visit(sessionID, head)
	}
}

// scanPartition runs acquireView on the leader of hash, and scan on the calling task.
func scanPartition[Response any](
	ctx context.Context, r *Reader, hash uint64, acquireView func(*Replica) (listView, error),
	scan func(*listView) (*Response, error),
) (*Response, error) {
	// The barrier takes a round of replication and no processor, so it precedes the wait for the node's few scans.
	// The snapshot follows that wait, so that a waiting list holds no memory.
	getGroup := func(leader *Replica) (*replication.Group, error) { return leader.State.Group, nil }
	confirmedGroup, err := QueryLeader(r, hash, nil, getGroup)
	if err != nil {
		return nil, err
	}
	if err := backend.AcquireScan(ctx); err != nil {
		return nil, err
	}
	for attemptCount := 1; ; attemptCount++ {
		view, err := QueryLeader(r, hash, confirmedGroup, acquireView)
		if err != nil {
			return nil, err
		}
		response, err := scan(&view)
		view.tree.Release()
		if err == nil || errors.Is(err, errPrefixTooLarge) {
			return response, err
		}
		if !isSnapshotReleased(err) || attemptCount == maxReadAttempts {
			return nil, NewIndexError(err)
		}
	}
}

func (r *Replica) acquireListView(prefix string) (listView, error) {
	if err := r.State.CheckPrefix(prefix); err != nil {
		return listView{}, err
	}
	return r.acquireUncheckedView(prefix), nil
}

func (r *Replica) acquireUncheckedView(prefix string) listView {
	state := r.State
	view := listView{
		tree: state.Tree, spilled: state.Spilled.Index, lastHash: state.Manifest.LastHash,
		nextVersion: r.GetNextVersion(), historyVersion: state.Manifest.HistoryVersion,
		scheme: keyspace.GetScheme(state.Manifest), prefix: prefix,
		memtables: make([]session.Heads, 0, len(state.Memtables)),
	}
	for _, table := range slices.Backward(state.Memtables) {
		view.memtables = append(view.memtables, table.CopyHeads(prefix))
	}
	state.Tree.Retain()
	return view
}

// iterateMemtableHeads yields the heads with the prefix, from the newest memtable to the oldest. They include those of
// the other half of a split.
func (v *listView) iterateMemtableHeads(yield headVisitor) {
	yield = v.limitVisits(yield)
	for index := range v.memtables {
		for sessionID, head := range v.memtables[index].IterateHeads {
			if !yield(sessionID, head) {
				return
			}
		}
	}
}

// getSessionRange returns the sessions of the partition from firstHash on.
func (v *listView) getSessionRange(firstHash uint64) keyspace.SessionRange {
	return keyspace.SessionRange{Range: keyspace.Range{First: firstHash, Last: v.lastHash}, Scheme: v.scheme}
}

// HasRoutingKeyID reports whether the partition of hash has any entry whose ID has a routing key, even a tombstone or
// one of the other half of a split.
func (r *Reader) HasRoutingKeyID(ctx context.Context, hash uint64) (bool, error) {
	acquireView := func(leader *Replica) (listView, error) {
		return leader.acquireUncheckedView(keyspace.RoutingKeyStart), nil
	}
	isFound, err := scanPartition(ctx, r, hash, acquireView, func(v *listView) (*bool, error) {
		isFound, err := tree.HasRoutingKeyID(v.tree.GetRuns())
		visit := func(sessionID string, _ format.Head) bool {
			isFound = isFound || keyspace.HasRoutingKey(sessionID)
			return !isFound
		}
		v.iterateMemtableHeads(visit)
		return &isFound, cmp.Or(err, v.spilled.ScanHeads(v.tree, v.prefix, "", visit))
	})
	return err == nil && *isFound, err
}

func (v *listView) listSessions(request *pb.ListPartitionRequest) (*pb.ListPartitionResponse, error) {
	if request.Order == pb.ListOrder_LIST_ORDER_RECENT {
		return v.listRecentSessions(request)
	}
	sessions := v.getSessionRange(request.FirstHash)
	scan := newListScan(request, sessions, max(minSkipCount, int(sessions.GetShare(v.prefix)*pageSkipCount)))
	scan.addMemtables(v.iterateMemtableHeads)
	err := scan.addSource(false, func(visit headVisitor) error {
		return v.spilled.ScanHeads(v.tree, request.Prefix, request.AfterSessionId, v.limitVisits(visit))
	})
	if err != nil {
		return nil, err
	}
	err = scan.addSource(true, func(visit headVisitor) error {
		return v.tree.ScanHeads(request.Prefix, request.AfterSessionId, v.limitVisits(visit))
	})
	return scan.buildResponse(), err
}

// listScan merges the heads of several sources, which it receives newest first, into one page.
type listScan struct {
	request   *pb.ListPartitionRequest
	hashRange keyspace.SessionRange
	// A source ends after liveLimit live sessions, which is one more than a page, or after skipLimit other entries.
	liveLimit, skipLimit int
	// heads holds the newest head of each visited session.
	heads map[string]*format.Head
	// lastID is the ID up to which every source so far is complete, or empty if each was read to its end.
	lastID string
}

// headVisitor returns false to end a scan.
type headVisitor = func(sessionID string, head format.Head) bool

func newListScan(request *pb.ListPartitionRequest, sessions keyspace.SessionRange, skipLimit int) *listScan {
	if !request.AcceptsShortPage {
		skipLimit = math.MaxInt
	}
	return &listScan{
		request: request, hashRange: sessions,
		liveLimit: int(cmp.Or(request.Limit, backend.DefaultListLimit)) + 1, skipLimit: skipLimit,
		heads: map[string]*format.Head{},
	}
}

func (s *listScan) isAfterLastID(sessionID string) bool {
	return s.lastID != "" && sessionID > s.lastID
}

func (s *listScan) isListed(sessionID string, head *format.Head) bool {
	return !head.IsDeleted && s.hashRange.ContainsID(sessionID)
}

// addMemtables takes the heads of the newest memtable first. Their IDs are not sorted.
func (s *listScan) addMemtables(heads iter.Seq2[string, format.Head]) {
	var liveIDs, skippedIDs []string
	for sessionID, head := range heads {
		if sessionID <= s.request.AfterSessionId || s.isAfterLastID(sessionID) || s.heads[sessionID] != nil {
			continue
		}
		s.heads[sessionID] = new(head)
		if s.isListed(sessionID, &head) {
			liveIDs = append(liveIDs, sessionID)
		} else {
			skippedIDs = append(skippedIDs, sessionID)
		}
		if len(liveIDs)/2 == s.liveLimit {
			liveIDs = s.keepFirstIDs(liveIDs, s.liveLimit)
		}
		if len(skippedIDs)/2 == s.skipLimit {
			skippedIDs = s.keepFirstIDs(skippedIDs, s.skipLimit)
		}
	}
	s.keepFirstIDs(liveIDs, s.liveLimit)
	s.keepFirstIDs(skippedIDs, s.skipLimit)
}

// keepFirstIDs returns the first limit of ids in ID order, and ends the scan there if ids has that many.
func (s *listScan) keepFirstIDs(ids []string, limit int) []string {
	if len(ids) < limit {
		return ids
	}
	slices.Sort(ids)
	if !s.isAfterLastID(ids[limit-1]) {
		s.lastID = ids[limit-1]
	}
	return ids[:limit]
}

// addSource takes a function that visits the requested heads in ID order, including the tombstones. Those of
// the source that isOldest hide nothing, so they are not retained.
func (s *listScan) addSource(isOldest bool, scanHeads func(headVisitor) error) error {
	var liveCount, skippedCount int
	return scanHeads(func(sessionID string, head format.Head) bool {
		if s.isAfterLastID(sessionID) {
			return false
		}
		if s.heads[sessionID] != nil {
			return true
		}
		isListed := s.isListed(sessionID, &head)
		if isListed || !isOldest {
			s.heads[sessionID] = new(head)
		}
		if isListed {
			liveCount++
		} else {
			skippedCount++
		}
		if liveCount == s.liveLimit || skippedCount == s.skipLimit {
			s.lastID = sessionID
		}
		return sessionID != s.lastID
	})
}

func (s *listScan) buildResponse() *pb.ListPartitionResponse {
	var ids []string
	for sessionID, head := range s.heads {
		if !s.isAfterLastID(sessionID) && s.isListed(sessionID, head) {
			ids = append(ids, sessionID)
		}
	}
	slices.Sort(ids)
	response := &pb.ListPartitionResponse{LastHash: s.hashRange.Last}
	response.HasMore = len(ids) >= s.liveLimit || s.lastID != ""
	if len(ids) < s.liveLimit {
		response.LastScannedId = s.lastID
	}
	for _, sessionID := range ids[:min(len(ids), s.liveLimit-1)] {
		response.Sessions = append(response.Sessions, newSessionSummary(sessionID, *s.heads[sessionID]))
	}
	return response
}

func hideUncertainMetadata(manifest *format.Manifest, sessions []*pb.SessionSummary) {
	for _, session := range sessions {
		if format.IsUncertainVersion(manifest, session.Version) {
			session.Metadata = nil
		}
	}
}

func newSessionSummary(sessionID string, head format.Head) *pb.SessionSummary {
	return &pb.SessionSummary{
		SessionId: sessionID, Version: head.Version, UpdateTime: head.GetCommitTime(), Metadata: copyMetadata(head),
	}
}
