package backup

import (
	"context"
	"fmt"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/bucket"
)

// checkSourceCluster refuses a source with a new cluster ID unless isConfirmed. A cluster that was restored in a copy
// of the store, beside the running original, is indistinguishable from one that has replaced the original.
func checkSourceCluster(
	ctx context.Context, repository objstore.Store, entries []*catalogEntry, source bucket.Ownership, isConfirmed bool,
) error {
	newest, err := readNewestRecord(ctx, repository, entries, source)
	if err != nil || isConfirmed {
		return err
	}
	var expected bucket.ClusterMarker
	if newest != nil {
		expected = newest.Cluster
	} else if err := readJSON(ctx, repository, repositoryKey, &expected); err != nil {
		return err
	}
	if expected == source.GetOwner() {
		return nil
	}
	return fmt.Errorf("the target holds backups of another cluster (%016x, but the source is %016x); pass "+
		"--confirm-source once if the source has replaced that cluster, or use another --to if it is a clone",
		expected.ClusterID, source.GetOwner().ClusterID)
}

// readNewestRecord returns the newest readable record, or nil. It fails if that belongs to another cluster than source.
func readNewestRecord(
	ctx context.Context, repository objstore.Store, entries []*catalogEntry, source bucket.Ownership,
) (newest *record, err error) {
	for newest, err = range iterateRecords(ctx, repository, entries) {
		break
	}
	if newest != nil {
		err = requireSameLineage(newest.Cluster, source)
	}
	return newest, err
}

// repairRepositoryMarker writes repositoryKey again if a record shows that the repository belongs to source.
func repairRepositoryMarker(
	ctx context.Context, repository objstore.Store, source bucket.Ownership,
) (isRepaired bool, _ error) {
	entries, err := listCompletedEntries(ctx, repository)
	if err != nil {
		return false, err
	}
	newest, err := readNewestRecord(ctx, repository, entries, source)
	if err != nil || newest == nil {
		return false, err
	}
	// HasCompleteCatalog is unknown, and false only makes a prune keep more.
	return true, writeJSON(ctx, repository, repositoryKey, repositoryMarker{ClusterMarker: newest.Cluster})
}
