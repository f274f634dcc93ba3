package frontend

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/qcommit/qcommit/internal/admission"
	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/grpcwire"
	"github.com/qcommit/qcommit/internal/frontend/capacity"
	"github.com/qcommit/qcommit/internal/frontend/report"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/router"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// Connection is a client's connection, which may carry many streams and calls. An implementation is a pointer type.
type Connection interface {
	capacity.MemoryHolder
	// GetAddress returns the client's address, for the logs.
	GetAddress() string
	// CountRequests adds delta to the requests in progress, which keep the connection from counting as idle.
	CountRequests(delta int32)
}

// source has the steps in which a Stream and a Call differ. A Call has a task that waits for its only request, so it
// blocks and runs everything on that task. The methods of a Stream never block.
type source interface {
	// queueRequest makes r wait for execution capacity, and then starts or refuses it.
	queueRequest(run *requestRun, r *request, content requestContent, queued admission.Request)
	// validateWrite calls r.addValidWrite, in the order of the caller's writes to the session. If isLarge is set, it
	// first waits for Limiter.Validations. After an error the caller refuses r.
	validateWrite(run *requestRun, r *request, content requestContent, isLarge bool) *pb.Error
	// addQuery follows the validation of q. Unless it returns an error, finishQuery follows.
	addQuery(q *query) *pb.Error
	// addSubscription precedes addQuery if the operation has push_credit.
	addSubscription(q *query) *pb.Error
	// runQuery calls q.run on a task that may block.
	runQuery(q *query)
	// finishQuery takes ownership of q.memory, and sends result or err.
	finishQuery(q *query, result message, err *pb.Error)
	// addResponse queues the response to a write, or a refusal. sendQueue.startSenders sends it.
	addResponse(response *pb.Response)
}

// Caller is the sender of a Stream or a Call, to which capacity and metrics charge its requests.
type Caller struct {
	pipeline   *Pipeline
	source     source
	origin     report.Origin
	connection Connection
	hop        *capacity.Hop
	// forwarder is nil if requests for other leaders get NOT_LEADER.
	forwarder *router.Router
	// queueClient is the admission.Key.Client of the requests that wait for execution.
	queueClient any
	// clientKey is the backend.Write.ClientKey of the caller's writes.
	clientKey uint64
	// ctx ends when the client leaves. queryContext can also end earlier, as at a shutdown.
	ctx, queryContext context.Context
	results           *backend.ResultQueue
	// waitingCount counts the requests that have entered the execution queue and are not yet submitted.
	waitingCount atomic.Int64

	// The task that receives requests owns the fields below. routes groups the requests by partition.
	routes *pb.Routes
	// inputLag is a lower bound of the time that the current batch has waited for the receiver.
	inputLag time.Duration
	// lastWaitTime is the time.Duration for which the request that was admitted last had waited. The dispatcher also
	// sets it.
	lastWaitTime atomic.Int64
}

func (c *Caller) isGateway() bool { return c.hop == c.pipeline.Limiter.Gateway }

func (c *Caller) isCall() bool { return c.hop == c.pipeline.Limiter.Entry }

// GetConnectionKey is for capacity whose release can depend on the client.
func (c *Caller) GetConnectionKey() admission.Key {
	return admission.Key{Token: c.origin.Token.Name, Group: c.connection}
}

// getPartitionGroup returns the admission.Key.Group of capacity whose release depends on the partition of sessionID.
// Unlike a hash, an index below 256 needs no allocation. A split shifts it, which only regroups requests.
func getPartitionGroup(routes *pb.Routes, sessionID string) int {
	index, _ := slices.BinarySearchFunc(routes.GetRoutes(), uint64(keyspace.HashSessionID(sessionID)),
		func(route *pb.Route, hash uint64) int { return cmp.Compare(route.LastHash, hash) })
	return index
}

// Buffer is a pooled buffer whose size is reserved in the request memory.
type Buffer struct {
	Data   *[]byte
	memory capacity.Grant
}

// AcquireBuffer waits for size bytes. Meanwhile the request occupies up to bufferedSize bytes.
func (c *Caller) AcquireBuffer(ctx context.Context, size, bufferedSize int) (Buffer, error) {
	request := admission.Request{Key: c.GetConnectionKey(), Cost: max(size, 1), Size: max(bufferedSize, 1)}
	memory, err := c.hop.Requests.GetClass(size).Acquire(ctx, request)
	if err != nil {
		return Buffer{}, err
	}
	return Buffer{grpcwire.BufferPool.Get(size), memory}, nil
}

// Release invalidates every slice and string that aliases the buffer. A second call does nothing.
func (b *Buffer) Release() {
	if b.Data != nil {
		grpcwire.BufferPool.Put(b.Data)
		b.Data = nil
	}
	b.memory.Release()
}
