package bucket

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// maxFeedGroupLength bounds the sessions plus extents of a group, except for those of its last session.
const maxFeedGroupLength = 16384

// feedScan writes the changes of one manifest after one position. Only its task changes that position.
type feedScan struct {
	*Feed
	position *FeedPosition
	manifest *format.Manifest
	// requiredVersion is the last version of the manifest that was the newest at the start of ReadChanges.
	requiredVersion uint64
	// comparesIDs is true if tombstones after the position may be gone. The scan then reads the IDs in all runs, and
	// deletes the sessions that only the sink has.
	comparesIDs bool
	loader      *tree.Loader
	spool       sessionSpool
}

// feedGroup holds the sessions in (afterID, lastID], which share store calls and one transaction of the sink.
type feedGroup struct {
	afterID, lastID string
	// storedIDs is sorted. It has the changed sessions and the other live ones.
	storedIDs   []string
	changed     []*changedSession
	extentCount int
}

type changedSession struct {
	id   string
	hash keyspace.SessionHash
	head format.Head
	// extents covers the commits after the position. Those from newExtentIndex on have no other commits.
	extents        []spooledExtent
	newExtentIndex int
	// searchDamage is set if the search could not read extents[0], so that the dropped extents may be needed.
	searchDamage error
}

// writeChanges first finishes an interrupted scan, and then updates the sessions that this had already passed.
func (s *feedScan) writeChanges(ctx context.Context) error {
	if s.position.Version != 0 && s.position.Version == s.manifest.LastVersion {
		return nil
	}
	passedID := s.position.LastID
	if err := s.scanSessions(ctx, ""); err != nil || s.position.Version >= s.requiredVersion {
		return err
	}
	return s.scanSessions(ctx, passedID)
}

// scanSessions omits the sessions after lastID, unless that is empty.
func (s *feedScan) scanSessions(ctx context.Context, lastID string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.loader = tree.NewLoader(s.Runtime, s.Store, 1)
	defer func() {
		s.spool.close()
		s.loader, s.spool = nil, sessionSpool{}
	}()
	s.comparesIDs = s.position.Version == 0 || !format.HasAllChangesAfter(s.manifest, s.position.Version)
	if err := s.queueSessions(ctx, lastID); err != nil {
		return err
	}
	if err := s.loader.Run(ctx); err != nil {
		return err
	}
	return s.runLocked(ctx, func() error {
		s.advancePositionLocked("")
		s.position.Version, s.position.ScanVersion = s.position.ScanVersion, 0
		return nil
	})
}

func (s *feedScan) advancePositionLocked(lastID string) {
	if s.position.LastID == "" {
		s.position.ScanVersion = s.manifest.LastVersion
	}
	s.position.LastID = lastID
}

func (s *feedScan) queueSessions(ctx context.Context, lastID string) error {
	version, prefix := s.position.Version, s.Cursor.Prefix
	receivedRunCount, skippedRunCount := format.CountRunsUpTo(s.manifest.Runs, version), 0
	if !s.comparesIDs {
		skippedRunCount = receivedRunCount
	}
	runs, objects, err := openRemoteRuns(ctx, s.Runtime, s.Store, s.manifest.Runs[skippedRunCount:])
	if err != nil {
		return err
	}
	group := &feedGroup{afterID: s.position.LastID}
	sessions := tree.NewSessionIterator(runs, s.position.getRange(), max(prefix, group.afterID+"\x00"))
	for sessions.Next() && strings.HasPrefix(sessions.ID, prefix) && (lastID == "" || sessions.ID <= lastID) {
		if sessions.Head.IsDeleted && (version == 0 || sessions.Head.Version <= version) {
			continue
		}
		if skippedRunCount == 0 && !sessions.IsCovered() {
			return sessions.NewCoverageError()
		}
		group.storedIDs = append(group.storedIDs, sessions.ID)
		if sessions.Head.Version > version {
			if err := objects.loadObjects(ctx, sessions.Extents); err != nil {
				return err
			}
			session := s.selectExtents(sessions, objects, receivedRunCount, skippedRunCount)
			group.changed = append(group.changed, session)
			group.extentCount += len(session.extents)
		}
		if len(group.storedIDs)+group.extentCount >= maxFeedGroupLength {
			group.lastID = sessions.ID
			if err := s.queueGroup(ctx, group); err != nil {
				return err
			}
			group = &feedGroup{afterID: sessions.ID}
		}
	}
	if sessions.Err != nil {
		return sessions.Err
	}
	group.lastID = lastID
	return s.queueGroup(ctx, group)
}

// selectExtents classifies the extents of the current session by the versions of their runs.
func (s *feedScan) selectExtents(
	sessions *tree.SessionIterator, objects *objectTables, receivedRunCount, skippedRunCount int,
) *changedSession {
	session := &changedSession{id: sessions.ID, hash: sessions.Hash, head: sessions.Head}
	for _, extent := range sessions.Extents {
		runIndex := skippedRunCount + extent.RunIndex
		if runIndex < receivedRunCount {
			continue
		}
		key := objects.getObject(extent).ID.GetDataKey()
		session.extents = append(session.extents, spooledExtent{Extent: extent.Extent, key: key})
		var previousVersion uint64
		if runIndex > 0 {
			previousVersion = s.manifest.Runs[runIndex-1].LastVersion
		}
		if previousVersion < s.position.Version {
			session.newExtentIndex = len(session.extents)
		}
	}
	return session
}

