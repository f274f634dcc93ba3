package simulation

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/payload"
	"github.com/qcommit/qcommit/internal/devtools/history"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/router"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const flushTimeout = 10 * time.Second

// client is an application that records each of its calls in the history. By default it calls the product's router.
type client struct {
	*simulatedCluster
	id int
	// timeout bounds one call.
	timeout time.Duration
	// entryMachine, unless nil, receives every request as it would from HTTP, and forwards it.
	entryMachine *machine
	// pinnedMachine, unless nil, receives every request as a probe: one attempt at its backend, which tests that node's
	// own answer at a chosen instant.
	pinnedMachine *machine
	// hasClientKey gives the writes of probes a key of their own in admission, as a stream does.
	hasClientKey bool
	// swapsReadPath makes readFromBackend take the path of the other half of the clients.
	swapsReadPath bool
	// retriesFullBuffer is the opposite of router.Options.FailOnBufferFull.
	retriesFullBuffer bool

	// router is nil before the first call. It was created for endpoints.
	router    *router.Router
	endpoints []string
}

func (sim *simulatedCluster) newClient() *client {
	sim.createdClientCount++
	return &client{
		simulatedCluster: sim, id: sim.createdClientCount,
		timeout:      sim.random.drawDuration(300*time.Millisecond, 3*time.Second),
		hasClientKey: sim.random.drawChance(0.6),
	}
}

func (sim *simulatedCluster) getEndpoints() (endpoints []string) {
	for _, m := range sim.getMembers() {
		endpoints = append(endpoints, m.address)
	}
	return endpoints
}

// getRouter creates a new router once fewer than two endpoints are members, as an operator would have to.
func (c *client) getRouter() *router.Router {
	endpoints, memberCount := c.getEndpoints(), 0
	for _, endpoint := range c.endpoints {
		if slices.Contains(endpoints, endpoint) {
			memberCount++
		}
	}
	if c.router == nil || memberCount < min(2, len(endpoints)) {
		c.endpoints = endpoints
		c.router = router.New(router.Options{
			Runtime: c.main, Transport: socketTransport{sim: c.simulatedCluster, observeWrite: c.recordRoutedWrite},
			Endpoints: endpoints, FailOnBufferFull: !c.retriesFullBuffer,
		})
	}
	return c.router
}

// repeatCall makes up to callLimit calls, while their errors are temporary.
func (c *client) repeatCall(callLimit int, makeCall func() error) error {
	for callCount := 1; ; callCount++ {
		err := makeCall()
		details, _ := errors.AsType[*pb.Error](err)
		if err == nil || details.GetIsExpired() {
			return err
		}
		switch details.GetCode() {
		case pb.ErrorCode_ERROR_CODE_UNSPECIFIED, pb.ErrorCode_ERROR_CODE_NOT_LEADER,
			pb.ErrorCode_ERROR_CODE_UNAVAILABLE, pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN:
		case pb.ErrorCode_ERROR_CODE_BUFFER_FULL, pb.ErrorCode_ERROR_CODE_STORE_UNAVAILABLE:
			c.countEvent(details.Code.Name())
			c.sleep(c.random.drawDuration(20*time.Millisecond, 500*time.Millisecond))
		default:
			return err
		}
		c.sleep(c.random.drawDuration(time.Millisecond, 50*time.Millisecond))
		if callCount == callLimit {
			return err
		}
	}
}

func (c *client) startCall() history.Call {
	return history.Call{Client: c.id, CallTime: int64(c.scheduler.Elapsed())}
}

func (c *client) finishCall(call history.Call) history.Call {
	call.ReturnTime = int64(c.scheduler.Elapsed())
	return call
}

