package backup

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// DeleteBackup deletes one backup, also if its record is missing or corrupt. The next prune deletes its objects.
func DeleteBackup(ctx context.Context, repository objstore.Store, id string) error {
	held, err := acquireExclusiveLease(ctx, repository)
	if err != nil {
		return err
	}
	defer held.release()
	entries, err := loadCatalog(ctx, repository)
	if err != nil {
		return err
	}
	entries = slices.DeleteFunc(entries, func(entry *catalogEntry) bool { return entry.id != id })
	if len(entries) == 0 {
		return fmt.Errorf("there is no backup %q; expected an ID from qcommit backup list", id)
	}
	return deleteBackups(ctx, held, entries)
}

// DeleteRepository deletes all backups and their objects, and no other keys. Repeating it continues it.
func DeleteRepository(ctx context.Context, repository objstore.Store) error {
	held, err := acquireExclusiveLease(ctx, repository)
	if err != nil {
		return err
	}
	err = deletePrefixes(ctx, held, taskPrefix, catalogPrefix, recordPrefix, format.ObjectPrefix)
	if err == nil {
		err = held.deleteKeys(ctx, []string{lastRestoreKey, repositoryKey})
	}
	held.release()
	if err != nil {
		return err
	}
	return deletePrefixes(ctx, held, leasePrefix, acquiredPrefix, releasedPrefix)
}

// acquireExclusiveLease refuses a store that is no repository, or in which a cluster has been started.
func acquireExclusiveLease(ctx context.Context, repository objstore.Store) (*lease, error) {
	if err := requireRepository(ctx, repository); err != nil {
		return nil, err
	}
	const advice = "a cluster uses this prefix as its --store, and would lose its objects"
	if err := requireNoKeys(ctx, repository, format.ManifestPrefix, advice); err != nil {
		return nil, err
	}
	return acquireLease(ctx, repository, pruneOperation)
}

func deletePrefixes(ctx context.Context, held *lease, prefixes ...string) error {
	var keys []string
	deleteListedKeys := func() error {
		batch := keys
		keys = nil
		return held.deleteKeys(ctx, batch)
	}
	for _, prefix := range prefixes {
		err := objstore.ListAll(ctx, held.repository, prefix, func(object objstore.ObjectInfo) error {
			if isRepositoryKey(prefix, object.Key) {
				keys = append(keys, object.Key)
			}
			if len(keys) < deleteBatchSize {
				return nil
			}
			return deleteListedKeys()
		})
		if err == nil {
			err = deleteListedKeys()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// isRepositoryKey excludes the keys of other programs, and those of a store whose prefix lies below prefix.
func isRepositoryKey(prefix, key string) bool {
	name := strings.TrimPrefix(key, prefix)
	switch prefix {
	case format.ObjectPrefix:
		_, _, isObject := format.ParseObjectKey(key)
		return isObject
	case recordPrefix:
		return isBackupID(name)
	case catalogPrefix:
		_, isCatalogKey := parseCatalogKey(key)
		return isCatalogKey || isBackupID(cutMarkerPrefix(key))
	case taskPrefix:
		isTaskKey := strings.HasSuffix(name, receiptSuffix) || strings.Contains(name, claimInfix)
		return isTaskKey && !strings.Contains(name, "/")
	default:
		return leaseNamePattern.MatchString(name)
	}
}
