package frontend

import (
	"cmp"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/tenanttable"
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
	case *pb.IssueTokenRequest, *pb.RevokeTokenRequest, *pb.ListTokensRequest:
		return principal.AuthorizeCluster(security.RoleAdmin)
	case *pb.FlushRequest:
		if request.SessionId == "" {
			return principal.AuthorizeCluster(security.RoleReadWrite)
		}
		return checkSession(principal, security.RoleReadWrite, request.SessionId)
	case *pb.FlushPartitionRequest:
		if request.SessionId != "" {
			return cmp.Or(principal.AuthorizeRole(security.RoleReadWrite), backend.ValidateSessionID(request.SessionId))
		}
		// The request reveals nothing, and an SDK of release 0.4.0 flushes one session without naming it.
		return principal.AuthorizeRole(security.RoleReadWrite)
	case *pb.SetPolicyRequest, *pb.GetPolicyRequest, *pb.GetUsageRequest, *pb.NodeQuery:
		return checkPolicyQuery(principal, request)
	default:
		return backend.NewInvalidArgumentError("request type %T is not a query", request)
	}
}

func checkSession(principal *security.Principal, role security.Role, sessionID string) *pb.Error {
	return cmp.Or(principal.AuthorizeSessions(role, "session_id", sessionID), backend.ValidateSessionID(sessionID))
}

// reauthorize checks q against the current rights of its token. The node may have learned of a revocation only from the
// barrier of q, and a long poll may have lost its access before the returned messages were committed.
func (q *query) reauthorize() *pb.Error {
	config := q.caller.pipeline.Options.Security
	if q.principal.IsNode() {
		return nil
	} else if config.Table.IsStale() {
		return tenanttable.ErrStale
	}
	current, err := config.Reauthenticate(q.principal)
	if err != nil || current == q.principal {
		return err
	}
	return checkQuery(current, q.operation)
}

// mayHaveEffect is true for a query whose result no later error may replace.
func (q *query) mayHaveEffect() bool {
	switch q.operation.(type) {
	case *pb.DeletePrefixRequest, *pb.IssueTokenRequest, *pb.RevokeTokenRequest, *pb.SetPolicyRequest:
		return true
	}
	return false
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
