package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// unconfirmedDeletePrefix starts the marker of a DeleteRepository whose requests may still delete objects.
const unconfirmedDeletePrefix = "unconfirmed-delete/"

// DeleteBackup deletes one backup, also if its record is missing or corrupt. A prune deletes its objects once a newer
// backup exists.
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
	index := slices.IndexFunc(entries, func(entry *catalogEntry) bool { return entry.id == id })
	if index < 0 {
		return fmt.Errorf("there is no backup %q; expected an ID from qcommit backup list", id)
	}
	return deleteBackups(ctx, held, entries[index:index+1])
}

// DeleteRepository deletes all backups and their objects, and no other keys. Repeating it continues it.
// The aborted marker of each backup stays, because a late duplicate of a PUT can restore its keys.
func DeleteRepository(ctx context.Context, repository objstore.Store) error {
	held, err := acquireExclusiveLease(ctx, repository)
	if err != nil {
		return err
	}
	entries, err := listEntries(ctx, repository)
	if err == nil {
		err = hideBackups(ctx, held, slices.Collect(maps.Values(entries)))
	}
	if err == nil {
		err = deletePrefixes(ctx, held, taskPrefix, catalogPrefix, recordPrefix)
	}
	if err == nil {
		err = deleteAllObjects(ctx, held)
	}
	if err == nil {
		err = held.deleteKeys(ctx, []string{lastRestoreKey, repositoryKey})
	}
	held.release()
	if err != nil {
		return err
	}
	return deletePrefixes(ctx, held, leasePrefix, acquiredPrefix, releasedPrefix)
}

// deleteAllObjects leaves a marker if the process ends early, or if the outcome of any attempt is unknown.
func deleteAllObjects(ctx context.Context, held *lease) error {
	if err := held.writeMarker(ctx, unconfirmedDeletePrefix, held.name); err != nil {
		return err
	}
	hasUnknownOutcome := false
	deleteContext := objstore.WithUnknownOutcomeHandler(ctx, func() { hasUnknownOutcome = true })
	if err := deletePrefixes(deleteContext, held, format.ObjectPrefix); err != nil || hasUnknownOutcome {
		return err
	}
	return held.deleteKeys(ctx, []string{unconfirmedDeletePrefix + held.name})
}

// requireConfirmedDeletes refuses a prefix in which a late request could delete the objects of a new backup.
func requireConfirmedDeletes(ctx context.Context, repository objstore.Store) error {
	return requireNoKeys(ctx, repository, unconfirmedDeletePrefix, "a failed request of backup delete --all can "+
		"still delete objects here, so use another --to, or delete that key if the store has no delayed request")
}

// requireUnusedPrefix accepts only the aborted markers of a DeleteRepository, and the keys of its late PUTs. The
// markers hide late records, and a backup verifies the objects and receipts that it finds.
func requireUnusedPrefix(ctx context.Context, repository objstore.Store) error {
	entries, err := listEntries(ctx, repository)
	if err != nil {
		return err
	}
	isHidden, hasAbortedMarker := map[string]bool{}, false
	for id, entry := range entries {
		hasAbortedMarker = hasAbortedMarker || entry.isAborted
		for _, key := range append(entry.catalogKeys, recordPrefix+id, pendingPrefix+id, abortedPrefix+id) {
			isHidden[key] = entry.isAborted
		}
	}
	latePrefixes := []string{leasePrefix, acquiredPrefix, releasedPrefix}
	if hasAbortedMarker { // Otherwise these can be the keys of a cluster or of a restore.
		latePrefixes = append(latePrefixes, taskPrefix, format.ObjectPrefix)
	}
	return objstore.ListAll(ctx, repository, "", func(object objstore.ObjectInfo) error {
		isLate := slices.ContainsFunc(latePrefixes, func(prefix string) bool {
			return strings.HasPrefix(object.Key, prefix) && isRepositoryKey(prefix, object.Key)
		})
		if isLate || isHidden[object.Key] {
			return nil
		}
		return newNotEmptyError(object.Key, "--to must be empty or hold backups, never a cluster")
	})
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

// isRepositoryKey excludes aborted markers, the keys of other programs, and those of a store below prefix.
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
		return isCatalogKey || isBackupID(strings.TrimPrefix(key, pendingPrefix))
	case taskPrefix:
		isTaskKey := strings.HasSuffix(name, receiptSuffix) || strings.Contains(name, claimInfix)
		return isTaskKey && !strings.Contains(name, "/")
	default:
		return leaseNamePattern.MatchString(name)
	}
}
