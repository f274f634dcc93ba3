package bucket

import (
	"cmp"
	"context"
	"fmt"

	"github.com/qcommit/qcommit/internal/objstore"
)

// originKeyLayout is the key of an empty object. It names the cluster that created the data of a restored store.
const originKeyLayout = InitPrefix + "origin-%016x"

// GetOriginID returns the ID of the cluster that created the store's data, which every restore keeps, or 0.
func (o Ownership) GetOriginID() uint64 {
	return cmp.Or(o.recordedOriginID, o.GetNewestPlanned().ClusterID, o.Marker.ClusterID)
}

// WriteOriginID must precede the marker of a restored cluster. It does nothing if originID is 0.
func WriteOriginID(ctx context.Context, store objstore.Store, originID uint64) error {
	if originID == 0 {
		return nil
	}
	return store.Put(ctx, fmt.Sprintf(originKeyLayout, originID), nil)
}

// DeleteOriginID must precede the marker of a cluster that starts without data.
func (o Ownership) DeleteOriginID(ctx context.Context, store objstore.Store) error {
	if o.recordedOriginID == 0 {
		return nil
	}
	return store.Delete(ctx, []string{fmt.Sprintf(originKeyLayout, o.recordedOriginID)})
}
