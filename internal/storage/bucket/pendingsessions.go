package bucket

import (
	"context"
	"slices"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// PendingSession is a session that the unpublished flushes of a committed manifest have changed.
type PendingSession struct {
	ID string
	// PreviousHead precedes those flushes. It can be a tombstone or the zero value.
	Head, PreviousHead format.Head
	// KeptEndIndex is the index from which the flushes replace the messages of PreviousHead.
	KeptEndIndex uint64

	hash    keyspace.SessionHash
	extents []spooledExtent
}

// ListPendingSessions reads the runs of the committed manifest that store has not published, also after a restore.
// isReadable is false if their index files are collected or damaged, or if they may also have published writes.
func ListPendingSessions(
	ctx context.Context, runtime sched.Runtime, store objstore.Store, manifest *format.Manifest,
) (sessions []*PendingSession, isReadable bool, err error) {
	published, err := loadManifestsOrCopies(ctx, runtime, store, keyspace.GetRange(manifest))
	if err != nil || len(published) == 0 {
		return nil, false, err
	}
	version, _ := format.FindLastFlushedVersion(published[0], manifest.HistoryVersion)
	for _, part := range published {
		other, isFound := format.FindLastFlushedVersion(part, manifest.HistoryVersion)
		if !isFound || other != version {
			return nil, false, nil
		}
	}
	if version >= manifest.LastVersion {
		return nil, false, nil // Other writes may have these versions.
	}
	// A flush without versions has no session, and its last version can be outdated.
	manifest = manifest.CloneVT()
	manifest.Runs = slices.DeleteFunc(manifest.Runs, func(run *formatpb.Run) bool {
		return run.FlushCount == 1 && run.Sessions.GetEntryCount() == 0
	})
	publishedRunCount := format.CountRunsUpTo(manifest.Runs, version)
	isMerged := func(run *formatpb.Run) bool { return run.FlushCount > 1 || run.LastVersion <= version }
	if slices.ContainsFunc(manifest.Runs[publishedRunCount:], isMerged) ||
		!format.HasAllChangesAfter(manifest, version) {
		return nil, false, nil
	}
	sessions, err = readPendingSessions(ctx, runtime, store, manifest, publishedRunCount)
	if tree.IsDamage(err) {
		return nil, false, nil
	}
	return sessions, err == nil, err
}

func readPendingSessions(
	ctx context.Context, runtime sched.Runtime, store objstore.Store, manifest *format.Manifest, publishedRunCount int,
) (sessions []*PendingSession, err error) {
	runs, objects, err := openRemoteRuns(ctx, runtime, store, manifest.Runs[publishedRunCount:])
	if err != nil {
		return nil, err
	}
	var sessionIDs []string
	iterator := tree.NewSessionIterator(runs, keyspace.GetRange(manifest), "")
	for iterator.Next() {
		if err := objects.loadObjects(ctx, iterator.Extents); err != nil {
			return nil, err
		}
		session := &PendingSession{
			ID: iterator.ID, Head: iterator.Head, KeptEndIndex: iterator.Head.NextIndex, hash: iterator.Hash,
		}
		for _, extent := range iterator.Extents {
			key := objects.getObject(extent).ID.GetDataKey()
			session.extents = append(session.extents, spooledExtent{Extent: extent.Extent, key: key})
			session.KeptEndIndex = min(session.KeptEndIndex, extent.FirstIndex)
		}
		sessions, sessionIDs = append(sessions, session), append(sessionIDs, session.ID)
	}
	if iterator.Err != nil {
		return nil, iterator.Err
	}
	previous, heads := manifest.CloneVT(), map[string]StoredHead{}
	previous.Runs = previous.Runs[:publishedRunCount]
	if _, err := addManifestHeads(ctx, runtime, store, previous, sessionIDs, heads); err != nil {
		return nil, err
	}
	for _, session := range sessions {
		session.PreviousHead = heads[session.ID].Head
		session.KeptEndIndex = min(session.KeptEndIndex, session.PreviousHead.NextIndex)
	}
	return sessions, nil
}

// ReadCommits passes the live messages of the unpublished flushes to emit, without metadata.
func (s *PendingSession) ReadCommits(
	ctx context.Context, runtime sched.Runtime, store objstore.Store, emit func(format.Commit) error,
) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	loader := tree.NewLoader(runtime, store, 1)
	for _, extent := range s.extents {
		loader.AddExtent(extent.key, extent.Extent, func(data []byte, err error) error {
			var commits []format.Commit
			if err == nil {
				commits, err = format.DecodeLiveCommits(nil, data, extent.Extent, s.hash, s.Head.FirstIndex)
			}
			for index := 0; index < len(commits) && err == nil; index++ {
				err = emit(commits[index])
			}
			return err
		})
		if err := loader.RunIfFull(ctx); err != nil {
			return err
		}
	}
	return loader.Run(ctx)
}
