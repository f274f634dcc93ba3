package backup

import (
	"cmp"
	"context"
	"fmt"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/bucket"
)

// checkSourceLocation refuses a new cluster outside the store of the backed-up one: a copy of a bucket has the claims
// of the original, which may still be running. It returns the SourceLocation of the next record.
func checkSourceLocation(
	ctx context.Context, repository objstore.Store, entries []*catalogEntry, source bucket.Ownership,
	options CreateOptions,
) (string, error) {
	newest, err := readNewestRecord(ctx, repository, entries, source)
	switch {
	case err != nil:
		return "", err
	case newest == nil || options.IsSourceConfirmed || newest.SourceLocation == options.SourceLocation:
		return options.SourceLocation, nil
	case newest.Cluster == source.GetOwner():
		// The source may be a copy that has not been restored yet, so the recorded location stays.
		return cmp.Or(newest.SourceLocation, options.SourceLocation), nil
	}
	return "", fmt.Errorf("the target holds backups of another cluster (%016x in %s, but the source is %016x in "+
		"%s); use another --to, or pass --confirm-source once if the source has replaced that cluster",
		newest.Cluster.ClusterID, cmp.Or(newest.SourceLocation, "an unrecorded store"),
		source.GetOwner().ClusterID, options.SourceLocation)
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
