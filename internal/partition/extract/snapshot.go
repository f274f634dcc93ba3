package extract

import (
	"context"
	"fmt"
	"slices"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// ReadSnapshotObjects clears LacksSnapshotEntries if store has the objects that the newest log's snapshot names. They
// then replace the missing entries. Session.ReadCommits also uses ctx.
func (r *StoredRange) ReadSnapshotObjects(ctx context.Context, runtime sched.Runtime, store objstore.Store) error {
	if !r.LacksSnapshotEntries {
		return nil
	}
	newest := *r.replicas[0]
	pendingSessions, isReadable, err := bucket.ListPendingSessions(ctx, runtime, store, newest.manifest)
	if !isReadable {
		return err
	}
	newest.unpublishedTerm = 0
	completed, err := slices.Concat(replicaSet{&newest}, r.replicas[1:]).describeRange()
	if err != nil {
		return err
	}
	completed.Range, completed.hasReadSnapshot = r.Range, true
	for _, pending := range pendingSessions {
		if !r.ContainsSession(keyspace.HashSessionID(pending.ID)) {
			continue
		}
		session := newSnapshotSession(pending, completed.replicas)
		session.start = completed.getLogStart()
		session.readSnapshotCommits = func(emit func(format.Commit) error) error {
			return pending.ReadCommits(ctx, runtime, store, emit)
		}
		completed.snapshotSessions = append(completed.snapshotSessions, session)
	}
	*r = completed
	return nil
}

// newSnapshotSession has one write between two heads, because a run has no record of single writes.
func newSnapshotSession(pending *bucket.PendingSession, log replicaSet) Session {
	head, previous := pending.Head, pending.PreviousHead
	session := Session{
		ID: pending.ID, Head: head, log: log, snapshotEndIndex: head.NextIndex,
		writes:          []write{{Head: head, startIndex: pending.KeptEndIndex}},
		hasPreviousHead: previous.Version != 0 && !previous.IsDeleted,
	}
	if head.IsDeleted {
		session.firstDeleteVersion = head.Version
	} else {
		session.firstLiveWrite = getHeadID(head)
		if !session.hasPreviousHead {
			session.firstLiveWrite.version = head.RewriteVersion
		}
	}
	return session
}

// visitSnapshotCommits applies the log's truncations, and omits the commits without a live message.
func (s *Session) visitSnapshotCommits(visit func(format.Commit) error) error {
	if s.readSnapshotCommits == nil {
		return nil
	}
	err := s.readSnapshotCommits(func(commit format.Commit) error {
		endIndex := min(commit.FirstIndex+uint64(commit.MessageCount), s.snapshotEndIndex)
		if endIndex <= max(commit.FirstIndex, s.Head.FirstIndex) {
			return nil
		}
		commit.MessageCount = uint32(endIndex - commit.FirstIndex)
		return visit(commit)
	})
	if tree.IsDamage(err) {
		return fmt.Errorf("%w: an object of its snapshot is unreadable: %w", logstore.ErrCorrupt, err)
	}
	return err
}
