package quota

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/api/policy"
	"github.com/qcommit/qcommit/internal/api/tenanttable"
	"github.com/qcommit/qcommit/internal/gen/tenancypb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/simsched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// fakeCluster has the Services of several nodes, and one partition that knows only the size of each prefix.
type fakeCluster struct {
	runtime  sched.Runtime
	tenants  tenanttable.Current
	services []*Service
	// leaderIndex is -1 while there is no coordinator.
	leaderIndex int
	sizes       map[string]uint64
	// unmeasuredCounts has the number of sessions of 1 byte whose size needs a stat, by prefix.
	unmeasuredCounts map[string]int
	isMeasured       map[string]bool
	scanDuration     time.Duration
	// hasLeaderlessPartition adds an empty partition, whose requests wait for their timeout.
	hasLeaderlessPartition bool
	// hasLeaderlessCoordinator makes each report wait for its timeout, while the sizes can still be counted.
	hasLeaderlessCoordinator bool
	// These count the prefixes in all messages of their kind.
	scannedCount, reportedCount, restrictionCount int
}

func runCluster(t *testing.T, nodeCount int, script func(*fakeCluster)) {
	err := simsched.New(1).Run(time.Hour, func(main *simsched.Process) {
		ctx, cancel := context.WithCancel(context.Background())
		defer cancel()
		c := &fakeCluster{runtime: main, sizes: map[string]uint64{}, isMeasured: map[string]bool{}}
		for index := range nodeCount {
			c.services = append(c.services, StartService(ctx, Options{
				Runtime: main, Logger: slog.New(slog.DiscardHandler), Meter: NewMeter(main), Cluster: c,
				Policies:  &policy.Index{Tenants: &c.tenants},
				IsLeading: func(uint64) bool { return c.leaderIndex == index },
			}))
			c.sleep(time.Second / time.Duration(nodeCount))
		}
		script(c)
	})
	if err != nil {
		t.Fatal(err)
	}
}

func (c *fakeCluster) sleep(duration time.Duration) {
	_ = sched.Sleep(context.Background(), c.runtime, duration)
}

func (*fakeCluster) GetPrefixRange(string) keyspace.Range { return keyspace.AllHashes }

func (c *fakeCluster) VisitPartitions(
	ctx context.Context, hashes keyspace.Range, visit func(context.Context, keyspace.Range) (uint64, error),
) error {
	_, err := visit(ctx, hashes)
	if err == nil && c.hasLeaderlessPartition {
		_, err = visit(ctx, keyspace.Range{First: hashes.Last, Last: hashes.Last})
	}
	return err
}

func (c *fakeCluster) Stat(_ context.Context, request *pb.StatRequest) (*pb.StatResponse, error) {
	c.sleep(100 * time.Millisecond)
	c.isMeasured[request.SessionId] = true
	return &pb.StatResponse{SizeBytes: new(uint64(1))}, nil
}

func (c *fakeCluster) QueryPartition(
	ctx context.Context, hash uint64, request *tenancypb.TenancyRequest,
) (*tenancypb.TenancyResponse, error) {
	if hash != CoordinatorHash || request.QuotaReport != nil && c.hasLeaderlessCoordinator {
		return nil, cmp.Or(sched.Sleep(ctx, c.runtime, timeouts.ClientCall), context.DeadlineExceeded)
	}
	if c.sleep(time.Millisecond); c.leaderIndex < 0 {
		return nil, errors.New("the partition has no leader")
	}
	if report := request.QuotaReport; report != nil {
		decisions := c.services[c.leaderIndex].HandleReport(report)
		c.reportedCount += len(report.Activities)
		c.restrictionCount += len(decisions.Restrictions)
		return &tenancypb.TenancyResponse{QuotaDecisions: decisions}, nil
	}
	if request.AwaitsWrites {
		return new(tenancypb.TenancyResponse), nil
	}
	c.sleep(c.scanDuration)
	page := new(tenancypb.UsageScanPage)
	for _, prefix := range request.ScanUsage.Prefixes {
		c.scannedCount++
		size := c.sizes[prefix]
		for index := range c.unmeasuredCounts[prefix] {
			if sessionID := fmt.Sprint(prefix, index); c.isMeasured[sessionID] {
				size++
			} else {
				page.UnmeasuredSessionIds = append(page.UnmeasuredSessionIds, sessionID)
			}
		}
		page.Sizes, page.SessionCounts = append(page.Sizes, size), append(page.SessionCounts, 1)
		page.OverheadSizes = append(page.OverheadSizes, 0)
	}
	return &tenancypb.TenancyResponse{LastHash: keyspace.AllHashes.Last, ScanUsage: page}, nil
}

