package flush

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/shard"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

var errBucketOutdated = errors.New("the bucket may be an older copy")

// manifestKeys holds the keys of the last publications of this process and of the cluster, as strings.
type manifestKeys struct{ own, cluster atomic.Value }

// GetLastManifestKey returns the last manifest that this process has published, or "". Any task may call it.
func (s *Service) GetLastManifestKey() string {
	key, _ := s.manifestKeys.own.Load().(string)
	return key
}

// SetClusterManifestKey names a manifest that the bucket must have for a flush to count, or none. Any task may call it.
func (s *Service) SetClusterManifestKey(key string) { s.manifestKeys.cluster.Store(key) }

// observePublication records when the replica learned of its published manifest.
func (r *Replica) observePublication() {
	if s := &r.lineage; s.observed != r.state.Published && !r.state.IsPublicationPending {
		s.observed, s.observedAt = r.state.Published, r.state.Host.Now()
	}
}

// findLocalReplica returns nil if the node has no replica for hash. It runs in a callback of shard.Set.Post.
func (r *Replica) findLocalReplica(hash uint64) *Replica {
	for other := range r.shard.IterateNodeFlushes {
		if other.state.ContainsHash(hash) {
			return other
		}
	}
	return nil
}

// findLastPublication returns the replica of the node that has most recently learned of a publication, or nil.
func (r *Replica) findLastPublication() (last *Replica) {
	for other := range r.shard.IterateNodeFlushes {
		s := &other.lineage
		if s.observed.GetLogIndex() != 0 && (last == nil || s.observedAt > last.lineage.observedAt) {
			last = other
		}
	}
	return last
}

// listRequiredManifests returns the last publications of r, of its node, and that the controller knows. It
// returns none while writes are suspended. It runs in a callback of shard.Set.Post.
func (r *Replica) listRequiredManifests() (required []bucket.StoredManifest) {
	if r.state.Node.AreWritesSuspended(r.state.Host.Now()) {
		return nil
	}
	for _, source := range slices.Compact([]*Replica{r, r.findLastPublication()}) {
		if source != nil && source.lineage.observed.GetLogIndex() != 0 {
			manifest := source.lineage.observed
			required = append(required, bucket.StoredManifest{ID: format.GetManifestID(manifest), Content: manifest})
		}
	}
	key, _ := r.service.manifestKeys.cluster.Load().(string)
	// A local replica learns of its partition's publications before the controller does.
	if id, isValid := format.ParseManifestKey(key); isValid && r.findLocalReplica(id.Range.First) == nil {
		required = append(required, bucket.StoredManifest{ID: id})
	}
	return required
}

// verifyContinuity fails unless the bucket has the last publications that this node knows. It follows the PUTs of each
// edit and publication: the store's endpoint can lead to an older copy at any time, and that copy can be current for
// any one partition. It runs in any task.
func (t *flushTerm) verifyContinuity(ctx context.Context) error {
	required, err := shard.RunOnLoop(ctx, t.host.Set(), sched.NoTimeout, func() ([]bucket.StoredManifest, error) {
		return t.owner.listRequiredManifests(), nil
	})
	if err != nil {
		return err
	}
	return sched.RunConcurrently(t.node.Runtime, len(required), len(required), func(index int) error {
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
		t.post(func() { t.state.RecordStoreResult("upload", err) })
		_ = sched.Sleep(ctx, t.node.Runtime, timeouts.StoreRetryDelay) // The loop checks ctx.
	}
}

// verifyObjects is verifyContinuity, and then requires the objects in written: the endpoint can have returned from an
// older copy after their PUTs.
func (t *flushTerm) verifyObjects(ctx context.Context, edit *formatpb.Edit, written *formatpb.Replacements) error {
	if err := t.verifyContinuity(ctx); err != nil {
		return err
	}
	isStored, err := t.service.retryBucketCheck(ctx, func() (bool, error) {
		return bucket.HasEditObjects(ctx, t.node.Store, edit, written)
	})
	if isStored || err != nil {
		return err
	}
	return fmt.Errorf("%w: it lacks objects whose PUTs have succeeded", errBucketOutdated)
}

// verifyManifestKey follows verifyContinuity, because an older copy can have received the PUT of key.
func (t *flushTerm) verifyManifestKey(ctx context.Context, key string) error {
	isStored, err := t.service.retryBucketCheck(ctx, func() (bool, error) {
		_, err := t.node.Store.Get(ctx, key, 0, 1)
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
	hasManifest := func() (bool, error) {
		return bucket.HasPublication(ctx, t.node.Runtime, t.node.Store, id, content)
	}
	if isStored, err := t.service.retryBucketCheck(ctx, hasManifest); isStored || err != nil {
		return err
	}
	t.host.Set().Post(func() {
		if t.ctx.Err() != nil {
			return
		}
		// Their checks report a gap, or store a lost manifest or index file again.
		for _, r := range []*Replica{t.owner, t.owner.findLocalReplica(id.Range.First)} {
			if r != nil && r.flusher != nil {
				r.lineage.requestCheck()
				r.flusher.lineage.repair.dueAt = 0
				r.state.Group.Wake()
			}
		}
	})
	return fmt.Errorf("%w: it has neither %s nor a later manifest together with its newest index file or its copy; "+
		"see \"Old bucket\" in the runbook", errBucketOutdated, id.GetKey())
}

// retryBucketCheck repeats a failed check, because an error makes the caller repeat its upload or merge.
func (s *Service) retryBucketCheck(ctx context.Context, check func() (bool, error)) (bool, error) {
	runtime := s.node.Runtime
	deadline := runtime.Elapsed() + timeouts.BucketCheck
	for {
		isStored, err := check()
		if err == nil || runtime.Elapsed() >= deadline || sched.Sleep(ctx, runtime, timeouts.StoreRetryDelay) != nil {
			return isStored, err
		}
	}
}
