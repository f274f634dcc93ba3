package simulation

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/qcommit/qcommit/internal/admission"
	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/backend/backendtest"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/simsched"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	// requestCost is the CPU time of an admitted request on the node that receives it, without its packets.
	requestCost = 45 * time.Microsecond
	// The server's tasks yield the core after this many packets or requests.
	maxReceivedCount, maxExecutedCount = 32, 8
	// These have the values of package server.
	maxBacklogSize, waitingRequestSize = 96 << 20, 512
	maxInputLag                        = 100 * time.Millisecond
	// checkInterval is the period of the checks for expired requests and for watches that can be answered.
	checkInterval = 10 * time.Millisecond
)

var (
	errOverloaded   = &pb.Error{Code: pb.ErrorCode_ERROR_CODE_UNAVAILABLE, Message: "overloaded", RetryAfterMs: 1000}
	errRefusedEarly = &pb.Error{Code: pb.ErrorCode_ERROR_CODE_UNAVAILABLE, Message: "overloaded", RetryAfterMs: 2000}
)

// fleetServer replaces package server, whose sockets and goroutines cannot run in virtual time, for one process.
// It uses the same admission.Queue.
type fleetServer struct {
	fleet   *fleet
	machine *machine
	process *simsched.Process
	queue   *admission.Queue[*fleetAttempt]

	// packets holds the handlers of the packets that wait in the sockets.
	packets                 []receivedPacket
	admitted                []*fleetAttempt
	hasPackets, hasAdmitted sched.Signal
	// watches holds, by first hash, the packets to send once the node leads that partition.
	watches        map[uint64][]func()
	nextWatchCheck time.Duration
}

type receivedPacket struct {
	arrivalTime time.Duration
	handle      func()
}

// fleetAttempt is one transmission of a call.
type fleetAttempt struct {
	call     *fleetCall
	target   *machine
	server   *fleetServer
	sendTime time.Duration
	grant    admission.Grant
}

func newFleetServer(f *fleet, m *machine) *fleetServer {
	s := &fleetServer{
		fleet: f, machine: m, process: m.process, hasPackets: m.process.NewSignal(), hasAdmitted: m.process.NewSignal(),
		watches: map[uint64][]func(){},
		queue:   admission.NewQueue[*fleetAttempt](admission.ExecutionCapacity/fleetScale, maxBacklogSize/fleetScale),
	}
	s.process.Go(s.runReceiver)
	s.process.Go(s.runExecutor)
	return s
}

func (s *fleetServer) runReceiver() {
	for {
		s.hasPackets.Wait(context.Background(), checkInterval)
		for _, packet := range takeBatch(&s.packets, maxReceivedCount, s.hasPackets) {
			s.machine.cpu.chargePacket(s.process, 0)
			packet.handle()
		}
		s.dispatchWaiters()
		s.answerWatches()
	}
}

func (s *fleetServer) runExecutor() {
	for {
		s.hasAdmitted.Wait(context.Background(), sched.NoTimeout)
		if len(s.packets) > 0 && s.fleet.scheduler.Elapsed()-s.packets[0].arrivalTime >= maxInputLag {
			_ = sched.Sleep(context.Background(), s.process, checkInterval) // Reading has priority.
		}
		var submissions []backend.Submission
		for _, attempt := range takeBatch(&s.admitted, maxExecutedCount, s.hasAdmitted) {
			s.machine.cpu.chargeWork(s.process, requestCost)
			submissions = append(submissions,
				backendtest.NewSubmission(s.process, attempt.handleResponse, attempt.call.write))
		}
		if len(submissions) > 0 {
			s.machine.node.Backend().Submit(submissions...)
		}
	}
}

// takeBatch removes up to limit elements from the front of queue, and notifies hasMore if any remain.
func takeBatch[T any](queue *[]T, limit int, hasMore sched.Signal) []T {
	batch := (*queue)[:min(limit, len(*queue))]
	*queue = (*queue)[len(batch):]
	if len(*queue) > 0 {
		hasMore.Notify()
	}
	return batch
}

func (s *fleetServer) admitAttempt(attempt *fleetAttempt) {
	route := attempt.call.route
	timeout := attempt.call.startTime + fleetTimeout - attempt.sendTime
	// Package server estimates this time from the length of its passes.
	socketTime := s.fleet.scheduler.Elapsed() - attempt.sendTime
	request := admission.Request{
		Key:  admission.Key{Group: route.firstHash, Client: route},
		Cost: admission.GetExecutionCost(nominalCommitSize), Size: waitingRequestSize + nominalCommitSize,
		Timeout: timeout - min(socketTime, timeout/2),
	}
	switch err := s.queue.CheckBacklog(request); {
	case err == nil:
		s.queue.Enqueue(s.process.Elapsed(), request, attempt)
	case errors.Is(err, admission.ErrWaitTooLong):
		s.sendResponse(attempt, errRefusedEarly)
	default:
		s.sendResponse(attempt, errOverloaded)
	}
}

func (s *fleetServer) dispatchWaiters() {
	for waiter := s.queue.Dequeue(s.process.Elapsed()); waiter != nil; waiter = s.queue.Dequeue(s.process.Elapsed()) {
		if !waiter.Grant.IsHeld() {
			cause, _ := errors.AsType[*pb.Error](waiter.Cause)
			s.sendResponse(waiter.Value, cmp.Or(cause, errOverloaded))
			continue
		}
		waiter.Value.grant = waiter.Grant
		s.admitted = append(s.admitted, waiter.Value)
		s.hasAdmitted.Notify()
	}
}

func (a *fleetAttempt) handleResponse(response *pb.Response) {
	if err := response.Error; err.GetCode() == pb.ErrorCode_ERROR_CODE_NOT_LEADER {
		a.server.queue.ExpireGroup(a.grant, err)
	}
	a.server.queue.Release(a.grant)
	a.server.machine.commitDurations.addCommit(a.server.fleet.scheduler.Elapsed() - a.sendTime)
	a.server.sendResponse(a, response.Error)
	a.server.dispatchWaiters()
}

func (s *fleetServer) sendResponse(attempt *fleetAttempt, err *pb.Error) {
	s.sendPacket(func() { s.fleet.handleResponse(attempt, err) })
}

func (s *fleetServer) sendPacket(handlePacket func()) {
	s.machine.cpu.chargePacket(s.process, 0)
	s.fleet.scheduler.AfterFunc(s.process.GetPendingCPUTime()+s.fleet.network.drawLatency(), handlePacket)
}

func (s *fleetServer) answerWatches() {
	if len(s.watches) == 0 || s.process.Elapsed() < s.nextWatchCheck {
		return
	}
	s.nextWatchCheck = s.process.Elapsed() + checkInterval
	for _, group := range s.machine.node.Host().Groups() {
		if !group.IsLeading() {
			continue
		}
		for _, announce := range s.watches[group.ID()] {
			s.sendPacket(announce)
		}
		delete(s.watches, group.ID())
	}
}
