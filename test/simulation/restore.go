package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// restoration replaces the cluster of simulatedCluster.machines, which is the old one, by one on spare machines.
// Clients know only the old cluster until finishRestore.
type restoration struct {
	*simulatedCluster
	// spares holds every machine that an attempt has used, and candidates those of the next attempt.
	spares, candidates []*machine
	// joinTime is when the first spare machine had joined a cluster, or 0.
	joinTime time.Duration
	// isOldStoreDown fails the store calls of the old machines.
	isOldStoreDown bool
	// The process of caller is killed at its store call number interruptedCall, unless that is 0.
	caller          *machine
	interruptedCall int
	// omittedMachine, unless nil, is the one whose disk the extraction lacks.
	omittedMachine *machine
	originID       uint64
	// oldPages were read from the old cluster.
	oldPages pageCache
}

func (sim *simulatedCluster) startRestoration() *restoration {
	r := &restoration{simulatedCluster: sim}
	for _, m := range sim.machines {
		m.mayBeFenced = true
		if m.node != nil {
			r.originID = max(r.originID, m.node.Agent().GetOriginID())
		}
	}
	sim.store.intercept = r.interceptCall
	r.replaceCandidates()
	sim.main.Go(func() {
		hasJoined := func(m *machine) bool { return m.node != nil && m.node.Host().ClusterID() != 0 }
		for len(r.spares) > 0 && !slices.ContainsFunc(r.spares, hasJoined) {
			sim.sleep(20 * time.Millisecond)
		}
		r.joinTime = sim.scheduler.Elapsed()
	})
	return r
}

func (r *restoration) replaceCandidates() {
	r.candidates = nil
	for range replicaCount {
		r.spareCount++
		m := r.newMachine(fmt.Sprintf("spare%d:7400", r.spareCount))
		m.isSpare, m.mayBeFenced = true, true
		m.startProcess()
		r.candidates = append(r.candidates, m)
	}
	r.spares = append(r.spares, r.candidates...)
	r.sleep(time.Second)
}

// interceptCall lets the interrupted call have no effect, a prompt one, or one during a later attempt.
// It does not count the reads that check the objects, because their number grows with the data.
func (r *restoration) interceptCall(call storeCall) storeOutcome {
	if r.interruptedCall == 0 || call.address != r.caller.address || strings.HasPrefix(call.key, format.ObjectPrefix) {
		return storeOutcome{isFailure: r.isOldStoreDown && r.findMachine(call.address) != nil}
	}
	r.interruptedCall--
	if r.interruptedCall > 0 {
		return storeOutcome{}
	}
	r.logger.Info("interrupting the restore", "method", call.method, "key", call.key)
	r.countEvent("interrupted restore")
	r.scheduler.AfterFunc(0, func() { r.caller.holdDown(false)() })
	lateDelay := r.random.drawDuration(time.Second, maxEffectDelay)
	return storeOutcome{isFailure: true, effectDelay: drawElement(r.random, 0, time.Millisecond, lateDelay)}
}

// callInitialize returns when the first of machines answers or its process ends.
func (sim *simulatedCluster) callInitialize(machines []*machine, request *pb.InitializeRequest) error {
	for _, m := range machines {
		request.Addresses = append(request.Addresses, m.address)
	}
	request.WaitMs = 10_000
	request.DiscardUnpublished = request.Restore // The old cluster can stop during a flush.
	caller, result := machines[0], sched.NewFuture[*pb.InitializeResponse](sim.main)
	running := caller.node
	if running == nil {
		return errUnreachable
	}
	caller.process.Go(func() { result.Set(running.Agent().Initialize(context.Background(), request)) })
	for caller.node == running {
		if _, err := result.Wait(context.Background(), pollInterval); result.IsSet() {
			sim.logger.Info("init returned", "error", err)
			return err
		}
	}
	sim.sleep(time.Second) // The process restarts.
	return errUnreachable
}

func (r *restoration) attemptRestore(isForced bool) error {
	return r.callInitialize(r.candidates, &pb.InitializeRequest{Restore: true, Force: isForced})
}

// interruptRestore reports whether the attempt has reached its store call number callNumber.
func (r *restoration) interruptRestore(isForced bool, callNumber int) (isInterrupted bool) {
	r.caller, r.interruptedCall = r.candidates[0], callNumber
	_ = r.attemptRestore(isForced) // The checks apply to every outcome.
	isInterrupted, r.interruptedCall = r.interruptedCall == 0, 0
	return isInterrupted
}

