package bucket

import (
	"context"
	"errors"
	"fmt"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

const (
	// maxEarlySize bounds the bytes that a task fetches before it may emit, with sessionOverhead per session.
	maxEarlySize    = 8 << 20
	sessionOverhead = 256
)

// manifestTask exports one manifest. It starts early to hide the store's latency, but emits only once
// it has permission.
type manifestTask struct {
	*exporter
	manifest *format.Manifest
	losses   *lossChecker
	// lastID is the last session that was emitted or skipped.
	lastID             string
	permission, result *sched.Future[struct{}]
	hasPermission      bool
	queuedSize         int64
	// isEmitting stays true if an error has left a session incomplete.
	isEmitting bool

	loader     *tree.Loader
	readObject func(tree.RunExtent) (format.Object, error)
	spool      sessionSpool
	// damage is the first that the loader has found in the session that is being spooled.
	damage  error
	commits []format.Commit
}

func (e *exporter) startTask(
	ctx context.Context, manifest *format.Manifest, afterID string, isFirstAttempt bool,
) *manifestTask {
	task := &manifestTask{
		exporter: e, manifest: manifest, lastID: afterID,
		losses: &lossChecker{
			store: e.store, manifest: manifest, prefersNewest: isFirstAttempt, isLost: map[string]bool{},
		},
		permission: sched.NewFuture[struct{}](e.runtime), result: sched.NewFuture[struct{}](e.runtime),
	}
	e.runtime.Go(func() {
		err := task.exportSessions(ctx, task.queueIndexedSessions)
		if tree.IsDamage(err) && !task.isEmitting {
			err = task.exportSessions(ctx, task.queueSalvagedSessions)
		}
		task.result.Set(struct{}{}, err)
	})
	return task
}

// exportSessions exports the sessions after t.lastID, and advances it with each one.
func (t *manifestTask) exportSessions(ctx context.Context, queueSessions func(context.Context, string) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	t.loader, t.damage = tree.NewLoader(t.runtime, t.store, prefetchBatchCount), nil
	defer func() {
		t.spool.close()
		t.spool, t.loader, t.readObject, t.commits = sessionSpool{}, nil, nil, nil
	}()
	if err := queueSessions(ctx, max(t.options.Prefix, t.lastID+"\x00")); err != nil {
		return err
	}
	return t.loader.Run(ctx)
}

// queueIndexedSessions stops at the first damage of an index file.
func (t *manifestTask) queueIndexedSessions(ctx context.Context, firstID string) error {
	runs, objects, err := openRemoteRuns(ctx, t.runtime, t.store, t.manifest.Runs)
	if err != nil {
		return err
	}
	t.readObject = func(extent tree.RunExtent) (format.Object, error) {
		return objects.getObject(extent), nil
	}
	sessions := tree.NewSessionIterator(runs, t.options.Shard.selectHashes(t.manifest), firstID)
	for sessions.Next() && t.options.matchesSession(sessions.ID) {
		if err := objects.loadObjects(ctx, sessions.Extents); err != nil {
			return err
		}
		if err := t.queueSession(ctx, sessions); err != nil {
			return err
		}
	}
	return sessions.Err
}

// queueSalvagedSessions is slower than queueIndexedSessions, and continues after damaged index pages.
func (t *manifestTask) queueSalvagedSessions(ctx context.Context, firstID string) (err error) {
	runs, hashRange := openDamagedRuns(ctx, t.losses), t.options.Shard.selectHashes(t.manifest)
	t.readObject = func(extent tree.RunExtent) (format.Object, error) {
		return runs[extent.RunIndex].ReadObject(extent.ObjectIndex)
	}
	sessions := tree.NewSalvageIterator(runs, hashRange, firstID)
	for sessions.Next() && t.options.matchesSession(sessions.ID) {
		if sessions.Damage != nil {
			err = t.queueSessionEnd(ctx, &sessions.SessionIterator, sessions.Damage)
		} else {
			err = t.queueSession(ctx, &sessions.SessionIterator)
		}
		if err != nil {
			return err
		}
	}
	for _, gap := range sessions.Gaps {
		t.loader.AddStep(func() error {
			err := t.waitForPermission(ctx)
			if err == nil {
				t.skipUnknownSessions(hashRange, gap)
			}
			return err
		})
	}
	return sessions.Err
}

// waitForPermission fails once ctx is canceled, so that no further session is started.
func (t *manifestTask) waitForPermission(ctx context.Context) error {
	if t.hasPermission {
		return ctx.Err()
	}
	_, err := t.permission.Wait(ctx, sched.NoTimeout)
	t.hasPermission = err == nil
	return err
}

func (t *manifestTask) queueSession(ctx context.Context, session *tree.SessionIterator) error {
	if session.Head.IsDeleted {
		return nil
	}
	if !session.IsCovered() {
		return t.queueSessionEnd(ctx, session, session.NewCoverageError())
	}
	t.queuedSize += sessionOverhead + int64(len(session.Head.Metadata))
	for _, extent := range session.Extents {
		t.queuedSize += extent.Length
	}
	if t.queuedSize > maxEarlySize {
		if err := t.waitForPermission(ctx); err != nil {
			return err
		}
	}
	hash, trimIndex := session.Hash, session.Head.FirstIndex
	for _, extent := range session.Extents {
		object, damage := t.readObject(extent)
		if tree.IsDamage(damage) {
			return t.queueSessionEnd(ctx, session, damage)
		} else if damage != nil {
			return damage
		}
		key := object.ID.GetDataKey()
		if t.isVerified != nil && t.isVerified(t.manifest.Runs[extent.RunIndex], key) {
			continue
		}
		t.loader.AddExtent(key, extent.Extent, func(data []byte, damage error) error {
			if damage == nil {
				t.commits, damage = format.DecodeLiveCommits(t.commits[:0], data, extent.Extent, hash, trimIndex)
			}
			if damage != nil {
				return t.recordDamage(ctx, key, extent.Extent, damage)
			}
			return t.spool.addExtent(key, extent.Extent, data)
		})
		if err := t.loader.RunIfFull(ctx); err != nil {
			return err
		}
	}
	return t.queueSessionEnd(ctx, session, nil)
}

func (t *manifestTask) recordDamage(ctx context.Context, key string, extent format.Extent, damage error) error {
	if t.damage == nil {
		t.damage = fmt.Errorf("messages %d to %d in %s: %w", extent.FirstIndex, extent.NextIndex-1, key, damage)
	}
	if errors.Is(damage, objstore.ErrNotFound) {
		return t.losses.confirmLoss(ctx, key)
	}
	return nil
}

// queueSessionEnd queues the step that emits the spooled session, or skips all of it after any damage.
func (t *manifestTask) queueSessionEnd(ctx context.Context, session *tree.SessionIterator, indexDamage error) error {
	sessionID, hash, head := session.ID, session.Hash, session.Head
	t.loader.AddHeadStep(head, func() error {
		if err := t.waitForPermission(ctx); err != nil {
			return err
		}
		t.lastID = sessionID
		if indexDamage != nil {
			t.damage = indexDamage
		}
		if t.damage != nil {
			t.skipSession(sessionID, t.damage)
		} else if t.emit != nil {
			t.isEmitting = true
			if err := t.emitSession(&t.spool, sessionID, hash, head); err != nil {
				return err
			}
		}
		t.spool.discardExtents()
		t.damage, t.isEmitting = nil, false
		return nil
	})
	return t.loader.RunIfFull(ctx)
}
