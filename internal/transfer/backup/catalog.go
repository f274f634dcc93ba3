package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// The catalog has one key per backup, with its position, its sequence number and its ID. It orders the backups without
// a clock, and shows that a backup existed if its record is lost.
const (
	catalogPrefix    = "catalog/"
	catalogKeyLayout = catalogPrefix + "%020d-%020d-%020d-%s"
)

// statePosition orders the states of a cluster. Each publication increases the sum of the partitions' log indexes,
// both halves of a split inherit theirs, a recovery continues them, and a restore increases the generation.
type statePosition struct{ generation, logIndexSum uint64 }

// getClusterGeneration ignores the generations of recoveries, which the restore of an earlier bucket can use again.
func (r *record) getClusterGeneration(manifest *format.Manifest) uint64 {
	return min(manifest.Generation, cmp.Or(r.Cluster.Generation, manifest.Generation))
}

func (r *record) getPosition() (position statePosition) {
	for _, manifest := range r.manifests {
		position.generation = max(position.generation, r.getClusterGeneration(manifest))
		position.logIndexSum += manifest.LogIndex
	}
	return position
}

// catalogEntry is a backup that has a catalog key, a record or a marker.
type catalogEntry struct {
	id       string
	position statePosition
	// sequence orders the backups of one state. It is 0 if it is unknown.
	sequence uint64
	// startTime is by the clock of the machine that made the backup, and storedTime by the clock of the store.
	startTime, storedTime time.Time
	// catalogKeys is empty after an interruption, and for a backup of release 51fb73e. A late PUT can add a second key.
	catalogKeys []string
	// positionError is set if the backup has neither a catalog key nor a readable record.
	positionError error
	// pendingMarker is the zero value if the backup has none.
	pendingMarker        objstore.ObjectInfo
	hasRecord, isAborted bool
}

func compareEntries(a, b *catalogEntry) int {
	return cmp.Or(
		cmp.Compare(a.position.generation, b.position.generation),
		cmp.Compare(a.position.logIndexSum, b.position.logIndexSum),
		cmp.Compare(a.sequence, b.sequence),
		a.storedTime.Compare(b.storedTime),
		cmp.Compare(a.id, b.id),
	)
}

// requireRepository recognizes a repository without repositoryKey by the keys of its backups.
func requireRepository(ctx context.Context, repository objstore.Store) error {
	err := readJSON(ctx, repository, repositoryKey, &bucket.ClusterMarker{})
	if !errors.Is(err, objstore.ErrNotFound) {
		return ignoreDamage(err)
	}
	if entries, err := listEntries(ctx, repository); err != nil || len(entries) > 0 {
		return err
	}
	return fmt.Errorf("the prefix has no %s; expected the --to URL of qcommit backup", repositoryKey)
}

// loadCatalog returns the completed backups, oldest first. Those with a positionError precede all others.
func loadCatalog(ctx context.Context, repository objstore.Store) ([]*catalogEntry, error) {
	if err := requireRepository(ctx, repository); err != nil {
		return nil, err
	}
	return listCompletedEntries(ctx, repository)
}

func listCompletedEntries(ctx context.Context, repository objstore.Store) ([]*catalogEntry, error) {
	entries, err := listEntries(ctx, repository)
	if err != nil {
		return nil, err
	}
	maps.DeleteFunc(entries, func(_ string, entry *catalogEntry) bool { return !entry.isCompleted() })
	for _, entry := range entries {
		if len(entry.catalogKeys) > 0 {
			continue
		}
		stored, err := readRecord(ctx, repository, entry.id)
		switch {
		case err == nil:
			entry.position = stored.getPosition()
		case tree.IsDamage(err):
			entry.positionError = err
		default:
			return nil, err
		}
	}
	return slices.SortedFunc(maps.Values(entries), compareEntries), nil
}

func (e *catalogEntry) formatCatalogKey() string {
	return fmt.Sprintf(catalogKeyLayout, e.position.generation, e.position.logIndexSum, e.sequence, e.id)
}

func parseCatalogKey(key string) (entry catalogEntry, isValid bool) {
	position := &entry.position
	_, err := fmt.Sscanf(key, catalogKeyLayout, &position.generation, &position.logIndexSum, &entry.sequence, &entry.id)
	return entry, err == nil && isBackupID(entry.id) && entry.formatCatalogKey() == key
}

