package simulation

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/platform/simsched"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	// One simulated commit stands for fleetScale real ones: the costs are multiplied by it, and the rate and the
	// capacity of the admission queue are divided by it. Utilizations and waiting times are therefore unchanged.
	fleetScale        = 10
	fleetRate         = 30_000 / fleetScale
	nominalCommitSize = 800
	fleetClientCount  = 1000 / fleetScale
	fleetSessionCount = 2000
	fleetTimeout      = 2 * time.Second
	// These have the values of the SDKs.
	overdueDelay, minBackoff = 100 * time.Millisecond, 50 * time.Millisecond
	maxImmediateRetryCount   = 2
)

// fleet is open-loop load from many clients, whose packets and requests cost the nodes CPU time. The clients
// follow the SDKs' rules for finding a leader, and their callers do not retry.
type fleet struct {
	*simulatedCluster
	// rate is in commits per second; 0 ends the load.
	rate      float64
	startTime time.Duration
	// routes has one element per client and partition, sorted by hash for each client.
	routes   [][]*clientRoute
	servers  map[*simsched.Process]*fleetServer
	sessions []fleetSession
	calls    []*fleetCall
}

type fleetSession struct {
	id                              string
	acknowledgedCount, unknownCount uint64
}

// clientRoute is what one client knows of one partition.
type clientRoute struct {
	firstHash, lastHash uint64
	replicas            []*machine
	leader              *machine
	isWatched           map[*fleetServer]bool
	// calls are the incomplete ones.
	calls []*fleetCall
}

type callOutcome int

const (
	callIncomplete callOutcome = iota
	callAcknowledged
	callRefused
	callTimedOut
)

type fleetCall struct {
	route              *clientRoute
	session            *fleetSession
	write              backend.Write
	startTime, latency time.Duration
	outcome            callOutcome
	// attempt is nil unless one is in flight. lastTarget received the last one.
	attempt      *fleetAttempt
	attemptCount int
	lastTarget   *machine
}

func (sim *simulatedCluster) startFleet() *fleet {
	f := &fleet{
		simulatedCluster: sim, rate: fleetRate, startTime: sim.scheduler.Elapsed(),
		servers: map[*simsched.Process]*fleetServer{},
	}
	for _, m := range sim.machines {
		m.cpu.costFactor = fleetScale
	}
	for index := range fleetSessionCount {
		f.sessions = append(f.sessions, fleetSession{id: fmt.Sprint("fleet/", index)})
	}
	for range fleetClientCount {
		f.routes = append(f.routes, f.fetchRoutes())
	}
	f.scheduleNextCall()
	return f
}

func (f *fleet) fetchRoutes() (routes []*clientRoute) {
	for _, fetched := range f.machines[0].node.Agent().GetRoutes().Routes {
		route := &clientRoute{
			firstHash: fetched.FirstHash, lastHash: fetched.LastHash, isWatched: map[*fleetServer]bool{},
		}
		for _, address := range fetched.Addresses {
			route.replicas = append(route.replicas, f.findMachine(address))
		}
		route.leader = cmp.Or(f.findMachine(fetched.LeaderAddress), route.replicas[0])
		routes = append(routes, route)
	}
	return routes
}

// getServer returns nil while m refuses connections.
func (f *fleet) getServer(m *machine) *fleetServer {
	if m.node != nil && f.servers[m.process] == nil {
		f.servers[m.process] = newFleetServer(f, m)
	}
	return f.servers[m.process]
}

func (f *fleet) scheduleNextCall() {
	if f.rate == 0 {
		return
	}
	f.scheduler.AfterFunc(time.Duration(f.random.ExpFloat64()/f.rate*float64(time.Second)), func() {
		f.startCall()
		f.scheduleNextCall()
	})
}

func (f *fleet) startCall() {
	session := &f.sessions[f.random.IntN(len(f.sessions))]
	request := &pb.CommitRequest{SessionId: session.id, CommitId: f.generateCommitID(), Messages: [][]byte{{0}}}
	write, err := backend.PrepareCommit(request)
	if err != nil {
		panic(err)
	}
	routes := drawElement(f.random, f.routes...)
	route := routes[slices.IndexFunc(routes, func(r *clientRoute) bool {
		return uint64(write.SessionHash) <= r.lastHash
	})]
	call := &fleetCall{route: route, session: session, write: write, startTime: f.scheduler.Elapsed()}
	f.calls, route.calls = append(f.calls, call), append(route.calls, call)
	f.sendAttempt(call)
	f.scheduler.AfterFunc(overdueDelay, func() { f.checkProgress(call) })
}

