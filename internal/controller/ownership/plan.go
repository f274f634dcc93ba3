package ownership

import (
	"context"
	"errors"
	"fmt"

	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// Plan is a decoded and validated controllerpb.BootstrapPlan.
type Plan struct {
	ClusterMap  *clustermap.Map
	Manifests   [][]byte
	oldClusters []*clusterRecord
	originID    uint64
	Warnings    []string
	// OutdatedSessionIDs is not stored, because no erasure reaches a plan.
	OutdatedSessionIDs []string
}

func (p *Plan) encode() []byte {
	return clustermap.EncodeRecord(&controllerpb.BootstrapPlan{
		Map: p.ClusterMap.GetUpdate(0, 0), Manifests: p.Manifests, Predecessors: p.oldClusters,
		Warnings: p.Warnings, OriginId: p.originID,
	})
}

func decodePlan(data []byte) (*Plan, error) {
	stored := &controllerpb.BootstrapPlan{}
	if err := clustermap.DecodeRecord(data, stored); err != nil {
		return nil, err
	}
	clusterMap, err := (&clustermap.Map{}).ApplyUpdate(stored.Map)
	if err != nil {
		return nil, err
	}
	if count := len(clusterMap.GetPartitions()); count == 0 || count != len(stored.Manifests) {
		return nil, fmt.Errorf("plan has %d partitions and %d manifests", count, len(stored.Manifests))
	}
	return &Plan{
		ClusterMap: clusterMap, Manifests: stored.Manifests, oldClusters: stored.Predecessors,
		Warnings: stored.Warnings, originID: stored.OriginId,
	}, nil
}

func loadPlan(ctx context.Context, store objstore.Store, clusterID uint64) (*Plan, error) {
	key := bucket.GetPlanKey(clusterID)
	data, err := store.Get(ctx, key, 0, objstore.WholeObject)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", key, err)
	}
	plan, err := decodePlan(data)
	if err != nil {
		return nil, fmt.Errorf("%w: %s: %w", format.ErrCorrupt, key, err)
	}
	return plan, nil
}

// LoadOptionalPlan returns an empty plan if the store has none.
func LoadOptionalPlan(ctx context.Context, store objstore.Store, clusterID uint64) (*Plan, error) {
	plan, err := loadPlan(ctx, store, clusterID)
	if errors.Is(err, objstore.ErrNotFound) {
		return &Plan{ClusterMap: &clustermap.Map{}}, nil
	}
	return plan, err
}
