package bucket

import (
	"context"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// StoredHead is the newest head of a session in Manifest. It can be a tombstone, or zero if no run has the session.
type StoredHead struct {
	format.Head
	Manifest *format.Manifest
}

// ReadHeads returns the head of each of sessionIDs, which is sorted, and lies in hashRange.
func ReadHeads(
	ctx context.Context, runtime sched.Runtime, store objstore.Store, hashRange format.HashRange, sessionIDs []string,
) (map[string]StoredHead, error) {
	state, err := LoadOverlappingState(ctx, store, hashRange)
	if err != nil {
		return nil, err
	}
	heads := map[string]StoredHead{}
	for _, manifest := range state.Manifests {
		var ownIDs []string
		for _, id := range sessionIDs {
			if format.GetRange(manifest).ContainsHash(xxhash.Sum64String(id)) {
				ownIDs, heads[id] = append(ownIDs, id), StoredHead{Manifest: manifest}
			}
		}
		for _, run := range slices.Backward(manifest.Runs) {
			var cursor format.Cursor
			cursor.Reset(newRemoteReader(ctx, runtime, store, run.File), run.File, run.Sessions)
			for _, id := range ownIDs {
				if stored := heads[id]; stored.Version == 0 && cursor.Seek([]byte(id)) && string(cursor.Key) == id {
					stored.Head, cursor.Err = format.DecodeHead(cursor.Value)
					heads[id] = stored
				}
				if cursor.Err != nil {
					return nil, cursor.Err
				}
			}
		}
	}
	return heads, nil
}
