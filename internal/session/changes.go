package session

import (
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// A leader with subscribers publishes these events, in log order, as the Owner of a backend.Result.

// AppliedWrites is an entry that a leader has applied. Nobody changes the entry afterwards.
type AppliedWrites struct {
	Records RecordReader
	// HistoryVersion is that of the partition's manifest.
	HistoryVersion uint64
}

// Progress says that no later write to a session in Hashes has a version below NextVersion.
type Progress struct {
	Hashes      keyspace.Range
	NextVersion uint64
}

// LostRange says that the following events may omit writes to Hashes.
type LostRange struct{ Hashes keyspace.Range }

// DescribeChange returns what a prefix watch reports of a session with head.
func DescribeChange(sessionID string, head format.Head, historyVersion uint64) *pb.SessionChange {
	change := &pb.SessionChange{
		SessionId: sessionID, Version: head.Version, UpdateTime: head.GetCommitTime(), Deleted: head.IsDeleted,
	}
	if !head.IsDeleted {
		change.FirstIndex, change.NextIndex = head.FirstIndex, head.NextIndex
		change.RewriteVersion, change.Closed = max(head.RewriteVersion, historyVersion), head.Extensions.IsClosed()
	}
	return change
}
