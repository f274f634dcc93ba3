package bucket

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// StoredManifest is the newest manifest that the bucket has for one range.
type StoredManifest struct {
	ID format.ManifestID
	// Content is nil if the object is corrupt.
	Content *format.Manifest
}

// ListRangeKeys visits the keys under prefix of the partitions whose first hash is in hashRange.
func ListRangeKeys(
	ctx context.Context, store objstore.Store, prefix string, hashRange keyspace.Range, visit func(key string) error,
) error {
	visitObject := func(object objstore.ObjectInfo) (string, error) { return "", visit(object.Key) }
	return listRangeObjects(ctx, store, prefix, hashRange, visitObject)
}

// listRangeObjects is ListRangeKeys. If visit returns a key, the listing may omit the keys up to that one.
func listRangeObjects(
	ctx context.Context, store objstore.Store, prefix string, hashRange keyspace.Range,
	visit func(objstore.ObjectInfo) (skipThrough string, err error),
) error {
	// In a key, "-" follows the first hash, and sorts before ".".
	startAfter := fmt.Sprintf("%s%016x", prefix, hashRange.First)
	endKey := fmt.Sprintf("%s%016x.", prefix, hashRange.Last)
	// The common prefix keeps most keys of other partitions out of the response.
	for len(prefix) < len(startAfter) && startAfter[len(prefix)] == endKey[len(prefix)] {
		prefix = startAfter[:len(prefix)+1]
	}
	for {
		objects, hasMore, err := store.List(ctx, prefix, startAfter)
		for index := 0; index < len(objects) && err == nil; index++ {
			if objects[index].Key > endKey {
				return nil
			}
			startAfter, err = visit(objects[index])
			startAfter = max(startAfter, objects[index].Key)
		}
		if err != nil || !hasMore {
			return err
		}
	}
}

// LoadManifestsSince returns the newest manifest of each range within that of base, except those that precede base.
func LoadManifestsSince(ctx context.Context, store objstore.Store, base *format.Manifest) ([]StoredManifest, error) {
	var stored []StoredManifest
	err := ListRangeKeys(ctx, store, format.ManifestPrefix, keyspace.GetRange(base), func(key string) error {
		id, ok := format.ParseManifestKey(key)
		if !ok || precedesManifest(id, base) {
			return nil
		}
		// The keys of one range are consecutive.
		if last := len(stored) - 1; last < 0 || stored[last].ID.Range != id.Range {
			stored = append(stored, StoredManifest{ID: id})
		} else if id.Compare(stored[last].ID) > 0 {
			stored[last].ID = id
		}
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("list the manifests of range %v: %w", keyspace.GetRange(base), err)
	}
	for index := range stored {
		stored[index].Content, err = readManifest(ctx, store, stored[index].ID)
		if err != nil && !errors.Is(err, format.ErrCorrupt) {
			return nil, err
		}
	}
	return stored, nil
}

// precedesManifest compares log indexes across depths, because both halves continue their parent's log.
func precedesManifest(id format.ManifestID, base *format.Manifest) bool {
	if id.Generation != base.Generation {
		// A later generation starts at log index 0 only in a restore, which was abandoned or fences this cluster.
		return id.Generation < base.Generation || id.LogIndex == 0
	}
	return id.LogIndex < base.LogIndex && id.Depth <= base.Depth
}

// Lineage holds the manifests that one log produces, oldest first, starting with its last published one.
type Lineage []*format.Manifest

// FindForeignManifest returns a stored manifest of the partition's sessions that the log did not produce.
// Once a manifest of a recovery is stored, those of earlier generations do not count.
func (l Lineage) FindForeignManifest(stored []StoredManifest) (format.ManifestID, bool) {
	for _, candidate := range stored {
		for candidate.ID.Generation > l[0].Generation && l.containsManifest(candidate) {
			l = l[1:]
		}
	}
	for _, candidate := range stored {
		// The manifest with log index 0 is the start of every log of its generation.
		if candidate.ID.LogIndex != 0 && l.isRelevant(candidate.ID) && !l.containsManifest(candidate) {
			return candidate.ID, true
		}
	}
	return format.ManifestID{}, false
}

// IsStored reports whether stored has an intact copy of the last published manifest or of a later one.
func (l Lineage) IsStored(stored []StoredManifest) bool {
	return slices.ContainsFunc(stored, func(candidate StoredManifest) bool {
		return candidate.Content != nil && l.containsManifest(candidate)
	})
}

func (l Lineage) isRelevant(id format.ManifestID) bool {
	return !precedesManifest(id, l[0]) && id.Range.OverlapsRange(keyspace.GetRange(l[len(l)-1]))
}

func (l Lineage) containsManifest(candidate StoredManifest) bool {
	index := slices.IndexFunc(l, func(own *format.Manifest) bool { return format.GetManifestID(own) == candidate.ID })
	return index >= 0 && (candidate.Content == nil || haveEqualState(l[index], candidate.Content))
}

// haveEqualState compares two manifests with one log index. The ID of each run has the term of the
// leader that wrote it. The other fields are omitted, because they can depend on a replica's version.
func haveEqualState(first, second *format.Manifest) bool {
	haveEqualFiles := func(a, b *formatpb.Run) bool {
		return format.GetFileID(a.File) == format.GetFileID(b.File) && a.File.Size == b.File.Size
	}
	return first.FlushedIndex == second.FlushedIndex && first.LastVersion == second.LastVersion &&
		slices.EqualFunc(first.Runs, second.Runs, haveEqualFiles)
}
