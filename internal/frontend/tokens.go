package frontend

import (
	"context"
	"strings"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/tenanttable"
	"github.com/qcommit/qcommit/internal/frontend/report"
	"github.com/qcommit/qcommit/internal/security"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// getTokenOperation returns the operation of request if it belongs to the token API, and otherwise nil.
func getTokenOperation(request *pb.Request) message {
	switch {
	case request.IssueToken != nil:
		return request.IssueToken
	case request.RevokeToken != nil:
		return request.RevokeToken
	case request.ListTokens != nil:
		return request.ListTokens
	}
	return nil
}

// copyTokenQuery is copyQuery for the token API.
func copyTokenQuery(request *pb.Request) message {
	switch issue, revocation := request.IssueToken, request.RevokeToken; {
	case issue != nil:
		return &pb.IssueTokenRequest{
			Name: strings.Clone(issue.Name), Role: strings.Clone(issue.Role), Prefix: strings.Clone(issue.Prefix),
			TtlMs: issue.TtlMs, RetrySecret: strings.Clone(issue.RetrySecret),
		}
	case revocation != nil:
		return &pb.RevokeTokenRequest{
			Name: strings.Clone(revocation.Name), DryRun: revocation.DryRun, TokenId: strings.Clone(revocation.TokenId),
		}
	}
	return &pb.ListTokensRequest{Cursor: strings.Clone(request.ListTokens.Cursor), Limit: request.ListTokens.Limit}
}

// executeTokenQuery does not require that the node leads a partition.
func (q *query) executeTokenQuery(ctx context.Context) (message, error) {
	p, editor := q.caller.pipeline, q.getTenantEditor()
	switch request := q.operation.(type) {
	case *pb.IssueTokenRequest:
		response, err := p.Options.Security.IssueToken(ctx, editor, request)
		p.Reporter.RecordTokenIssue(q.getOrigin(), request, err)
		return response, err
	case *pb.RevokeTokenRequest:
		response, err := p.Options.Security.RevokeToken(ctx, editor, request)
		if !request.DryRun {
			p.Reporter.RecordTokenRevocation(q.getOrigin(), request, err)
		}
		return response, err
	}
	return q.memory.loadResult(ctx, func(ctx context.Context) (message, error) {
		return p.Options.Security.ListTokens(ctx, editor, q.operation.(*pb.ListTokensRequest))
	})
}

// queryEditor checks the rights of a query again on each table that the controller has confirmed. The node that has
// authorized the query may have missed the revocation of its token.
type queryEditor struct{ query *query }

func (q *query) getTenantEditor() tenanttable.Editor { return queryEditor{q} }

func (e queryEditor) ReadTable(ctx context.Context) (*tenanttable.Table, error) {
	table, err := e.query.caller.pipeline.Options.TenantEditor.ReadTable(ctx)
	if err != nil {
		return nil, err
	} else if denial := e.query.reauthorize(); denial != nil {
		return nil, denial
	}
	return table, nil
}

func (e queryEditor) EditTable(
	ctx context.Context, durability tenanttable.Durability, edit func(*tenanttable.Table) ([]tenanttable.Change, error),
) error {
	isAuthorized := false // A later attempt can follow the caller's revocation of its own token.
	return e.query.caller.pipeline.Options.TenantEditor.EditTable(ctx, durability,
		func(table *tenanttable.Table) ([]tenanttable.Change, error) {
			if denial := e.query.reauthorize(); denial != nil && isAuthorized {
				return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, "a retry failed with %v", denial)
			} else if denial != nil {
				return nil, denial
			}
			isAuthorized = true
			return edit(table)
		})
}

// ConfirmTokens precedes the authorization of a call to the controller, which no partition's leader would check again.
func (p *Pipeline) ConfirmTokens(ctx context.Context) error {
	if p.Options.Security == nil || p.Options.TenantEditor == nil {
		return nil
	}
	_, err := p.Options.TenantEditor.ReadTable(ctx)
	return err
}

// selectToken applies the fields of envelope that replace the token of the stream.
func (s *Stream) selectToken(r *request, envelope *pb.Request) (err *pb.Error) {
	p := s.pipeline
	var principal *security.Principal
	switch {
	case envelope.Token != "":
		if principal, err = p.Options.Security.Authenticate(security.ParseToken(envelope.Token)); err == nil {
			r.principal, r.token = principal, p.Reporter.GetPrincipalToken(principal)
		}
		return err
	case !s.credential.IsNode():
		return nil
	case envelope.TokenName != "":
		r.token = p.Reporter.GetToken(envelope.TokenName)
	}
	if len(envelope.TokenReference) > 0 {
		if principal, err = p.Options.Security.AuthenticateReference(envelope.TokenReference); err == nil {
			r.principal = principal
		}
	}
	return err
}

// isTableOutdated reports whether a change that has returned to its caller may be missing in the authorization of r.
func (r *request) isTableOutdated() bool {
	return r.tenantVersion < r.caller.pipeline.Options.Tenants.GetMinimumVersion()
}

func (r *request) reauthenticate() *pb.Error {
	options := &r.caller.pipeline.Options
	r.tenantVersion = options.Tenants.GetTable().GetVersion()
	principal, err := options.Security.Reauthenticate(r.principal)
	if err == nil {
		r.principal = principal
	}
	return err
}

// getOrigin returns the sender of r with the token that r is charged to.
func (r *request) getOrigin() *report.Origin {
	origin := r.caller.origin
	origin.Token = r.token
	return &origin
}

// withToken returns the context for the requests that this node sends on behalf of principal.
func withToken(ctx context.Context, principal *security.Principal) context.Context {
	if principal.IsNode() {
		return ctx
	}
	return backend.WithTokenReference(ctx, principal)
}
