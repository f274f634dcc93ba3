package bucket

import (
	"context"
	"fmt"
	"slices"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// confirmationCount is the number of replacements that are read at once.
const confirmationCount = 16

// indexReadCount is the number of object tables or whole index parts that one check reads at once.
const indexReadCount = 4

// Replacement is a data object or a part of an index file that must be intact before its inputs are deleted.
type Replacement struct {
	ID                    format.ObjectID
	Key                   string
	IsData, IsQuarantined bool
	size                  int64
	// file and partIndex are set for a part of an index file, and runIndex and objectIndex for a data object.
	file                *formatpb.IndexFile
	partIndex, runIndex int
	objectIndex         int64
}

// FindDamagedReplacements returns the unconfirmed replacements that manifest uses, and that are missing, corrupt or
// quarantined. It verifies their checksums. current is the tree of manifest, or nil to read its index from store.
func FindDamagedReplacements(
	ctx context.Context, runtime sched.Runtime, store objstore.Store, manifest *format.Manifest, current *tree.Tree,
) (damaged []Replacement, err error) {
	readers := make([]tree.RunReader, len(manifest.Runs))
	for index, run := range manifest.Runs {
		if current != nil {
			readers[index] = current.OpenRun(index)
		} else {
			readers[index] = openRemoteRun(ctx, runtime, store, run)
		}
	}
	replacements, err := listReplacements(runtime, manifest, readers)
	if err != nil {
		return nil, err
	}
	isDamaged := make([]bool, len(replacements))
	err = sched.RunConcurrently(runtime, confirmationCount, len(replacements), func(index int) error {
		_, err := store.Get(ctx, replacements[index].Key, replacements[index].size-1, 1)
		if isDamaged[index] = tree.IsObjectDamage(err); err != nil && !isDamaged[index] {
			return fmt.Errorf("confirm the replacement %s: %w", replacements[index].Key, err)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	// keysByRun has the data objects to read, by their index in the run's object table.
	keysByRun, isCorrupt := make([]map[int64]string, len(manifest.Runs)), map[string]bool{}
	var partIndexes []int // indexes in replacements
	for index, replacement := range replacements {
		switch {
		case isDamaged[index] || replacement.IsQuarantined:
			isDamaged[index] = true
		case replacement.IsData:
			if keysByRun[replacement.runIndex] == nil {
				keysByRun[replacement.runIndex] = map[int64]string{}
			}
			keysByRun[replacement.runIndex][replacement.objectIndex] = replacement.Key
		default:
			partIndexes = append(partIndexes, index)
		}
	}
	err = sched.RunConcurrently(runtime, indexReadCount, len(partIndexes), func(position int) error {
		index := partIndexes[position]
		_, err := tree.FetchBucketPart(ctx, store, replacements[index].file, replacements[index].partIndex)
		if isDamaged[index] = tree.IsDamage(err); isDamaged[index] {
			return nil
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	loader := tree.NewBackgroundLoader(runtime, store, 0)
	for runIndex, keys := range keysByRun {
		if len(keys) > 0 && err == nil {
			sessions := tree.NewSessionIterator([]tree.RunReader{readers[runIndex]}, keyspace.GetRange(manifest), "")
			err = findCorruptObjects(ctx, loader, sessions, keys, isCorrupt)
		}
		readers[runIndex] = tree.RunReader{} // releases its buffers
	}
	if err == nil {
		err = loader.Run(ctx)
	}
	for index, replacement := range replacements {
		if isDamaged[index] || isCorrupt[replacement.Key] {
			damaged = append(damaged, replacement)
		}
	}
	return damaged, err
}

// findCorruptObjects verifies the extents that sessions, which iterates over one run, has in the objects with keys.
// The caller runs loader for the last batch.
func findCorruptObjects(
	ctx context.Context, loader *tree.Loader, sessions *tree.SessionIterator, keys map[int64]string,
	isCorrupt map[string]bool,
) error {
	for sessions.Next() {
		for _, extent := range sessions.Extents {
			key, hash := keys[extent.ObjectIndex], sessions.Hash
			if key == "" {
				continue
			}
			loader.AddExtent(key, extent.Extent, func(data []byte, damage error) error {
				if damage == nil {
					_, damage = format.DecodeExtent(nil, data, extent.Extent, uint64(hash), extent.NextIndex)
				}
				isCorrupt[key] = isCorrupt[key] || damage != nil
				return nil
			})
			if err := loader.RunIfFull(ctx); err != nil {
				return err
			}
		}
	}
	return sessions.Err
}

// listReplacements omits the objects that a later compaction has replaced in turn. To release their buffers, it clears
// the readers in which it has found no data object.
func listReplacements(
	runtime sched.Runtime, manifest *format.Manifest, readers []tree.RunReader,
) (replacements []Replacement, err error) {
	unconfirmed := format.ListUnconfirmedReplacements(manifest)
	isUnconfirmed := func(id format.ObjectID) bool {
		return slices.ContainsFunc(unconfirmed, func(written *formatpb.Replacements) bool {
			return format.ContainsReplacement(written, id)
		})
	}
	for _, file := range format.GetIndexFiles(manifest) {
		if id := format.GetFileID(file); isUnconfirmed(id) {
			for partIndex := range format.GetPartCount(file) {
				replacements = append(replacements, Replacement{
					ID: id, Key: id.GetIndexKey(partIndex), size: format.GetPartSize(file, partIndex),
					file: file, partIndex: partIndex,
				})
			}
		}
	}
	objectsByRun := make([][]Replacement, len(readers))
	err = sched.RunConcurrently(runtime, indexReadCount, len(readers), func(index int) error {
		run := manifest.Runs[index]
		mayListObjects := func(written *formatpb.Replacements) bool {
			return !format.PrecedesReplacements(format.GetFileID(run.File), written)
		}
		if !slices.ContainsFunc(unconfirmed, mayListObjects) {
			return nil
		}
		err := readers[index].VisitObjects(func(objectIndex int64, object format.Object) {
			if isUnconfirmed(object.ID) {
				objectsByRun[index] = append(objectsByRun[index], Replacement{
					ID: object.ID, Key: object.ID.GetDataKey(), size: object.Size,
					runIndex: index, objectIndex: objectIndex,
					IsData: true, IsQuarantined: format.IsQuarantined(run, object.ID),
				})
			}
		})
		if len(objectsByRun[index]) == 0 {
			readers[index] = tree.RunReader{}
		}
		return err
	})
	return append(replacements, slices.Concat(objectsByRun...)...), err
}

// RebuildReplacements stores the data objects with ids again, which are unconfirmed replacements of manifest.
func RebuildReplacements(
	ctx context.Context, runtime sched.Runtime, store objstore.Store, manifest *format.Manifest, ids []format.ObjectID,
) error {
	for _, written := range format.ListUnconfirmedReplacements(manifest) {
		input := tree.RebuildInput{Damaged: map[format.ObjectID]bool{}}
		for _, id := range ids {
			if format.ContainsReplacement(written, id) {
				input.Damaged[id] = true
			}
		}
		if len(input.Damaged) == 0 {
			continue
		}
		if written.Output == nil {
			return fmt.Errorf("%w, and the node that merged it has not recorded its inputs", objstore.ErrNotFound)
		}
		input.Output = openRemoteRun(ctx, runtime, store, written.Output)
		for _, run := range written.Inputs {
			input.Inputs = append(input.Inputs, openRemoteRun(ctx, runtime, store, run))
		}
		if err := tree.RebuildObjects(ctx, runtime, store, input); err != nil {
			return err
		}
	}
	return nil
}
