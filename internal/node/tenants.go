package node

import (
	"encoding/binary"

	"github.com/qcommit/qcommit/internal/api/tenanttable"
)

// minimumTenantVersionKey is the log metadata that holds tenanttable.Current.GetMinimumVersion.
const minimumTenantVersionKey = "minimum-tenant-version"

// loadTenants stages each later minimum in the log before the node acts on it. So it is durable before the node
// acknowledges an entry or a vote that it has received with that minimum.
func (n *Node) loadTenants() {
	minimumVersion, _ := binary.Uvarint(n.log.GetMetadata(minimumTenantVersionKey))
	n.tenantSignal = n.config.Runtime.NewSignal()
	n.tenants = tenanttable.NewCurrent(minimumVersion, func(version uint64) {
		n.log.SetMetadata(minimumTenantVersionKey, binary.AppendUvarint(nil, version))
	}, n.tenantSignal.Notify)
}

// Tenants returns the node's table of tokens and policies.
func (n *Node) Tenants() *tenanttable.Current { return n.tenants }
