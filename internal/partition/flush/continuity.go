package flush

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/shard"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

var errBucketOutdated = errors.New("the bucket may be an older copy")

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
		if s.observed.id.LogIndex != 0 && (last == nil || s.observed.learnedAt > last.lineage.observed.learnedAt) {
			last = other
		}
	}
	return last
}

// listRequiredPublications returns the last publications of r and of the cluster. The second is the one that the
// controller knows, or that of this node, or both if either can be the newer one. It returns none while writes are
// suspended. It runs in a callback of shard.Set.Post.
func (r *Replica) listRequiredPublications() (required []publication) {
	if r.state.Node.AreWritesSuspended(r.state.Host.Now()) {
		return nil
	}
	sources := slices.Compact([]*Replica{r, r.findLastPublication()})
	// A local replica learns of its partition's publications before the controller does.
	if remote := r.service.publications.getRemote(); remote != nil && r.findLocalReplica(remote.id.Range.First) == nil {
		required = append(required, *remote)
		if last := sources[len(sources)-1]; last != nil && remote.newIndexKey != "" &&
			remote.learnedAt > last.lineage.observed.learnedAt {
			sources = sources[:1]
		}
	}
	for _, source := range sources {
		if source != nil && source.lineage.observed.id.LogIndex != 0 {
			required = append(required, source.lineage.observed)
		}
	}
	return required
}

func (t *flushTerm) loadRequiredPublications(ctx context.Context) ([]publication, error) {
	return shard.RunOnLoop(ctx, t.host.Set(), sched.NoTimeout, func() ([]publication, error) {
		return t.owner.listRequiredPublications(), nil
	})
}

// verifyContinuity fails unless the bucket has the last publications that this node knows. It follows the PUTs of each
// edit and publication: the store's endpoint can lead to an older copy at any time, and that copy can be current for
// any one partition. It runs in any task.
func (t *flushTerm) verifyContinuity(ctx context.Context) error {
	required, err := t.loadRequiredPublications(ctx)
	if err != nil {
		return err
	}
	return t.requirePublications(ctx, required)
}

func (t *flushTerm) requirePublications(ctx context.Context, required []publication) error {
	return sched.RunConcurrently(t.node.Runtime, len(required), len(required), func(index int) error {
		if t.hasNewIndexFile(ctx, required[index]) {
			return nil
		}
		return t.requireManifest(ctx, required[index].id, required[index].content)
	})
}

// hasNewIndexFile is the cheap proof that the bucket is no copy from before a publication. It is false after any error.
func (t *flushTerm) hasNewIndexFile(ctx context.Context, required publication) bool {
	if required.newIndexKey == "" {
		return false
	}
	_, err := t.node.Store.Get(ctx, required.newIndexKey, 0, 1)
	return err == nil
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
	required, err := t.loadRequiredPublications(ctx)
	if err != nil {
		return err
	}
	// The listing of the new objects also shows the previous flush of the same term.
	var own []publication
	var ownKeys []string
	required = slices.DeleteFunc(required, func(previous publication) bool {
		id, _, _ := format.ParseObjectKey(previous.newIndexKey)
		isOwn := id.Range == keyspace.GetRange(edit) && id.Generation == edit.Generation && id.Term == written.Term
		if isOwn {
			own, ownKeys = append(own, previous), append(ownKeys, previous.newIndexKey)
		}
		return isOwn
	})
	if err := t.requirePublications(ctx, required); err != nil {
		return err
	}
	hasObjects := func() (bool, error) { return bucket.HasEditObjects(ctx, t.node.Store, edit, written, ownKeys...) }
	isStored, err := t.service.retryBucketCheck(ctx, hasObjects)
	if !isStored && err == nil && len(own) > 0 {
		if err := t.requirePublications(ctx, own); err != nil {
			return err
		}
		ownKeys = nil
		isStored, err = t.service.retryBucketCheck(ctx, hasObjects)
	}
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
	return fmt.Errorf("%w: it has neither %s nor a later manifest together with its newest index file or its copy",
		errBucketOutdated, id.GetKey())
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
