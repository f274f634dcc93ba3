package client

import (
	"context"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// The requests and responses of docs/tenants.md.
type (
	SetPolicyRequest = pb.SetPolicyRequest
	GetPolicyRequest = pb.GetPolicyRequest
	Policy           = pb.Policy
	GetUsageRequest  = pb.GetUsageRequest
	Usage            = pb.Usage
)

// SetPolicy changes the fields of a prefix's policy that request has, and returns once no node acts on the old policy.
// It needs the admin role, and sets ExpectedRevision itself. After ErrOutcomeUnknown, repeat the call.
func (c *Client) SetPolicy(ctx context.Context, request *SetPolicyRequest) (*Policy, error) {
	return c.router.SetPolicy(ctx, request)
}

// GetPolicy returns the policy of exactly this prefix, with those of shorter prefixes in Inherited. It needs the admin
// role.
func (c *Client) GetPolicy(ctx context.Context, request *GetPolicyRequest) (*Policy, error) {
	return c.router.GetPolicy(ctx, request)
}

// GetUsage counts the sessions with a prefix, and the uncompressed bytes of their messages.
func (c *Client) GetUsage(ctx context.Context, request *GetUsageRequest) (*Usage, error) {
	return c.router.GetUsage(ctx, request)
}
