package partition

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/qcommit/qcommit/internal/backend"
	"github.com/qcommit/qcommit/internal/compaction"
	"github.com/qcommit/qcommit/internal/format"
	"github.com/qcommit/qcommit/internal/format/formatpb"
	"github.com/qcommit/qcommit/internal/logstore"
	"github.com/qcommit/qcommit/internal/tree"
)

// writeRun uploads the live messages of a sealed memtable that are in the range of manifest.
func (m *Manager) writeRun(ctx context.Context, job *tree.Job, log *logstore.Group, table *memtable, manifest *format.Manifest) (*formatpb.Edit, error) {
	if err := m.uploadMemory.Acquire(ctx, table.size); err != nil {
		return nil, err
	}
	source := runSource{table: table, hashRange: format.GetRange(manifest)}
	// The entries are released as soon as they are copied into objects, whose memory has its own bound.
	releaseEntries := sync.OnceFunc(func() {
		source.entries = nil
		m.uploadMemory.Release(table.size)
	})
	defer releaseEntries()
	var err error
	if source.entries, err = log.ReadEntries(table.startIndex+1, table.sealIndex); err != nil {
		return nil, fmt.Errorf("read log entries %d to %d: %w", table.startIndex+1, table.sealIndex, err)
	}
	sessions := func(yield func(tree.SessionChange) bool) {
		defer releaseEntries()
		source.yieldChanges(yield)
	}
	input := tree.FlushInput{
		FlushedIndex: table.sealIndex, LastVersion: max(table.lastVersion, manifest.LastVersion), Sessions: sessions,
		Dedup: make([]format.DedupRecord, 0, len(table.records)), MaxCommitIDTime: table.maxCommitIDTime,
		HasOpaqueCommitIDs: table.hasOpaqueCommitIDs, OldestRemovalTime: table.oldestRemovalTime,
		Requests: table.collectRequests(),
	}
	settings := m.options.Settings.Get()
	input.HasOwnDedupFile = compaction.NeedsOwnDedupFile(settings.DedupWindow, settings.EraseDeadline)
	if !input.HasOwnDedupFile || slices.ContainsFunc(manifest.DedupSections, format.HasSessionIDs) {
		input.OldestDeleteTime = table.oldestDeleteTime
	}
	for index := range table.records {
		if r := &table.records[index]; r.flags&hasCommitID != 0 {
			input.Dedup = append(input.Dedup, r.getDedupRecord())
		}
	}
	edit, err := m.options.Trees.WriteRun(ctx, job, input)
	if source.err != nil {
		return nil, source.err
	}
	return edit, err
}

// runSource joins a memtable with the data of its log entries.
type runSource struct {
	table     *memtable
	entries   [][]byte
	hashRange format.HashRange
	err       error
}

func (s *runSource) yieldChanges(yield func(tree.SessionChange) bool) {
	ids := &s.table.sessionIDs
	var sessionIndexes []int32
	for index, sessionID := range ids.iterateIDs() {
		if s.hashRange.ContainsHash(backend.HashSessionID(sessionID)) {
			sessionIndexes = append(sessionIndexes, int32(index))
		}
	}
	slices.SortFunc(sessionIndexes, func(a, b int32) int { return strings.Compare(ids.getID(int(a)), ids.getID(int(b))) })
	var live []liveCommit
	var commits []format.Commit
	for _, sessionIndex := range sessionIndexes {
		records := chain{s.table.records, s.table.lastRecords[sessionIndex]}
		change := tree.SessionChange{ID: ids.getID(int(sessionIndex)), Head: records.getLast().head}
		live, _ = records.appendLiveCommits(live[:0], change.Head.FirstIndex, change.Head.NextIndex)
		commits = commits[:0]
		for _, commit := range slices.Backward(live) {
			commits = append(commits, s.getCommit(commit, change.Head.FirstIndex))
		}
		change.Commits = commits
		if s.err != nil || !yield(change) {
			return
		}
	}
}

// getCommit returns commit without its replaced messages and those before trimIndex.
func (s *runSource) getCommit(commit liveCommit, trimIndex uint64) format.Commit {
	stored := commit.withPayload(s.getPayload(commit.indexedRecord))
	if s.err == nil && (stored.MessageCount != commit.messageCount || stored.FirstIndex < trimIndex) {
		stored, s.err = format.CutCommit(stored, trimIndex)
	}
	return stored
}
