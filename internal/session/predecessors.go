package session

import (
	"slices"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

var errOutOfOrder = pb.NewError(pb.ErrorCode_ERROR_CODE_OUT_OF_ORDER,
	"the leader has not recently accepted every write of preceding_commit_ids")

// hasAcceptedPredecessors reports whether all predecessors of write precede it in this leader's log.
// A predecessor that is already flushed counts as missing, which costs its client one more attempt.
func (e *Evaluator) hasAcceptedPredecessors(write Request) bool {
	// A fragmented write passed this check in the same term, before its first fragment.
	return write.IsFragmented || !slices.ContainsFunc(write.Predecessors, func(earlier backend.Predecessor) bool {
		_, isFound := e.findUnflushedWrite(write.Key, earlier)
		return !isFound
	})
}

// checkExpectedCommit is the condition expected_commit_id. head is that of the session.
func (e *Evaluator) checkExpectedCommit(write Request, head format.Head) *pb.Error {
	if write.Extensions.ExpectedCommitID == "" {
		return nil
	}
	version := GetLiveVersion(head)
	if expected, _ := e.findUnflushedWrite(write.Key, write.GetExpectedCommit()); version != 0 &&
		expected.Version == version {
		return nil
	}
	conflict := pb.NewError(pb.ErrorCode_ERROR_CODE_VERSION_CONFLICT,
		"the current version is %d, which is not that of an unflushed commit with the expected_commit_id %q",
		version, write.Extensions.ExpectedCommitID)
	conflict.CurrentVersion = version
	return conflict
}

func (e *Evaluator) findUnflushedWrite(key Key, write backend.Predecessor) (format.DedupRecord, bool) {
	if earlier, isProposed := e.overlay.findDedupRecord(write.DedupKey); isProposed {
		return earlier, true
	}
	for _, table := range slices.Backward(e.state.GetMemtables()) {
		if earlier, isFound := table.findDedupRecord(key, write.DedupKey, write.CommitIDTime); isFound {
			return earlier, true
		}
	}
	return format.DedupRecord{}, false
}
