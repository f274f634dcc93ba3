package server

import (
	"cmp"
	"time"

	"github.com/qcommit/qcommit/internal/admission"
	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/security"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// A ticket is part of a URL, which proxies log, and cannot be revoked without its token. So it expires soon.
const (
	defaultTicketLifetime = 5 * time.Minute
	maxTicketLifetime     = time.Hour
)

func (s *Server) issueWatchTicket(principal *security.Principal, request *pb.WatchTicketRequest) (message, error) {
	if err := admitSession(principal, security.RoleReadOnly, request.SessionId); err != nil {
		return nil, err
	}
	lifetime := cmp.Or(time.Duration(request.ExpiresInMs)*time.Millisecond, defaultTicketLifetime)
	if lifetime > maxTicketLifetime {
		return nil, backend.NewInvalidArgumentError("expires_in_ms is %d; the limit is %d",
			request.ExpiresInMs, maxTicketLifetime.Milliseconds())
	}
	expiryTime := time.Now().Add(lifetime).Truncate(time.Millisecond)
	ticket, err := s.options.Security.IssueWatchTicket(principal, request.SessionId, expiryTime)
	return &pb.WatchTicketResponse{Ticket: ticket, ExpiryTime: expiryTime.UnixMicro()}, err
}

// AcquireEventStream implements httpapi.Executor. A stream's connection is never idle and so never replaced. Without
// this bound, the holder of one ticket could occupy every HTTP connection of the node.
func (e httpExecutor) AcquireEventStream(principal *security.Principal, sessionID string) (func(), error) {
	streams := e.server.eventStreams
	stream, isAdmitted := streams.tryAcquire(admission.Key{Token: principal.Name, Group: sessionID}, 1)
	if !isAdmitted {
		return nil, streams.refusal
	}
	return stream.release, nil
}
