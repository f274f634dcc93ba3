package bench

import (
	"strings"

	"github.com/qcommit/qcommit/client"
)

// Tenant owns the sessions with a prefix. Without a token, their requests have that of the client.
type Tenant struct{ Prefix, Token string }

// ParseTenants takes one line for each tenant, with its prefix and, after a space, its token.
func ParseTenants(text string) (tenants []Tenant) {
	for line := range strings.Lines(text) {
		prefix, token, _ := strings.Cut(strings.TrimSpace(line), " ")
		tenants = append(tenants, Tenant{prefix, token})
	}
	return tenants
}

// getTenant returns the zero value if the run has no tenants.
func (t *sessionTable) getTenant(slotIndex int) Tenant {
	if len(t.options.Tenants) == 0 {
		return Tenant{}
	}
	return t.options.Tenants[slotIndex%len(t.options.Tenants)]
}

// selectToken does for each request what a worker of a platform does.
func (s *session) selectToken(connection *client.Client) *client.Client {
	if s.token == "" {
		return connection
	}
	return connection.WithToken(s.token)
}