func (c *fakeCluster) setQuotas(maxBytes, maxCommitRate uint64, prefixes ...string) {
	table := c.tenants.GetTable()
	var changes []tenanttable.Change
	for _, prefix := range prefixes {
		_, added, _ := policy.PrepareChange(table,
			&pb.SetPolicyRequest{Prefix: prefix, MaxBytes: &maxBytes, MaxCommitsPerS: &maxCommitRate})
		changes = append(changes, added...)
	}
	table, _ = table.ApplyBatches(tenanttable.NewBatch(table.GetVersion(), table.GetVersion()+1, changes))
	c.tenants.SetTable(table)
}

// commit reports whether the node has accepted size bytes.
func (c *fakeCluster) commit(nodeIndex int, prefix string, size uint64) bool {
	meter, p := c.services[nodeIndex].options.Meter, policy.FindPolicy(c.tenants.GetTable(), prefix)
	write := Write{AddedBytes: size, MayGrow: true, TakesRate: true}
	if meter.CheckWrite(&p, write, c.runtime.Elapsed()) != nil {
		return false
	}
	meter.ChargeWrite(&p, write, c.runtime.Elapsed())
	c.sizes[prefix] += size
	return true
}

func (c *fakeCluster) remove(nodeIndex int, prefix string, size uint64) {
	p := policy.FindPolicy(c.tenants.GetTable(), prefix)
	c.services[nodeIndex].options.Meter.ChargeWrite(&p, Write{HasRemoval: true}, c.runtime.Elapsed())
	c.sizes[prefix] -= size
}

func TestMeanRateDoesNotDependOnDistributionOverNodes(t *testing.T) {
	const nodeCount, maxRate, duration = 10, 100, 5 * time.Minute
	for name, test := range map[string]struct {
		// selectNode returns -1 for a step without a commit. Each step takes 1 ms.
		selectNode       func(step int) int
		minRate, maxRate float64
	}{
		"one node":     {func(int) int { return 3 }, 98, 102},
		"all nodes":    {func(step int) int { return step % nodeCount }, 98, 103},
		"uneven nodes": {func(step int) int { return max(0, step%100-90) }, 98, 103},
		"moving":       {func(step int) int { return step / 1500 % nodeCount }, 70, 103},
		"bursts": {func(step int) int {
			if step%8000 >= 2000 {
				return -1
			}
			return step % nodeCount
		}, 20, 103},
	} {
		runCluster(t, nodeCount, func(c *fakeCluster) {
			c.setQuotas(0, maxRate, "a/")
			acceptedCount := 0
			for step := range int(duration / time.Millisecond) {
				if index := test.selectNode(step); index >= 0 && c.commit(index, "a/", 1) {
					acceptedCount++
				}
				c.sleep(time.Millisecond)
			}
			if rate := float64(acceptedCount) / duration.Seconds(); rate < test.minRate || rate > test.maxRate {
				t.Errorf("%s: the rate is %.1f, expected %v to %v", name, rate, test.minRate, test.maxRate)
			}
		})
	}
}

func TestCommitsBelowQuotasAreNeverRefused(t *testing.T) {
	runCluster(t, 3, func(c *fakeCluster) {
		c.setQuotas(100_000, 100, "a/")
		for step := range 20_000 {
			// The size stays between 98% and 99% of the quota, while the coordinator moves and disappears.
			c.leaderIndex = []int{0, 0, 0, 1, -1, 2, 2, 0}[step/300%8]
			if c.sizes["a/"] >= 99_000 {
				c.remove(step%3, "a/", 1000)
			}
			if !c.commit(step*step%3, "a/", 100) {
				t.Errorf("commit %d was refused at %d bytes", step, c.sizes["a/"])
				return
			}
			c.sleep(time.Second / 90)
		}
	})
}

