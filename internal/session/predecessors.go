package session

import (
	"slices"

	"github.com/qcommit/qcommit/internal/api/backend"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

var errOutOfOrder = pb.NewError(pb.ErrorCode_ERROR_CODE_OUT_OF_ORDER,
	"the leader has not recently accepted every write of preceding_commit_ids")

// hasAcceptedPredecessors reports whether all predecessors of write precede it in this leader's log.
// A predecessor that is already flushed counts as missing, which costs its client one more attempt.
func (e *Evaluator) hasAcceptedPredecessors(write Request) bool {
	// A fragmented write passed this check in the same term, before its first fragment.
	return write.IsFragmented || !slices.ContainsFunc(write.Predecessors, func(earlier backend.Predecessor) bool {
		return !e.hasUnflushedWrite(write.Key, earlier)
	})
}

func (e *Evaluator) hasUnflushedWrite(key Key, write backend.Predecessor) bool {
	if _, isProposed := e.overlay.findDedupRecord(write.DedupKey); isProposed {
		return true
	}
	for _, table := range slices.Backward(e.state.GetMemtables()) {
		if _, isFound := table.findDedupRecord(key, write.DedupKey, write.CommitIDTime); isFound {
			return true
		}
	}
	return false
}
