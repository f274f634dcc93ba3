package partition

import (
	"context"
	"errors"
	"fmt"

	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/replication"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
)

var errBucketOutdated = errors.New("the bucket may be an older copy")

// observePublication records when the replica learned of its published manifest.
func (p *partition) observePublication() {
	if s := &p.lineage; s.observed != p.published {
		s.observed, s.observedAt = p.published, p.manager.host.Now()
	}
}

// findLastPublication returns the replica that has most recently learned of a publication. It returns nil during
// SuspendWrites, by which recover --from-bucket accepts the bucket as it is.
func (m *Manager) findLastPublication() (last *partition) {
	if m.host.Now() < m.suspendedUntil {
		return nil
	}
	for _, p := range m.partitions {
		if p.lineage.observed.GetLogIndex() != 0 && (last == nil || p.lineage.observedAt > last.lineage.observedAt) {
			last = p
		}
	}
	return last
}

// verifyContinuity fails unless the bucket has the last publication that any replica of this node knows. It follows
// the PUTs of each edit and publication: the store's endpoint can lead to an older copy at any time, and that copy can
// be current for this partition. It runs in any task.
func (t *flushTerm) verifyContinuity(ctx context.Context) error {
	m := t.partition.manager
	last, err := replication.RunOnLoop(ctx, m.host, sched.NoTimeout, func() (*format.Manifest, error) {
		if p := m.findLastPublication(); p != nil {
			return p.lineage.observed, nil
		}
		return nil, nil
	})
	if last == nil {
		return err
	}
	id := format.GetManifestID(last)
	if isStored, err := m.findManifestSince(ctx, last); isStored || err != nil {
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

// findManifestSince retries bucket.HasManifestSince, because an error makes the caller repeat its upload or merge.
func (m *Manager) findManifestSince(ctx context.Context, base *format.Manifest) (bool, error) {
	runtime := m.options.Runtime
	deadline := runtime.Elapsed() + firstCheckTimeout
	for {
		isStored, err := bucket.HasManifestSince(ctx, m.options.Store, base)
		if err == nil || runtime.Elapsed() >= deadline || sched.Sleep(ctx, runtime, storeRetryDelay) != nil {
			return isStored, err
		}
	}
}
