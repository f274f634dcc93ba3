package bucket

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// ErrErasedChanges is wrapped by an error of Feed.AddChangedSessions.
var ErrErasedChanges = errors.New("the bucket may no longer have all deletes after the cursor")

// AddChangedSessions adds to the sink every session that an earlier reader of the same cursor can have written. That
// completes a sink which was rolled back together with the cursor. It writes no change, and advances no position.
func (f *Feed) AddChangedSessions(ctx context.Context) error {
	return f.runScans(ctx, (*feedScan).addChangedSessions)
}

func (s *feedScan) addChangedSessions(ctx context.Context) error {
	version, prefix := s.position.Version, s.Cursor.Prefix
	// An earlier reader has written only sessions that were live at this version or later.
	readVersion := max(version, s.position.ScanVersion)
	if !format.HasAllChangesAfter(s.manifest, readVersion) {
		return fmt.Errorf("%w, which has version %d of partition %v",
			ErrErasedChanges, readVersion, keyspace.GetRange(s.manifest))
	}
	if version == s.manifest.LastVersion {
		return nil
	}
	newRuns := s.manifest.Runs[format.CountRunsUpTo(s.manifest.Runs, version):]
	runs, _, err := openRemoteRuns(ctx, s.Runtime, s.Store, newRuns)
	if err != nil {
		return err
	}
	var sessionIDs []string
	addSessions := func() error { return s.Sink.AddSessions(sessionIDs) }
	sessions := tree.NewSessionIterator(runs, s.position.getRange(), prefix)
	for sessions.Next() && strings.HasPrefix(sessions.ID, prefix) {
		if head := sessions.Head; head.Version > readVersion || head.Version > version && !head.IsDeleted {
			sessionIDs = append(sessionIDs, sessions.ID)
		}
		if len(sessionIDs) == maxFeedGroupLength {
			if err := s.runLocked(ctx, addSessions); err != nil {
				return err
			}
			sessionIDs = nil
		}
	}
	if sessions.Err != nil {
		return sessions.Err
	}
	return s.runLocked(ctx, addSessions)
}
