package server

import (
	"cmp"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/messagetext"
	"github.com/qcommit/qcommit/internal/security"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func authorizeWrite(principal *security.Principal, commit *pb.CommitRequest, deletion *pb.DeleteRequest) *pb.Error {
	sessionID := commit.GetSessionId()
	if commit == nil {
		sessionID = deletion.SessionId
	}
	return principal.AuthorizeSessions(security.RoleReadWrite, "session_id", sessionID)
}

// prepareWrite authorizes and validates commit or, if that is nil, deletion.
func prepareWrite(
	principal *security.Principal, commit *pb.CommitRequest, deletion *pb.DeleteRequest,
) (backend.Write, *pb.Error) {
	var write backend.Write
	err := authorizeWrite(principal, commit, deletion)
	switch {
	case err != nil:
	case commit != nil:
		write, err = prepareCommit(commit)
	default:
		write, err = backend.PrepareDelete(deletion)
	}
	return write, err
}

func prepareCommit(commit *pb.CommitRequest) (_ backend.Write, err *pb.Error) {
	if len(commit.Metadata) > 0 {
		commit.Metadata, err = messagetext.ParseMetadata(commit.Metadata)
		if err != nil {
			return backend.Write{}, err
		}
	}
	return backend.PrepareCommit(commit)
}

// admitQuery authorizes and validates a request that is not a commit or the delete of one session.
func admitQuery(principal *security.Principal, request any) *pb.Error {
	switch request := request.(type) {
	case *pb.ReadRequest:
		return cmp.Or(principal.AuthorizeSessions(security.RoleReadOnly, "session_id", request.SessionId),
			backend.ValidateRead(request))
	case *pb.StatRequest:
		return admitSession(principal, security.RoleReadOnly, request.SessionId)
	case *pb.ListRequest:
		return cmp.Or(principal.AuthorizeSessions(security.RoleReadOnly, "prefix", request.Prefix),
			backend.ValidateList(request.Prefix, request.Limit))
	case *pb.ListPartitionRequest:
		return cmp.Or(principal.AuthorizeSessions(security.RoleReadOnly, "prefix", request.Prefix),
			backend.ValidateListPartition(request))
	case *pb.DeletePrefixRequest:
		return cmp.Or(backend.ValidateDeletePrefix(request),
			principal.AuthorizeSessions(security.RoleReadWrite, "prefix", request.Prefix))
	case *pb.FlushRequest:
		if request.SessionId == "" {
			return principal.AuthorizeCluster(security.RoleReadWrite)
		}
		return admitSession(principal, security.RoleReadWrite, request.SessionId)
	case *pb.FlushPartitionRequest:
		// An SDK flushes one session with this request, which names no session and reveals nothing.
		return principal.AuthorizeRole(security.RoleReadWrite)
	default:
		return backend.NewInvalidArgumentError("request type %T is not a query", request)
	}
}

func admitSession(principal *security.Principal, role security.Role, sessionID string) *pb.Error {
	return cmp.Or(principal.AuthorizeSessions(role, "session_id", sessionID), backend.ValidateSessionID(sessionID))
}
