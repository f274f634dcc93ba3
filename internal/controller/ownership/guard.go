package ownership

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// ErrWrongStore is wrapped by the error of a node, and of a Guard's methods, when the store does not
// belong to the node's cluster.
var ErrWrongStore = errors.New("--store does not belong to this node's cluster")

// foreignOwnerError reports that another cluster owns the store.
type foreignOwnerError struct {
	clusterID uint64
	owner     bucket.ClusterMarker
	// isSuccessor is true if owner was restored from the data of clusterID.
	isSuccessor bool
}

func (e *foreignOwnerError) Unwrap() error { return ErrWrongStore }

func (e *foreignOwnerError) Error() string {
	return fmt.Sprintf("%v: the cluster is %016x, and the store belongs to cluster %016x (generation %d)",
		ErrWrongStore, e.clusterID, e.owner.ClusterID, e.owner.Generation)
}

// ReadRecords is bucket.ReadOwnership, and also finds the owner of a store without a marker that
// only release 73c4f65 has used. That release wrote plans, but no claims. clusterID is preferred
// among the plans of one generation.
func ReadRecords(ctx context.Context, store objstore.Store, clusterID uint64) (bucket.Ownership, error) {
	ownership, err := bucket.ReadOwnership(ctx, store)
	if err != nil || ownership.GetOwner().ClusterID != 0 || len(ownership.PlannedClusterIDs) == 0 {
		return ownership, err
	}
	ids, err := bucket.ListManifests(ctx, store, "")
	if err != nil {
		return ownership, err
	}
	owner := bucket.ClusterMarker{}
	owner.Generation, err = bucket.FindCurrentGeneration(ctx, store, ids)
	if err != nil {
		return ownership, err
	}
	for _, plannedID := range ownership.PlannedClusterIDs {
		plan, err := loadPlan(ctx, store, plannedID)
		if err != nil {
			return ownership, err
		}
		first, err := format.DecodeManifest(plan.Manifests[0])
		if err != nil {
			return ownership, err
		}
		// The caller's own cluster has started, even if it has not published since its restore.
		if plannedID == clusterID && first.Generation >= owner.Generation {
			owner = bucket.ClusterMarker{ClusterID: clusterID, Generation: first.Generation}
			break
		} else if first.Generation == owner.Generation {
			owner.ClusterID = plannedID
		}
	}
	if owner.ClusterID != 0 {
		ownership.Claims = slices.Insert(ownership.Claims, 0, owner)
	}
	return ownership, nil
}

// confirmOwner returns an error unless clusterID owns the store. It repairs the owner's marker.
func (g *Guard) confirmOwner(ctx context.Context, clusterID uint64) (bucket.ClusterMarker, error) {
	ownership, err := ReadRecords(ctx, g.options.Store, clusterID)
	owner := ownership.GetOwner()
	switch {
	case errors.Is(err, objstore.ErrBucketNotFound):
		return owner, fmt.Errorf("%w: %w", ErrWrongStore, err)
	case err != nil:
		return owner, err
	case owner.ClusterID == 0 && errors.Is(ownership.MarkerError, format.ErrCorrupt):
		// Without %w, because callers of the store must not take this for damage to their own object.
		return owner, errors.New(ownership.MarkerError.Error())
	case owner.ClusterID == 0:
		return owner, fmt.Errorf("%w: the cluster is %016x, and the store has no cluster marker and no record of it; "+
			"check the bucket and the prefix", ErrWrongStore, clusterID)
	case owner.ClusterID != clusterID:
		return owner, &foreignOwnerError{clusterID, owner, slices.Contains(ownership.PlannedClusterIDs, clusterID)}
	case owner != ownership.Marker:
		g.options.Logger.Warn("rewriting the cluster marker, which is missing, damaged or outdated")
		return owner, bucket.WriteClusterMarker(ctx, g.options.Store, owner)
	}
	return owner, nil
}

// verifyOwnership reads all records of ownership, and fences the node if another cluster has the store.
func (g *Guard) verifyOwnership(ctx context.Context) error {
	startTime := g.options.Runtime.Elapsed()
	owner, err := g.confirmOwner(ctx, g.options.GetClusterID())
	if err == nil {
		g.owner.Store(&owner)
		g.renewLease(startTime)
	} else if errors.Is(err, ErrWrongStore) {
		g.refusal.Store(&err)
		g.handleWrongStore(err)
	}
	return err
}