func (f *fleet) sendAttempt(call *fleetCall) {
	target := call.route.leader
	attempt := &fleetAttempt{call: call, target: target, server: f.getServer(target), sendTime: f.scheduler.Elapsed()}
	call.attempt, call.lastTarget = attempt, target
	call.attemptCount++
	if attempt.server == nil {
		f.scheduler.AfterFunc(2*f.network.drawLatency(), func() { f.handleResponse(attempt, errUnreachable) })
		return
	}
	f.sendPacket(attempt.server, func() { attempt.server.admitAttempt(attempt) })
}

func (f *fleet) sendPacket(server *fleetServer, handlePacket func()) {
	f.scheduler.AfterFunc(f.network.drawLatency(), func() {
		server.packets = append(server.packets, receivedPacket{f.scheduler.Elapsed(), handlePacket})
		server.hasPackets.Notify()
	})
}

func (f *fleet) handleResponse(attempt *fleetAttempt, err *pb.Error) {
	switch call := attempt.call; {
	case call.attempt != attempt:
	case err == nil:
		f.finishCall(call, callAcknowledged)
	case err.RetryAfterMs > 0:
		delay := time.Duration(err.RetryAfterMs) * time.Millisecond
		if f.scheduler.Elapsed()+delay >= call.startTime+fleetTimeout {
			f.finishCall(call, callRefused)
		} else {
			f.retryCall(call, delay)
		}
	default:
		f.failOver(attempt, f.findMachine(err.Route.GetLeaderAddress()))
	}
}

// failOver retries at namedLeader or, if that is nil, at the next replica.
func (f *fleet) failOver(attempt *fleetAttempt, namedLeader *machine) {
	call, route := attempt.call, attempt.call.route
	if route.leader == attempt.target {
		route.leader = namedLeader
	}
	if route.leader == nil || route.leader == attempt.target {
		route.leader = route.replicas[(slices.Index(route.replicas, attempt.target)+1)%len(route.replicas)]
	}
	var delay time.Duration
	if call.attemptCount > maxImmediateRetryCount {
		delay = minBackoff << min(call.attemptCount-maxImmediateRetryCount-1, 4)
	}
	f.retryCall(call, delay)
}

func (f *fleet) retryCall(call *fleetCall, delay time.Duration) {
	call.attempt = nil
	attemptCount := call.attemptCount
	f.scheduler.AfterFunc(delay, func() {
		if call.outcome == callIncomplete && call.attemptCount == attemptCount {
			f.sendAttempt(call)
		}
	})
}

// checkProgress runs every overdueDelay until call is complete.
func (f *fleet) checkProgress(call *fleetCall) {
	switch {
	case call.outcome != callIncomplete:
		return
	case f.scheduler.Elapsed() >= call.startTime+fleetTimeout:
		f.finishCall(call, callTimedOut)
		return
	case call.attempt != nil && call.attempt.server != f.getServer(call.lastTarget):
		f.handleResponse(call.attempt, errUnreachable)
	default:
		f.watchRoute(call.route, call.lastTarget)
	}
	f.scheduler.AfterFunc(overdueDelay, func() { f.checkProgress(call) })
}

// watchRoute asks each replica other than excluded to announce when it leads.
func (f *fleet) watchRoute(route *clientRoute, excluded *machine) {
	for _, replica := range route.replicas {
		server := f.getServer(replica)
		if replica == excluded || server == nil || route.isWatched[server] {
			continue
		}
		route.isWatched[server] = true
		announce := func() { f.handleAnnouncement(route, server) }
		f.sendPacket(server, func() {
			server.watches[route.firstHash] = append(server.watches[route.firstHash], announce)
		})
	}
}

func (f *fleet) handleAnnouncement(route *clientRoute, sender *fleetServer) {
	delete(route.isWatched, sender)
	route.leader = sender.machine
	for _, call := range route.calls {
		if call.lastTarget != route.leader {
			f.sendAttempt(call)
		}
	}
}

func (f *fleet) finishCall(call *fleetCall, outcome callOutcome) {
	call.outcome, call.latency, call.attempt = outcome, f.scheduler.Elapsed()-call.startTime, nil
	call.route.calls = slices.DeleteFunc(call.route.calls, func(other *fleetCall) bool { return other == call })
	switch {
	case outcome == callAcknowledged:
		call.session.acknowledgedCount++
	case outcome == callTimedOut || call.attemptCount > 1:
		call.session.unknownCount++
	}
}
