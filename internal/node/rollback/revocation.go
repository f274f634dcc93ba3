package rollback

import (
	"context"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/objstore"
)

// RevokeNode makes a node retire when it next reads its position record. The revocation is the tombstone of nodeID,
// which no PUT of the node can replace. Releases up to 0.5.0 read only the position record.
func RevokeNode(ctx context.Context, store objstore.Store, nodeID uint64) error {
	if err := writeTombstone(ctx, store, nodeID); err != nil {
		return err
	}
	return store.Put(ctx, GetPositionRecordKey(nodeID), encodePositionRecord(&rpb.Position{Sequence: revokedSequence}))
}

// IsNodeRevoked reports whether the store has the tombstone of nodeID.
func IsNodeRevoked(ctx context.Context, store objstore.Store, nodeID uint64) (bool, error) {
	return hasTombstone(ctx, store, nodeID)
}
