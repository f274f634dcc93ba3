package replica

import (
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// ErrSwitchingRoutingKeys refuses a request whose partition depends on the outcome of the switch.
var ErrSwitchingRoutingKeys = pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
	"the cluster is enabling routing keys, and serves no session ID that starts with {key} meanwhile")

// GetScheme returns the scheme by which the node selects a partition. It can be outdated, so the partition checks it.
func (n *Node) GetScheme() keyspace.Scheme {
	if n.HasRoutingKeys.Load() {
		return keyspace.Keyed
	}
	return keyspace.Plain
}

// GetRoutingHash applies GetScheme.
func (n *Node) GetRoutingHash(sessionID string) uint64 {
	return uint64(n.GetScheme().GetRoutingHash(sessionID))
}

// ServesRoutingKeyIDs reports whether a ready replica is certain of the cluster's scheme. It waits for the tree, so
// that every manifest under which such a session is read or flushed has routing keys.
func (s *State) ServesRoutingKeyIDs() bool {
	if s.Node.HasRoutingKeys.Load() {
		return s.Tree.Manifest().HasRoutingKeys
	}
	return !format.IsReservingStep(s.Manifest.RoutingKeyStep)
}

// CheckPrefix fails if the switch could make a scan of prefix omit a session.
func (s *State) CheckPrefix(prefix string) error {
	if keyspace.MayHaveRoutingKey(prefix) && !s.ServesRoutingKeyIDs() {
		return ErrSwitchingRoutingKeys
	}
	return nil
}

// CheckSessionID fails if the switch can have led a request for the session to the wrong partition.
func (s *State) CheckSessionID(sessionID string) error {
	if keyspace.HasRoutingKey(sessionID) &&
		(!s.ServesRoutingKeyIDs() || !keyspace.GetSessionRange(s.Manifest).ContainsID(sessionID)) {
		return ErrSwitchingRoutingKeys
	}
	return nil
}
