package logstore

import (
	"fmt"
	"slices"
	"sort"

	"google.golang.org/protobuf/proto"

	"github.com/qcommit/qcommit/internal/gen/logstorepb"
)

// groupImage is the durable state of a group. Mutations and replay both change it through
// applyRecord, so they cannot disagree.
type groupImage struct{ *logstorepb.GroupImage }

// applyRecord applies a record of any kind that modifies an existing group.
func (g groupImage) applyRecord(record label, data []byte) error {
	switch record.kind {
	case kindGroupMetadata:
		g.Metadata = data
	case kindHardState:
		g.Term, g.Vote = record.term, record.index
	case kindArchive:
		g.ArchivedIndex = record.index
	case kindEntry:
		if record.index <= g.getBaseIndex() || record.index > g.LastIndex+1 {
			return fmt.Errorf("entry %d of group %d is outside [%d, %d]",
				record.index, g.Id, g.getBaseIndex()+1, g.LastIndex+1)
		}
		if record.index <= g.LastIndex {
			g.TermRuns = g.TermRuns[:g.countTermRuns(record.index-1)]
		}
		if len(g.TermRuns) == 0 || g.TermRuns[len(g.TermRuns)-1].Term != record.term {
			g.TermRuns = append(g.TermRuns, &logstorepb.GroupTermRun{FirstIndex: record.index, Term: record.term})
		}
		g.LastIndex = record.index
	case kindCheckpoint, kindInstallSnapshot:
		if record.kind == kindInstallSnapshot || record.index >= g.LastIndex {
			g.TermRuns, g.LastIndex, g.ArchivedIndex = nil, record.index, 0
		} else {
			g.TermRuns = slices.Delete(g.TermRuns, 0, max(0, g.countTermRuns(record.index+1)-1))
		}
		g.Snapshot, g.SnapshotIndex, g.SnapshotTerm = data, record.index, record.term
	default:
		return fmt.Errorf("record kind %d of group %d is unknown", record.kind, g.Id)
	}
	g.Commit = record.commit
	return nil
}

// countTermRuns returns the number of runs that start at or before index.
func (g groupImage) countTermRuns(index uint64) int {
	return sort.Search(len(g.TermRuns), func(runIndex int) bool { return g.TermRuns[runIndex].FirstIndex > index })
}

// getBaseIndex returns the index after which the entries are in the WAL.
func (g groupImage) getBaseIndex() uint64 { return max(g.SnapshotIndex, g.ArchivedIndex) }

// getTerm returns the term of an entry or of the snapshot index.
func (g groupImage) getTerm(index uint64) uint64 {
	if runCount := g.countTermRuns(index); index > g.SnapshotIndex && runCount > 0 {
		return g.TermRuns[runCount-1].Term
	}
	return g.SnapshotTerm
}

// encodeMessage panics on failure, which requires a string or required field that no message here has.
func encodeMessage(message proto.Message) []byte {
	data, err := proto.MarshalOptions{Deterministic: true}.Marshal(message)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", message, err))
	}
	return data
}
