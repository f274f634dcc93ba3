package read

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/gen/tenancypb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/partition/replica"
	"github.com/qcommit/qcommit/internal/session"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// A page of a usage scan ends after usagePageCount entries, or when its unmeasured IDs have maxUnmeasuredSize bytes.
const (
	usagePageCount    = 1 << 17
	maxUnmeasuredSize = 256 << 10
)

// ScanUsage counts one page of the sessions from firstHash to the end of its partition.
func (r *Reader) ScanUsage(
	ctx context.Context, firstHash uint64, request *tenancypb.UsageScanRequest,
) (*tenancypb.TenancyResponse, error) {
	scanView := func(view *listView) (*tenancypb.TenancyResponse, error) {
		scan := usageScan{
			request: request, prefixes: backend.NewPrefixList(request.Prefixes), sizes: &r.node.MeasuredSizes,
			sessions: view.getSessionRange(firstHash), historyVersion: view.historyVersion,
			page: &tenancypb.UsageScanPage{
				SessionCounts: make([]uint64, len(request.Prefixes)), Sizes: make([]uint64, len(request.Prefixes)),
				OverheadSizes: make([]uint64, len(request.Prefixes)),
			},
		}
		scan.sessions.Last = min(view.lastHash, request.LastHash)
		return &tenancypb.TenancyResponse{LastHash: scan.sessions.Last, ScanUsage: scan.page}, scan.addView(view)
	}
	prefix := findCommonPrefix(request.Prefixes)
	acquireView := func(leader *Replica) (listView, error) { return leader.acquireListView(prefix) }
	return scanPartition(ctx, r, firstHash, acquireView, scanView)
}

func findCommonPrefix(prefixes []string) (common string) {
	if len(prefixes) > 0 {
		common = prefixes[0]
	}
	for _, prefix := range prefixes {
		for !strings.HasPrefix(prefix, common) {
			common = common[:len(common)-1]
		}
	}
	return common
}

// usageScan adds the sessions in the order of their IDs, so that a page can end after any.
type usageScan struct {
	request        *tenancypb.UsageScanRequest
	prefixes       backend.PrefixList
	sessions       keyspace.SessionRange
	sizes          *replica.SizeCache
	historyVersion uint64

	page                       *tenancypb.UsageScanPage
	entryCount, unmeasuredSize int
}

func (s *usageScan) addView(v *listView) error {
	roots := s.prefixes.ListRoots()
	unflushed, err := s.collectUnflushedHeads(v, roots)
	if err != nil {
		return err
	}
	unflushedIDs := slices.Sorted(maps.Keys(unflushed))
	// addUnflushed adds those up to lastID, and reports whether that was among them.
	addUnflushed := func(lastID string) (isIncluded bool) {
		for ; len(unflushedIDs) > 0 && unflushedIDs[0] <= lastID; unflushedIDs = unflushedIDs[1:] {
			s.addHead(unflushedIDs[0], unflushed[unflushedIDs[0]])
			isIncluded = unflushedIDs[0] == lastID
		}
		return isIncluded
	}
	err = v.tree.ScanPrefixes(roots, s.request.AfterSessionId, func(sessionID string, head format.Head) bool {
		if !addUnflushed(sessionID) {
			s.addHead(sessionID, head)
		}
		return !s.isAfterPage(sessionID)
	})
	addUnflushed("\xff") // No valid UTF-8 has this byte.
	return err
}

// collectUnflushedHeads ends the page if a backlog has too many.
func (s *usageScan) collectUnflushedHeads(v *listView, roots []string) (map[string]format.Head, error) {
	heads := map[string]format.Head{}
	for _, root := range roots {
		if len(v.spilled) == 0 || s.page.LastSessionId != "" {
			break
		}
		err := v.spilled.ScanHeads(v.tree, root, s.request.AfterSessionId, func(id string, head format.Head) bool {
			if heads[id] = head; len(heads) == usagePageCount {
				s.page.LastSessionId = id
			}
			return s.page.LastSessionId == ""
		})
		if err != nil {
			return nil, err
		}
	}
	for _, table := range slices.Backward(v.memtables) {
		for sessionID, head := range table.IterateHeads {
			if sessionID > s.request.AfterSessionId && s.prefixes.HasMatch(sessionID) {
				heads[sessionID] = head
			}
		}
	}
	return heads, nil
}

func (s *usageScan) isAfterPage(sessionID string) bool {
	return s.page.LastSessionId != "" && sessionID > s.page.LastSessionId
}

func (s *usageScan) addHead(sessionID string, head format.Head) {
	if s.isAfterPage(sessionID) {
		return
	}
	if !head.IsDeleted && s.sessions.ContainsID(sessionID) {
		s.addSession(sessionID, head)
	}
	if s.entryCount++; s.entryCount == usagePageCount || s.unmeasuredSize >= maxUnmeasuredSize {
		s.page.LastSessionId = strings.Clone(sessionID)
	}
}

func (s *usageScan) addSession(sessionID string, head format.Head) {
	extensions := head.Extensions.Decode()
	size, sessionCount := extensions.CountedBytes, uint64(1)
	if extensions.GetUncountedCount(head) > 0 {
		measuredSize, isFound := s.sizes.FindSize(
			session.NewUncountedRange(session.NewKey(sessionID), head, &extensions, s.historyVersion))
		if !isFound {
			s.page.UnmeasuredSessionIds = append(s.page.UnmeasuredSessionIds, strings.Clone(sessionID))
			s.unmeasuredSize += len(sessionID) + backend.ChangeOverhead
			size, sessionCount = 0, 0
		}
		size += measuredSize
	}
	for index := range s.prefixes.IterateMatches(sessionID) {
		s.page.SessionCounts[index] += sessionCount
		s.page.Sizes[index] += size
		s.page.OverheadSizes[index] += session.GetOverheadSize(sessionID, head)
	}
}
