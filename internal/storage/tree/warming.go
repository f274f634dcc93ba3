package tree

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/platform/pacing"
	"github.com/qcommit/qcommit/internal/storage/commitcache"
	"github.com/qcommit/qcommit/internal/storage/format"
)

const (
	// liveSessionAge is the time after its last write for which a session is warmed.
	liveSessionAge = 15 * time.Minute
	// maxWarmedSessionSize limits a session to its newest bytes, so that a few large ones cannot use a whole pass.
	maxWarmedSessionSize = 16 << 20
	// A step ends when its extents, and visitCost for each session, reach warmingStepSize.
	warmingStepSize = 4 << 20
	visitCost       = 512
)

var errTreeRetired = errors.New("the tree was replaced during the step")

// WarmingPass is the position of a pass that downloads what the disk cache lacks of a partition's live sessions.
// Each step may use a newer tree.
type WarmingPass struct {
	// CacheShare is the partition's part of the disk cache. The pass visits the newest runs up to that size, and
	// writes at most half as much, so that it leaves the newer half of the cache alone.
	CacheShare int64
	IsFinished bool

	afterSessionID string
	writtenSize    int64
}

// RepeatWrites makes the next step visit the sessions after previous again, if any of them was written.
func (p *WarmingPass) RepeatWrites(previous *WarmingPass) {
	if p.writtenSize > previous.writtenSize {
		p.afterSessionID, p.IsFinished = previous.afterSessionID, false
	}
}

// warmingStep is one call of Tree.WarmCache.
type warmingStep struct {
	WarmingPass
	tree   *Tree
	runs   []RunReader
	loader *Loader
	writer *commitcache.Writer
	pacer  *pacing.Pacer
	size   int64
}

// WarmCache takes one step of pass, and returns the next position unless it fails.
func (t *Tree) WarmCache(ctx context.Context, pass WarmingPass) (WarmingPass, error) {
	options := &t.store.options
	step := warmingStep{
		WarmingPass: pass, tree: t, runs: t.openNewestRuns(pass.CacheShare),
		loader: NewLoader(options.Runtime, t.store.warmingStore, 0), writer: options.DiskCache.NewWriter(ctx),
	}
	// The age of the commits counts from the creation of the writer. If the tree is in use after that, the erasure of
	// any of its messages waits until they have expired.
	err := errTreeRetired
	if !t.isRetired.Load() {
		err = step.copySessions(ctx)
	}
	return step.WarmingPass, errors.Join(err, step.writer.Close())
}

// openNewestRuns returns the fewest runs that hold the newest size bytes.
func (t *Tree) openNewestRuns(size int64) (runs []RunReader) {
	for index := len(t.runs) - 1; index >= 0 && size > 0; index-- {
		runs = append(runs, t.OpenRun(index))
		size -= t.runs[index].Run.LiveBytes
	}
	slices.Reverse(runs)
	return runs
}

func (s *warmingStep) copySessions(ctx context.Context) error {
	options := &s.tree.store.options
	minUpdateTime := options.Runtime.Now().Add(-min(liveSessionAge, options.DiskCache.GetMaxAge())).UnixMicro()
	s.pacer = options.Scheduler.NewPacer(ctx, pacing.Warming)
	sessions := NewSessionIterator(s.runs, keyspace.GetRange(s.tree.manifest), s.afterSessionID+"\x00")
	for s.size < warmingStepSize && sessions.Next() {
		s.afterSessionID = sessions.ID
		s.size += visitCost
		s.pacer.CountBytes(visitCost)
		if sessions.Head.UpdateTime < minUpdateTime {
			continue
		}
		if err := s.queueMissingExtents(ctx, sessions); err != nil {
			return err
		}
	}
	if sessions.Err != nil {
		return sessions.Err
	}
	err := s.loader.Run(ctx)
	s.IsFinished = s.size < warmingStepSize || !s.hasBudget()
	return err
}

func (s *warmingStep) hasBudget() bool { return s.writtenSize < s.CacheShare/2 }

func (s *warmingStep) queueMissingExtents(ctx context.Context, session *SessionIterator) error {
	reader := &sessionReader{
		tree: s.tree, sessionID: session.ID, sessionHash: session.Hash, low: session.Head.FirstIndex,
		cacheVersion: format.GetCacheVersion(s.tree.manifest, session.Head),
	}
	if reader.cacheVersion == 0 {
		return nil
	}
	reader.onDisk = s.tree.store.options.DiskCache.FindSession(ctx, session.ID, reader.cacheVersion)
	start := len(session.Extents)
	for size := int64(0); start > 0 && size < maxWarmedSessionSize; size += session.Extents[start].Length {
		start--
	}
	for _, extent := range session.Extents[start:] {
		if reader.isOnDisk(extent) {
			continue
		}
		object, err := s.runs[extent.RunIndex].ReadObject(extent.ObjectIndex)
		if err != nil {
			return err
		}
		s.size += extent.Length
		s.loader.AddExtent(object.ID.GetDataKey(), extent.Extent, func(data []byte, damage error) error {
			if damage != nil && s.tree.isRetired.Load() {
				return errTreeRetired // The object may have been collected, so the step is repeated.
			}
			s.copyExtent(reader, extent.Extent, data)
			return s.writer.Err()
		})
	}
	return nil
}

// copyExtent writes only the commits that the cache lacks, because a merged extent can be much longer than the gap.
// It skips a damaged extent, which the scrub reports.
func (s *warmingStep) copyExtent(reader *sessionReader, extent format.Extent, data []byte) {
	commits, err := format.DecodeLiveCommits(nil, data, extent, reader.sessionHash, reader.low)
	s.pacer.CountBytes(commitOverhead * len(commits)) // A packed extent takes far longer than its length suggests.
	isCached := func(commit format.Commit) bool {
		return reader.onDisk.ContainsMessages(commit.FirstIndex, commit.GetNextIndex())
	}
	for err == nil && len(commits) > 0 && s.hasBudget() {
		count := 0
		for ; count < len(commits) && !isCached(commits[count]); count++ {
			s.writtenSize += int64(len(commits[count].Payload))
		}
		if count > 0 {
			s.writer.AddCommits(reader.sessionID, commitcache.Rewrite{Version: reader.cacheVersion}, commits[:count])
		}
		commits = commits[max(count, 1):]
	}
}
