package read

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"strings"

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

// listView is a snapshot of all session heads of a partition.
type listView struct {
	tree                        *tree.Tree
	spilled                     spillindex.Index
	lastHash                    uint64
	nextVersion, historyVersion uint64
	// memtables is oldest first. Only their heads may be read.
	memtables []*session.Memtable
}

// ListPartition implements backend.Backend.
func (r *Reader) ListPartition(
	ctx context.Context, request *pb.ListPartitionRequest,
) (*pb.ListPartitionResponse, error) {
	listSessions := func(view *listView) (*pb.ListPartitionResponse, error) {
		response, err := view.listSessions(request)
		if err == nil {
			hideUncertainMetadata(view.tree.Manifest(), response.Sessions)
			response.NextVersion = view.nextVersion
		}
		return response, err
	}
	return scanPartition(ctx, r, request.FirstHash, (*Replica).acquireListView, listSessions)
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

func (r *Replica) acquireListView() (listView, error) {
	state := r.State
	view := listView{tree: state.Tree, spilled: state.Spilled.Index, lastHash: state.Manifest.LastHash}
	view.nextVersion, view.historyVersion = r.GetNextVersion(), state.Manifest.HistoryVersion
	view.memtables = slices.Clone(state.Memtables)
	view.memtables[len(view.memtables)-1] = state.GetActiveMemtable().CopyHeads()
	state.Tree.Retain()
	return view, nil
}

func (v *listView) listSessions(request *pb.ListPartitionRequest) (*pb.ListPartitionResponse, error) {
	if request.Order == pb.ListOrder_LIST_ORDER_RECENT {
		return v.listRecentSessions(request)
	}
	share := float64(v.lastHash-request.FirstHash) / math.MaxUint64
	scan := newListScan(request, v.lastHash, max(minSkipCount, int(share*pageSkipCount)))
	scan.addMemtables(v.memtables)
	err := scan.addSource(false, func(visit headVisitor) error {
		return v.spilled.ScanHeads(v.tree, request.Prefix, request.AfterSessionId, visit)
	})
	if err != nil {
		return nil, err
	}
	err = scan.addSource(true, func(visit headVisitor) error {
		return v.tree.ScanHeads(request.Prefix, request.AfterSessionId, visit)
	})
	return scan.buildResponse(), err
}

// listScan merges the heads of several sources, which it receives newest first, into one page.
type listScan struct {
	request   *pb.ListPartitionRequest
	hashRange keyspace.Range
	// A source ends after liveLimit live sessions, which is one more than a page, or after skipLimit other entries.
	liveLimit, skipLimit int
	// heads holds the newest head of each visited session.
	heads map[string]*format.Head
	// lastID is the ID up to which every source so far is complete, or empty if each was read to its end.
	lastID string
}

// headVisitor returns false to end a scan.
type headVisitor = func(sessionID string, head format.Head) bool

func newListScan(request *pb.ListPartitionRequest, lastHash uint64, skipLimit int) *listScan {
	if !request.AcceptsShortPage {
		skipLimit = math.MaxInt
	}
	return &listScan{
		request: request, hashRange: keyspace.Range{First: request.FirstHash, Last: lastHash},
		liveLimit: int(cmp.Or(request.Limit, backend.DefaultListLimit)) + 1, skipLimit: skipLimit,
		heads: map[string]*format.Head{},
	}
}

func (s *listScan) isAfterLastID(sessionID string) bool {
	return s.lastID != "" && sessionID > s.lastID
}

func (s *listScan) isListed(sessionID string, head *format.Head) bool {
	return !head.IsDeleted && s.hashRange.ContainsSession(keyspace.HashSessionID(sessionID))
}

// addMemtables takes the oldest memtable first. Their IDs are not sorted.
func (s *listScan) addMemtables(tables []*session.Memtable) {
	var liveIDs, skippedIDs []string
	for _, table := range slices.Backward(tables) {
		for index, sessionID := range table.IterateSessions() {
			if !strings.HasPrefix(sessionID, s.request.Prefix) || sessionID <= s.request.AfterSessionId ||
				s.isAfterLastID(sessionID) || s.heads[sessionID] != nil {
				continue
			}
			head := new(table.GetSessionHead(index))
			s.heads[sessionID] = head
			if s.isListed(sessionID, head) {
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
	summary := &pb.SessionSummary{
		SessionId: sessionID, Version: head.Version, UpdateTime: head.GetCommitTime(), Metadata: copyMetadata(head),
	}
	if summary.UpdateTime != head.UpdateTime {
		summary.WriteTime = head.UpdateTime
	}
	return summary
}
