package simulation

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/frontend/routing"
	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/node"
	"github.com/qcommit/qcommit/internal/platform/sched"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	warmupDuration = 2 * time.Second
	sampleDuration = 2 * time.Second
	// faultDuration is long enough for the controller to mark a node as slow.
	faultDuration = 8 * time.Second
	// settleDuration after a disturbance, the cluster must be as it was before.
	settleDuration = 8 * time.Second
)

var checksKnownBugs = flag.Bool("known-bugs", false, "add the checks that are expected to fail in some seeds")

// fleetFigures describe the calls that started in some period.
type fleetFigures struct {
	outcomeCounts [callTimedOut + 1]int
	p99           time.Duration
	// servedCounts holds the acknowledgments of each machine.
	servedCounts []int
}

func (f *fleet) computeFigures(start, end time.Duration) fleetFigures {
	figures := fleetFigures{servedCounts: make([]int, len(f.machines))}
	latencies := []time.Duration{0}
	for _, call := range f.calls {
		if call.startTime < start || call.startTime >= end {
			continue
		}
		figures.outcomeCounts[call.outcome]++
		if call.outcome != callAcknowledged {
			latencies = append(latencies, fleetTimeout)
			continue
		}
		latencies = append(latencies, call.latency)
		figures.servedCounts[slices.Index(f.machines, call.lastTarget)]++
	}
	slices.Sort(latencies)
	figures.p99 = latencies[len(latencies)*99/100].Round(time.Millisecond / 10)
	return figures
}

func (f fleetFigures) countFailures() int {
	return f.outcomeCounts[callRefused] + f.outcomeCounts[callTimedOut]
}

// getHighestLoad returns the share of the busiest machine, in units of an equal share.
func (f fleetFigures) getHighestLoad() float64 {
	return float64(slices.Max(f.servedCounts)*len(f.servedCounts)) / float64(f.outcomeCounts[callAcknowledged])
}

func (f *fleet) describeSeconds() string {
	var description strings.Builder
	for start := f.startTime; start < f.calls[len(f.calls)-1].startTime; start += time.Second {
		figures := f.computeFigures(start, start+time.Second)
		fmt.Fprintf(&description, "%4v: %d refused, %d timed out, p99 %v, served %v\n", start-f.startTime,
			figures.outcomeCounts[callRefused], figures.outcomeCounts[callTimedOut], figures.p99, figures.servedCounts)
	}
	return description.String()
}

// checkSessions requires that each session has every acknowledged commit once, and no refused one.
func (f *fleet) checkSessions() {
	readers := sched.NewGroup(f.main, 16)
	for _, session := range f.sessions {
		readers.Go(func() error {
			response, err := f.routers[0].Stat(context.Background(), &pb.StatRequest{SessionId: session.id})
			count := response.GetNextIndex()
			if count < session.acknowledgedCount || count > session.acknowledgedCount+session.unknownCount {
				f.fail("session %+v has %d messages (error: %v)", session, count, err)
			}
			return nil
		})
	}
	_ = readers.Wait() // the tasks return no errors
}

// runAtPeakLoad calls disturb on 5 loaded nodes, and requires that its effects end when it returns.
// check receives the period of the disturbance, after all calls are complete.
func runAtPeakLoad(t *testing.T, disturb func(*fleet), check func(f *fleet, start, end time.Duration)) {
	runRoutedAtPeakLoad(t, routing.ModeDirect, disturb, check)
}

func runRoutedAtPeakLoad(
	t *testing.T, mode routing.Mode, disturb func(*fleet), check func(f *fleet, start, end time.Duration),
) {
	t.Parallel()
	_, err := runScript(*firstSeed, getLogOutput(), func(sim *simulatedCluster) {
		sim.settings = settings{Settings: node.GetDefaultSettings(), nodeCount: 5, syncLatency: time.Millisecond}
		sim.settings.SegmentSize, sim.settings.DiskCacheSize = 1<<20, 16<<20
		sim.settings.capacityDivisor, sim.settings.clientRouting = fleetCapacityDivisor, mode
		sim.network.latency, sim.store.latency = 500*time.Microsecond, 30*time.Millisecond
		sim.startCluster()
		for _, m := range sim.machines {
			m.delaySyncs(0)
		}
		sim.sleep(3 * time.Second) // The leaderships move to their targets.
		f := sim.startFleet()
		sim.sleep(warmupDuration + sampleDuration)
		start := sim.scheduler.Elapsed()
		disturb(f)
		end := sim.scheduler.Elapsed()
		sim.sleep(settleDuration + sampleDuration)
		f.rate = 0
		sim.sleep(fleetTimeout + time.Second)
		t.Logf("the disturbance lasted from %v to %v\n%s", start-f.startTime, end-f.startTime, f.describeSeconds())
		check(f, start, end)
		before := f.computeFigures(start-sampleDuration, start)
		after := f.computeFigures(end+settleDuration, end+settleDuration+sampleDuration)
		if after.countFailures() > 0 || after.p99 > before.p99*3/2 {
			sim.fail("%v after the disturbance, p99 is %v and %d calls fail; expected at most 1.5 times %v and none",
				settleDuration, after.p99, after.countFailures(), before.p99)
		}
		f.checkSessions()
		// The other final checks need a history of every call, which would be too long to search.
		sim.result.Set(struct{}{}, nil)
		sim.sleep(time.Second)
	})
	if err != nil {
		t.Fatal(err)
	}
}