func (g *Guard) renewLease(startTime time.Duration) {
	g.leaseEnd.Store(int64(startTime + timeouts.OwnershipLease))
	g.refusal.Store(nil)
}

func (g *Guard) isVerified() bool { return g.owner.Load() != nil && g.refusal.Load() == nil }

// verifyMarker is verifyOwnership with a single GET if the marker is unchanged.
func (g *Guard) verifyMarker(ctx context.Context) error {
	if !g.isVerified() {
		return g.verifyOwnership(ctx)
	}
	startTime := g.options.Runtime.Elapsed()
	marker, err := bucket.ReadClusterMarker(ctx, g.options.Store)
	isMissing := errors.Is(err, objstore.ErrNotFound) || errors.Is(err, objstore.ErrBucketNotFound)
	if marker == *g.owner.Load() {
		g.renewLease(startTime)
	} else if err == nil || isMissing || errors.Is(err, format.ErrCorrupt) {
		return g.verifyOwnership(ctx)
	}
	return err
}

// VerifyOwner implements rollback.GuardedStore.
func (g *Guard) VerifyOwner(ctx context.Context) error { return g.verifyMarker(ctx) }

func (g *Guard) requireOwnership(ctx context.Context) error {
	if g.isVerified() {
		return nil
	}
	return g.verifyOwnership(ctx)
}

// Put implements objstore.Store. A manifest counts as stored only if the marker is unchanged after
// its PUT. A restore reads the manifests after it has written its marker, so it includes every
// commit that the old cluster has released from its log.
func (g *Guard) Put(ctx context.Context, key string, data []byte) error {
	isManifest := strings.HasPrefix(key, format.ManifestPrefix)
	if isManifest {
		if err := g.waitForSharedStore(ctx); err != nil {
			return err
		}
	}
	needsLease := !strings.HasPrefix(key, "witness/") // No other cluster has the key of a position record.
	verify := g.requireOwnership
	if needsLease && g.options.Runtime.Elapsed() >= time.Duration(g.leaseEnd.Load()) {
		verify = g.verifyMarker
	}
	if err := verify(ctx); err != nil {
		return err
	}
	if err := g.options.Store.Put(ctx, key, data); err != nil || !isManifest {
		return err
	}
	return g.verifyMarker(ctx)
}

// Get implements objstore.Store.
func (g *Guard) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	if err := g.requireOwnership(ctx); err != nil {
		return nil, err
	}
	return g.options.Store.Get(ctx, key, offset, length)
}

// List implements objstore.Store.
func (g *Guard) List(ctx context.Context, prefix, startAfter string) ([]objstore.ObjectInfo, bool, error) {
	if err := g.requireOwnership(ctx); err != nil {
		return nil, false, err
	}
	return g.options.Store.List(ctx, prefix, startAfter)
}

// Delete implements objstore.Store. It reads the marker every time, because a replaced cluster must
// not collect the objects that its successor references.
func (g *Guard) Delete(ctx context.Context, keys []string) error {
	if err := g.verifyMarker(ctx); err != nil {
		return err
	}
	return g.options.Store.Delete(ctx, keys)
}

// ReadOwnerClaim confirms that clusterID owns the store, and returns the nodes that it has recorded there.
func (g *Guard) ReadOwnerClaim(ctx context.Context, clusterID uint64) (*controllerpb.ClusterRecord, error) {
	owner, err := g.confirmOwner(ctx, clusterID)
	if err != nil {
		return nil, err
	}
	return loadClusterRecord(ctx, g, owner)
}

// GetRefusal returns the ErrWrongStore of the last read of the owner, or nil.
func (g *Guard) GetRefusal() error {
	if refusal := g.refusal.Load(); refusal != nil {
		return *refusal
	}
	return nil
}

// GetOriginID returns the ID of the cluster that created the data, or 0 if this cluster is no restore.
func (g *Guard) GetOriginID() uint64 { return g.getState().OriginId }

// GetStoreLocation returns GuardOptions.StoreLocation.
func (g *Guard) GetStoreLocation() string { return g.options.StoreLocation }