func isBackupID(id string) bool {
	_, err := time.Parse(idLayout, id)
	return err == nil
}

// iterateRecords yields the records of entries, newest first, except missing and corrupt ones.
func iterateRecords(ctx context.Context, repository objstore.Store, entries []*catalogEntry) iter.Seq2[*record, error] {
	return func(yield func(*record, error) bool) {
		for _, entry := range slices.Backward(entries) {
			stored, err := readRecord(ctx, repository, entry.id)
			if !tree.IsDamage(err) && !yield(stored, err) {
				return
			}
		}
	}
}

// listEntries includes the backups that are not completed.
func listEntries(ctx context.Context, repository objstore.Store) (map[string]*catalogEntry, error) {
	entries := map[string]*catalogEntry{}
	addObject := func(object objstore.ObjectInfo) error {
		id, isRecord := strings.CutPrefix(cutMarkerPrefix(object.Key), recordPrefix)
		cataloged, isCatalogKey := parseCatalogKey(object.Key)
		if isCatalogKey {
			id = cataloged.id
		}
		startTime, _ := time.Parse(idLayout, id)
		if startTime.IsZero() {
			return nil
		}
		if entries[id] == nil {
			entries[id] = &catalogEntry{id: id, startTime: startTime, storedTime: object.ModifiedTime}
		}
		switch entry := entries[id]; {
		case isRecord:
			entry.hasRecord = true
		case isCatalogKey:
			entry.position, entry.sequence = cataloged.position, cataloged.sequence
			entry.catalogKeys = append(entry.catalogKeys, object.Key)
		case object.Key == pendingPrefix+id:
			entry.pendingMarker = object
		default:
			entry.isAborted = true
		}
		return nil
	}
	// The records come first, because a catalog key can be much younger than its backup.
	if err := objstore.ListAll(ctx, repository, recordPrefix, addObject); err != nil {
		return nil, err
	}
	return entries, objstore.ListAll(ctx, repository, catalogPrefix, addObject)
}

func findLatestID(ctx context.Context, repository objstore.Store) (string, error) {
	entries, err := loadCatalog(ctx, repository)
	if err != nil {
		return "", err
	}
	if len(entries) == 0 {
		return "", errors.New("there is no completed backup")
	}
	latest := entries[len(entries)-1]
	for _, entry := range entries {
		if entry.positionError != nil && !entry.storedTime.Before(latest.storedTime) {
			return "", fmt.Errorf("backup %s may be the latest; pass the ID of another: %w",
				entry.id, entry.positionError)
		}
	}
	return latest.id, nil
}

// addBackup stores created after entries, and the catalog keys that any of them lacks.
func addBackup(ctx context.Context, repository objstore.Store, entries []*catalogEntry, created *record) error {
	if err := writeJSON(ctx, repository, recordPrefix+created.ID, created); err != nil {
		return err
	}
	added := &catalogEntry{id: created.ID, position: created.getPosition(), sequence: 1}
	for _, entry := range entries {
		added.sequence = max(added.sequence, entry.sequence+1)
	}
	for _, entry := range slices.Concat([]*catalogEntry{added}, entries) {
		if len(entry.catalogKeys) > 0 || entry.positionError != nil {
			continue
		}
		if err := writeJSON(ctx, repository, entry.formatCatalogKey(), entry.id); err != nil {
			return err
		}
	}
	return nil
}

func hideBackups(ctx context.Context, held *lease, entries []*catalogEntry) error {
	return runForEach(entries, func(entry *catalogEntry) error {
		if entry.isAborted {
			return nil
		}
		return held.writeMarker(ctx, abortedPrefix, entry.id)
	})
}

// deleteBackups hides entries permanently before it deletes their keys, which a late duplicate of a PUT can restore.
func deleteBackups(ctx context.Context, held *lease, entries []*catalogEntry) error {
	if err := hideBackups(ctx, held, entries); err != nil {
		return err
	}
	var keys []string
	for _, entry := range entries {
		keys = append(append(keys, entry.catalogKeys...), recordPrefix+entry.id)
	}
	return held.deleteKeys(ctx, keys)
}
