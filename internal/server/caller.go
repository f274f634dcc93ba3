package server

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/admission"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/security"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// caller is the origin of a stream or of one unary or HTTP request, to which limiters and metrics charge it.
type caller struct {
	protocol     string
	token        *tokenMetrics
	tracked      *trackedConnection
	resources    *resources
	spool        *spool
	stallTimeout time.Duration
	// queueClient is the admission.Key.Client of the requests that wait for execution.
	queueClient any
	// requestMemory holds the body of a unary or HTTP request. It is nil for a stream and for an event stream.
	requestMemory *grant
}

func (s *Server) newCaller(protocol string, principal *security.Principal, tracked *trackedConnection) *caller {
	token := s.metrics.getToken(principal.Name)
	c := &caller{
		protocol: protocol, token: token, tracked: tracked, resources: s.unaryResources, queueClient: tracked,
		spool: s.spool, stallTimeout: s.options.StallTimeout,
	}
	if protocol == protocolStream {
		c.resources = s.streamResources
	}
	return c
}

// getConnectionKey is for capacity whose release can depend on the client.
func (c *caller) getConnectionKey() admission.Key {
	return admission.Key{Token: c.token.name, Group: c.tracked}
}

// getPartitionKey is for capacity whose release depends on the partition of sessionID.
func (c *caller) getPartitionKey(routes *pb.Routes, sessionID string) admission.Key {
	key := admission.Key{Token: c.token.name, Client: c.queueClient}
	index, _ := slices.BinarySearchFunc(routes.GetRoutes(), uint64(keyspace.HashSessionID(sessionID)),
		func(route *pb.Route, hash uint64) int { return cmp.Compare(route.LastHash, hash) })
	// Unlike a hash, an index below 256 needs no allocation. A split shifts it, which only regroups requests.
	key.Group = index
	return key
}

// acquireList waits until the caller may run a list.
func (c *caller) acquireList(ctx context.Context) (grant, error) {
	return c.resources.lists.acquire(ctx, admission.Request{
		Key: c.getConnectionKey(), Cost: 1, Size: waitingRequestSize,
	})
}

// acquireCall admits a request that takes a goroutine. It does not wait, because waiting would take one too.
func (c *caller) acquireCall(operation string) (grant, *pb.Error) {
	call, isAdmitted := c.resources.calls.tryAcquire(admission.Key{Token: c.token.name, Group: operation}, 1)
	if !isAdmitted {
		return grant{}, c.resources.calls.refusal
	}
	return call, nil
}
