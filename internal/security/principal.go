// Package security creates and loads a cluster's certificates and bearer tokens, and decides what an
// authenticated caller may do.
package security

import (
	"fmt"
	"strings"
	"time"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// Role is a set of permissions. Each role includes the lower ones.
type Role int

// The roles, in ascending order.
const (
	RoleMetrics Role = iota + 1
	RoleReadOnly
	RoleReadWrite
	RoleAdmin
)

var roleNames = map[Role]string{
	RoleMetrics: "metrics", RoleReadOnly: "read-only", RoleReadWrite: "read-write", RoleAdmin: "admin",
}

// String returns the name of the role in flags and in the token file.
func (r Role) String() string { return roleNames[r] }

// MarshalText implements encoding.TextMarshaler.
func (r Role) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *Role) UnmarshalText(text []byte) error {
	for role, name := range roleNames {
		if name == string(text) {
			*r = role
			return nil
		}
	}
	return fmt.Errorf("role %q is unknown; expected metrics, read-only, read-write or admin", text)
}

// Principal is an authenticated caller.
type Principal struct {
	Name string `json:"name"`
	Role Role   `json:"role"`
	// Prefix, if not empty, limits the caller to the session IDs that start with it.
	Prefix string `json:"prefix,omitempty"`
	// ExpiryTime is zero for a token that does not expire.
	ExpiryTime time.Time `json:"expiry_time,omitzero"`
	// tokenDigest is set by a Config, except for a node.
	tokenDigest string
}

// unrestrictedPrincipal is a node, or any caller of a node without security.
var unrestrictedPrincipal = &Principal{Name: "node", Role: RoleAdmin}

// AuthorizeRole checks that the principal has at least role.
func (p *Principal) AuthorizeRole(role Role) *pb.Error {
	if p.Role < role {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED,
			"token %q has role %s; the operation requires %s", p.Name, p.Role, role)
	}
	return nil
}

// AuthorizeSessions checks that the principal has at least role on every session ID that starts with
// value. field names value in the error.
func (p *Principal) AuthorizeSessions(role Role, field, value string) *pb.Error {
	if !strings.HasPrefix(value, p.Prefix) {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED,
			"token %q is limited to the prefix %q; %s is %.200q", p.Name, p.Prefix, field, value)
	}
	return p.AuthorizeRole(role)
}

// AuthorizeCluster checks that the principal has at least role and no prefix.
func (p *Principal) AuthorizeCluster(role Role) *pb.Error {
	if p.Prefix != "" {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED,
			"token %q is limited to the prefix %q; the operation requires a token without a prefix", p.Name, p.Prefix)
	}
	return p.AuthorizeRole(role)
}
