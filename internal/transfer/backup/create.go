package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// CreateOptions configure CreateBackup.
type CreateOptions struct {
	// VerifiesAll also reads and repairs the data objects that the backup shares with the previous one.
	VerifiesAll bool
	// IsSourceConfirmed states that the source is still in use after a restore from the repository.
	IsSourceConfirmed bool
}

// CreateBackup adds a backup of the cluster in source to repository. It only reads source. Damaged objects are no
// error, but are named in the result.
func CreateBackup(
	ctx context.Context, source, repository objstore.Store, options CreateOptions, progress *Progress,
) (Summary, error) {
	ownership, err := bucket.ReadOwnership(ctx, source)
	if err != nil {
		return Summary{}, fmt.Errorf("source: %w", err)
	}
	if ownership.GetOwner().ClusterID == 0 {
		return Summary{}, errors.New("the source holds no qcommit cluster; expected the nodes' URL in --store, " +
			"and that of the backups in --to")
	}
	if err := claimRepository(ctx, repository, ownership); err != nil {
		return Summary{}, err
	}
	lease, err := acquireLease(ctx, repository, backupOperation)
	if err != nil {
		return Summary{}, err
	}
	defer lease.release()
	entries, err := loadCatalog(ctx, repository)
	if err != nil {
		return Summary{}, err
	}
	previous, err := loadPreviousRecord(ctx, repository, entries, ownership)
	if err != nil {
		return Summary{}, err
	}
	if options.VerifiesAll {
		previous = &record{}
	}
	created, err := copyState(ctx, source, repository, previous, progress)
	if err != nil {
		return Summary{}, err
	}
	created.Cluster, created.OriginID = ownership.GetOwner(), ownership.GetOriginID()
	isUnchanged := len(entries) > 0 && entries[len(entries)-1].position == getPosition(created.manifests)
	usageError := checkSourceIsInUse(ctx, source, repository, isUnchanged, options.IsSourceConfirmed)
	if usageError != nil && isUnchanged {
		// Copies of an abandoned state would displace the earlier backups from --keep-last.
		return Summary{}, fmt.Errorf("no backup was added: %w", usageError)
	}
	err = lease.runWhileValid(ctx, func(ctx context.Context) error {
		return addBackup(ctx, repository, entries, created)
	})
	if err == nil && usageError != nil {
		err = fmt.Errorf("backup %s is stored, but %w", created.ID, usageError)
	}
	return created.Summary, err
}

// copyState copies the objects of source, and returns the record that references them.
func copyState(
	ctx context.Context, source, repository objstore.Store, previous *record, progress *Progress,
) (*record, error) {
	startTime := time.Now().UTC()
	copied, err := copyCluster(ctx, source, repository, previous, progress)
	if err != nil {
		return nil, fmt.Errorf("%w; the backup is incomplete, and repeating the command resumes it", err)
	}
	created := newRecord(startTime, copied)
	// Without a cluster marker, a reader would ignore the first manifests of the newer generation.
	hasOtherGeneration := func(m *format.Manifest) bool { return m.Generation != created.manifests[0].Generation }
	if slices.ContainsFunc(created.manifests, hasOtherGeneration) {
		return nil, errors.New("the source is being restored; repeat the backup when qcommit init has finished")
	}
	if created.Settings, err = readSettings(ctx, source); err != nil {
		return nil, fmt.Errorf("read the cluster settings: %w", err)
	}
	return created, nil
}

// claimRepository accepts an empty prefix, or the repository of the source's cluster.
func claimRepository(ctx context.Context, repository objstore.Store, source bucket.Ownership) error {
	var cluster bucket.ClusterMarker
	if err := readJSON(ctx, repository, repositoryKey, &cluster); err == nil {
		return requireSameLineage(cluster, source)
	} else if !errors.Is(err, objstore.ErrNotFound) {
		return fmt.Errorf("target: %w", err)
	}
	if err := requireNoKeys(ctx, repository, "", "--to must be empty or hold backups, never a cluster"); err != nil {
		return err
	}
	return writeJSON(ctx, repository, repositoryKey, source.GetOwner())
}

// requireSameLineage accepts the owner of source, and the clusters that it has replaced in the same store.
func requireSameLineage(cluster bucket.ClusterMarker, source bucket.Ownership) error {
	if cluster == source.GetOwner() || slices.Contains(source.Claims, cluster) {
		return nil
	}
	return fmt.Errorf("the target holds backups of another cluster (%016x, but the source is %016x); use another --to",
		cluster.ClusterID, source.GetOwner().ClusterID)
}

// loadPreviousRecord returns an empty record unless that of the newest backup is readable.
func loadPreviousRecord(
	ctx context.Context, repository objstore.Store, entries []*catalogEntry, source bucket.Ownership,
) (*record, error) {
	if len(entries) == 0 {
		return &record{}, nil
	}
	previous, err := readRecord(ctx, repository, entries[len(entries)-1].id)
	if err != nil {
		return &record{}, ignoreDamage(err)
	}
	return previous, requireSameLineage(previous.Cluster, source)
}

func newRecord(startTime time.Time, copied copyResult) *record {
	created := &record{Summary: Summary{
		ID: startTime.Format(idLayout), PartitionCount: len(copied.partitions),
		StartTime: startTime, EndTime: time.Now().UTC(),
		Problems: copied.problems, OtherProblems: copied.otherProblems, RepairedKeys: copied.repairedKeys,
	}}
	for _, partition := range copied.partitions {
		partition.manifest.DeleteList = nil
		encoded := format.EncodeManifest(partition.manifest)
		created.Partitions = append(created.Partitions, partitionRecord{encoded, len(partition.problems) > 0})
		created.manifests = append(created.manifests, partition.manifest)
		created.StoredBytes += format.GetStoredBytes(partition.manifest)
	}
	return created
}

// readSettings returns the newest revision by its key, or nothing if source has none.
func readSettings(ctx context.Context, source objstore.Store) (map[string][]byte, error) {
	var lastKey string
	err := objstore.ListAll(ctx, source, settingsPrefix+"0", func(object objstore.ObjectInfo) error {
		lastKey = object.Key
		return nil
	})
	if err != nil || lastKey == "" {
		return nil, err
	}
	data, err := source.Get(ctx, lastKey, 0, objstore.WholeObject)
	return map[string][]byte{lastKey: data}, err
}
