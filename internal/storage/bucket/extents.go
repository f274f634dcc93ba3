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

// SessionExtent is an extent with its session and its data object.
type SessionExtent struct {
	format.Extent
	SessionID   string
	ObjectID    format.ObjectID
	sessionHash keyspace.SessionHash
}

// FindExtents returns the extents of run that lie in the selected data objects, sorted by session ID.
func FindExtents(
	ctx context.Context, runtime sched.Runtime, store objstore.Store,
	hashRange keyspace.Range, run *formatpb.Run, isSelected func(format.Object) bool,
) (extents []SessionExtent, err error) {
	readers := []tree.RunReader{openRemoteRun(ctx, runtime, store, run)}
	objects, err := tree.ReadObjectTables(readers)
	if err != nil || !slices.ContainsFunc(objects[0], isSelected) {
		return nil, err
	}
	sessions := tree.NewSessionIterator(readers, hashRange, "")
	for sessions.Next() {
		for _, extent := range sessions.Extents {
			if object := objects[0][extent.ObjectIndex]; isSelected(object) {
				extents = append(extents, SessionExtent{extent.Extent, sessions.ID, object.ID, sessions.Hash})
			}
		}
	}
	return extents, sessions.Err
}

// VerifyData checks that data is the stored form of the extent.
func (e SessionExtent) VerifyData(data []byte) error {
	_, err := format.DecodeExtent(nil, data, e.Extent, uint64(e.sessionHash), e.FirstIndex)
	return err
}

// VerifyChecksum reads the extent from store.
func (e SessionExtent) VerifyChecksum(ctx context.Context, runtime sched.Runtime, store objstore.Store) error {
	loader := tree.NewLoader(runtime, store, prefetchBatchCount)
	loader.AddExtent(e.ObjectID.GetDataKey(), e.Extent, func(data []byte, damage error) error {
		if damage == nil {
			damage = e.VerifyData(data)
		}
		return damage
	})
	return loader.Run(ctx)
}

// FindSessionWithIndexes returns the first session that has, in manifest, a live message with an index of one of its
// extents, or "". extents come from another manifest, and are sorted by session ID.
func FindSessionWithIndexes(
	ctx context.Context, runtime sched.Runtime, store objstore.Store,
	manifest *format.Manifest, extents []SessionExtent,
) (sessionID string, err error) {
	if len(extents) == 0 {
		return "", nil
	}
	readers, _, err := openRemoteRuns(ctx, runtime, store, manifest.Runs)
	if err != nil {
		return "", err
	}
	sessions := tree.NewSessionIterator(readers, keyspace.GetRange(manifest), extents[0].SessionID)
	for len(extents) > 0 && sessions.Next() {
		for ; len(extents) > 0 && extents[0].SessionID <= sessions.ID; extents = extents[1:] {
			extent, head := extents[0], sessions.Head
			hasOverlap := max(head.FirstIndex, extent.FirstIndex) < min(head.NextIndex, extent.NextIndex)
			if extent.SessionID == sessions.ID && !head.IsDeleted && hasOverlap {
				return sessions.ID, nil
			}
		}
	}
	return "", sessions.Err
}
