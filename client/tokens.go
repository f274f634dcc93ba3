package client

import (
	"context"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// The requests and responses of the token API, which docs/security.md defines.
type (
	IssueTokenRequest   = pb.IssueTokenRequest
	IssueTokenResponse  = pb.IssueTokenResponse
	RevokeTokenRequest  = pb.RevokeTokenRequest
	RevokeTokenResponse = pb.RevokeTokenResponse
	TokenSummary        = pb.TokenSummary
)

// WithToken returns a Client that has the rights and the fair share of token, and uses the connections of c. It is
// cheap, and has its own bounds on requests in flight. It ends with c, and its Close does nothing. The token of c must
// be valid too, but needs no right to a session. With an empty token, every request fails.
func (c *Client) WithToken(token string) *Client { return &Client{router: c.router.WithToken(token)} }

// IssueToken returns a new token, once every node accepts it. It needs the admin role, and fails with
// ErrVersionConflict if an unexpired token has the name.
func (c *Client) IssueToken(ctx context.Context, request *IssueTokenRequest) (*IssueTokenResponse, error) {
	return c.router.IssueToken(ctx, request)
}

// RevokeToken returns once no node serves the token. It needs the admin role. After ErrOutcomeUnknown, repeat the call.
func (c *Client) RevokeToken(ctx context.Context, request *RevokeTokenRequest) (*RevokeTokenResponse, error) {
	return c.router.RevokeToken(ctx, request)
}

// ListTokens returns all tokens, sorted by name. It needs the admin role.
func (c *Client) ListTokens(ctx context.Context) ([]*TokenSummary, error) {
	return c.router.ListTokens(ctx)
}
