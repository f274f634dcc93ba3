package bucket

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/format"
)

const markerKey = "cluster.json"

// ClusterMarker names the cluster that owns a store. A restore changes both fields.
type ClusterMarker struct {
	ClusterID  uint64 `json:"cluster_id,string"`
	Generation uint64 `json:"generation"`
}

type storedMarker struct {
	FormatVersion int `json:"format_version"`
	ClusterMarker
	Checksum uint64 `json:"checksum,string"`
}

func (m ClusterMarker) computeChecksum() uint64 {
	return xxhash.Sum64String(fmt.Sprintf("%d %d", m.ClusterID, m.Generation))
}

// WriteClusterMarker stores marker.
func WriteClusterMarker(ctx context.Context, store objstore.Store, marker ClusterMarker) error {
	data, err := json.Marshal(storedMarker{format.PlainVersion, marker, marker.computeChecksum()})
	if err != nil {
		return err
	}
	return store.Put(ctx, markerKey, data)
}

// ReadClusterMarker returns an error that wraps objstore.ErrNotFound if the store has no cluster.
func ReadClusterMarker(ctx context.Context, store objstore.Store) (ClusterMarker, error) {
	data, err := store.Get(ctx, markerKey, 0, objstore.WholeObject)
	if err != nil {
		return ClusterMarker{}, fmt.Errorf("read %s: %w", markerKey, err)
	}
	var stored storedMarker
	if err := json.Unmarshal(data, &stored); err != nil || stored.FormatVersion != format.PlainVersion ||
		stored.Checksum != stored.computeChecksum() {
		return ClusterMarker{}, fmt.Errorf("%w: %s is not a cluster marker of format version %d",
			format.ErrCorrupt, markerKey, format.PlainVersion)
	}
	return stored.ClusterMarker, nil
}