func (s *feedScan) queueGroup(ctx context.Context, group *feedGroup) error {
	if err := s.runLocked(ctx, func() error { return s.updateSinkLocked(group) }); err != nil {
		return err
	}
	if err := s.dropReceivedExtents(ctx, group.changed); err != nil {
		return err
	}
	for _, session := range group.changed {
		if err := s.queueSession(ctx, session); err != nil {
			return err
		}
	}
	if err := s.loader.Run(ctx); err != nil || group.lastID == "" {
		return err
	}
	return s.runLocked(ctx, func() error {
		s.advancePositionLocked(group.lastID)
		return nil
	})
}

// updateSinkLocked adds the changed sessions of group to the sink, and writes the deletes without a tombstone.
func (s *feedScan) updateSinkLocked(group *feedGroup) error {
	var liveIDs []string
	for _, session := range group.changed {
		if !session.head.IsDeleted {
			liveIDs = append(liveIDs, session.id)
		}
	}
	if err := s.Sink.AddSessions(liveIDs); err != nil || !s.comparesIDs {
		return err
	}
	sinkIDs, err := s.Sink.ListSessions(s.position.getRange(), group.afterID, group.lastID)
	tombstone := format.Head{Version: s.manifest.LastVersion, IsDeleted: true}
	for index := 0; index < len(sinkIDs) && err == nil; index++ {
		if _, isStored := slices.BinarySearch(group.storedIDs, sinkIDs[index]); !isStored {
			err = s.Sink.WriteChange(Change{SessionID: sinkIDs[index], Head: tombstone})
		}
	}
	return err
}

// dropReceivedExtents finds the position in runs that a merge has made of older and newer commits. The index has no
// versions of extents, so this reads some: an exponential search from each session's end, and then a binary one.
func (s *feedScan) dropReceivedExtents(ctx context.Context, sessions []*changedSession) error {
	isFinished := func(session *changedSession) bool { return session.newExtentIndex <= 1 }
	sessions = slices.Clone(sessions)
	for distance := 1; len(sessions) > 0; distance *= 2 {
		sessions = slices.DeleteFunc(sessions, isFinished)
		for _, session := range sessions {
			index := max(session.newExtentIndex-distance, session.newExtentIndex/2)
			extent := session.extents[index]
			s.loader.AddExtent(extent.key, extent.Extent, func(data []byte, damage error) error {
				commits, err := format.DecodeExtent(nil, data, extent.Extent, uint64(session.hash), extent.FirstIndex)
				if err == nil && commits[0].Version > s.position.Version {
					session.newExtentIndex = index
					return nil
				}
				// Damage is harmless if a later extent proves to start with a received commit.
				session.searchDamage = cmp.Or(damage, err)
				session.extents = session.extents[index:]
				session.newExtentIndex -= index
				return nil
			})
			if err := s.loader.RunIfFull(ctx); err != nil {
				return err
			}
		}
		if err := s.loader.Run(ctx); err != nil {
			return err
		}
	}
	return nil
}

// queueSession writes nothing of session until all its extents are fetched and verified.
func (s *feedScan) queueSession(ctx context.Context, session *changedSession) error {
	for _, extent := range session.extents {
		s.loader.AddExtent(extent.key, extent.Extent, func(data []byte, damage error) error {
			damage = cmp.Or(damage, session.searchDamage)
			if damage == nil {
				_, damage = format.DecodeLiveCommits(nil, data, extent.Extent, session.hash, session.head.FirstIndex)
			}
			if damage != nil {
				return fmt.Errorf("messages %d to %d of session %q: %w",
					extent.FirstIndex, extent.NextIndex-1, session.id, damage)
			}
			return s.spool.addExtent(extent.key, extent.Extent, data)
		})
		if err := s.loader.RunIfFull(ctx); err != nil {
			return err
		}
	}
	s.loader.AddStep(func() error { return s.runLocked(ctx, func() error { return s.writeSessionLocked(session) }) })
	return nil
}

func (s *feedScan) writeSessionLocked(session *changedSession) (err error) {
	change := Change{SessionID: session.id, Head: session.head}
	writeCommit := func(_ string, commit format.Commit) error {
		if commit.Version <= s.position.Version {
			return nil
		}
		change.Commit = commit
		return s.Sink.WriteChange(change)
	}
	if session.head.IsDeleted {
		err = s.Sink.WriteChange(change)
	} else {
		err = (&exporter{emit: writeCommit}).emitSession(&s.spool, session.id, session.hash, session.head)
	}
	s.spool.discardExtents()
	if err == nil {
		s.advancePositionLocked(session.id)
	}
	return err
}
