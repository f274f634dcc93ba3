package partition

import (
	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/node/buffer"
	"github.com/qcommit/qcommit/internal/session"
	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

var errIndexFull = &pb.Error{
	Code: pb.ErrorCode_ERROR_CODE_BUFFER_FULL, RetryAfterMs: uint32(buffer.FixedRetryDelay.Milliseconds()),
	Message: "the index has reached its limit on a node of this partition, so new sessions, larger metadata and " +
		"commits with the caller's own commit_id are refused; enlarge the disks or --index-limit, add nodes or " +
		"delete sessions",
}

func (p *partition) hasFullIndex() bool {
	return p.manager.budget.GetUsage().IsIndexFull() || p.group.HasVoterWithFullIndex()
}

// checkIndexBudget refuses a commit that enlarges the full index of any voter. head is that of its session.
func (p *partition) checkIndexBudget(write *backend.Write, head format.Head) *pb.Error {
	addsKey := session.GetLiveVersion(head) == 0 || write.HasCommitID && write.CommitIDTime == 0
	growsIndex := addsKey || write.GetMetadataSize() > len(head.Metadata)
	if write.IsDelete || !growsIndex || !p.hasFullIndex() {
		return nil
	}
	p.manager.metrics.refusals.Inc()
	return errIndexFull
}
