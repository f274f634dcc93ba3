package bucket

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// HasPublication reports whether store has the manifest with id, or a later one within its range, together with a
// second object of that publication. A manifest alone may be the only PUT that has reached an older copy. content is
// the manifest with id, or nil to read it.
func HasPublication(
	ctx context.Context, runtime sched.Runtime, store objstore.Store, id format.ManifestID, content *format.Manifest,
) (bool, error) {
	isStored, err := hasExactPublication(ctx, runtime, store, id, content)
	if isStored || err != nil && !tree.IsDamage(err) {
		return isStored, err
	}
	base := format.NewManifest(id.Generation, id.Range.First, id.Range.Last)
	base.Depth, base.LogIndex = id.Depth, id.LogIndex
	err = ListRangeKeys(ctx, store, format.ManifestPrefix, id.Range, func(key string) error {
		listed, ok := format.ParseManifestKey(key)
		if !ok || isStored || precedesManifest(listed, base) {
			return nil
		}
		// A collected manifest is an error, so that the caller lists its successor.
		successor, err := readManifest(ctx, store, listed)
		if errors.Is(err, format.ErrCorrupt) {
			return nil
		} else if err == nil {
			isStored, err = hasSecondObject(ctx, store, successor, base)
		}
		return err
	})
	return isStored && err == nil, err
}

func hasExactPublication(
	ctx context.Context, runtime sched.Runtime, store objstore.Store, id format.ManifestID, content *format.Manifest,
) (isStored bool, err error) {
	tasks := sched.NewGroup(runtime, 0)
	if content != nil {
		tasks.Go(func() error {
			_, err := store.Get(ctx, id.GetKey(), 0, 1)
			return err
		})
	} else if content, err = readManifest(ctx, store, id); err != nil {
		return false, err
	}
	// Release 0.3 or a late PUT can leave an outdated manifest copy, which must not stop all flushes.
	if isStored = len(content.Runs) == 0; !isStored {
		isStored, err = hasSecondObject(ctx, store, content, content)
	}
	err = cmp.Or(tasks.Wait(), err)
	return isStored && err == nil, err
}

// hasSecondObject reports whether store has the index file of the newest run of manifest, or else a manifest copy that
// does not precede base. The first is stored before the PUT of manifest, and the second after its check has passed.
func hasSecondObject(ctx context.Context, store objstore.Store, manifest, base *format.Manifest) (bool, error) {
	var indexError error
	if len(manifest.Runs) > 0 {
		key := format.GetFileID(manifest.Runs[len(manifest.Runs)-1].File).GetIndexKey(0)
		if _, err := store.Get(ctx, key, 0, 1); err == nil {
			return true, nil
		} else if !tree.IsObjectDamage(err) {
			indexError = err
		}
	}
	copied, err := readManifestCopy(ctx, store, getManifestCopyKey(manifest.FirstHash))
	if copied != nil && !precedesManifest(format.GetManifestID(copied), base) {
		return true, nil
	}
	// Release 0.3 writes no manifest copy, so its manifest without runs has no second object.
	return err == nil && copied == nil && len(manifest.Runs) == 0, cmp.Or(indexError, err)
}

// HasEditObjects reports whether store lists all keys that the flush, merge or relocation in edit has written.
func HasEditObjects(
	ctx context.Context, store objstore.Store, edit *formatpb.Edit, written *formatpb.Replacements,
) (bool, error) {
	files := []*formatpb.IndexFile{edit.Flush.GetRun().GetFile(), edit.Flush.GetDedupSection().GetFile()}
	expectedCount := edit.Flush.GetRun().GetObjectCount()
	if output := edit.Compaction.GetOutput(); output != nil {
		// The output also lists objects of its inputs. The first sequence is that of the index file.
		files, expectedCount = append(files, output.File), int64(len(written.Sequences)-1)
	}
	for _, relocation := range edit.Relocations {
		files = append(files, relocation.Section.GetFile())
	}
	isMissing := map[string]bool{}
	for _, file := range files {
		for partIndex := 0; file != nil && partIndex < format.GetPartCount(file); partIndex++ {
			isMissing[format.GetFileID(file).GetIndexKey(partIndex)] = true
		}
	}
	if len(isMissing) == 0 {
		return true, nil
	}
	prefix := slices.Min(slices.Collect(maps.Keys(isMissing)))
	id := format.ObjectID{Range: keyspace.GetRange(edit), Generation: edit.Generation, Term: written.Term}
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
	return err == nil && len(isMissing) == 0 && dataObjectCount >= expectedCount, err
}
