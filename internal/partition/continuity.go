package partition

import (
	"context"
	"errors"
	"fmt"
	"slices"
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

// listRequiredManifests returns the last publications of own, of this node's replicas, and that the controller knows.
// It returns none during SuspendWrites, by which recover --from-bucket accepts the bucket as it is.
func (m *Manager) listRequiredManifests(own *partition) (required []bucket.StoredManifest) {
	if m.host.Now() < m.suspendedUntil {
		return nil
	}
	for _, p := range slices.Compact([]*partition{own, m.findLastPublication()}) {
		if p != nil && p.lineage.observed.GetLogIndex() != 0 {
			manifest := p.lineage.observed
			required = append(required, bucket.StoredManifest{ID: format.GetManifestID(manifest), Content: manifest})
		}
	}
	key, _ := m.manifestKeys.cluster.Load().(string)
	// A local replica learns of its partition's publications before the controller does.
	if id, isValid := format.ParseManifestKey(key); isValid && m.findPartition(id.Range.First) == nil {
		required = append(required, bucket.StoredManifest{ID: id})
	}
	return required
}

// verifyContinuity fails unless the bucket has the last publications that this node knows. It follows the PUTs of each
// edit and publication: the store's endpoint can lead to an older copy at any time, and that copy can be current for
// any one partition. It runs in any task.
func (t *flushTerm) verifyContinuity(ctx context.Context) error {
	m := t.partition.manager
	required, err := replication.RunOnLoop(ctx, m.host, sched.NoTimeout, func() ([]bucket.StoredManifest, error) {
		return m.listRequiredManifests(t.partition), nil
	})
	if err != nil {
		return err
	}
	return sched.RunConcurrently(m.options.Runtime, len(required), len(required), func(index int) error {
		return t.requireManifest(ctx, required[index].ID, required[index].Content)
	})
}

// verifyEdit precedes the proposal of every edit. written is nil if edit has no objects. Otherwise the check repeats
// until the store answers, because another upload would only add orphans.
func (t *flushTerm) verifyEdit(ctx context.Context, edit *formatpb.Edit, written *formatpb.Replacements) error {
	if written == nil {
		return t.verifyContinuity(ctx)
	}
	for {
		err := t.verifyObjects(ctx, edit, written)
		if err == nil || errors.Is(err, errBucketOutdated) || ctx.Err() != nil {
			return err
		}
		t.post(func() { t.partition.recordStoreResult("upload", err) })
		_ = sched.Sleep(ctx, t.partition.manager.options.Runtime, storeRetryDelay) // The loop checks ctx.
	}
}

// verifyObjects is verifyContinuity, and then requires the objects in written: the endpoint can have returned from an
// older copy after their PUTs.
func (t *flushTerm) verifyObjects(ctx context.Context, edit *formatpb.Edit, written *formatpb.Replacements) error {
	if err := t.verifyContinuity(ctx); err != nil {
		return err
	}
	m := t.partition.manager
	isStored, err := m.retryBucketCheck(ctx, func() (bool, error) {
		return bucket.HasEditObjects(ctx, m.options.Store, edit, written)
	})
	if isStored || err != nil {
		return err
	}
	return fmt.Errorf("%w: it lacks objects whose PUTs have succeeded", errBucketOutdated)
}

// verifyManifestKey follows verifyContinuity, because an older copy can have received the PUT of key.
func (t *flushTerm) verifyManifestKey(ctx context.Context, key string) error {
	m := t.partition.manager
	isStored, err := m.retryBucketCheck(ctx, func() (bool, error) {
		_, err := m.options.Store.Get(ctx, key, 0, 1)
		if tree.IsObjectDamage(err) {
			return false, nil
		}
		return err == nil, err
	})
	if isStored || err != nil {
		return err
	}
	return fmt.Errorf("%w: it lacks %s, whose PUT has succeeded", errBucketOutdated, key)
}

func (t *flushTerm) requireManifest(ctx context.Context, id format.ManifestID, content *format.Manifest) error {
	m := t.partition.manager
	hasManifest := func() (bool, error) {
		return bucket.HasPublication(ctx, m.options.Runtime, m.options.Store, id, content)
	}
	if isStored, err := m.retryBucketCheck(ctx, hasManifest); isStored || err != nil {
		return err
	}
	t.post(func() {
		// Their checks report a gap, or store a lost manifest or index file again.
		for _, p := range []*partition{t.partition, m.findPartition(id.Range.First)} {
			if p != nil && p.flusher != nil {
				p.lineage.requestCheck()
				p.flusher.lineage.repair.dueAt = 0
				p.group.Wake()
			}
		}
	})
	return fmt.Errorf("%w: it has neither %s nor a later manifest together with its newest index file or its copy",
		errBucketOutdated, id.GetKey())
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
