package bucket

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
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
	ctx context.Context, runtime sched.Runtime, store objstore.Store, hashRange keyspace.Range, sessionIDs []string,
) (map[string]StoredHead, error) {
	manifests, err := loadManifestsOrCopies(ctx, runtime, store, hashRange)
	if err != nil {
		return nil, err
	}
	heads := map[string]StoredHead{}
	for attemptCount := 1; len(manifests) > 0; manifests = manifests[1:] {
		file, err := addManifestHeads(ctx, runtime, store, manifests[0], sessionIDs, heads)
		if err == nil {
			continue
		}
		if attemptCount++; !errors.Is(err, objstore.ErrNotFound) || attemptCount > MaxManifestAttemptCount {
			return nil, err
		}
		successors, loadError := FindReplacingManifests(ctx, store, manifests[0], file)
		if len(successors) == 0 {
			return nil, cmp.Or(loadError, err)
		}
		manifests = append(manifests, successors...)
	}
	return heads, nil
}

// addManifestHeads sets the heads of the sessions in the range of manifest. With an error it returns the failed file.
func addManifestHeads(
	ctx context.Context, runtime sched.Runtime, store objstore.Store, manifest *format.Manifest, sessionIDs []string,
	heads map[string]StoredHead,
) (*formatpb.IndexFile, error) {
	var ownIDs []string
	for _, id := range sessionIDs {
		if keyspace.GetRange(manifest).ContainsSession(keyspace.HashSessionID(id)) {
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
				return run.File, cursor.Err
			}
		}
	}
	return nil, nil
}
