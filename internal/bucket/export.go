package bucket

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/qcommit/qcommit/internal/format"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/payload"
	"github.com/qcommit/qcommit/internal/sched"
	"github.com/qcommit/qcommit/internal/tree"
)

const (
	// manifestTaskCount is the number of manifests that are read at once.
	manifestTaskCount = 8
	// maxEarlySize bounds the bytes that a task fetches before it may emit, with sessionOverhead per session.
	maxEarlySize    = 8 << 20
	sessionOverhead = 256
)

// ExportOptions select the sessions of Export.
type ExportOptions struct {
	Prefix string
	// OnProgress, if set, receives the estimated fraction of the stored bytes that is finished.
	OnProgress func(fraction float64)
}

type exporter struct {
	runtime sched.Runtime
	store   objstore.Store
	options ExportOptions
	emit    func(sessionID string, commit format.Commit) error

	storedBytes, exportedBytes int64
}

// Export passes the live messages of each published session to emit, one commit at a time and one
// session after another. emit may keep the payloads. A session whose newest version has no live message
// ends with an empty commit. Each session comes from one manifest. If a running cluster collects an
// object meanwhile, the export continues with the next session in the newest manifest.
func Export(ctx context.Context, runtime sched.Runtime, store objstore.Store, options ExportOptions, emit func(sessionID string, commit format.Commit) error) error {
	e := &exporter{runtime: runtime, store: store, options: options, emit: emit}
	return e.exportRange(ctx, format.AllHashes, "", 0)
}

// exportRange exports the sessions after afterID. failureCount counts the attempts since the last progress.
func (e *exporter) exportRange(ctx context.Context, hashRange format.HashRange, afterID string, failureCount int) error {
	manifests, err := LoadManifests(ctx, e.store, hashRange)
	if err != nil {
		return err
	}
	if failureCount == 0 {
		for _, manifest := range manifests {
			e.storedBytes += format.GetStoredBytes(manifest)
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tasks := make([]*manifestTask, 0, len(manifests))
	for index, manifest := range manifests {
		for len(tasks) < min(len(manifests), index+manifestTaskCount) {
			tasks = append(tasks, e.startTask(ctx, manifests[len(tasks)], afterID))
		}
		task, previousFailureCount := tasks[index], failureCount
		task.permission.Set(struct{}{}, nil)
		// The task ends with ctx, and must not emit after the export has returned.
		_, err := task.result.Wait(context.WithoutCancel(ctx), sched.NoTimeout)
		if task.lastID != afterID {
			previousFailureCount = 0
		}
		if errors.Is(err, objstore.ErrNotFound) && previousFailureCount < maxLoadAttempts {
			err = e.exportRange(ctx, format.GetRange(manifest), task.lastID, previousFailureCount+1)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// manifestTask exports one manifest. It starts early to hide the store's latency, but emits only once
// it has permission.
type manifestTask struct {
	// lastID is the last session that was emitted.
	lastID             string
	permission, result *sched.Future[struct{}]
}

func (e *exporter) startTask(ctx context.Context, manifest *format.Manifest, afterID string) *manifestTask {
	task := &manifestTask{lastID: afterID, permission: sched.NewFuture[struct{}](e.runtime), result: sched.NewFuture[struct{}](e.runtime)}
	e.runtime.Go(func() { task.result.Set(struct{}{}, e.exportManifest(ctx, manifest, task)) })
	return task
}

// exportManifest exports the sessions after task.lastID, and advances it with each one.
func (e *exporter) exportManifest(ctx context.Context, manifest *format.Manifest, task *manifestTask) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	runs, objects, err := openRemoteRuns(ctx, e.runtime, e.store, manifest.Runs)
	if err != nil {
		return err
	}
	var spool sessionSpool
	defer spool.close()
	loader := tree.NewLoader(e.runtime, e.store, prefetchBatchCount)
	sessions := tree.NewSessionIterator(runs, format.GetRange(manifest), max(e.options.Prefix, task.lastID+"\x00"))
	hasPermission, queuedSize := false, int64(0)
	waitForPermission := func() (err error) {
		if !hasPermission {
			_, err = task.permission.Wait(ctx, sched.NoTimeout)
			hasPermission = err == nil
		}
		return err
	}
	for sessions.Next() && strings.HasPrefix(sessions.ID, e.options.Prefix) {
		sessionID, hash, head := sessions.ID, sessions.Hash, sessions.Head
		if head.IsDeleted {
			continue
		}
		if !sessions.IsCovered() {
			return sessions.NewCoverageError()
		}
		queuedSize += sessionOverhead
		for _, extent := range sessions.Extents {
			queuedSize += extent.Length
		}
		if queuedSize > maxEarlySize {
			if err := waitForPermission(); err != nil {
				return err
			}
		}
		for _, extent := range sessions.Extents {
			key := objects[extent.RunIndex][extent.ObjectIndex].ID.GetDataKey()
			loader.AddExtent(key, extent.Extent, func(data []byte) error { return spool.addExtent(key, extent.Extent, data) })
			if err := loader.RunIfFull(ctx); err != nil {
				return err
			}
		}
		loader.AddStep(func() error {
			if err := waitForPermission(); err != nil {
				return err
			}
			task.lastID = sessionID
			return e.emitSession(&spool, sessionID, hash, head)
		})
		if err := loader.RunIfFull(ctx); err != nil {
			return err
		}
	}
	if sessions.Err != nil {
		return sessions.Err
	}
	return loader.Run(ctx)
}

func (e *exporter) emitSession(spool *sessionSpool, sessionID string, hash uint64, head format.Head) error {
	var lastVersion uint64
	err := spool.drainExtents(func(extent spooledExtent) error {
		commits, err := format.DecodeLiveCommits(nil, extent.data, extent.Extent, hash, head.FirstIndex)
		if err != nil {
			return fmt.Errorf("session %q in object %s: %w", sessionID, extent.key, err)
		}
		for _, commit := range commits {
			if err := e.emit(sessionID, commit); err != nil {
				return err
			}
			lastVersion = commit.Version
		}
		if e.exportedBytes += extent.Length; e.options.OnProgress != nil {
			e.options.OnProgress(min(1, float64(e.exportedBytes)/float64(max(1, e.storedBytes))))
		}
		return nil
	})
	if err != nil || lastVersion == head.Version {
		return err
	}
	return e.emit(sessionID, format.Commit{Version: head.Version, FirstIndex: head.NextIndex, CommitTime: head.UpdateTime, Payload: payload.Append(nil, nil)})
}
