package scrub

import (
	"context"
	"fmt"

	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// RepairPublication uploads the first part of the newest index file of current again, if its loss makes
// bucket.HasPublication fail. That failure stops flushes, and a scan does not run while they are late. The caller leads
// the partition, and has found its manifest in the bucket.
//
// An older copy of the bucket that has received only the manifest must keep failing that check. The upload therefore
// requires every data object that the manifest does not name as damaged.
func (n *Node) RepairPublication(ctx context.Context, current *tree.Tree) error {
	manifest, store := current.Manifest(), n.options.Store
	if len(manifest.Runs) == 0 {
		return nil
	}
	file := manifest.Runs[len(manifest.Runs)-1].File
	key := format.GetFileID(file).GetIndexKey(0)
	if _, err := store.Get(ctx, key, 0, 1); !tree.IsObjectDamage(err) {
		return err
	}
	// This also finds the later publication that has let the collector delete the file.
	isStored, err := bucket.HasPublication(ctx, n.options.Runtime, store, format.GetManifestID(manifest), manifest)
	if isStored || err != nil {
		return err
	}
	missingKey, err := n.findMissingDataObject(ctx, current)
	if err != nil {
		return err
	} else if missingKey != "" {
		return fmt.Errorf("the bucket may be an older copy, because it lacks both %s and %s", key, missingKey)
	}
	return n.repairIndexPart(ctx, indexPart{file: file})
}

// findMissingDataObject returns the key of a missing data object that is not quarantined, or "".
func (n *Node) findMissingDataObject(ctx context.Context, current *tree.Tree) (key string, err error) {
	check := tree.ListingCheck{
		Manifest: current.Manifest(), OpenRun: current.OpenRun, BatchSize: n.options.Trees.GetLayout().ListingBatchSize,
	}
	check.OnMismatch = func(found tree.Mismatch) {
		if found.IsData && !found.IsQuarantined {
			key = found.Key
		}
	}
	_, err = check.CompareWithStore(ctx, n.inspectionStore)
	return key, err
}