func TestFullPrefixIsRefusedByEveryNodeUntilRemoval(t *testing.T) {
	runCluster(t, 3, func(c *fakeCluster) {
		requireResults := func(description string, expected bool) {
			for index := range c.services {
				if isAccepted := c.commit(index, "a/", 1); isAccepted != expected {
					t.Errorf("%s, node %d accepts a commit: %t, expected %t", description, index, isAccepted, expected)
				}
			}
		}
		c.setQuotas(100_000, 0, "a/")
		for step := 0; step < 1000; step++ {
			c.commit(step%2, "a/", 1000)
			c.sleep(10 * time.Millisecond)
		}
		if size := c.sizes["a/"]; size < 100_000 || size > 130_000 {
			t.Errorf("the size is %d, expected 100000 to 130000", size)
		}
		requireResults("at the quota", false)
		for _, c.leaderIndex = range []int{-1, 1, 2} {
			c.sleep(10 * time.Second)
			requireResults("after a change of the coordinator", false)
		}
		c.setQuotas(200_000, 0, "a/")
		requireResults("with a higher quota", true)
		c.setQuotas(100_000, 0, "a/")
		c.leaderIndex = 0
		c.sleep(10 * time.Second)
		c.remove(1, "a/", 50_000)
		c.sleep(2 * time.Second)
		requireResults("after a removal", true)
	})
}

func TestSlowCountDelaysNoOtherQuota(t *testing.T) {
	runCluster(t, 3, func(c *fakeCluster) {
		c.setQuotas(10_000, 0, "slow/", "small/", "later/")
		c.unmeasuredCounts, c.sizes["small/"], c.sizes["later/"] = map[string]int{"slow/": 10_000}, 10_000, 10_000
		c.commit(0, "slow/", 0)
		for _, prefix := range []string{"small/", "later/"} {
			c.commit(0, prefix, 0)
			if c.sleep(3 * time.Second); c.commit(1, prefix, 0) {
				t.Errorf("%q accepts a commit 3 s after its first, although it is full", prefix)
			}
			c.sleep(30 * time.Second)
		}
		if c.sleep(30 * time.Minute); c.commit(1, "slow/", 0) {
			t.Error("the slow count has not completed")
		}
	})
}

func TestUrgentCountDoesNotWaitForRoutineOnes(t *testing.T) {
	runCluster(t, 3, func(c *fakeCluster) {
		c.setQuotas(1000, 0, "a/", "b/")
		c.scanDuration = 100 * time.Millisecond
		for c.commit(0, "a/", 1); c.scannedCount == 0; {
			c.sleep(10 * time.Millisecond)
		}
		c.commit(0, "b/", 100)
		c.sleep(500 * time.Millisecond)
		c.commit(0, "b/", 900)
		if c.sleep(1500 * time.Millisecond); c.commit(1, "b/", 1) {
			t.Error("a prefix accepts a commit 1.5 s after it has reached its quota")
		}
	})
}

func TestLowerRateDoesNotChargeEarlierCommits(t *testing.T) {
	runCluster(t, 3, func(c *fakeCluster) {
		c.setQuotas(0, 100_000, "a/")
		for range 10_000 {
			c.commit(0, "a/", 1)
		}
		c.setQuotas(0, 10, "a/")
		for c.sizes["a/"] = 0; c.runtime.Elapsed() < time.Minute; c.sleep(10 * time.Millisecond) {
			c.commit(0, "a/", 1)
		}
		if acceptedCount := c.sizes["a/"]; acceptedCount < 560 {
			t.Errorf("%d commits were accepted in 59 s, expected about 590", acceptedCount)
		}
	})
}

func TestLostReportOfRemovalIsRepaired(t *testing.T) {
	runCluster(t, 3, func(c *fakeCluster) {
		c.setQuotas(1000, 0, "a/")
		c.commit(1, "a/", 1000)
		c.sleep(3 * time.Second)
		c.sizes["a/"] = 0
		for startTime := c.runtime.Elapsed(); !c.commit(2, "a/", 1); c.sleep(time.Second) {
			if c.runtime.Elapsed()-startTime > time.Minute {
				t.Error("an empty prefix is still refused after a minute")
				return
			}
		}
	})
}

