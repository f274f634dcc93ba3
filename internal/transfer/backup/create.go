package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// CreateOptions configure CreateBackup.
type CreateOptions struct {
	CopyOptions
	// VerifiesAll also reads and repairs all objects that the backup shares with the previous one.
	VerifiesAll bool
	// IsSourceConfirmed states that the source is still in use after a restore from the repository, or that it has
	// replaced the backed-up cluster.
	IsSourceConfirmed bool
}

// CreateBackup adds a backup of the cluster in source to repository. It only reads source. Damaged objects are no
// error, but are named in the result. A worker adds no backup, and returns an empty Summary.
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
	repairedKeys, err := claimRepository(ctx, repository, ownership)
	if err != nil {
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
	if err := checkSourceCluster(ctx, repository, entries, ownership, options.IsSourceConfirmed); err != nil {
		return Summary{}, err
	}
	previous, err := loadPreviousRecord(ctx, repository, entries)
	if err != nil {
		return Summary{}, err
	}
	job := newBackupJob(repository, entries, previous, options)
	job.progress = progress
	if err := job.setReadableSource(ctx, source, previous); err != nil {
		return Summary{}, fmt.Errorf("source: %w", err)
	}
	if options.IsWorker {
		return Summary{}, newTransfer(job).executeSharedTasks(ctx)
	}
	created, err := copyState(ctx, source, job)
	if err != nil {
		return Summary{}, err
	}
	created.Cluster, created.OriginID = ownership.GetOwner(), ownership.GetOriginID()
	created.RepairedKeys = append(repairedKeys, created.RepairedKeys...)
	if err := created.addSettings(ctx, source, previous); err != nil {
		return Summary{}, err
	}
	if err := requireSameOwner(ctx, source, created.Cluster); err != nil {
		return Summary{}, err
	}
	return completeBackup(ctx, source, lease, entries, created, options)
}

// requireSameOwner follows the last read of a backup. A restore writes its marker before its manifests, so all that
// were read belong to owner, whose generation orders the backup.
func requireSameOwner(ctx context.Context, source objstore.Store, owner bucket.ClusterMarker) error {
	ownership, err := bucket.ReadOwnership(ctx, source)
	if err != nil {
		return fmt.Errorf("source: %w", err)
	}
	if current := ownership.GetOwner(); current != owner {
		return fmt.Errorf("no backup was added: the source was restored during the backup (cluster %016x has replaced "+
			"%016x); repeat the backup with --confirm-source", current.ClusterID, owner.ClusterID)
	}
	return nil
}

// completeBackup compares created with the earlier backups in entries, and stores it.
func completeBackup(
	ctx context.Context, source objstore.Store, lease *lease, entries []*catalogEntry, created *record,
	options CreateOptions,
) (Summary, error) {
	repository := lease.repository
	if err := created.addRegressions(ctx, repository, entries); err != nil {
		return Summary{}, err
	}
	isUnchanged := len(entries) > 0 && entries[len(entries)-1].position == created.getPosition()
	usageError := checkSourceIsInUse(ctx, source, repository, isUnchanged, options.IsSourceConfirmed)
	if usageError != nil && isUnchanged {
		// Copies of an abandoned state would displace the earlier backups from --keep-last.
		return Summary{}, fmt.Errorf("no backup was added: %w", usageError)
	}
	err := lease.runWhileValid(ctx, func(ctx context.Context) error {
		return addBackup(ctx, repository, entries, created)
	})
	if err == nil {
		// The backup is complete, and a prune deletes what remains.
		_ = repository.Delete(ctx, []string{pendingPrefix + created.ID})
		_ = deleteTasks(ctx, repository)
	}
	if err == nil && usageError != nil {
		err = fmt.Errorf("backup %s is stored, but %w", created.ID, usageError)
	}
	return created.Summary, err
}

// newBackupJob returns the job of the backup that follows entries, without its source and its progress.
func newBackupJob(repository objstore.Store, entries []*catalogEntry, previous *record, options CreateOptions) copyJob {
	job := copyJob{target: repository, options: options.CopyOptions, previous: previous}
	scope, wasListed := "first", map[string]bool{}
	for _, entry := range entries {
		scope, wasListed[recordPrefix+entry.id] = "after-"+entry.id, true
	}
	if options.VerifiesAll {
		job.previous, job.verifiedEntries, scope = &record{}, entries, "all-"+scope
	}
	job.taskStore = newTaskStore(repository, scope)
	job.checkIsUnfinished = func(ctx context.Context) error {
		return objstore.ListAll(ctx, repository, recordPrefix, func(object objstore.ObjectInfo) error {
			if isRepositoryKey(recordPrefix, object.Key) && !wasListed[object.Key] {
				return errCopyFinished
			}
			return nil
		})
	}
	return job
}

