package simulation

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/qcommit/qcommit/internal/api/payload"
	"github.com/qcommit/qcommit/internal/router"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	// One simulated commit stands for fleetScale real ones: the costs are multiplied by it, and the rate and the
	// capacity of the admission queue are divided by it. Utilizations and waiting times are therefore unchanged.
	fleetScale        = 10
	fleetRate         = 30_000 / fleetScale
	fleetClientCount  = 1000 / fleetScale
	fleetSessionCount = 2000
	fleetTimeout      = 2 * time.Second
	// Admission charges a real commit of 800 bytes a third more than a simulated one, which is almost empty.
	fleetCapacityDivisor = fleetScale * 4 / 3
)

// fleet is open-loop load from many routers, whose packets and requests cost the nodes CPU time. Their callers do not
// retry.
type fleet struct {
	*simulatedCluster
	// rate is in commits per second; 0 ends the load.
	rate      float64
	startTime time.Duration
	routers   []*router.Router
	sessions  []fleetSession
	calls     []*fleetCall
}

type fleetSession struct {
	id                              string
	acknowledgedCount, unknownCount uint64
}

type callOutcome int

const (
	callIncomplete callOutcome = iota
	callAcknowledged
	callRefused
	callTimedOut
)

type fleetCall struct {
	startTime, latency time.Duration
	outcome            callOutcome
	// lastTarget received the last attempt.
	lastTarget *machine
}

func (sim *simulatedCluster) startFleet() *fleet {
	f := &fleet{simulatedCluster: sim, rate: fleetRate, startTime: sim.scheduler.Elapsed()}
	for _, m := range sim.machines {
		m.cpu.costFactor = fleetScale
	}
	for index := range fleetSessionCount {
		f.sessions = append(f.sessions, fleetSession{id: fmt.Sprint("fleet/", index)})
	}
	for range fleetClientCount {
		f.routers = append(f.routers, router.New(router.Options{
			Runtime: sim.main, Transport: socketTransport{sim: sim, observeWrite: f.recordTarget},
			Endpoints: sim.getEndpoints(), Timeout: fleetTimeout,
		}))
	}
	sim.main.Go(func() {
		for f.rate > 0 {
			f.startCall()
			f.sleep(time.Duration(f.random.ExpFloat64() / f.rate * float64(time.Second)))
		}
	})
	return f
}

// startCall commits one message, which is the call's index in f.calls.
func (f *fleet) startCall() {
	session, call := &f.sessions[f.random.IntN(len(f.sessions))], &fleetCall{startTime: f.scheduler.Elapsed()}
	message := binary.AppendUvarint(nil, uint64(len(f.calls)))
	f.calls = append(f.calls, call)
	request := &pb.CommitRequest{SessionId: session.id, Messages: [][]byte{message}}
	sender := drawElement(f.random, f.routers...)
	sender.CommitAsync(context.Background(), request, func(_ *pb.CommitResponse, err error) {
		call.latency, call.outcome = f.scheduler.Elapsed()-call.startTime, callTimedOut
		details, _ := errors.AsType[*pb.Error](err)
		switch {
		case err == nil:
			session.acknowledgedCount++
			// The router notices a timeout only at its next sweep.
			if call.latency <= fleetTimeout {
				call.outcome = callAcknowledged
			}
		case details.RetryAfterMs > 0:
			call.outcome = callRefused
		case details.Code == pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN:
			session.unknownCount++
		}
	})
}

func (f *fleet) recordTarget(target *machine, request *pb.Request) *attempt {
	messages, err := payload.Decode(request.Commit.Payload)
	if err != nil {
		panic(err)
	}
	callIndex, _ := binary.Uvarint(messages[0])
	f.calls[callIndex].lastTarget = target
	return nil
}
