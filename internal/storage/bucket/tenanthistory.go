package bucket

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/api/tenanttable"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// PruneTenantObjects deletes the objects that are older than written, which the caller has stored. It keeps the last
// table of each timeouts.TenantHistoryInterval until that has been replaced for historyWindow. A replica of the bucket
// can receive a DELETE before the PUT that preceded it, and would otherwise lose changes of any age.
func PruneTenantObjects(
	ctx context.Context, store objstore.Store, written TenantObject, historyWindow time.Duration,
) error {
	objects, putTimes, err := listTenantObjects(ctx, store)
	if err != nil {
		return err
	}
	return DeleteTenantObjects(ctx, store, selectPrunedObjects(objects, putTimes, written, historyWindow), written)
}

// selectPrunedObjects uses only the store's clock, so the window ends at the PUT of written.
func selectPrunedObjects(
	objects TenantObjects, putTimes map[TenantObject]time.Time, written TenantObject, historyWindow time.Duration,
) (pruned TenantObjects) {
	isBase, successor := map[TenantObject]bool{{Version: written.BaseVersion}: true}, written
	for _, object := range slices.Backward(slices.Compact(slices.Clone(objects))) {
		if object.Version >= written.Version {
			continue
		}
		replacementTime := putTimes[successor]
		isLastOfInterval := putTimes[object].Before(replacementTime.Truncate(timeouts.TenantHistoryInterval))
		if isLastOfInterval && putTimes[written].Sub(replacementTime) < historyWindow {
			isBase[TenantObject{Version: object.BaseVersion}] = true
		} else if !isBase[object] {
			pruned = append(pruned, object)
		}
		successor = object
	}
	return pruned
}

// ReadLastCompleteTenantTable is ReadTenantTable for a replica that may lack the newest objects. If isOutdated, table
// has the content of the newest readable one, and a version above all objects.
func ReadLastCompleteTenantTable(
	ctx context.Context, store objstore.Store,
) (table *tenanttable.Table, isOutdated bool, _ error) {
	table, damage := ReadTenantTable(ctx, store)
	if !errors.Is(damage, format.ErrCorrupt) {
		return table, false, damage
	}
	objects, err := ListTenantObjects(ctx, store)
	if err != nil {
		return nil, false, err
	}
	newestVersion := objects.GetVersion()
	for earlier := slices.Compact(objects); len(earlier) > 0; earlier = earlier[:len(earlier)-1] {
		table, err := readTenantObjects(ctx, store, earlier.listNeeded())
		if err == nil {
			table, err = table.ApplyBatches(tenanttable.NewBatch(table.GetVersion(), newestVersion+1, nil))
			return table, true, err
		} else if !isTenantDamage(err) {
			return nil, false, err
		}
	}
	return nil, false, damage
}
