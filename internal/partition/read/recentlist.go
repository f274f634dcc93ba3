package read

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

var errPrefixTooLarge = pb.NewError(pb.ErrorCode_ERROR_CODE_TOO_LARGE,
	"prefix has more than %d sessions, including deleted ones that await erasure, which is the limit of the "+
		"order by recency; use a longer prefix or the order by ID", backend.MaxRecentSessionCount)

// recentScan selects the most recently updated sessions of a prefix. An index by time would cost every commit an
// update, so the scan visits all heads of the prefix instead, from the newest source to the oldest.
type recentScan struct {
	hashRange keyspace.Range
	// after is the exclusive bound of the page.
	after backend.RecentKey
	limit int
	// remainingCount is the number of sessions that the scan may still visit. It is negative after too many.
	remainingCount int
	// isVisited holds the sessions of the unflushed sources, which hide the heads in older ones.
	isVisited map[string]bool
	// candidates includes the first limit+1 of the visited sessions.
	candidates []recentSession
}

type recentSession struct {
	key  backend.RecentKey
	head format.Head
}

func newRecentScan(hashRange keyspace.Range, after backend.RecentKey, limit int) *recentScan {
	// Sessions are spread evenly over the hashes, so 8 standard deviations above the partition's share of the limit
	// admit every prefix within it.
	share := backend.MaxRecentSessionCount * float64(hashRange.Last-hashRange.First) / math.MaxUint64
	return &recentScan{
		hashRange: hashRange, after: after, limit: limit,
		remainingCount: int(share+8*math.Sqrt(share)) + 16, isVisited: map[string]bool{},
	}
}

func (v *listView) listRecentSessions(request *pb.ListPartitionRequest) (*pb.ListPartitionResponse, error) {
	after, refusal := backend.ParseRecentCursor(request.AfterSessionId)
	if refusal != nil {
		return nil, refusal
	}
	hashRange := keyspace.Range{First: request.FirstHash, Last: v.lastHash}
	scan := newRecentScan(hashRange, after, int(cmp.Or(request.Limit, backend.DefaultListLimit)))
	v.scanMemtables(request.Prefix, scan.addUnflushedHead)
	if err := v.spilled.ScanHeads(v.tree, request.Prefix, "", scan.addUnflushedHead); err != nil {
		return nil, err
	}
	if err := v.tree.ScanHeads(request.Prefix, "", scan.addHead); err != nil {
		return nil, err
	}
	if scan.remainingCount < 0 {
		return nil, errPrefixTooLarge
	}
	return scan.buildResponse(), nil
}

// scanMemtables visits the heads with prefix, from the newest memtable to the oldest.
func (v *listView) scanMemtables(prefix string, visit headVisitor) {
	for _, table := range slices.Backward(v.memtables) {
		for index, sessionID := range table.IterateSessions() {
			if strings.HasPrefix(sessionID, prefix) && !visit(sessionID, table.GetSessionHead(index)) {
				return
			}
		}
	}
}

func (s *recentScan) addUnflushedHead(sessionID string, head format.Head) bool {
	continues := s.addHead(sessionID, head)
	s.isVisited[sessionID] = true
	return continues
}

func (s *recentScan) addHead(sessionID string, head format.Head) bool {
	if s.isVisited[sessionID] || !s.hashRange.ContainsSession(keyspace.HashSessionID(sessionID)) {
		return true
	}
	key := backend.RecentKey{UpdateTime: head.GetCommitTime(), SessionID: sessionID}
	if !head.IsDeleted && key.Compare(s.after) > 0 {
		s.candidates = append(s.candidates, recentSession{key, head})
	}
	if len(s.candidates) > 2*s.limit {
		s.keepFirstCandidates(s.limit + 1)
	}
	s.remainingCount--
	return s.remainingCount >= 0
}

func (s *recentScan) keepFirstCandidates(count int) {
	slices.SortFunc(s.candidates, func(a, b recentSession) int { return a.key.Compare(b.key) })
	s.candidates = s.candidates[:min(count, len(s.candidates))]
}

func (s *recentScan) buildResponse() *pb.ListPartitionResponse {
	response := &pb.ListPartitionResponse{LastHash: s.hashRange.Last, HasMore: len(s.candidates) > s.limit}
	s.keepFirstCandidates(s.limit)
	for _, session := range s.candidates {
		summary := newSessionSummary(session.key.SessionID, session.head)
		summary.SortPrefix = session.key.FormatSortPrefix()
		response.Sessions = append(response.Sessions, summary)
	}
	return response
}
