package ownership

import (
	"context"
	"fmt"
	"slices"

	"github.com/qcommit/qcommit/internal/controller/channel"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// routingKeyDecision says what becomes of the routing keys that were enabled after a restore point.
type routingKeyDecision uint8

const (
	// routingKeysUnchanged leaves the scheme to the selected manifests.
	routingKeysUnchanged routingKeyDecision = iota
	routingKeysKept
	routingKeysDropped
)

const droppedRoutingKeysWarning = "Routing keys are off again, because the restored state precedes qcommit upgrade " +
	"enable-routing-keys and has session IDs that start with {key}. Delete those, and repeat that command."

// checkRoutingKeys keeps the old cluster's routing keys unless that would hide a session of the selected manifests.
func (t *takeover) checkRoutingKeys(ctx context.Context, manifests []*format.Manifest) error {
	t.routingKeys = routingKeysUnchanged
	// After a restore that has turned routing keys off, the selected manifests can have them, and not the newest ones.
	hasRoutingKeys := slices.ContainsFunc(manifests, (*format.Manifest).GetHasRoutingKeys)
	isAffected := func(state bucket.PartitionState) bool { return hasRoutingKeys || state.HadRoutingKeys }
	if !slices.ContainsFunc(t.states, isAffected) {
		return nil
	}
	isFound, err := t.indexCheck.HasPlainRoutingKeyID(ctx, manifests)
	switch {
	case err != nil:
		return fmt.Errorf("search for session IDs with a routing key: %w", err)
	case !isFound:
		t.routingKeys = routingKeysKept
	case !hasRoutingKeys:
		t.routingKeys = routingKeysDropped
	case t.Request.RestorePoint.GetAsOfTime() != 0: // Otherwise the switch proves that those sessions were deleted.
		return channel.NewRefusal("--as-of selects session IDs that start with {key} from before qcommit upgrade " +
			"enable-routing-keys, but some partitions have routing keys in their state at that time; choose a later " +
			"time, or use backup restore-sessions")
	}
	return nil
}
