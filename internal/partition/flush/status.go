package flush

import (
	"cmp"
	"slices"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/compaction"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// Status describes the relation of one replica to the bucket.
type Status struct {
	// HasAncestorObjects is true while the partition keeps objects of an ancestor in the bucket.
	HasAncestorObjects bool
	// OldestAncestor is the range of the oldest such ancestor, or nil if that is unknown.
	OldestAncestor *keyspace.Range
	// LastStoreError is empty unless the last call to the object store failed.
	LastStoreError string
	// Divergence is empty unless the log is behind the bucket, and BucketGap unless the bucket is behind the log.
	Divergence, BucketGap string
	// HasCheckedBucket is true once this leader has compared its log with the bucket.
	HasCheckedBucket bool
	// PublishedVersion is the last version of the published manifest.
	PublishedVersion uint64
	// IsLoadIndivisible is true unless the leader has flushed, and no session had most of the last flush.
	IsLoadIndivisible bool
	// Maintenance is zero unless the replica leads.
	Maintenance compaction.Health
	// AwaitsStore is true while the replica does not serve because all voters have restarted in a store outage.
	AwaitsStore bool
}

// GetStatus requires that the replica has a manifest.
func (r *Replica) GetStatus() Status {
	status := Status{
		LastStoreError: r.state.LastStoreError, Maintenance: r.GetMaintenanceHealth(), AwaitsStore: r.AwaitsStore(),
		IsLoadIndivisible: r.flusher == nil || !r.flusher.uploader.isLoadDivisible,
	}
	status.HasAncestorObjects, status.OldestAncestor = r.describeAncestors()
	status.Divergence, status.BucketGap = r.DescribeMismatch()
	if f := r.flusher; f != nil {
		status.HasCheckedBucket, status.PublishedVersion = f.lineage.hasResult, r.state.Published.LastVersion
		status.LastStoreError = cmp.Or(status.LastStoreError, f.lineage.storeError, f.lineage.describeSuspension())
	} else if r.state.Group.IsBlocked() {
		status.HasCheckedBucket, status.PublishedVersion = r.lineage.passedNumber != 0, r.state.Published.LastVersion
	}
	return status
}

// DescribeMismatch returns Status.Divergence and Status.BucketGap.
func (r *Replica) DescribeMismatch() (divergence, bucketGap string) {
	if r.flusher == nil {
		return "", ""
	}
	return r.flusher.lineage.divergence, r.flusher.lineage.bucketGap
}

// SuspectsStore reports whether the last call to the store has failed, or a flush is late.
func (r *Replica) SuspectsStore() bool {
	return r.state.LastStoreError != "" || r.flusher != nil && r.flusher.lineage.storeError != "" || r.isFlushLate()
}

// IsManifestStored reports whether the last check has found the current manifest, or a later one, in the bucket.
func (r *Replica) IsManifestStored() bool {
	own := format.GetManifestID(r.state.Manifest)
	return slices.ContainsFunc(r.lineage.storedIDs, func(id format.ManifestID) bool {
		return id.Range == own.Range && id.Compare(own) >= 0
	})
}

// describeAncestors returns Status.HasAncestorObjects and Status.OldestAncestor.
func (r *Replica) describeAncestors() (hasObjects bool, oldest *keyspace.Range) {
	var maintainer *compaction.Maintainer
	if r.flusher != nil {
		maintainer = r.flusher.maintenance.maintainer.Load()
	}
	hasObjects = format.HasAncestorObjects(r.state.Manifest) || format.HasAncestorObjects(r.state.Published) ||
		r.state.Manifest.Depth > 0 && maintainer.IsAncestorCollectionLate()
	uncollected, isKnown := maintainer.GetOldestAncestor()
	if !hasObjects || !isKnown {
		return hasObjects, nil
	}
	// No later manifest needs an older ancestor than the published one.
	return true, new(uncollected.CoverRange(format.GetOldestAncestor(r.state.Published)))
}
