package server

import (
	"context"
	"crypto/rand"
	"strings"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// executeWithGeneratedID runs a write whose caller has sent no commit ID.
//
// If this node's clock is wrong, the leader refuses the time in a generated ID. That result means that no attempt
// took effect within the deduplication window. The write is then repeated with an ID without
// a time, which the leader applies only if the first attempt is still within that window.
func executeWithGeneratedID(
	ctx context.Context, executeWrite func(ctx context.Context, commitID string) (message, error),
) (message, error) {
	startTime := time.Now()
	response, firstError := executeWrite(ctx, backend.NewCommitID(startTime))
	refusal := backend.ConvertError(firstError)
	if !refusal.GetIsExpired() && !strings.HasPrefix(refusal.GetMessage(), backend.FutureCommitIDMessagePrefix) {
		return response, firstError
	}
	response, err := executeWrite(backend.WithFirstSendTime(ctx, startTime), rand.Text())
	code := backend.ConvertError(err).GetCode()
	// The leader evaluates conditions after it has checked the age. Other errors can precede that check.
	isEvaluated := code == pb.ErrorCode_ERROR_CODE_VERSION_CONFLICT || code == pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT
	if err != nil && refusal.IsExpired && !isEvaluated && code != pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN {
		return nil, firstError
	}
	return response, err
}