func requireNoFailure(f *fleet, _, _ time.Duration) {
	if count := f.computeFigures(0, timeLimit).countFailures(); count > 0 {
		f.fail("%d of %d calls failed; expected none", count, len(f.calls))
	}
}

func requireSpreadLoad(f *fleet, start, end time.Duration) {
	requireNoFailure(f, start, end)
	// Four survivors have at least 1.25. The rest allows for the unequal number of sessions in the partitions.
	const maxLoad = 1.4
	if figures := f.computeFigures(start+2*time.Second, end); figures.getHighestLoad() > maxLoad {
		f.fail("from 2 s after the fault, the nodes served %v; expected at most %v times an equal share",
			figures.servedCounts, maxLoad)
	}
	// A double load that moves from node to node would look even over the whole period.
	const maxMomentaryLoad = 1.75
	for second := start + 2*time.Second; second+time.Second <= end; second += time.Second {
		if figures := f.computeFigures(second, second+time.Second); figures.getHighestLoad() > maxMomentaryLoad {
			f.fail("%v after the fault, the nodes served %v; expected at most %v times an equal share",
				second-start, figures.servedCounts, maxMomentaryLoad)
		}
	}
}

func TestKillAtPeakLoadFailsNoCommit(t *testing.T) {
	runAtPeakLoad(t, func(f *fleet) {
		restart := drawElement(f.random, f.machines...).holdDown(false)
		f.sleep(faultDuration)
		restart()
	}, requireSpreadLoad)
}

// forbidRepeatedAppends fails if one frame carries the same entries many times. Delayed appends of a few ticks can
// share a frame.
func (f *fleet) forbidRepeatedAppends() {
	const maxCopyCount = 5
	f.network.filterFrame = func(route link, frame *rpb.Frame) bool {
		copyCounts := map[[2]uint64]int{}
		for _, message := range frame.Messages {
			key := [2]uint64{message.GroupId, message.Index}
			copyCounts[key] += min(1, len(message.Entries))
			if copyCounts[key] > maxCopyCount {
				f.fail("a frame on %v has the entries of group %016x after index %d more than %d times",
					route, message.GroupId, message.Index, maxCopyCount)
			}
		}
		return true
	}
}

func TestPauseAtPeakLoadFailsNoCommit(t *testing.T) {
	runAtPeakLoad(t, func(f *fleet) {
		f.forbidRepeatedAppends()
		process := drawElement(f.random, f.machines...).process
		process.Pause()
		f.sleep(faultDuration)
		process.Resume()
	}, requireSpreadLoad)
}

func TestSlowCPUAtPeakLoadFailsNoCommit(t *testing.T) {
	runAtPeakLoad(t, func(f *fleet) {
		target := drawElement(f.random, f.machines...)
		target.cpu.costFactor *= 2
		f.sleep(faultDuration)
		target.cpu.costFactor /= 2
	}, requireNoFailure)
}

// The two faults together leave no spare capacity, so redirected calls join a long backlog with little time left.
func TestKillBesideSaturatedNodeAtPeakLoadRecovers(t *testing.T) {
	runAtPeakLoad(t, func(f *fleet) {
		saturated, leader := f.machines[2], f.machines[1]
		saturated.cpu.costFactor *= 2
		f.sleep(1500 * time.Millisecond) // The node is not marked as slow yet.
		ledCount := f.countLedPartitions(saturated)
		restart := leader.holdDown(false)
		f.sleep(200 * time.Millisecond)
		if count := f.countLedPartitions(saturated) - ledCount; count > 2 {
			f.fail("the saturated node inherited %d of 4 partitions; expected at most 2", count)
		}
		saturated.cpu.costFactor /= 2
		f.sleep(faultDuration)
		restart()
	}, requireNoFailure)
}