func TestBackgroundWorkFollowsWrites(t *testing.T) {
	runCluster(t, 3, func(c *fakeCluster) {
		prefixes := make([]string, 100_000)
		for index := range prefixes {
			prefixes[index] = fmt.Sprintf("tenant-%d/", index)
		}
		c.setQuotas(1000, 1000, prefixes...)
		for index, prefix := range prefixes {
			c.commit(index%3, prefix, uint64(1+index%2*1000))
		}
		c.sleep(10 * time.Second)
		if c.commit(0, prefixes[99_999], 1) || c.scannedCount != len(prefixes) {
			t.Errorf("%d prefixes were counted, expected each once, and a refusal for the last", c.scannedCount)
		}
		c.sleep(10 * time.Second)
		c.scannedCount, c.reportedCount, c.restrictionCount = 0, 0, 0
		for range 100 {
			c.commit(0, prefixes[0], 1)
			c.sleep(5 * time.Second)
		}
		if c.scannedCount != 0 || c.reportedCount != 100 || c.restrictionCount != 0 {
			t.Errorf("100 commits caused %d counts, %d reported prefixes and %d restrictions, expected 0, 100 and 0",
				c.scannedCount, c.reportedCount, c.restrictionCount)
		}
		c.setQuotas(0, 0, prefixes[1:]...)
		c.sleep(20 * time.Minute)
		entryCount := 0
		for index := range stripeCount {
			entryCount += len(c.services[1].options.Meter.stripes[index].entries)
		}
		if accountCount := len(c.services[0].coordinator.accounts); accountCount != 1 || entryCount != 0 {
			t.Errorf("removed quotas leave %d accounts and %d entries, expected 1 and 0", accountCount, entryCount)
		}
	})
}

// BenchmarkCommit includes the reports of one node, at 20,000 commits per second.
func BenchmarkCommit(b *testing.B) {
	policies := make([]policy.Policy, 100_000)
	for index := range policies {
		policies[index] = policy.Policy{Prefix: fmt.Sprintf("tenant-%d/", index), MaxBytes: 1e12, MaxCommitRate: 1000}
	}
	meter, write := NewMeter(sched.NewSystemRuntime()), Write{AddedBytes: 100, MayGrow: true, TakesRate: true}
	for step := 0; b.Loop(); step++ {
		p, now := &policies[rand.N(len(policies))], time.Duration(step)*50*time.Microsecond
		if meter.CheckWrite(p, write, now) == nil {
			meter.ChargeWrite(p, write, now)
		}
		if now%time.Second == 0 {
			meter.takeActivities(now)
		}
	}
}

func TestSizeQuotaHoldsBesideLeaderlessPartition(t *testing.T) {
	runCluster(t, 3, func(c *fakeCluster) {
		const maxBytes, bytesPerSecond = 10_000, 1000
		c.hasLeaderlessPartition = true
		c.setQuotas(maxBytes, 0, "a/")
		for range 600 {
			c.commit(1, "a/", bytesPerSecond/10)
			c.sleep(100 * time.Millisecond)
		}
		if size := c.sizes["a/"]; size < maxBytes || size > maxBytes+4*bytesPerSecond {
			t.Errorf("the prefix has %d bytes; expected %d and at most 4 s of commits", size, maxBytes)
		}
	})
}

func TestSizeQuotaHoldsWithoutCoordinator(t *testing.T) {
	runCluster(t, 3, func(c *fakeCluster) {
		const maxBytes, bytesPerSecond = 10_000, 1000
		c.hasLeaderlessPartition, c.hasLeaderlessCoordinator = true, true
		c.setQuotas(maxBytes, 0, "appending/", "removing/", "replacing/")
		for step := range 600 {
			c.commit(step%2, "appending/", bytesPerSecond/10)
			if c.commit(step%2, "removing/", bytesPerSecond/10+1) {
				c.remove(step%2, "removing/", 1)
			}
			if !c.commit(step%2, "replacing/", maxBytes/2) {
				t.Errorf("commit %d was refused at %d bytes", step, c.sizes["replacing/"])
				return
			}
			c.remove(step%2, "replacing/", maxBytes/2)
			c.sleep(100 * time.Millisecond)
		}
		for _, prefix := range []string{"appending/", "removing/"} {
			if size := c.sizes[prefix]; size < maxBytes || size > maxBytes+5*bytesPerSecond {
				t.Errorf("%q has %d bytes; expected %d and at most 5 s of commits", prefix, size, maxBytes)
			}
		}
		c.hasLeaderlessPartition, c.hasLeaderlessCoordinator = false, false
		c.sleep(5 * time.Second)
		c.remove(2, "removing/", c.sizes["removing/"])
		c.sleep(3 * time.Second)
		for index := range c.services {
			if !c.commit(index, "removing/", 1) || c.commit(index, "appending/", 1) {
				t.Errorf("with a coordinator, node %d refuses the empty prefix or accepts the full one", index)
			}
		}
	})
}
