package partition

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/replication"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

var errBucketOutdated = errors.New("the bucket may be an older copy")

// manifestKeys holds the keys of the last publications of this process and of the cluster, as strings.
type manifestKeys struct{ own, cluster atomic.Value }

// GetLastManifestKey returns the last manifest that this process has published, or "". Any task may call it.
func (m *Manager) GetLastManifestKey() string {
	key, _ := m.manifestKeys.own.Load().(string)
	return key
}

// SetClusterManifestKey names a manifest that the bucket must have for a flush to count, or none. Any task may call it.
func (m *Manager) SetClusterManifestKey(key string) { m.manifestKeys.cluster.Store(key) }

// observePublication records when the replica learned of its published manifest.
func (p *partition) observePublication() {
	if s := &p.lineage; s.observed != p.published && !p.isPublicationPending {
		s.observed, s.observedAt = p.published, p.manager.host.Now()
	}
}

// findLastPublication returns the replica that has most recently learned of a publication, or nil.
func (m *Manager) findLastPublication() (last *partition) {
	for _, p := range m.partitions {
		if p.lineage.observed.GetLogIndex() != 0 && (last == nil || p.lineage.observedAt > last.lineage.observedAt) {
			last = p
		}
	}
	return last
}

// listRequiredManifests returns the last publications that this node's replicas and the controller know. It returns
// none during SuspendWrites, by which recover --from-bucket accepts the bucket as it is.
func (m *Manager) listRequiredManifests() (ids []format.ManifestID) {
	if m.host.Now() < m.suspendedUntil {
		return nil
	}
	if p := m.findLastPublication(); p != nil {
		ids = append(ids, format.GetManifestID(p.lineage.observed))
	}
	key, _ := m.manifestKeys.cluster.Load().(string)
	// A local replica learns of its partition's publications before the controller does.
	if id, isValid := format.ParseManifestKey(key); isValid && m.findPartition(id.Range.First) == nil {
		ids = append(ids, id)
	}
	return ids
}

// verifyContinuity fails unless the bucket has the last publications that this node knows. It follows the PUTs of each
// edit and publication: the store's endpoint can lead to an older copy at any time, and that copy can be current for
// this partition. It runs in any task.
func (t *flushTerm) verifyContinuity(ctx context.Context) error {
	m := t.partition.manager
	ids, err := replication.RunOnLoop(ctx, m.host, sched.NoTimeout, func() ([]format.ManifestID, error) {
		return m.listRequiredManifests(), nil
	})
	for index := 0; index < len(ids) && err == nil; index++ {
		err = t.requireManifest(ctx, ids[index])
	}
	return err
}

// verifyFlush is verifyContinuity, and then requires the objects of edit: the endpoint can have returned from an older
// copy after their PUTs. A merge needs no such check, because its inputs stay until its output has been read.
func (t *flushTerm) verifyFlush(ctx context.Context, job *tree.Job, edit *formatpb.Edit) error {
	if err := t.verifyContinuity(ctx); err != nil {
		return err
	}
	m := t.partition.manager
	isStored, err := m.retryBucketCheck(ctx, func() (bool, error) {
		return bucket.HasFlushObjects(ctx, m.options.Store, edit, job.GetReplacements())
	})
	if isStored || err != nil {
		return err
	}
	return fmt.Errorf("%w: it lacks objects whose PUTs have succeeded", errBucketOutdated)
}

func (t *flushTerm) requireManifest(ctx context.Context, id format.ManifestID) error {
	m := t.partition.manager
	base := format.NewManifest(id.Generation, id.Range.First, id.Range.Last)
	base.Depth, base.LogIndex = id.Depth, id.LogIndex
	hasManifest := func() (bool, error) { return bucket.HasManifestSince(ctx, m.options.Store, base) }
	if isStored, err := m.retryBucketCheck(ctx, hasManifest); isStored || err != nil {
		return err
	}
	t.post(func() {
		// Their checks report a gap, or publish a lost manifest again.
		for _, p := range []*partition{t.partition, m.findPartition(id.Range.First)} {
			if p != nil && p.flusher != nil {
				p.lineage.requestCheck()
				p.group.Wake()
			}
		}
	})
	return fmt.Errorf("%w: it has neither %s nor a later manifest", errBucketOutdated, id.GetKey())
}

// retryBucketCheck repeats a failed check, because an error makes the caller repeat its upload or merge.
func (m *Manager) retryBucketCheck(ctx context.Context, check func() (bool, error)) (bool, error) {
	runtime := m.options.Runtime
	deadline := runtime.Elapsed() + firstCheckTimeout
	for {
		isStored, err := check()
		if err == nil || runtime.Elapsed() >= deadline || sched.Sleep(ctx, runtime, storeRetryDelay) != nil {
			return isStored, err
		}
	}
}
