package bucket

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/format"
)

const (
	// InitPrefix starts the keys that record which clusters have used a store.
	InitPrefix     = "init/"
	claimKeyLayout = InitPrefix + "claim-%020d-%016x"
	planKeyLayout  = InitPrefix + "plan-%016x"
	// recoveryKeyLayout names an empty object.
	recoveryKeyLayout = InitPrefix + "recovery-%020d"
)

// GetClaimKey returns the key with which a cluster reserves its generation.
func GetClaimKey(cluster ClusterMarker) string {
	return fmt.Sprintf(claimKeyLayout, cluster.Generation, cluster.ClusterID)
}

// GetRecoveryKey returns the key with which a recovery reserves the generation of the partitions that it forces.
func GetRecoveryKey(generation uint64) string { return fmt.Sprintf(recoveryKeyLayout, generation) }

// GetPlanKey returns the key of a cluster's bootstrap plan.
func GetPlanKey(clusterID uint64) string { return fmt.Sprintf(planKeyLayout, clusterID) }

// Ownership describes the clusters that a store records. A cluster writes its claim, then the marker
// and then its plan, and starts only after that. Claims and plans are never deleted, so they
// identify the owner if the marker is deleted, damaged, or replaced by a late PUT.
type Ownership struct {
	// Marker is the zero value if the marker is missing or damaged. MarkerError then says which.
	Marker      ClusterMarker
	MarkerError error
	// Claims is sorted by generation.
	Claims            []ClusterMarker
	PlannedClusterIDs []uint64
	recordedOriginID  uint64
	// recoveryGeneration is the highest that a recovery has reserved, or 0.
	recoveryGeneration uint64
}

// ReadOwnership makes one GET and one LIST.
func ReadOwnership(ctx context.Context, store objstore.Store) (Ownership, error) {
	marker, err := ReadClusterMarker(ctx, store)
	if err != nil && !errors.Is(err, objstore.ErrNotFound) && !errors.Is(err, format.ErrCorrupt) {
		return Ownership{}, err
	}
	ownership := Ownership{Marker: marker, MarkerError: err}
	err = objstore.ListAll(ctx, store, InitPrefix, func(object objstore.ObjectInfo) error {
		var cluster ClusterMarker
		if _, err := fmt.Sscanf(object.Key, claimKeyLayout, &cluster.Generation, &cluster.ClusterID); err == nil {
			ownership.Claims = append(ownership.Claims, cluster)
		} else if _, err := fmt.Sscanf(object.Key, planKeyLayout, &cluster.ClusterID); err == nil {
			ownership.PlannedClusterIDs = append(ownership.PlannedClusterIDs, cluster.ClusterID)
		} else if _, err := fmt.Sscanf(object.Key, originKeyLayout, &cluster.ClusterID); err == nil {
			ownership.recordedOriginID = cluster.ClusterID
		} else if _, err := fmt.Sscanf(object.Key, recoveryKeyLayout, &cluster.Generation); err == nil {
			ownership.recoveryGeneration = max(ownership.recoveryGeneration, cluster.Generation)
		}
		return nil
	})
	if err != nil {
		return Ownership{}, fmt.Errorf("list %s: %w", InitPrefix, err)
	}
	return ownership, nil
}

// GetOwner returns the only cluster that may use the store, or the zero value.
func (o Ownership) GetOwner() ClusterMarker {
	if planned := o.GetNewestPlanned(); planned.Generation > o.Marker.Generation {
		return planned
	}
	return o.Marker
}

// GetNewestPlanned returns the newest cluster with a claim and a plan, or the zero value.
func (o Ownership) GetNewestPlanned() ClusterMarker {
	for _, claim := range slices.Backward(o.Claims) {
		if slices.Contains(o.PlannedClusterIDs, claim.ClusterID) {
			return claim
		}
	}
	return ClusterMarker{}
}

// GetHighestGeneration returns the highest generation that is used, claimed or reserved. ids lists all manifests.
func (o Ownership) GetHighestGeneration(ids []format.ManifestID) uint64 {
	highest := max(o.Marker.Generation, o.recoveryGeneration)
	for _, id := range ids {
		highest = max(highest, id.Generation)
	}
	for _, claim := range o.Claims {
		highest = max(highest, claim.Generation)
	}
	return highest
}

// HasCompetingClaim reports whether another cluster or a recovery has claimed the generation of cluster or a
// higher one. cluster has not started.
func (o Ownership) HasCompetingClaim(cluster ClusterMarker) bool {
	if o.recoveryGeneration >= max(1, cluster.Generation) {
		return true
	}
	return slices.ContainsFunc(o.Claims, func(claim ClusterMarker) bool {
		return claim.Generation >= cluster.Generation && claim != cluster
	})
}
