package partition

import (
	"context"
	"slices"

	"github.com/qcommit/qcommit/internal/gen/backlogpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/partition/logentry"
	"github.com/qcommit/qcommit/internal/platform/mempool"
	"github.com/qcommit/qcommit/internal/platform/pacing"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
	"github.com/qcommit/qcommit/internal/storage/backlog"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// A session is large if its payloads are 1/largeSessionDivisor of a memtable. The admission limits a session's
// share of the buffer, and so underestimates it by at most that fraction.
const largeSessionDivisor = 16

func (m *memtable) findLargeSessions() (sessions []*backlogpb.BacklogSession) {
	for _, sessionID := range m.sessionIDs.iterateStrings() {
		size := m.sessions.find(getSessionKey(sessionID)).getPayloadBytes()
		if size*largeSessionDivisor >= m.size {
			hash := keyspace.HashSessionID(sessionID)
			sessions = append(sessions, &backlogpb.BacklogSession{Hash: uint64(hash), PayloadBytes: size})
		}
	}
	return sessions
}

func (c liveCommit) toBacklogCommit() backlog.Commit {
	return backlog.Commit{
		Version: c.Head.Version, FirstIndex: c.firstIndex, NextIndex: c.nextIndex, CommitTime: c.Head.UpdateTime,
		EntryIndex: c.entryIndex, PayloadOffset: c.payloadOffset, PayloadSize: c.payloadSize,
		IsFragmented: c.Flags&logentry.IsFragmented != 0,
	}
}

// newLiveCommit returns a commit whose record has only the fields that a read needs.
func newLiveCommit(c backlog.Commit) liveCommit {
	r := &indexedRecord{entryIndex: c.EntryIndex, payloadOffset: c.PayloadOffset, payloadSize: c.PayloadSize}
	r.Head = logentry.Head{Version: c.Version, UpdateTime: c.CommitTime}
	r.MessageCount = uint32(c.NextIndex - c.FirstIndex)
	if c.IsFragmented {
		r.Flags = logentry.IsFragmented
	}
	return liveCommit{r, c.FirstIndex, c.NextIndex}
}

// writeTable stores the index of a sealed memtable.
func (m *Manager) writeTable(
	ctx context.Context, sealed *memtable, summary *backlogpb.BacklogMemtable, source *backlogpb.BacklogSource,
) (*backlog.Table, error) {
	scratch := flushScratches.Acquire()
	defer flushScratches.Release(scratch)
	content := runSource{table: sealed, hashRange: keyspace.AllHashes, scratch: scratch, pacer: pacing.NewPacer(ctx)}
	sessions, dedupRecords := content.sortSessions(), content.collectDedupRecords()
	tree.SortDedupRecords(dedupRecords, 0, content.pacer)
	writer := m.options.Backlog.NewWriter(ctx, &backlogpb.BacklogFooter{
		Source: source, Memtables: []*backlogpb.BacklogMemtable{summary},
		MaxCommitIdTime: sealed.commitIDTimes.Max, HasOpaqueCommitIds: sealed.hasOpaqueCommitIDs,
	}, int64(len(sessions)), int64(len(dedupRecords)))
	defer writer.Close()
	var live []liveCommit
	for _, session := range sessions {
		records := chain{sealed.records, sealed.lastRecords[session.index]}
		last := records.getLast()
		live, _ = records.appendLiveCommits(live[:0], last.Head.FirstIndex, last.Head.NextIndex)
		for _, commit := range slices.Backward(live) {
			writer.AddCommit(commit.toBacklogCommit())
		}
		writer.AddSession(sealed.sessionIDs.getString(session.index), backlog.Session{
			Head: sealed.getHead(records.last), EntryIndex: last.entryIndex,
			HasRemoval: sealed.hasRemoval[session.index],
		})
	}
	for _, record := range dedupRecords {
		writer.AddDedupRecord(record)
	}
	var missingHashes []keyspace.SessionHash
	for _, unchained := range sealed.unchainedDeletes {
		missingHashes = append(missingHashes, unchained.sessionHash)
	}
	slices.Sort(missingHashes)
	for _, hash := range slices.Compact(missingHashes) {
		writer.AddMissingSession(hash)
	}
	return writer.FinishTable()
}

// rebuildTable writes a table for the memtables of damaged from startIndex on. It holds one of them at a time.
func (m *Manager) rebuildTable(
	ctx context.Context, log *logstore.Group, damaged *backlog.Table, startIndex uint64,
) (*backlog.Table, error) {
	var parts backlog.Index
	defer func() { m.removeTables(parts...) }()
	for _, summary := range damaged.GetMemtables() {
		if summary.StartIndex < startIndex {
			continue
		}
		var arena mempool.Arena
		sealed, _, err := loadMemtable(log.NewReader(&arena), summary.StartIndex, summary.SealIndex, nil)
		arena.Release()
		if err != nil {
			return nil, err
		}
		part, err := m.writeTable(ctx, sealed, summary, damaged.GetSource())
		if err != nil {
			return nil, err
		}
		parts = append(parts, part)
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
	return m.options.Backlog.MergeTables(ctx, parts)
}
