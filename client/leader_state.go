package client

import "github.com/qcommit/qcommit/internal/api/backend"

// IsLeaderMissing is Forwarder.IsFailing for the Client with which a node forwards requests. Applications do not
// need it.
func IsLeaderMissing(c *Client, sessionID string) bool {
	return (&Forwarder{client: c}).IsFailing(backend.HashSessionID(sessionID))
}
