package bucket

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// HasManifestSince reports whether store has the key of base, or a later manifest within its range together with the
// index file of that one's newest run. The later manifest alone may be the first PUT that has reached an older copy.
func HasManifestSince(ctx context.Context, store objstore.Store, base *format.Manifest) (isStored bool, err error) {
	if _, err := store.Get(ctx, format.GetManifestID(base).GetKey(), 0, 1); !tree.IsObjectDamage(err) {
		return err == nil, err
	}
	err = ListRangeKeys(ctx, store, format.ManifestPrefix, format.GetRange(base), func(key string) (err error) {
		if id, ok := format.ParseManifestKey(key); ok && !isStored && !precedesManifest(id, base) {
			isStored, err = hasNewestRun(ctx, store, id)
		}
		return err
	})
	return isStored && err == nil, err
}

// hasNewestRun fails if the manifest with id has been collected, so that the caller lists its successor.
func hasNewestRun(ctx context.Context, store objstore.Store, id format.ManifestID) (bool, error) {
	manifest, err := readManifest(ctx, store, id)
	if errors.Is(err, format.ErrCorrupt) {
		return false, nil
	} else if err != nil || len(manifest.Runs) == 0 {
		return err == nil, err
	}
	_, err = store.Get(ctx, format.GetFileID(manifest.Runs[len(manifest.Runs)-1].File).GetIndexKey(0), 0, 1)
	if tree.IsObjectDamage(err) {
		return false, nil
	}
	return err == nil, err
}

// HasFlushObjects reports whether store lists all keys of the flush in edit, whose job has written the given objects.
func HasFlushObjects(
	ctx context.Context, store objstore.Store, edit *formatpb.Edit, written *formatpb.Replacements,
) (bool, error) {
	isMissing := map[string]bool{}
	for _, file := range []*formatpb.IndexFile{edit.Flush.Run.GetFile(), edit.Flush.DedupSection.GetFile()} {
		for partIndex := 0; file != nil && partIndex < format.GetPartCount(file); partIndex++ {
			isMissing[format.GetFileID(file).GetIndexKey(partIndex)] = true
		}
	}
	if len(isMissing) == 0 {
		return true, nil
	}
	prefix := slices.Min(slices.Collect(maps.Keys(isMissing)))
	id := format.ObjectID{Range: format.GetRange(edit), Generation: edit.Generation, Term: written.Term}
	for _, id.Sequence = range written.Sequences {
		for key := id.GetDataKey(); !strings.HasPrefix(key, prefix); {
			prefix = prefix[:len(prefix)-1]
		}
	}
	var dataObjectCount int64
	err := objstore.ListAll(ctx, store, prefix, func(object objstore.ObjectInfo) error {
		delete(isMissing, object.Key)
		listed, isData, _ := format.ParseObjectKey(object.Key)
		if _, isWritten := slices.BinarySearch(written.Sequences, listed.Sequence); isWritten && isData {
			dataObjectCount++
		}
		return nil
	})
	return err == nil && len(isMissing) == 0 && dataObjectCount >= edit.Flush.Run.GetObjectCount(), err
}
