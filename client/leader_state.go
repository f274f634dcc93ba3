package client

import "github.com/qcommit/qcommit/internal/keyspace"

// IsLeaderMissing is Forwarder.IsFailing for the Client with which a node forwards requests. Applications do not
// need it.
func IsLeaderMissing(c *Client, sessionID string) bool {
	return (&Forwarder{client: c}).IsFailing(uint64(keyspace.HashSessionID(sessionID)))
}
