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

// CreateBackup adds a backup of the cluster in source to repository. It only reads source. With verifiesAll it also
// reads and repairs the objects that it shares with the previous backup. Damaged data objects are no error, but are
// named in the result.
func CreateBackup(
	ctx context.Context, source, repository objstore.Store, verifiesAll bool, progress *Progress,
) (Summary, error) {
	startTime := time.Now().UTC()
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
	verified, err := loadVerifiedManifests(ctx, repository, ownership)
	if err != nil {
		return Summary{}, err
	}
	if verifiesAll {
		verified = nil
	}
	partitions, err := copyCluster(ctx, source, repository, verified, progress)
	if err != nil {
		return Summary{}, fmt.Errorf("%w; the backup is incomplete, and repeating the command resumes it", err)
	}
	// Without a cluster marker, a reader would ignore the first manifests of the newer generation.
	generation := partitions[0].manifest.Generation
	if slices.ContainsFunc(partitions, func(p copiedPartition) bool { return p.manifest.Generation != generation }) {
		return Summary{}, errors.New("the source is being restored; repeat the backup when qcommit init has finished")
	}
	created := newRecord(ownership.GetOwner(), startTime, partitions)
	if created.Settings, err = readSettings(ctx, source); err != nil {
		return Summary{}, fmt.Errorf("read the cluster settings: %w", err)
	}
	return created.Summary, lease.runWhileValid(ctx, func(ctx context.Context) error {
		return writeJSON(ctx, repository, recordPrefix+created.ID, created)
	})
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

// loadVerifiedManifests returns the undamaged partitions of the newest backup, if there is a readable one.
func loadVerifiedManifests(
	ctx context.Context, repository objstore.Store, source bucket.Ownership,
) (manifests []*format.Manifest, err error) {
	previous, err := readRecord(ctx, repository, LatestID)
	if errors.Is(err, objstore.ErrNotFound) || errors.Is(err, format.ErrCorrupt) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	for _, partition := range previous.Partitions {
		manifest, err := format.DecodeManifest(partition.Manifest)
		if err != nil {
			return nil, err
		}
		if !partition.IsDamaged {
			manifests = append(manifests, manifest)
		}
	}
	return manifests, requireSameLineage(previous.Cluster, source)
}

func newRecord(cluster bucket.ClusterMarker, startTime time.Time, partitions []copiedPartition) *record {
	created := &record{Summary: Summary{
		ID: startTime.Format(idLayout), Cluster: cluster, PartitionCount: len(partitions),
		StartTime: startTime, EndTime: time.Now().UTC(),
	}}
	for _, partition := range partitions {
		partition.manifest.DeleteList = nil
		encoded := format.EncodeManifest(partition.manifest)
		created.Partitions = append(created.Partitions, partitionRecord{encoded, len(partition.problems) > 0})
		created.Problems = append(created.Problems, partition.problems...)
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
