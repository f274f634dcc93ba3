package replica

import (
	"slices"

	"github.com/qcommit/qcommit/internal/session"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// GetCachedTree returns the tree for lookups on the event loop, which can return a *tree.PageMissError.
func (s *State) GetCachedTree(pages tree.Pages) *tree.Tree {
	return s.cachedView.GetTree(s.Tree, pages)
}

// GetHead returns the committed head of a session, whose key is key. A missing session has the zero
// Head, and a deleted one may have a tombstone. The error can be a *tree.PageMissError.
func (s *State) GetHead(sessionID string, key session.Key, pages tree.Pages) (format.Head, error) {
	for _, table := range slices.Backward(s.Memtables) {
		if head, isFound := table.FindHead(key); isFound {
			return head, nil
		}
	}
	flushed := s.GetCachedTree(pages)
	if head, isFound, err := s.Spilled.Index.GetHead(flushed, sessionID); isFound || err != nil {
		return head, err
	}
	if s.LastReleased != nil {
		if head, isFound := s.LastReleased.FindHead(key); isFound {
			return head, nil
		}
	}
	head, _, err := flushed.GetHead(sessionID)
	return head, err
}

// GetSessionBytes returns the size of a session's unflushed payloads.
func (s *State) GetSessionBytes(write session.Request) int64 {
	size := s.Spilled.sessionBytes[uint64(write.SessionHash)]
	for _, table := range s.Memtables {
		size += table.GetPayloadBytes(write.Key)
	}
	return size
}
