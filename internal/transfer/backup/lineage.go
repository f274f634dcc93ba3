package backup

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// sourceIdentity distinguishes the store of a backed-up cluster from its copies, which can have the same URL in another
// network. The times are those of PUTs, by that store's clock. All fields are empty up to release 0.3.0.
type sourceIdentity struct {
	SourceLocation string `json:"source_location,omitempty"`
	// PlanTime belongs to the cluster's plan, which is written only once, and PublicationTime to the newest manifest.
	PlanTime        time.Time `json:"plan_time,omitzero"`
	PublicationTime time.Time `json:"publication_time,omitzero"`
}

// sourceOwnership describes the source of a backup.
type sourceOwnership struct {
	bucket.Ownership
	identity sourceIdentity
	// putTimes has the keys with bucket.InitPrefix.
	putTimes map[string]time.Time
}

func readSourceOwnership(ctx context.Context, source objstore.Store, location string) (s sourceOwnership, err error) {
	// This read comes first, so that the plan of any later owner is younger than publicationTime.
	publicationTime, err := readPublicationTime(ctx, source)
	if err != nil {
		return s, err
	}
	if s.Ownership, err = bucket.ReadOwnership(ctx, source); err != nil {
		return s, err
	}
	s.putTimes = map[string]time.Time{}
	err = objstore.ListAll(ctx, source, bucket.InitPrefix, func(object objstore.ObjectInfo) error {
		s.putTimes[object.Key] = object.ModifiedTime
		return nil
	})
	s.identity = sourceIdentity{location, s.getPlanTime(s.GetOwner()), publicationTime}
	return s, err
}

// readPublicationTime returns the time of the last PUT of a manifest, by the store's clock.
func readPublicationTime(ctx context.Context, source objstore.Store) (publicationTime time.Time, err error) {
	err = objstore.ListAll(ctx, source, format.ManifestPrefix, func(object objstore.ObjectInfo) error {
		if object.ModifiedTime.After(publicationTime) {
			publicationTime = object.ModifiedTime
		}
		return nil
	})
	return publicationTime, err
}

func (s sourceOwnership) getPlanTime(cluster bucket.ClusterMarker) time.Time {
	return s.putTimes[bucket.GetPlanKey(cluster.ClusterID)]
}

// isStoreOf reports whether backup was made from this store. A copy of an object has the time of the copy.
func (s sourceOwnership) isStoreOf(backup *record) bool {
	isCopy := !backup.PlanTime.IsZero() && !backup.PlanTime.Equal(s.getPlanTime(backup.Cluster))
	return backup.SourceLocation == s.identity.SourceLocation && !isCopy
}

// hasStartedBefore reports whether the cluster of backup still owned its store after the start of this store's owner.
// That also reveals a copy that preserves the times of objects.
func (s sourceOwnership) hasStartedBefore(backup *record) bool {
	planTime := s.getPlanTime(s.GetOwner())
	return !planTime.IsZero() && planTime.Before(backup.PublicationTime)
}

// checkSourceLocation refuses a new cluster outside the store of the backed-up one: a copy of a bucket has the claims
// of the original, which may still be running. It returns the sourceIdentity of the next record.
func checkSourceLocation(
	ctx context.Context, repository objstore.Store, entries []*catalogEntry, source sourceOwnership, isConfirmed bool,
) (sourceIdentity, error) {
	newest, err := readNewestRecord(ctx, repository, entries, source.Ownership)
	switch {
	case err != nil:
		return sourceIdentity{}, err
	case newest == nil || isConfirmed:
		return source.identity, nil
	case newest.Cluster == source.GetOwner() && newest.SourceLocation != "" && !source.isStoreOf(newest):
		// The source may be a copy that has not been restored yet, so the recorded identity stays.
		return newest.sourceIdentity, nil
	case newest.Cluster == source.GetOwner() || source.isStoreOf(newest) && !source.hasStartedBefore(newest):
		return source.identity, nil
	}
	return sourceIdentity{}, fmt.Errorf("the target holds backups of another cluster (%016x in %s, but the source "+
		"is %016x in %s, which may be a copy of that store); use another --to, or pass --confirm-source once if "+
		"the source has replaced that cluster",
		newest.Cluster.ClusterID, cmp.Or(newest.SourceLocation, "an unrecorded store"),
		source.GetOwner().ClusterID, source.identity.SourceLocation)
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
