package client

import (
	"context"
	"crypto/tls"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/router"
	"github.com/qcommit/qcommit/internal/router/tcp"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// Forwarder is the part of a gateway node that sends other clients' requests to the leaders. Applications use Client.
type Forwarder = router.Router

// NewForwarder returns a Forwarder whose requests wait in the fair queue of tokenName.
func NewForwarder(getRoutes func() *pb.Routes, tlsConfig *tls.Config, tokenName string) *Forwarder {
	return router.NewForwarder(router.Options{
		Runtime: systemRuntime, Transport: tcp.NewTransport(tlsConfig), GetRoutes: getRoutes,
	}, tokenName)
}

// IsLeaderMissing is for the Client with which a node forwards requests. Applications do not need it.
func IsLeaderMissing(c *Client, sessionID string) bool { return c.router.IsLeaderMissing(sessionID) }

// FetchVersionBounds is for a node that starts the delete of prefix. Applications use DeletePrefix.
func (c *Client) FetchVersionBounds(ctx context.Context, prefix string) (backend.VersionBounds, error) {
	return c.router.FetchVersionBounds(ctx, prefix)
}
