package read

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/session"
	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// GetNextVersion returns a version above that of every applied write, and not above that of any other.
func (r *Replica) GetNextVersion() uint64 {
	return max(r.State.LastVersion, r.State.Manifest.HistoryVersion) + 1
}

// ListChanges implements backend.Backend.
func (r *Reader) ListChanges(ctx context.Context, request *pb.ListChangesRequest) (*pb.ListChangesResponse, error) {
	acquireView := func(leader *Replica) (listView, error) {
		leader.HasSubscribers = leader.HasSubscribers || request.PushCredit > 0
		return leader.acquireListView()
	}
	return scanPartition(ctx, r, request.Position.FirstHash, acquireView,
		func(view *listView) (*pb.ListChangesResponse, error) { return view.listChanges(request) })
}

// listChanges returns the changes with the lowest versions, so that one number says which have been returned.
func (v *listView) listChanges(request *pb.ListChangesRequest) (*pb.ListChangesResponse, error) {
	position := request.Position.CloneVT()
	position.LastHash = min(position.LastHash, v.lastHash)
	response := &pb.ListChangesResponse{Position: position, DeletesMissing: true}
	switch lastSeenVersion := position.NextDeleteVersion - 1; {
	case position.NextDeleteVersion == 0:
		response.DeletesMissing, position.NextDeleteVersion = false, v.nextVersion
		if request.SkipExisting {
			position.NextVersion = v.nextVersion
		}
	case lastSeenVersion < v.historyVersion || lastSeenVersion >= v.nextVersion:
		// The position belongs to a history that a restore or a recovery has replaced.
		position.NextVersion, position.NextDeleteVersion = 0, v.nextVersion
	case !format.HasAllChangesAfter(v.tree.Manifest(), lastSeenVersion):
		position.NextDeleteVersion = v.nextVersion
	default:
		response.DeletesMissing = false
	}
	scan := changeScan{
		position: position, sizeLimit: min(max(int(request.SizeLimit), 1), backend.MaxChangesSize),
		endVersion: v.nextVersion, historyVersion: v.historyVersion, isShadowed: map[string]bool{},
	}
	if err := scan.addView(v, request.Prefix); err != nil {
		return nil, err
	}
	scan.keepOldestChanges()
	response.Changes, response.HasMore = scan.changes, scan.endVersion < v.nextVersion
	position.NextVersion, position.NextDeleteVersion = scan.endVersion, max(scan.endVersion, position.NextDeleteVersion)
	return response, nil
}

// changeScan merges the heads of several sources, which it receives newest first.
type changeScan struct {
	position       *pb.ChangePosition
	sizeLimit      int
	historyVersion uint64
	// isShadowed has the changed sessions of the newer sources.
	isShadowed map[string]bool
	// changes is complete below endVersion.
	changes    []*pb.SessionChange
	endVersion uint64
	// addedSize is that of the changes since the last keepOldestChanges.
	addedSize int
}

func (s *changeScan) addView(v *listView, prefix string) error {
	nextVersion := s.position.NextVersion
	if nextVersion >= v.nextVersion {
		return nil
	}
	for _, table := range slices.Backward(v.memtables) {
		for index, sessionID := range table.IterateSessions() {
			if strings.HasPrefix(sessionID, prefix) {
				s.addHead(sessionID, table.GetSessionHead(index), false)
			}
		}
	}
	err := v.spilled.ScanHeads(v.tree, prefix, "", func(sessionID string, head format.Head) bool {
		s.addHead(sessionID, head, false)
		return true
	})
	if err != nil || nextVersion > format.GetVersionCounter(v.tree.Manifest()) {
		return err
	}
	return v.tree.ScanChangedHeads(prefix, nextVersion, func(sessionID string, head format.Head) {
		s.addHead(sessionID, head, true)
	})
}

func (s *changeScan) addHead(sessionID string, head format.Head, isOldestSource bool) {
	if head.Version < s.position.NextVersion || s.isShadowed[sessionID] ||
		!keyspace.GetRange(s.position).ContainsSession(keyspace.HashSessionID(sessionID)) {
		return
	}
	if !isOldestSource {
		s.isShadowed[sessionID] = true
	}
	if head.Version >= s.endVersion || head.IsDeleted && head.Version < s.position.NextDeleteVersion {
		return
	}
	s.changes = append(s.changes, session.DescribeChange(strings.Clone(sessionID), head, s.historyVersion))
	if s.addedSize += len(sessionID) + backend.ChangeOverhead; s.addedSize >= s.sizeLimit {
		s.keepOldestChanges()
	}
}

// keepOldestChanges does not separate equal versions, which a restore gives to the sessions of a lost index file.
func (s *changeScan) keepOldestChanges() {
	slices.SortFunc(s.changes, func(a, b *pb.SessionChange) int {
		return cmp.Or(cmp.Compare(a.Version, b.Version), strings.Compare(a.SessionId, b.SessionId))
	})
	size := 0
	s.addedSize = 0
	for index, change := range s.changes {
		if size >= s.sizeLimit && change.Version > s.changes[index-1].Version {
			s.changes, s.endVersion = s.changes[:index], change.Version
			return
		}
		size += len(change.SessionId) + backend.ChangeOverhead
	}
}
