package simulation

import (
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/payload"
	"github.com/qcommit/qcommit/internal/devtools/history"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/platform/sched"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const flushTimeout = 10 * time.Second

// errUnreachable is the error of a request that no process received.
var errUnreachable = pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "connection refused")

// client calls backends as a server would for an SDK, and records every call. Clients reach all
// nodes during a partition, and their routes go stale, so that deposed leaders receive requests.
type client struct {
	// swapsReadPath makes readFromBackend take the path of the other half of the clients.
	swapsReadPath bool
	*simulatedCluster
	id      int
	timeout time.Duration
	// hasClientKey gives the writes a key of their own in admission, as a stream does.
	hasClientKey bool
	routes       map[uint64]*machine // by hash
	// pinnedMachine, unless nil, receives every request.
	pinnedMachine *machine
}

func (sim *simulatedCluster) newClient() *client {
	sim.createdClientCount++
	return &client{
		simulatedCluster: sim, id: sim.createdClientCount, routes: map[uint64]*machine{},
		timeout:      sim.random.drawDuration(300*time.Millisecond, 3*time.Second),
		hasClientKey: sim.random.drawChance(0.6),
	}
}

func (c *client) chooseMachine(hash uint64) *machine {
	if c.pinnedMachine != nil {
		return c.pinnedMachine
	}
	if c.routes[hash] == nil || c.random.drawChance(0.03) {
		c.routes[hash] = drawElement(c.random, c.machines...)
	}
	return c.routes[hash]
}

// prepareRetry updates the route of hash after err, and reports whether a retry can succeed.
func (c *client) prepareRetry(hash uint64, err error) bool {
	if err == nil {
		return false
	}
	protocolError, _ := errors.AsType[*pb.Error](err)
	switch protocolError.GetCode() {
	case pb.ErrorCode_ERROR_CODE_NOT_LEADER:
		c.routes[hash] = c.findMachine(protocolError.GetRoute().GetLeaderAddress())
	case pb.ErrorCode_ERROR_CODE_UNSPECIFIED, pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
		pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN:
		if c.random.drawChance(0.6) {
			c.routes[hash] = nil
		}
	case pb.ErrorCode_ERROR_CODE_BUFFER_FULL, pb.ErrorCode_ERROR_CODE_STORE_UNAVAILABLE:
		c.countEvent(protocolError.Code.Name())
		c.sleep(c.random.drawDuration(20*time.Millisecond, 500*time.Millisecond))
	default:
		return false
	}
	c.sleep(c.random.drawDuration(time.Millisecond, 50*time.Millisecond))
	return !protocolError.GetIsExpired()
}

func (c *client) startCall() history.Call {
	return history.Call{Client: c.id, CallTime: int64(c.scheduler.Elapsed())}
}

func (c *client) finishCall(call history.Call) history.Call {
	call.ReturnTime = int64(c.scheduler.Elapsed())
	return call
}

// callBackend runs method in the process of the leader of hash, with up to attemptLimit attempts.
// record, unless nil, describes each attempt for the history.
func callBackend[T any](c *client, hash uint64, attemptLimit int, timeout time.Duration,
	method func(context.Context, backend.Backend) (T, error), record func(history.Call, T, error) history.Operation,
) (response T, err error) {
	for attempt := 1; ; attempt++ {
		call, target := c.startCall(), c.chooseMachine(hash)
		response, err = callMachine(c.simulatedCluster, target, timeout, func(ctx context.Context) (T, error) {
			return method(ctx, target.node.Backend())
		})
		if record != nil {
			c.operations = append(c.operations, record(c.finishCall(call), response, err))
		}
		if !c.prepareRetry(hash, err) || attempt == attemptLimit {
			return response, err
		}
	}
}

// callMachine runs method as a task of m's process, with the network's latency in each direction.
func callMachine[T any](
	sim *simulatedCluster, m *machine, timeout time.Duration, method func(context.Context) (T, error),
) (T, error) {
	result := sched.NewFuture[T](sim.main)
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	sim.scheduler.AfterFunc(sim.network.drawLatency(), func() {
		if m.node == nil {
			result.Set(*new(T), errUnreachable)
			return
		}
		m.process.Go(func() {
			response, err := method(ctx)
			sim.scheduler.AfterFunc(sim.network.drawLatency(), func() { result.Set(response, err) })
		})
	})
	return result.Wait(context.Background(), timeout)
}

