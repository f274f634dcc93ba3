package server

import (
	"context"
	"strings"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// executeWithGeneratedID runs a write whose caller has sent no commit ID.
//
// If this node's clock is wrong, the leader refuses the time in a generated ID. If no attempt can have taken effect,
// the write is then repeated with an ID with the cluster's time. Neither that proof nor the expiry of the second ID
// depends on the age of the call, because both clocks of a suspended machine can stop.
func (s *Server) executeWithGeneratedID(
	ctx context.Context, executeWrite func(ctx context.Context, commitID string) (message, error),
) (message, error) {
	response, err := executeWrite(ctx, backend.NewCommitID(time.Now()))
	if err == nil || !s.isTimeRefusedWithoutEffect(backend.ConvertError(err)) {
		return response, err
	}
	clusterTime, isFound := backend.ParseClusterTime(backend.ConvertError(err).Message)
	if !isFound {
		return response, err
	}
	return executeWrite(ctx, backend.NewCommitID(clusterTime))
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
