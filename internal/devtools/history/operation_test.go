package history

import (
	"testing"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func TestValidTruncationMayBeRefusedOnlyForItsCommitID(t *testing.T) {
	request := &pb.CommitRequest{SessionId: "a", Messages: [][]byte{{1}}, TruncateFrom: new(uint64(0))}
	for message, expectedCount := range map[string]int{futureCommitIDMessage: 0, "truncate_from is too large": 1} {
		refusal := pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "%s", message)
		violations := Check([]Operation{NewCommit(Call{CallTime: 1, ReturnTime: 2}, request, nil, refusal)}, Options{})
		if len(violations) != expectedCount {
			t.Errorf("the refusal %q gives the violations %v, expected %d", message, violations, expectedCount)
		}
	}
}
