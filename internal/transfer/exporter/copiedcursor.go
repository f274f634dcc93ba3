package exporter

import (
	"errors"

	"github.com/qcommit/qcommit/internal/platform/disk"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// ErrCopiedCursor is returned by a Feed that would derive deletes from a session set which may be older than the
// destination. Such a set lacks the later sessions, and the bucket keeps no trace of the erased ones.
var ErrCopiedCursor = errors.New("the cursor file is a copy, and the bucket may no longer have all deletes after it")

// detectCopiedCursor updates state.IsCopy. Each save creates another file, so an older content in the current file is
// detected too.
func (f *Feed) detectCopiedCursor() error {
	if f.cursor.Revision == 0 {
		return nil
	}
	identity, err := disk.GetFileIdentity(f.options.CursorPath)
	if err != nil {
		return err
	}
	isCopy := f.state.IsCopy || f.state.CursorIdentity != "" && f.state.CursorIdentity != identity
	f.state.IsCopy, f.state.CursorIdentity = isCopy && !f.options.IsCursorConfirmed, identity
	return f.writeUpdate(nil, nil)
}

// ListSessions implements bucket.ChangeSink.
func (f *Feed) ListSessions(hashRange format.HashRange, afterID, lastID string) ([]string, error) {
	if f.state.IsCopy {
		return nil, ErrCopiedCursor
	}
	return f.sessionSet.ListSessions(hashRange, afterID, lastID)
}
