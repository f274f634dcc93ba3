package read

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

var errPrefixTooLarge = pb.NewError(pb.ErrorCode_ERROR_CODE_TOO_LARGE,
	"prefix has more than %d sessions, which is the limit of the order by recency; use a longer prefix or the "+
		"order by ID", backend.MaxRecentSessionCount)

// recentScan selects the most recently updated sessions of a prefix. An index by time would cost every commit an
// update, so the scan visits all heads of the prefix instead, from the newest source to the oldest.
type recentScan struct {
	hashRange keyspace.SessionRange
	// after is the exclusive bound of the page.
	after backend.RecentKey
	limit int
	// remainingCount is the number of live sessions that the scan may still visit. It is negative after too many.
	remainingCount float64
	// keyedWeight is what a session with a routing key counts as.
	keyedWeight float64
	// isVisited holds the sessions of the unflushed sources, which hide the heads in older ones.
	isVisited map[string]bool
	// candidates includes the first limit+1 of the visited sessions.
	candidates []recentSession
	// lastKey is that of the last of limit+1 candidates, or zero while there have been fewer.
	lastKey backend.RecentKey
}

// recentScans keeps the map and the candidates, whose growth would take a third of a short list's time.
var recentScans = sync.Pool{New: func() any { return &recentScan{isVisited: map[string]bool{}} }}

func (s *recentScan) release() {
	if len(s.isVisited) <= maxShortScanCount {
		clear(s.isVisited)
		clear(s.candidates[:cap(s.candidates)])
		recentScans.Put(s)
	}
}

type recentSession struct {
	key  backend.RecentKey
	head format.Head
}

func newRecentScan(sessions keyspace.SessionRange, prefix string, after backend.RecentKey, limit int) *recentScan {
	// Sessions are spread evenly over the hashes, so 8 standard deviations above the partition's share of the limit
	// admit every prefix within it.
	share := backend.MaxRecentSessionCount * sessions.GetShare(prefix)
	s := recentScans.Get().(*recentScan)
	*s = recentScan{
		hashRange: sessions, after: after, limit: limit, isVisited: s.isVisited, candidates: s.candidates[:0],
		remainingCount: min(share+8*math.Sqrt(share)+16, backend.MaxRecentSessionCount), keyedWeight: 1,
	}
	if sessions.Scheme == keyspace.Keyed && !keyspace.HasRoutingKey(prefix) {
		// One partition can have all sessions of the prefix that have routing keys.
		s.keyedWeight = s.remainingCount / (backend.MaxRecentSessionCount + 1)
	}
	return s
}

func (v *listView) listRecentSessions(request *pb.ListPartitionRequest) (*pb.ListPartitionResponse, error) {
	after, refusal := backend.ParseRecentCursor(request.AfterSessionId)
	if refusal != nil {
		return nil, refusal
	}
	limit := int(cmp.Or(request.Limit, backend.DefaultListLimit))
	scan := newRecentScan(v.getSessionRange(request.FirstHash), v.prefix, after, limit)
	defer scan.release()
	v.iterateMemtableHeads(scan.addUnflushedHead)
	if err := v.spilled.ScanHeads(v.tree, request.Prefix, "", v.limitVisits(scan.addUnflushedHead)); err != nil {
		return nil, err
	}
	if err := v.tree.ScanHeads(request.Prefix, "", v.limitVisits(scan.addHead)); err != nil {
		return nil, err
	}
	if scan.remainingCount < 0 {
		return nil, errPrefixTooLarge
	}
	return scan.buildResponse(), nil
}

func (s *recentScan) addUnflushedHead(sessionID string, head format.Head) bool {
	continues := s.addHead(sessionID, head)
	s.isVisited[sessionID] = true
	return continues
}

func (s *recentScan) addHead(sessionID string, head format.Head) bool {
	if head.IsDeleted || s.isVisited[sessionID] || !s.hashRange.ContainsID(sessionID) {
		return true
	}
	key := backend.RecentKey{UpdateTime: head.GetCommitTime(), SessionID: sessionID}
	if key.Compare(s.after) > 0 && (s.lastKey.SessionID == "" || key.Compare(s.lastKey) < 0) {
		s.candidates = append(s.candidates, recentSession{key, head})
	}
	if len(s.candidates) > 2*s.limit {
		s.keepFirstCandidates(s.limit + 1)
		s.lastKey = s.candidates[s.limit].key
	}
	if keyspace.HasRoutingKey(sessionID) {
		s.remainingCount -= s.keyedWeight
	} else {
		s.remainingCount--
	}
	return s.remainingCount >= 0
}

func (s *recentScan) keepFirstCandidates(count int) {
	slices.SortFunc(s.candidates, func(a, b recentSession) int { return a.key.Compare(b.key) })
	s.candidates = s.candidates[:min(count, len(s.candidates))]
}

func (s *recentScan) buildResponse() *pb.ListPartitionResponse {
	response := &pb.ListPartitionResponse{LastHash: s.hashRange.Last, HasMore: len(s.candidates) > s.limit}
	s.keepFirstCandidates(s.limit)
	response.Sessions = make([]*pb.SessionSummary, 0, len(s.candidates))
	for _, session := range s.candidates {
		summary := newSessionSummary(session.key.SessionID, session.head)
		summary.SortPrefix = session.key.FormatSortPrefix()
		response.Sessions = append(response.Sessions, summary)
	}
	return response
}
