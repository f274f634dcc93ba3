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
// If this node's clock is wrong, the leader refuses the time in a generated ID. If no attempt can have taken effect,
// the write is then repeated with an ID without a time. The age of the call is no such proof, because both clocks of a
// suspended machine can stop.
func (s *Server) executeWithGeneratedID(
	ctx context.Context, executeWrite func(ctx context.Context, commitID string) (message, error),
) (message, error) {
	startTime := time.Now()
	response, err := executeWrite(ctx, backend.NewCommitID(startTime))
	if err == nil || !s.isTimeRefusedWithoutEffect(backend.ConvertError(err)) {
		return response, err
	}
	return executeWrite(backend.WithFirstSendTime(ctx, startTime), rand.Text())
}

// isTimeRefusedWithoutEffect reports whether refusal is a leader's own refusal of the time in a commit ID. Each
// forwarder prefixes the message if one of its attempts has an unknown outcome. A gateway of release 0.3.0 does not do
// so for an expired ID.
func (s *Server) isTimeRefusedWithoutEffect(refusal *pb.Error) bool {
	if strings.HasPrefix(refusal.Message, backend.ExpiredCommitIDMessagePrefix) {
		return s.isCursorFormatEnabled() // Then no node runs that release.
	}
	return strings.HasPrefix(refusal.Message, backend.FutureCommitIDMessagePrefix)
}
