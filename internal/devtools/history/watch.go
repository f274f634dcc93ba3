package history

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// Each page of a watch is a state that its session had after the watch started, so Check takes it like a read. The
// types of this file check what a sequence of pages promises: no gap, no duplicate, and no omitted session.

// KindWatch is the page of a watch, or one change in that of a prefix watch.
const KindWatch Kind = "watch"

func newWatchedRead(call Call, sessionID string, page *pb.ReadResponse, err error) Operation {
	read := NewRead(call, &pb.ReadRequest{SessionId: sessionID, FromIndex: &page.FirstIndex}, page, err)
	read.Kind = KindWatch
	return read
}

// checkWatchedState requires that a write which had started explains the state in the page of a watch. commits has the
// acknowledged ones, sorted by version.
func (s *sessionHistory) checkWatchedState(page *event, commits, deletes []*event) {
	if page.Kind != KindWatch {
		return
	}
	hasStarted := func(write *event) bool { return write.CallTime <= page.ReturnTime }
	index, isAcknowledged := slices.BinarySearchFunc(commits, page.Result.Version,
		func(commit *event, version uint64) int { return cmp.Compare(commit.Result.Version, version) })
	var isExplained bool
	switch {
	case page.Error == errorNotFound:
		isExplained = slices.ContainsFunc(deletes, hasStarted)
	case isAcknowledged:
		isExplained = hasStarted(commits[index]) &&
			(page.Result.HasMore || page.Result.NextIndex == commits[index].Result.NextIndex)
	default:
		isExplained = slices.ContainsFunc(s.events, func(e *event) bool {
			return e.Kind == KindCommit && e.Error == errorUnknown && hasStarted(e)
		})
	}
	if !isExplained {
		s.reportViolation(PropertyLinearizability, []*event{page}, "no write explains the page of a watch")
	}
}

// SessionMirror is what the watcher of a session has derived from its pages. The zero value has no page.
type SessionMirror struct {
	lastPage *pb.ReadResponse
	// digests has the messages before lastPage.NextIndex.
	digests  []uint64
	metadata []byte
}

// AddPage returns the read that page amounts to, or an error if page does not continue the previous one. call starts
// with the watch.
func (m *SessionMirror) AddPage(call Call, sessionID string, page *pb.ReadResponse) (Operation, error) {
	read := newWatchedRead(call, sessionID, page, nil)
	if last := m.lastPage; last != nil {
		isAppend := page.RewriteVersion == last.RewriteVersion && page.FirstIndex == last.NextIndex
		if page.Version < last.Version || page.FirstIndex > last.NextIndex || isAppend == page.Truncated {
			return read, fmt.Errorf("%s: the page of %q with version %d, rewrite_version %d, first_index %d and "+
				"truncated %t follows one with version %d, rewrite_version %d and next_index %d",
				PropertyOrder, sessionID, page.Version, page.RewriteVersion, page.FirstIndex, page.Truncated,
				last.Version, last.RewriteVersion, last.NextIndex)
		}
		m.digests = m.digests[:len(m.digests)-min(len(m.digests), int(last.NextIndex-page.FirstIndex))]
	}
	m.lastPage, m.digests = page, append(m.digests, read.Result.Messages...)
	if page.Metadata != nil {
		m.metadata = page.Metadata
	}
	return read, nil
}

// CheckMessages returns an error if page, which comes from any read, has the mirror's history and other messages.
func (m *SessionMirror) CheckMessages(page *pb.ReadResponse) error {
	if m.lastPage == nil || page.GetRewriteVersion() != m.lastPage.RewriteVersion {
		return nil
	}
	firstIndex := m.lastPage.NextIndex - uint64(len(m.digests))
	for offset, digest := range DigestMessages(page.Messages) {
		index := page.FirstIndex + uint64(offset)
		if index >= firstIndex && index < m.lastPage.NextIndex && m.digests[index-firstIndex] != digest {
			return fmt.Errorf("%s: a watcher has kept a message at index %d that rewrite_version %d has replaced",
				PropertyDeletion, index, page.RewriteVersion)
		}
	}
	return nil
}

// CheckCurrent returns an error unless the mirror ends like page, which is nil for a missing session.
func (m *SessionMirror) CheckCurrent(page *pb.ReadResponse, hasMetadata bool) error {
	if last := m.lastPage; last.GetRewriteVersion() != page.GetRewriteVersion() ||
		last.GetNextIndex() != page.GetNextIndex() || hasMetadata && !bytes.Equal(m.metadata, page.GetMetadata()) {
		return fmt.Errorf("the watcher has rewrite_version %d, next_index %d and metadata %q; expected %d, %d and %q",
			last.GetRewriteVersion(), last.GetNextIndex(), m.metadata,
			page.GetRewriteVersion(), page.GetNextIndex(), page.GetMetadata())
	}
	return nil
}

// PrefixMirror is what the watcher of a prefix has derived from its pages. The zero value has no page.
type PrefixMirror struct {
	// changes has the last change of each session since the last page with deletes_missing.
	changes map[string]*pb.SessionChange
	// earlierVersions has the sessions that existed before such a page, and that it may have left out of date.
	earlierVersions map[string]uint64
}

// AddPage returns the reads that page amounts to, or an error if it repeats or reorders a change.
func (m *PrefixMirror) AddPage(call Call, page *pb.WatchPrefixResponse) (reads []Operation, _ error) {
	if m.changes == nil {
		m.changes, m.earlierVersions = map[string]*pb.SessionChange{}, map[string]uint64{}
	}
	if page.DeletesMissing {
		for id, change := range m.changes {
			m.earlierVersions[id] = change.Version
		}
		clear(m.changes)
	}
	for _, change := range page.Changes {
		if previous := m.changes[change.SessionId]; change.Version <= previous.GetVersion() {
			return nil, fmt.Errorf("%s: a prefix watch has reported {%v} after {%v}", PropertyOrder, change, previous)
		}
		m.changes[change.SessionId] = change
		var err error
		if change.Deleted {
			err = &pb.Error{Code: pb.ErrorCode_ERROR_CODE_NOT_FOUND}
		}
		reads = append(reads, newWatchedRead(call, change.SessionId,
			&pb.ReadResponse{Version: change.Version, FirstIndex: change.NextIndex, NextIndex: change.NextIndex}, err))
	}
	return reads, nil
}

// CheckCurrent returns an error unless the mirror agrees with sessions, which is a complete list of the prefix.
func (m *PrefixMirror) CheckCurrent(sessions []*pb.SessionSummary) error {
	isListed := map[string]bool{}
	for _, listed := range sessions {
		version := m.earlierVersions[listed.SessionId]
		if change := m.changes[listed.SessionId]; change != nil {
			version = change.Version
		}
		if isListed[listed.SessionId] = true; version != listed.Version {
			return fmt.Errorf("the watcher has version %d of %q; expected %d",
				version, listed.SessionId, listed.Version)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(m.changes)) {
		if !isListed[id] && !m.changes[id].Deleted {
			return fmt.Errorf("the watcher has not learned of the delete of %q", id)
		}
	}
	return nil
}