// One follower lacks the leader's last entries, so only the other can win the elections. That one has less capacity.
func TestLaggingFollowerAtPeakLoadInheritsItsShare(t *testing.T) {
	runAtPeakLoad(t, func(f *fleet) {
		route := drawElement(f.random, f.machines[0].node.Agent().GetRoutes().Routes...)
		leader := f.findMachine(route.LeaderAddress)
		followers := slices.DeleteFunc(slices.Clone(route.Addresses),
			func(address string) bool { return address == leader.address })
		lagging, current := f.findMachine(followers[0]), f.findMachine(followers[1])
		f.network.filterFrame = func(path link, frame *rpb.Frame) bool {
			frame.Messages = slices.DeleteFunc(frame.Messages, func(message *rpb.RaftMessage) bool {
				return path.from == leader.address && path.to == lagging.address && len(message.Entries) > 0
			})
			return true
		}
		f.sleep(50 * time.Millisecond)
		current.cpu.costFactor = 1.2 * fleetScale
		leader.process.Pause()
		f.network.filterFrame = nil
		const failoverDuration = 900 * time.Millisecond
		f.sleep(failoverDuration)
		if count := f.countLedPartitions(current); count > 6 {
			f.fail("one node leads %d partitions %v after the fault; expected at most 6", count, failoverDuration)
		}
		f.sleep(faultDuration - failoverDuration)
		leader.process.Resume()
		current.cpu.costFactor = fleetScale
	}, requireNoFailure)
}

func TestBurstAtPeakLoadFailsNoCommit(t *testing.T) {
	runAtPeakLoad(t, func(f *fleet) {
		f.rate = 2 * fleetRate
		f.sleep(time.Second)
		f.rate = fleetRate
	}, requireNoFailure)
}

// The cluster completes about 2.6 times fleetRate, also through gateways.
func TestOverloadAtPeakLoadKeepsGoodput(t *testing.T) { checkOverload(t, routing.ModeDirect, 3, 1) }

func TestFourTimesCapacityAtPeakLoadKeepsGoodput(t *testing.T) {
	checkOverload(t, routing.ModeDirect, 10.4, 0.9*2.6)
}

func TestOverloadThroughGatewaysAtPeakLoadKeepsGoodput(t *testing.T) {
	checkOverload(t, routing.ModeGateway, 10.4, 0.9*2.6)
}

// checkOverload offers offeredFactor times fleetRate. After the first second, goodputFactor times must succeed.
func checkOverload(t *testing.T, mode routing.Mode, offeredFactor, goodputFactor float64) {
	runRoutedAtPeakLoad(t, mode, func(f *fleet) {
		f.rate = offeredFactor * fleetRate
		f.sleep(6 * time.Second)
		f.rate = fleetRate
	}, func(f *fleet, start, end time.Duration) {
		if count := f.computeFigures(0, timeLimit).outcomeCounts[callTimedOut]; count > 0 {
			f.fail("%d calls timed out; expected only refusals", count)
		}
		// The calls of the last fleetTimeout are left out, because they are served after the overload.
		counts := f.computeFigures(end-fleetTimeout-time.Second, end-fleetTimeout).outcomeCounts
		if counts[callAcknowledged] < fleetRate || counts[callRefused] == 0 {
			f.fail("in one second, %d calls were acknowledged and %d refused; expected %d and some",
				counts[callAcknowledged], counts[callRefused], fleetRate)
		}
		acknowledgmentCounts := make([]int, (end-start)/time.Second)
		for _, call := range f.calls {
			endTime := call.startTime + call.latency
			if call.outcome == callAcknowledged && endTime >= start && endTime < end {
				acknowledgmentCounts[(endTime-start)/time.Second]++
			}
		}
		t.Log("acknowledgments per second:", acknowledgmentCounts)
		if slices.Min(acknowledgmentCounts) < fleetRate {
			f.fail("the acknowledgments per second are %v; expected at least %d", acknowledgmentCounts, fleetRate)
		}
		if expected := int(goodputFactor * fleetRate); slices.Min(acknowledgmentCounts[1:]) < expected {
			f.fail("the acknowledgments per second are %v; expected at least %d after the first",
				acknowledgmentCounts, expected)
		}
	})
}
