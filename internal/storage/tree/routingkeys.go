package tree

import (
	"strings"

	"github.com/qcommit/qcommit/internal/keyspace"
)

// HasRoutingKeyID reports whether one of runs has any entry whose ID has a routing key. That includes tombstones and
// the entries of the other half of a split, which another scheme could move into the tree's range.
func HasRoutingKeyID(runs []RunReader) (bool, error) {
	sessions := NewSessionIterator(runs, keyspace.AllSessions, keyspace.RoutingKeyStart)
	sessions.skipsExtents = true
	for sessions.Next() && strings.HasPrefix(sessions.ID, keyspace.RoutingKeyStart) {
		if keyspace.HasRoutingKey(sessions.ID) {
			return true, nil
		}
	}
	return false, sessions.Err
}
