package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/qcommit/qcommit/internal/api/tenanttable"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// TenantPrefix has the table of tokens and policies: a snapshot, a later batch that is based on it, and their history.
// Each key names the versions of its batch, so a late PUT cannot replace a newer one. Each object has a copy under
// ManifestCopyPrefix, because the loss of the newest would revive a revoked token.
const TenantPrefix = "tenants/"

// maxTenantReadCount bounds the attempts of a reader whose objects a writer replaces.
const maxTenantReadCount = 8

// TenantObject names a batch in the bucket.
type TenantObject struct{ Version, BaseVersion uint64 }

func (o TenantObject) getKeys() []string {
	key := fmt.Sprintf("%s%016x-%016x", TenantPrefix, o.Version, o.BaseVersion)
	return []string{key, ManifestCopyPrefix + key}
}

// TenantObjects ascends by version, and has an element for each of the two copies that exists.
type TenantObjects []TenantObject

// ListTenantObjects ignores other keys.
func ListTenantObjects(ctx context.Context, store objstore.Store) (TenantObjects, error) {
	objects, _, err := listTenantObjects(ctx, store)
	return objects, err
}

func listTenantObjects(
	ctx context.Context, store objstore.Store,
) (objects TenantObjects, putTimes map[TenantObject]time.Time, _ error) {
	putTimes = map[TenantObject]time.Time{}
	for copyIndex, prefix := range []string{TenantPrefix, ManifestCopyPrefix + TenantPrefix} {
		if err := objstore.ListAll(ctx, store, prefix, func(listed objstore.ObjectInfo) error {
			var object TenantObject
			_, err := fmt.Sscanf(strings.TrimPrefix(listed.Key, prefix), "%x-%x", &object.Version, &object.BaseVersion)
			if err == nil && object.getKeys()[copyIndex] == listed.Key {
				objects, putTimes[object] = append(objects, object), listed.ModifiedTime
			}
			return nil
		}); err != nil {
			return nil, nil, fmt.Errorf("list %s: %w", prefix, err)
		}
	}
	// Of two objects with one version the snapshot is last, because the base of the other may be deleted.
	slices.SortFunc(objects, func(a, b TenantObject) int {
		return cmp.Or(cmp.Compare(a.Version, b.Version), cmp.Compare(b.BaseVersion, a.BaseVersion))
	})
	return objects, putTimes, nil
}

// GetVersion returns that of the newest table, or 0.
func (objects TenantObjects) GetVersion() uint64 {
	if len(objects) == 0 {
		return 0
	}
	return objects[len(objects)-1].Version
}

// listNeeded returns the objects of the newest table, whether or not they exist.
func (objects TenantObjects) listNeeded() []TenantObject {
	if len(objects) == 0 {
		return nil
	}
	newest := objects[len(objects)-1]
	if newest.BaseVersion == 0 {
		return []TenantObject{newest}
	}
	return []TenantObject{{Version: newest.BaseVersion}, newest}
}

// IsComplete reports whether both copies of each object of the newest table exist.
func (objects TenantObjects) IsComplete() bool {
	return !slices.ContainsFunc(objects.listNeeded(), func(needed TenantObject) bool {
		index := slices.Index(objects, needed)
		return index < 0 || !slices.Contains(objects[index+1:], needed)
	})
}

// ReadTenantTable returns the newest table, which is empty if the store has none. If that is unreadable, the error
// wraps format.ErrCorrupt. An earlier table is never used in its place.
func ReadTenantTable(ctx context.Context, store objstore.Store) (table *tenanttable.Table, err error) {
	var failedObjects []TenantObject
	for range maxTenantReadCount {
		objects, listError := ListTenantObjects(ctx, store)
		if listError != nil {
			return nil, listError
		} else if err != nil && slices.Equal(objects.listNeeded(), failedObjects) {
			return nil, fmt.Errorf("%w: the tokens and policies are unreadable: %w", format.ErrCorrupt, err)
		}
		failedObjects = objects.listNeeded()
		if table, err = readTenantObjects(ctx, store, failedObjects); !isTenantDamage(err) {
			return table, err
		}
	}
	return nil, fmt.Errorf("the objects under %s were replaced during each of %d reads",
		TenantPrefix, maxTenantReadCount)
}

func isTenantDamage(err error) bool {
	return tree.IsDamage(err) || errors.Is(err, tenanttable.ErrCorrupt)
}

func readTenantObjects(ctx context.Context, store objstore.Store, objects []TenantObject) (*tenanttable.Table, error) {
	var batches []tenanttable.Batch
	for _, object := range objects {
		batch, err := readTenantBatch(ctx, store, object, object.getKeys()[0])
		if isTenantDamage(err) {
			batch, err = readTenantBatch(ctx, store, object, object.getKeys()[1])
		}
		if err != nil {
			return nil, err
		}
		batches = append(batches, batch)
	}
	return tenanttable.GetEmptyTable().ApplyBatches(batches...)
}

func readTenantBatch(
	ctx context.Context, store objstore.Store, object TenantObject, key string,
) (tenanttable.Batch, error) {
	var batch tenanttable.Batch
	data, err := store.Get(ctx, key, 0, objstore.WholeObject)
	if err == nil {
		batch, err = tenanttable.DecodeBatch(data)
	}
	if err == nil && (TenantObject{batch.Version, batch.BaseVersion}) != object {
		err = fmt.Errorf("%w: the object has version %x", tenanttable.ErrCorrupt, batch.Version)
	}
	if err != nil {
		return batch, fmt.Errorf("read %s: %w", key, err)
	}
	return batch, nil
}

// WriteTenantBatch stores both copies of a snapshot, or of a batch that is based on a stored snapshot.
func WriteTenantBatch(ctx context.Context, runtime sched.Runtime, store objstore.Store, batch tenanttable.Batch) error {
	keys := TenantObject{batch.Version, batch.BaseVersion}.getKeys()
	return sched.RunConcurrently(runtime, 0, len(keys), func(index int) error {
		if err := store.Put(ctx, keys[index], batch.GetEncoding()); err != nil {
			return fmt.Errorf("write %s: %w", keys[index], err)
		}
		return nil
	})
}

// DeleteTenantObjects deletes the objects that are older than written, which the caller has stored, except its base.
func DeleteTenantObjects(ctx context.Context, store objstore.Store, objects TenantObjects, written TenantObject) error {
	var keys []string
	for _, object := range slices.Compact(slices.Clone(objects)) {
		if object.Version < written.Version && object != (TenantObject{Version: written.BaseVersion}) {
			keys = append(keys, object.getKeys()...)
		}
	}
	if len(keys) == 0 {
		return nil
	}
	return store.Delete(ctx, keys)
}
