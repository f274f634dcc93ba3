package flush

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/partition/replica"
	"github.com/qcommit/qcommit/internal/platform/pacing"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
	"github.com/qcommit/qcommit/internal/session"
	"github.com/qcommit/qcommit/internal/storage/compaction"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// writeRun uploads the live messages of a sealed memtable that are in the range of manifest.
func (s *Service) writeRun(
	ctx context.Context, job *tree.Job, log *logstore.Group, table *session.Memtable, manifest *format.Manifest,
) (*formatpb.Edit, error) {
	size := table.Size
	if err := s.uploadMemory.Acquire(ctx, size); err != nil {
		return nil, err
	}
	source := replica.NewSource(table, keyspace.GetRange(manifest), pacing.NewPacer(ctx))
	defer source.Close()
	// The entries are released as soon as they are copied into objects, whose memory has its own bound.
	releaseEntries := sync.OnceFunc(func() {
		source.ReleaseEntries()
		s.uploadMemory.Release(size)
	})
	defer releaseEntries()
	if err := source.ReadEntries(log); err != nil {
		return nil, fmt.Errorf("read log entries %d to %d: %w", table.StartIndex+1, table.SealIndex, err)
	}
	table = source.Table
	sessions := func(yield func(tree.SessionChange) bool) {
		defer releaseEntries()
		source.YieldChanges(yield)
	}
	input := tree.FlushInput{
		FlushedIndex: table.SealIndex, LastVersion: max(table.LastVersion, manifest.LastVersion), Sessions: sessions,
		Dedup: source.CollectDedupRecords(), MaxCommitIDTime: table.CommitIDTimes.Max,
		CommitIDTimeGaps: table.CommitIDTimes.Gaps, OldestCommitTime: table.OldestCommitTime,
		HasOpaqueCommitIDs: table.HasOpaqueCommitIDs, OldestRemovalTime: table.OldestRemovalTime,
		Requests: table.CollectRequests(), HasMetadata: table.HasMetadata(), HasExtensions: table.HasExtensions(),
		PreviousVersion: source.FindPreviousVersion(),
	}
	settings := s.node.Settings.Get()
	input.HasOwnDedupFile = compaction.NeedsOwnDedupFile(settings.DedupWindow, settings.GetEraseSchedule())
	if !input.HasOwnDedupFile || slices.ContainsFunc(manifest.DedupSections, format.HasSessionIDs) {
		input.OldestDeleteTime = table.OldestDeleteTime
	}
	edit, err := s.node.Trees.WriteRun(ctx, job, input)
	if source.Err != nil {
		return nil, source.Err
	}
	return edit, err
}