// copyState copies the objects of job.source, the readable view of source, and returns their record.
func copyState(ctx context.Context, source objstore.Store, job copyJob) (*record, error) {
	startTime := time.Now().UTC()
	id := startTime.Format(idLayout)
	if err := writeJSON(ctx, job.target, pendingPrefix+id, id); err != nil {
		return nil, err
	}
	unpublished, err := bucket.WaitForPublication(ctx, sched.NewSystemRuntime(), source, bucket.Shard{})
	if err != nil {
		return nil, fmt.Errorf("source: %w", err)
	}
	copied, err := copyCluster(ctx, job)
	if err != nil {
		return nil, fmt.Errorf("%w; the backup is incomplete, and repeating the command resumes it", err)
	}
	created := newRecord(startTime, copied)
	created.OtherProblems = append(created.OtherProblems, job.sourceProblems...)
	for hashRange, damage := range job.lostRanges {
		description := "the newest manifest is unreadable"
		if slices.ContainsFunc(created.OmittedRanges, hashRange.OverlapsRange) {
			description = "its sessions are omitted, because no manifest is readable"
		}
		created.OutdatedPartitions = append(created.OutdatedPartitions,
			fmt.Sprintf("partition %v: %s: %v", hashRange, description, damage))
	}
	slices.Sort(created.OutdatedPartitions)
	for _, changes := range unpublished {
		if job.lostRanges[changes.Range] == nil && !changes.AreContainedIn(created.manifests) {
			created.OutdatedPartitions = append(created.OutdatedPartitions, changes.String())
		}
	}
	// Without a cluster marker, a reader would ignore the first manifests of the newer generation.
	if hasPartialRestore(created.manifests) {
		return nil, errors.New("the source is being restored; repeat the backup when qcommit init has finished")
	}
	return created, nil
}

// hasPartialRestore reports whether only some partitions have the first manifest of a restore. A recovery also
// leaves several generations, but continues the log indexes.
func hasPartialRestore(manifests []*format.Manifest) bool {
	oldest := slices.MinFunc(manifests, func(a, b *format.Manifest) int {
		return cmp.Compare(a.Generation, b.Generation)
	})
	return slices.ContainsFunc(manifests, func(manifest *format.Manifest) bool {
		return manifest.LogIndex == 0 && manifest.Generation > oldest.Generation
	})
}

// addRegressions names the partitions of r of which any of entries has a newer state. A manifest is deleted only
// after a newer one exists, so the source has lost that of the earlier backup.
func (r *record) addRegressions(ctx context.Context, repository objstore.Store, entries []*catalogEntry) error {
	isReported := map[*format.Manifest]bool{}
	for earlier, err := range iterateRecords(ctx, repository, entries) {
		if err != nil {
			return err
		}
		for _, manifest := range r.listManifestsAndPlaceholders() {
			if !isReported[manifest] && earlier.hasNewerState(r, manifest) {
				isReported[manifest] = true
				r.OutdatedPartitions = append(r.OutdatedPartitions, fmt.Sprintf(
					"partition %v: the source has lost a manifest, and backup %s has a newer state",
					keyspace.GetRange(manifest), earlier.ID))
			}
		}
	}
	return nil
}

// hasNewerState reports whether r has changes in the range of manifest that manifest, which belongs to other, lacks.
func (r *record) hasNewerState(other *record, manifest *format.Manifest) bool {
	return slices.ContainsFunc(r.manifests, func(own *format.Manifest) bool {
		order := cmp.Or(cmp.Compare(r.getClusterGeneration(own), other.getClusterGeneration(manifest)),
			cmp.Compare(own.Generation, manifest.Generation), cmp.Compare(own.LastVersion, manifest.LastVersion))
		return order > 0 && keyspace.GetRange(own).OverlapsRange(keyspace.GetRange(manifest))
	})
}

// claimRepository accepts an empty prefix, or the repository of the source's cluster.
func claimRepository(
	ctx context.Context, repository objstore.Store, source bucket.Ownership,
) (repairedKeys []string, _ error) {
	if err := requireConfirmedDeletes(ctx, repository); err != nil {
		return nil, err
	}
	// The listing comes first, because another process of the same backup can store repositoryKey at any time.
	contentError := requireUnusedPrefix(ctx, repository)
	var cluster bucket.ClusterMarker
	if err := readJSON(ctx, repository, repositoryKey, &cluster); err == nil {
		return nil, requireSameLineage(cluster, source)
	} else if ignoreDamage(err) != nil {
		return nil, fmt.Errorf("target: %w", err)
	}
	if contentError == nil {
		marker := repositoryMarker{ClusterMarker: source.GetOwner(), HasCompleteCatalog: true}
		return nil, writeJSON(ctx, repository, repositoryKey, marker)
	}
	isRepaired, err := repairRepositoryMarker(ctx, repository, source)
	if err != nil || !isRepaired {
		return nil, cmp.Or(err, contentError)
	}
	return []string{repositoryKey}, nil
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
func loadPreviousRecord(ctx context.Context, repository objstore.Store, entries []*catalogEntry) (*record, error) {
	if len(entries) == 0 {
		return &record{}, nil
	}
	previous, err := readRecord(ctx, repository, entries[len(entries)-1].id)
	if err != nil {
		return &record{}, ignoreDamage(err)
	}
	return previous, nil
}

func newRecord(startTime time.Time, copied copyResult) *record {
	created := &record{Summary: Summary{
		ID: startTime.Format(idLayout), StartTime: startTime, EndTime: time.Now().UTC(),
		Problems: copied.problems, OtherProblems: copied.otherProblems, RepairedKeys: copied.repairedKeys,
	}, LastRecheckedKey: copied.lastRecheckedKey}
	for _, partition := range copied.partitions {
		if isPlaceholder(partition.manifest) {
			created.OmittedRanges = append(created.OmittedRanges, keyspace.GetRange(partition.manifest))
			continue
		}
		partition.manifest.DeleteList = nil
		encoded := format.EncodeManifest(partition.manifest)
		created.Partitions = append(created.Partitions, partitionRecord{encoded, len(partition.problems) > 0})
		created.manifests = append(created.manifests, partition.manifest)
		created.StoredBytes += format.GetStoredBytes(partition.manifest)
	}
	created.PartitionCount = len(created.Partitions)
	return created
}
