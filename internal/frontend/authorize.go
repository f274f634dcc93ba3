package frontend

import (
	"cmp"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/security"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// checkQuery authorizes and validates a request that is not a commit or the delete of one session.
func checkQuery(principal *security.Principal, request any) *pb.Error {
	switch request := request.(type) {
	case *pb.ReadRequest:
		return cmp.Or(principal.AuthorizeSessions(security.RoleReadOnly, "session_id", request.SessionId),
			backend.ValidateRead(request))
	case *pb.StatRequest:
		return checkSession(principal, security.RoleReadOnly, request.SessionId)
	case *pb.WatchTicketRequest:
		return checkSession(principal, security.RoleReadOnly, request.SessionId)
	case *pb.ListRequest:
		return cmp.Or(principal.AuthorizeSessions(security.RoleReadOnly, "prefix", request.Prefix),
			backend.ValidateList(request.Prefix, request.Limit))
	case *pb.ListPartitionRequest:
		return cmp.Or(principal.AuthorizeSessions(security.RoleReadOnly, "prefix", request.Prefix),
			backend.ValidateListPartition(request))
	case *pb.WatchPrefixRequest:
		return cmp.Or(principal.AuthorizeSessions(security.RoleReadOnly, "prefix", request.Prefix),
			backend.ValidateWatchPrefix(request))
	case *pb.ListChangesRequest:
		return cmp.Or(principal.AuthorizeSessions(security.RoleReadOnly, "prefix", request.Prefix),
			backend.ValidateListChanges(request))
	case *pb.DeletePrefixRequest:
		return cmp.Or(backend.ValidateDeletePrefix(request),
			principal.AuthorizeSessions(security.RoleReadWrite, "prefix", request.Prefix))
	case *pb.FlushRequest:
		if request.SessionId == "" {
			return principal.AuthorizeCluster(security.RoleReadWrite)
		}
		return checkSession(principal, security.RoleReadWrite, request.SessionId)
	case *pb.FlushPartitionRequest:
		// An SDK flushes one session with this request, which names no session and reveals nothing.
		return principal.AuthorizeRole(security.RoleReadWrite)
	default:
		return backend.NewInvalidArgumentError("request type %T is not a query", request)
	}
}

func checkSession(principal *security.Principal, role security.Role, sessionID string) *pb.Error {
	return cmp.Or(principal.AuthorizeSessions(role, "session_id", sessionID), backend.ValidateSessionID(sessionID))
}

// reauthorize checks q against the current rights of its token. That of a long poll may have lost its access before
// the returned messages were committed.
func (q *query) reauthorize() *pb.Error {
	current, err := q.caller.pipeline.Options.Security.Reauthenticate(q.principal)
	if err != nil {
		return err
	}
	return checkQuery(current, q.operation)
}

func (q *query) issueWatchTicket(request *pb.WatchTicketRequest) (message, error) {
	p := q.caller.pipeline
	lifetime := cmp.Or(time.Duration(request.ExpiresInMs)*time.Millisecond, timeouts.DefaultTicketLifetime)
	if lifetime > timeouts.MaxTicketLifetime {
		return nil, backend.NewInvalidArgumentError("expires_in_ms is %d; the limit is %d",
			request.ExpiresInMs, timeouts.MaxTicketLifetime.Milliseconds())
	}
	expiryTime := p.runtime.Now().Add(lifetime).Truncate(time.Millisecond)
	ticket, err := p.Options.Security.IssueWatchTicket(q.principal, request.SessionId, expiryTime)
	return &pb.WatchTicketResponse{Ticket: ticket, ExpiryTime: expiryTime.UnixMicro()}, err
}