func (c *client) readSession(request *pb.ReadRequest, attemptLimit int) (*pb.ReadResponse, error) {
	return callBackend(c, uint64(keyspace.HashSessionID(request.SessionId)), attemptLimit,
		c.timeout+time.Duration(request.WaitMs)*time.Millisecond,
		func(ctx context.Context, b backend.Backend) (*pb.ReadResponse, error) {
			response, err := c.readFromBackend(ctx, b, request)
			if isErrorCode(err, pb.ErrorCode_ERROR_CODE_DATA_LOSS) {
				c.checkDamageReport(request.SessionId, err)
			}
			if len(response.GetPayloads()) > 0 {
				c.countEvent("read of payloads")
				response.Messages, err = payload.DecodeAll(response.Payloads)
			}
			return response, err
		},
		func(call history.Call, response *pb.ReadResponse, err error) history.Operation {
			waited := time.Duration(call.ReturnTime - call.CallTime)
			if err == nil && request.AfterVersion != nil && response.Version == *request.AfterVersion &&
				waited.Milliseconds() < int64(request.WaitMs) {
				c.fail("a long poll of %q returned the unchanged version %d after %v; wait_ms is %d",
					request.SessionId, response.Version, waited, request.WaitMs)
			}
			if err == nil && request.WithCommitTimes && len(response.CommitTimes) != len(response.Messages) {
				c.fail("a page has %d messages and %d commit times", len(response.Messages), len(response.CommitTimes))
				response.CommitTimes = nil
			}
			return history.NewRead(call, request, response, err)
		})
}

func (c *client) statSession(sessionID string, attemptLimit int) (*pb.StatResponse, error) {
	return callBackend(c, uint64(keyspace.HashSessionID(sessionID)), attemptLimit, c.timeout,
		func(ctx context.Context, b backend.Backend) (*pb.StatResponse, error) {
			return b.Stat(ctx, &pb.StatRequest{SessionId: sessionID})
		},
		func(call history.Call, response *pb.StatResponse, err error) history.Operation {
			return history.NewStat(call, sessionID, response, err)
		})
}

// visitPartitions calls visit with the first hash of each partition. visit returns the last hash.
func visitPartitions(visit func(firstHash uint64) (lastHash uint64, err error)) error {
	for firstHash := uint64(0); ; {
		lastHash, err := visit(firstHash)
		if err != nil || lastHash == math.MaxUint64 {
			return err
		}
		firstHash = lastHash + 1
	}
}

func (c *client) listSessions(prefix, afterID string, limit, attemptLimit int) error {
	return c.listPage(&pb.ListRequest{Prefix: prefix, Cursor: afterID, Limit: uint32(limit)}, attemptLimit)
}

func (c *client) listPage(list *pb.ListRequest, attemptLimit int) error {
	call, hasMore := c.startCall(), false
	var sessions []*pb.SessionSummary
	err := visitPartitions(func(firstHash uint64) (uint64, error) {
		request := &pb.ListPartitionRequest{
			FirstHash: firstHash, Prefix: list.Prefix, AfterSessionId: list.Cursor,
			Limit: list.Limit, Order: list.Order,
		}
		response, err := callBackend(c, firstHash, attemptLimit, c.timeout,
			func(ctx context.Context, b backend.Backend) (*pb.ListPartitionResponse, error) {
				return b.ListPartition(ctx, request)
			}, nil)
		sessions, hasMore = append(sessions, response.GetSessions()...), hasMore || response.GetHasMore()
		return response.GetLastHash(), err
	})
	slices.SortFunc(sessions, func(a, b *pb.SessionSummary) int {
		return strings.Compare(a.SortPrefix+a.SessionId, b.SortPrefix+b.SessionId)
	})
	limit := int(list.Limit)
	hasMore = hasMore || len(sessions) > limit
	sessions = sessions[:min(limit, len(sessions))]
	operation := history.NewList(c.finishCall(call), list.Prefix, list.Cursor, sessions, hasMore, err)
	operation.Request.IsRecent = list.Order == pb.ListOrder_LIST_ORDER_RECENT
	c.operations = append(c.operations, operation)
	return err
}

// flushSessions flushes one session, or all if sessionID is empty.
func (c *client) flushSessions(sessionID string, attemptLimit int) (err error) {
	call := c.startCall()
	flushPartition := func(hash uint64) (uint64, error) {
		response, err := callBackend(c, hash, attemptLimit, flushTimeout,
			func(ctx context.Context, b backend.Backend) (*pb.FlushPartitionResponse, error) {
				return b.FlushPartition(ctx, &pb.FlushPartitionRequest{FirstHash: hash})
			}, nil)
		return response.GetLastHash(), err
	}
	if sessionID == "" {
		err = visitPartitions(flushPartition)
	} else {
		_, err = flushPartition(uint64(keyspace.HashSessionID(sessionID)))
	}
	c.operations = append(c.operations, history.NewFlush(c.finishCall(call), sessionID, err))
	// An export at the same instant would count as concurrent with the flush, and could be stale.
	c.sleep(time.Nanosecond)
	return err
}
