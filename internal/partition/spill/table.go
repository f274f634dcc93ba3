package spill

import (
	"context"
	"slices"

	"github.com/qcommit/qcommit/internal/gen/spillpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/partition/replica"
	"github.com/qcommit/qcommit/internal/platform/mempool"
	"github.com/qcommit/qcommit/internal/platform/pacing"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
	"github.com/qcommit/qcommit/internal/session"
	"github.com/qcommit/qcommit/internal/storage/spillindex"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// A session is large if its payloads are 1/largeSessionDivisor of a memtable. The admission limits a session's
// share of the buffer, and so underestimates it by at most that fraction.
const largeSessionDivisor = 16

func findLargeSessions(table *session.Memtable) (sessions []*spillpb.SpillSession) {
	for _, sessionID := range table.IterateSessions() {
		size := table.GetPayloadBytes(session.NewKey(sessionID))
		if size*largeSessionDivisor >= table.Size {
			hash := keyspace.HashSessionID(sessionID)
			sessions = append(sessions, &spillpb.SpillSession{Hash: uint64(hash), PayloadBytes: size})
		}
	}
	return sessions
}

func toSpilledCommit(c session.LiveCommit) spillindex.Commit {
	return spillindex.Commit{
		Version: c.Head.Version, FirstIndex: c.FirstIndex, NextIndex: c.NextIndex, CommitTime: c.CommitTime,
		EntryIndex: c.EntryIndex, PayloadOffset: c.PayloadOffset, PayloadSize: c.PayloadSize,
		IsFragmented: c.Flags&session.IsFragmented != 0,
	}
}

// writeTable stores the index of a sealed memtable.
func (s *Spiller) writeTable(
	ctx context.Context, sealed *session.Memtable, summary *spillpb.SpillMemtable, source *spillpb.SpillSource,
) (*spillindex.Table, error) {
	pacer := pacing.NewPacer(ctx)
	content := replica.NewSource(sealed, keyspace.AllHashes, pacer)
	defer content.Close()
	sessions, dedupRecords := content.SortSessions(), content.CollectDedupRecords()
	tree.SortDedupRecords(dedupRecords, 0, pacer)
	writer := s.node.SpillTables.NewWriter(ctx, &spillpb.SpillFooter{
		Source: source, Memtables: []*spillpb.SpillMemtable{summary},
		MaxCommitIdTime: sealed.CommitIDTimes.Max, HasOpaqueCommitIds: sealed.HasOpaqueCommitIDs,
	}, int64(len(sessions)), int64(len(dedupRecords)))
	defer writer.Close()
	var live []session.LiveCommit
	for _, session := range sessions {
		records := sealed.GetSessionChain(session.Index)
		last := records.GetLast()
		live, _ = records.AppendLiveCommits(live[:0], last.Head.FirstIndex, last.Head.NextIndex)
		for _, commit := range slices.Backward(live) {
			writer.AddCommit(toSpilledCommit(commit))
		}
		writer.AddSession(sealed.GetSessionID(session.Index), spillindex.Session{
			Head: sealed.GetSessionHead(session.Index), EntryIndex: last.EntryIndex,
			HasRemoval: sealed.HasRemoval(session.Index),
		})
	}
	for _, record := range dedupRecords {
		writer.AddDedupRecord(record)
	}
	for _, hash := range sealed.ListMissingSessions() {
		writer.AddMissingSession(hash)
	}
	return writer.FinishTable()
}

// rebuildTable writes a table for the memtables of damaged from startIndex on. It holds one of them at a time.
func (s *Spiller) rebuildTable(
	ctx context.Context, log *logstore.Group, damaged *spillindex.Table, startIndex uint64,
) (*spillindex.Table, error) {
	var parts spillindex.Index
	defer func() { s.removeTables(parts...) }()
	for _, summary := range damaged.GetMemtables() {
		if summary.StartIndex < startIndex {
			continue
		}
		var arena mempool.Arena
		sealed, _, err := replica.LoadMemtable(log.NewReader(&arena), summary.StartIndex, summary.SealIndex, nil)
		arena.Release()
		if err != nil {
			return nil, err
		}
		part, err := s.writeTable(ctx, sealed, summary, damaged.GetSource())
		if err != nil {
			return nil, err
		}
		parts = append(parts, part)
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
	return s.node.SpillTables.MergeTables(ctx, parts)
}
