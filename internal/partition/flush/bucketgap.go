package flush

import (
	"context"
	"fmt"
	"slices"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// describeBucketGap returns "" if manifest can be published in a bucket that has lost the previous one.
// It cannot if objects are missing while an older manifest exists: the bucket is then an older copy,
// whose complete state the publication would supersede and the collector would delete.
func (s *Service) describeBucketGap(ctx context.Context, manifest *format.Manifest) (string, error) {
	ids, err := bucket.ListManifests(ctx, s.node.Store, "")
	ownID := format.GetManifestID(manifest)
	ids = slices.DeleteFunc(ids, func(id format.ManifestID) bool {
		return !id.Range.OverlapsRange(ownID.Range) || id.Compare(ownID) >= 0
	})
	if err != nil || len(ids) == 0 {
		return "", err
	}
	missing, err := bucket.FindMissingObjects(ctx, s.node.Runtime, s.node.Store, []*format.Manifest{manifest})
	if err != nil || len(missing.Examples) == 0 {
		return "", err
	}
	newestKey := slices.MaxFunc(ids, format.ManifestID.Compare).GetKey()
	return fmt.Sprintf("the bucket ends with %s, and lacks objects of %s", newestKey, missing.Examples[0]), nil
}

// compareWithBucket loads the newest manifests. For a leader, it also examines a bucket that has none of lineage.
func (s *Service) compareWithBucket(ctx context.Context, lineage bucket.Lineage, isLeader bool) checkResult {
	// A check makes one call per ancestor of the range. If it started again after each failure, it would
	// rarely finish on a store that fails often.
	store := &bucket.RetryingStore{
		Store: s.node.Store, Runtime: s.node.Runtime, Timeout: timeouts.BucketCheck, OnOutage: func(error) {},
	}
	if isLeader {
		ctx = objstore.WithPriority(ctx, objstore.FlushPriority)
	}
	var gap string
	stored, err := bucket.LoadManifestsSince(ctx, store, lineage[0])
	_, isForeign := lineage.FindForeignManifest(stored)
	isBehind := err == nil && isLeader && !isForeign && !lineage.IsStored(stored)
	if isBehind {
		gap, err = s.describeBucketGap(ctx, lineage[len(lineage)-1])
	}
	return checkResult{stored: stored, isBehind: isBehind, gap: gap, err: err}
}
