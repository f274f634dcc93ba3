package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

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
	// IsSourceConfirmed states that the source is still in use after a restore from the repository.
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
	job := newBackupJob(repository, entries, previous, options)
	job.source, job.progress = source, progress
	if options.IsWorker {
		return Summary{}, newTransfer(job).executeSharedTasks(ctx)
	}
	created, err := copyState(ctx, job)
	if err != nil {
		return Summary{}, err
	}
	created.Cluster, created.OriginID = ownership.GetOwner(), ownership.GetOriginID()
	created.OutdatedPartitions = append(created.OutdatedPartitions, describeRegressions(previous, created)...)
	isUnchanged := len(entries) > 0 && entries[len(entries)-1].position == getPosition(created.manifests)
	usageError := checkSourceIsInUse(ctx, source, repository, isUnchanged, options.IsSourceConfirmed)
	if usageError != nil && isUnchanged {
		// Copies of an abandoned state would displace the earlier backups from --keep-last.
		return Summary{}, fmt.Errorf("no backup was added: %w", usageError)
	}
	err = lease.runWhileValid(ctx, func(ctx context.Context) error {
		return addBackup(ctx, repository, entries, created)
	})
	if err == nil {
		_ = deleteTasks(ctx, repository) // The backup is complete, and the next one or a prune deletes what remains.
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
		job.previous, scope = &record{}, "all-"+scope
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

// copyState copies the objects of job.source, and returns the record that references them.
func copyState(ctx context.Context, job copyJob) (*record, error) {
	startTime := time.Now().UTC()
	unpublished, err := bucket.WaitForPublication(ctx, sched.NewSystemRuntime(), job.source, bucket.Shard{})
	if err != nil {
		return nil, fmt.Errorf("source: %w", err)
	}
	copied, err := copyCluster(ctx, job)
	if err != nil {
		return nil, fmt.Errorf("%w; the backup is incomplete, and repeating the command resumes it", err)
	}
	created := newRecord(startTime, copied)
	for _, changes := range unpublished {
		if !changes.AreContainedIn(created.manifests) {
			created.OutdatedPartitions = append(created.OutdatedPartitions, changes.String())
		}
	}
	// Without a cluster marker, a reader would ignore the first manifests of the newer generation.
	hasOtherGeneration := func(m *format.Manifest) bool { return m.Generation != created.manifests[0].Generation }
	if slices.ContainsFunc(created.manifests, hasOtherGeneration) {
		return nil, errors.New("the source is being restored; repeat the backup when qcommit init has finished")
	}
	created.Settings, err = readSettings(ctx, job.source)
	if err != nil {
		return nil, fmt.Errorf("read the cluster settings: %w", err)
	}
	return created, nil
}

// describeRegressions names the partitions of created of which previous has a newer state. A manifest is deleted only
// after a newer one exists, so the source has lost that of previous.
func describeRegressions(previous, created *record) (problems []string) {
	for _, manifest := range created.manifests {
		if previous.hasNewerState(manifest) {
			problems = append(problems, fmt.Sprintf(
				"partition %v: the source has lost a manifest, and backup %s has a newer state",
				format.GetRange(manifest), previous.ID))
		}
	}
	return problems
}

// hasNewerState reports whether r has changes in the range of manifest that manifest lacks.
func (r *record) hasNewerState(manifest *format.Manifest) bool {
	return slices.ContainsFunc(r.manifests, func(own *format.Manifest) bool {
		order := cmp.Or(cmp.Compare(own.Generation, manifest.Generation),
			cmp.Compare(own.LastVersion, manifest.LastVersion))
		return order > 0 && format.GetRange(own).OverlapsRange(format.GetRange(manifest))
	})
}

// claimRepository accepts an empty prefix, or the repository of the source's cluster.
func claimRepository(ctx context.Context, repository objstore.Store, source bucket.Ownership) error {
	// The listing comes first, because another process of the same backup can store repositoryKey at any time.
	contentError := requireNoKeys(ctx, repository, "", "--to must be empty or hold backups, never a cluster")
	var cluster bucket.ClusterMarker
	if err := readJSON(ctx, repository, repositoryKey, &cluster); err == nil {
		return requireSameLineage(cluster, source)
	} else if !errors.Is(err, objstore.ErrNotFound) {
		return fmt.Errorf("target: %w", err)
	}
	if contentError != nil {
		return contentError
	}
	marker := repositoryMarker{ClusterMarker: source.GetOwner(), HasCompleteCatalog: true}
	return writeJSON(ctx, repository, repositoryKey, marker)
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
	}, LastRecheckedKey: copied.lastRecheckedKey}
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
