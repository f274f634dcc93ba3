package bucket

import (
	"context"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// ReadHeads returns the newest head, which can be a tombstone, of each of sessionIDs that the bucket has.
// sessionIDs is sorted, and lies in hashRange.
func ReadHeads(
	ctx context.Context, runtime sched.Runtime, store objstore.Store, hashRange format.HashRange, sessionIDs []string,
) (map[string]format.Head, error) {
	state, err := LoadOverlappingState(ctx, store, hashRange)
	if err != nil {
		return nil, err
	}
	heads := map[string]format.Head{}
	for _, manifest := range state.Manifests {
		for _, run := range slices.Backward(manifest.Runs) {
			var cursor format.Cursor
			cursor.Reset(newRemoteReader(ctx, runtime, store, run.File), run.File, run.Sessions)
			for _, id := range sessionIDs {
				hash := xxhash.Sum64String(id)
				_, isFound := heads[id]
				if !isFound && format.GetRange(manifest).ContainsHash(hash) && cursor.Seek([]byte(id)) &&
					string(cursor.Key) == id {
					heads[id], cursor.Err = format.DecodeHead(cursor.Value)
				}
				if cursor.Err != nil {
					return nil, cursor.Err
				}
			}
		}
	}
	return heads, nil
}