// executeQuery makes one call that is not a write. callRouter and callBackend are its methods of those two types.
func executeQuery[Request, Response backend.Message](c *client, request Request, timeout time.Duration,
	callRouter func(*router.Router, context.Context, Request) (Response, error),
	callBackend func(backend.Backend, context.Context, Request) (Response, error),
) (Response, error) {
	if target := c.pinnedMachine; target != nil {
		return callMachine(c.simulatedCluster, target, timeout, func(ctx context.Context) (Response, error) {
			return callBackend(target.node.Backend(), ctx, request)
		})
	}
	if target := c.entryMachine; target != nil {
		return callMachine(c.simulatedCluster, target, timeout, func(ctx context.Context) (Response, error) {
			result, err := c.listeners[target.address].executeCall(ctx, request, timeout)
			response, _ := result.(Response)
			return response, err
		})
	}
	ctx, cancel := sched.WithTimeout(context.Background(), c.main, timeout)
	defer cancel()
	return callRouter(c.getRouter(), ctx, request)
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

func (c *client) readSession(request *pb.ReadRequest, callLimit int) (page *pb.ReadResponse, err error) {
	err = c.repeatCall(callLimit, func() error {
		call := c.startCall()
		page, err = executeQuery(c, request, c.timeout+time.Duration(request.WaitMs)*time.Millisecond,
			(*router.Router).ReadEncodedPage,
			func(b backend.Backend, ctx context.Context, request *pb.ReadRequest) (*pb.ReadResponse, error) {
				return c.readFromBackend(ctx, b, request)
			})
		if isErrorCode(err, pb.ErrorCode_ERROR_CODE_DATA_LOSS) {
			c.checkDamageReport(request.SessionId, err)
		}
		if len(page.GetPayloads()) > 0 {
			c.countEvent("read of payloads")
			page.Messages, err = payload.DecodeAll(page.Payloads)
		}
		if call = c.finishCall(call); err == nil {
			c.checkPage(request, page, time.Duration(call.ReturnTime-call.CallTime))
		}
		c.operations = append(c.operations, history.NewRead(call, request, page, err))
		return err
	})
	return page, err
}

func (c *client) checkPage(request *pb.ReadRequest, page *pb.ReadResponse, duration time.Duration) {
	if request.AfterVersion != nil && page.Version == *request.AfterVersion &&
		duration.Milliseconds() < int64(request.WaitMs) {
		c.fail("a long poll of %q returned the unchanged version %d after %v; wait_ms is %d",
			request.SessionId, page.Version, duration, request.WaitMs)
	}
	if request.WithCommitTimes && len(page.CommitTimes) != len(page.Messages) {
		c.fail("a page has %d messages and %d commit times", len(page.Messages), len(page.CommitTimes))
		page.CommitTimes = nil
	}
}

func (c *client) statSession(sessionID string, callLimit int) (response *pb.StatResponse, err error) {
	err = c.repeatCall(callLimit, func() error {
		call, request := c.startCall(), &pb.StatRequest{SessionId: sessionID}
		response, err = executeQuery(c, request, c.timeout, (*router.Router).Stat, backend.Backend.Stat)
		c.operations = append(c.operations, history.NewStat(c.finishCall(call), sessionID, response, err))
		return err
	})
	return response, err
}

func (c *client) listSessions(prefix, afterID string, limit, callLimit int) error {
	return c.listPage(&pb.ListRequest{Prefix: prefix, Cursor: afterID, Limit: uint32(limit)}, callLimit)
}

// listPage cannot be a probe, because it spans partitions.
func (c *client) listPage(list *pb.ListRequest, callLimit int) error {
	return c.repeatCall(callLimit, func() error {
		call := c.startCall()
		page, err := executeQuery(c, list, c.timeout, (*router.Router).List, nil)
		hasMore := page.GetCursor() != ""
		operation := history.NewList(c.finishCall(call), list.Prefix, list.Cursor, page.GetSessions(), hasMore, err)
		operation.Request.IsRecent = list.Order == pb.ListOrder_LIST_ORDER_RECENT
		c.operations = append(c.operations, operation)
		return err
	})
}

// flushSessions flushes one session, or all if sessionID is empty.
func (c *client) flushSessions(sessionID string, callLimit int) error {
	err := c.repeatCall(callLimit, func() error {
		call, request := c.startCall(), &pb.FlushRequest{SessionId: sessionID}
		_, err := executeQuery(c, request, flushTimeout, (*router.Router).Flush, flushBackend)
		c.operations = append(c.operations, history.NewFlush(c.finishCall(call), sessionID, err))
		return err
	})
	// An export at the same instant would count as concurrent with the flush, and could be stale.
	c.sleep(time.Nanosecond)
	return err
}

// flushBackend succeeds only on a node that leads every partition that request selects.
func flushBackend(b backend.Backend, ctx context.Context, request *pb.FlushRequest) (*pb.FlushResponse, error) {
	hashes := keyspace.AllHashes
	if hash := uint64(keyspace.HashSessionID(request.SessionId)); request.SessionId != "" {
		hashes = keyspace.Range{First: hash, Last: hash}
	}
	for {
		response, err := b.FlushPartition(ctx, &pb.FlushPartitionRequest{FirstHash: hashes.First})
		if err != nil || response.LastHash >= hashes.Last {
			return &pb.FlushResponse{}, err
		}
		hashes.First = response.LastHash + 1
	}
}