// restoreTwiceAtOnce runs the second attempt on other machines, or through another of the same ones.
func (r *restoration) restoreTwiceAtOnce(isForced bool, delay time.Duration) (first, second error) {
	others := append(slices.Clone(r.candidates[1:]), r.candidates[0])
	if r.random.drawChance(0.7) {
		r.replaceCandidates()
	}
	tasks := sched.NewGroup(r.main, 0)
	tasks.Go(func() error { return r.callInitialize(others, &pb.InitializeRequest{Restore: true, Force: isForced}) })
	r.sleep(delay)
	second = r.attemptRestore(isForced)
	first = tasks.Wait()
	r.checkSingleSpareCluster()
	return first, second
}

// completeRestore first tries the candidates, which competing attempts can have made unusable.
func (r *restoration) completeRestore(isForced bool) {
	if r.attemptRestore(isForced) != nil {
		r.replaceCandidates()
		r.waitUntil("a restore", func() error { return r.attemptRestore(true) })
	}
	r.checkSingleSpareCluster()
	for _, m := range r.candidates {
		if m.node != nil && m.node.Agent().GetOriginID() != r.originID {
			r.fail("restore: %s has origin %016x, expected %016x", m.address, m.node.Agent().GetOriginID(), r.originID)
		}
	}
	r.countEvent("completed restore")
}

// holdOldMachinesDown returns a function that may be called repeatedly.
func (r *restoration) holdOldMachinesDown(isPowerLoss bool) (release func()) {
	var releases []func()
	for _, m := range r.machines {
		releases = append(releases, m.holdDown(isPowerLoss))
	}
	return func() {
		for _, release := range releases {
			release()
		}
		releases = nil
	}
}

// separateNetworks blocks all traffic between the old machines and the spare ones, also future ones.
func (r *restoration) separateNetworks() (unblock func()) {
	const maxSpareCount = 10 * replicaCount
	var blocked []link
	for _, m := range r.machines {
		for number := range r.spareCount + maxSpareCount {
			address := fmt.Sprintf("spare%d:7400", number)
			blocked = append(blocked, link{m.address, address}, link{address, m.address})
		}
	}
	for _, route := range blocked {
		r.network.blockCounts[route] = 1
	}
	return func() {
		for _, route := range blocked {
			delete(r.network.blockCounts, route)
		}
	}
}

func (r *restoration) waitUntilOldClusterIsFenced() {
	r.waitUntil("the fencing of the old cluster", func() error {
		for _, m := range r.getMembers() {
			if m.fencedExitCount == 0 || m.node != nil {
				return errors.New(m.address + " is not fenced")
			}
		}
		return nil
	})
}

// restoreRandomly replaces a cluster under load, and then injects faults into its successor.
func (sim *simulatedCluster) restoreRandomly() {
	oldPages := sim.readPageCache()
	sim.startWorkload()
	sim.sleep(sim.drawFaultDuration())
	r := sim.startRestoration()
	r.oldPages = oldPages
	endFault := drawElement(sim.random,
		func() func() { return func() {} },
		func() func() { return r.holdOldMachinesDown(sim.random.drawChance(0.5)) },
		r.separateNetworks,
		func() func() {
			r.isOldStoreDown = true
			return func() { r.isOldStoreDown = false }
		},
	)()
	for range sim.random.IntN(3) {
		if isForced := sim.random.drawChance(0.7); sim.random.drawChance(0.3) {
			_, _ = r.restoreTwiceAtOnce(isForced, sim.drawFaultDuration()) // The checks apply to every outcome.
		} else {
			r.interruptRestore(isForced, 1+sim.random.IntN(50))
		}
		if sim.random.drawChance(0.3) {
			endFault()
			sim.sleep(sim.drawFaultDuration())
		}
		if sim.random.drawChance(0.5) {
			r.replaceCandidates()
		}
	}
	r.completeRestore(true)
	sim.sleep(3 * time.Second) // The new controller elects a leader, which sends the notices.
	endFault()
	r.isOldStoreDown = sim.random.drawChance(0.5)
	r.finishRestore()
	sim.startWorkload()
	sim.injectRandomFaults(sim.random.drawDuration(5*time.Second, 15*time.Second))
}

// isConnectionRefused reports whether m would receive a TCP reset from address.
func (m *machine) isConnectionRefused(_ context.Context, address string) bool {
	n := m.sim.network
	isBlocked := n.blockCounts[link{m.address, address}]+n.blockCounts[link{address, m.address}] > 0
	return !isBlocked && n.endpoints[address].isClosed && !n.endpoints[address].isSilent
}
