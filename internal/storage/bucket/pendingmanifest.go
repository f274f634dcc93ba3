package bucket

import (
	"context"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// PublishPendingManifest publishes a committed manifest whose leader may have failed before its PUT. It does nothing
// if store has that manifest or a later one, or lacks one of its objects.
func PublishPendingManifest(
	ctx context.Context, runtime sched.Runtime, store objstore.Store, manifest *format.Manifest,
) error {
	storedIDs, err := ListManifests(ctx, store, "")
	ids := selectOverlappingIDs(storedIDs, format.GetRange(manifest))
	if err != nil || len(ids) > 0 && ids[0].Compare(format.GetManifestID(manifest)) >= 0 {
		return err
	}
	if isIntact, err := NewIndexCheck(runtime, store).areFilesIntact(ctx, manifest); !isIntact {
		return err
	}
	missing, err := checkReferences(ctx, runtime, store, manifest, ignoreQuarantined)
	if err != nil || len(missing.Examples) > 0 {
		return err
	}
	if err := PublishManifest(ctx, store, manifest); err != nil {
		return err
	}
	return WriteManifestCopy(ctx, store, manifest)
}
