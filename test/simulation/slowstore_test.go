package simulation

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/backend/backendtest"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

var slowStoreDuration = flag.Duration("slow-store-duration", 2*time.Minute, "the virtual time with a slow store")

// The load is 1/64 of 30,000 typical commits per second, and so are the sizes of buffers and memtables.
const (
	loadScale          = 64
	loadCommitRate     = 200
	loadCommitsPerStep = 4
	loadMessageSize    = 4000
)

// steadyLoad commits at a constant rate, outside the history and without retries.
type steadyLoad struct {
	*simulatedCluster
	payloads          *rand.ChaCha8
	acknowledgedCount int
	bufferFullCount   int
	highestFills      [replicaCount]float64
}

func (l *steadyLoad) handleResponse(response *pb.Response) {
	if response.Error == nil {
		l.acknowledgedCount++
	} else if response.Error.Code == pb.ErrorCode_ERROR_CODE_BUFFER_FULL {
		l.bufferFullCount++
	}
}

// findLeaderOfHash returns nil if the partition of hash has no leader.
func findLeaderOfHash(groups []*groupView, hash uint64) (leader *machine) {
	for _, view := range groups {
		if view.id <= hash {
			leader = view.findLeader().machine
		}
	}
	return leader
}

func (l *steadyLoad) submitCommit(groups []*groupView) {
	message := make([]byte, loadMessageSize)
	_, _ = l.payloads.Read(message)
	sessionID := fmt.Sprint("load/", l.random.IntN(1000))
	write, _ := backend.PrepareCommit(&pb.CommitRequest{SessionId: sessionID, Messages: [][]byte{message}})
	if leader := findLeaderOfHash(groups, uint64(write.SessionHash)); leader != nil {
		leader.node.Backend().Submit(backendtest.NewSubmission(l.main, l.handleResponse, write))
	}
}

// runSecond returns the number of acknowledged commits.
func (l *steadyLoad) runSecond() int {
	l.acknowledgedCount = 0
	groups := l.inspectGroups()
	for range loadCommitRate / loadCommitsPerStep {
		for range loadCommitsPerStep {
			l.submitCommit(groups)
		}
		l.sleep(time.Second * loadCommitsPerStep / loadCommitRate)
		for index, m := range l.machines {
			l.highestFills[index] = max(l.highestFills[index],
				m.node.Partitions().GetBufferUsage().Fill)
		}
	}
	return l.acknowledgedCount
}

func runSteadyLoad(t *testing.T, bufferLimit int64, script func(*steadyLoad)) {
	runConfiguredLoad(t, func(s *settings) { s.BufferLimit = bufferLimit / loadScale }, script)
}

func runConfiguredLoad(t *testing.T, configure func(*settings), script func(*steadyLoad)) {
	t.Parallel()
	for offset := range max(1, *seedCount/60) {
		_, err := runScriptWithin(timeLimit+*slowStoreDuration, *firstSeed+offset,
			getLogOutput(), func(sim *simulatedCluster) {
				s := &sim.settings
				s.nodeCount, s.partitionCount, s.oldBinaryProbability = replicaCount, 6, 0
				s.MemtableSize, s.SegmentSize = 64<<20/loadScale, 1<<20
				s.FlushInterval, s.EraseDeadline, s.DeadNodeTimeout = 10*time.Second, 24*time.Hour, 24*time.Hour
				s.MaxProposalCount, s.FragmentSize, s.DiskCacheSize = 16, 128<<10, 0
				configure(s)
				sim.startCluster()
				load := &steadyLoad{simulatedCluster: sim, payloads: rand.NewChaCha8([32]byte{})}
				for range 20 {
					load.runSecond()
				}
				script(load)
				highestFill := slices.Max(load.highestFills[:])
				t.Logf("highest fill %.3f", highestFill)
				if highestFill > 1.05 {
					sim.fail("a buffer reached %.3f of its limit, expected at most 1.05", highestFill)
				}
				sim.result.Set(struct{}{}, nil)
			})
		if err != nil {
			t.Error(err)
		}
	}
}

// runAnsweredSecond is runSecond, but requires that the commits are acknowledged or get buffer_full. Those of the last
// quarter of a second may be in progress.
func (l *steadyLoad) runAnsweredSecond() int {
	previousCount := l.bufferFullCount
	count := l.runSecond()
	if refusedCount := l.bufferFullCount - previousCount; count+refusedCount < loadCommitRate*3/4 {
		l.fail("of %d commits, %d were acknowledged and %d got buffer_full", loadCommitRate, count, refusedCount)
	}
	return count
}

// waitForFirstUpload passes the time in which no node can know the store's rate. A partial second in it is not
// the start of throttling: the buffer has filled up, or has released what was uploaded before an outage.
func (l *steadyLoad) waitForFirstUpload() {
	// The slow store takes 6.6 s for one memtable of each node.
	const maxSeconds = 10
	hasUploaded := false
	l.store.intercept = func(call storeCall) storeOutcome {
		hasUploaded = hasUploaded || call.isPut(format.ObjectPrefix) && strings.HasSuffix(call.key, ".data")
		return storeOutcome{}
	}
	for seconds := 0; !hasUploaded; seconds++ {
		isRefusing := l.runAnsweredSecond() < 0.9*loadCommitRate
		if highestFill := slices.Max(l.highestFills[:]); isRefusing && highestFill < 0.9 {
			l.fail("commits are refused before the first upload at a fill of %.2f, expected a full buffer", highestFill)
		}
		if isRefusing && seconds >= maxSeconds {
			l.fail("the buffers are full, and no upload has ended within %d s", maxSeconds)
		}
	}
}

// requireEvenRate limits the store to 60% of the load. From 3 s after all nodes have started to
// throttle, every second must be within 20% of the mean, which must be near what the store can take.
// The lower bound applies from the first upload.
func (l *steadyLoad) requireEvenRate(t *testing.T) {
	const drainRate = 0.6 * loadCommitRate
	l.store.uploadBytesPerSecond = drainRate * loadMessageSize
	l.waitForFirstUpload()
	var initialCounts []int
	for isThrottled := false; !isThrottled; {
		isHalfFull, count := slices.Min(l.highestFills[:]) > 0.5, l.runAnsweredSecond()
		isThrottled, initialCounts = isHalfFull && count <= 0.9*loadCommitRate, append(initialCounts, count)
	}
	initialCounts = append(initialCounts, l.runAnsweredSecond(), l.runAnsweredSecond())
	counts, sum := make([]int, *slowStoreDuration/time.Second), 0
	for index := range counts {
		counts[index] = l.runAnsweredSecond()
		sum += counts[index]
	}
	mean := float64(sum) / float64(len(counts))
	lowest, highest := float64(slices.Min(counts))/mean, float64(slices.Max(counts))/mean
	t.Logf("the mean is %.2f of the store's bandwidth, and seconds are %.2f to %.2f of it",
		mean/drainRate, lowest, highest)
	if lowest < 0.8 || highest > 1.2 || mean < 0.8*drainRate || float64(slices.Min(initialCounts)) < 0.8*mean {
		l.fail("the rate is uneven or low: %v, and then %v", initialCounts, counts)
	}
}

func TestAdmittedRateIsEvenWithSlowStore(t *testing.T) {
	for _, bufferLimit := range []int64{1 << 30, 4 << 30} {
		for _, outageSeconds := range []int{0, 100} {
			t.Run(fmt.Sprintf("%dGiB/outage_%ds", bufferLimit>>30, outageSeconds), func(t *testing.T) {
				runSteadyLoad(t, bufferLimit, func(l *steadyLoad) {
					l.store.outageCount++
					for range outageSeconds {
						l.runSecond()
					}
					l.store.outageCount--
					l.requireEvenRate(t)
				})
			})
		}
	}
}

func TestNodeWithoutStoreStaysNearItsBufferLimit(t *testing.T) {
	runSteadyLoad(t, 1<<30, func(l *steadyLoad) {
		l.store.intercept = func(call storeCall) storeOutcome {
			return storeOutcome{isFailure: call.address == l.machines[2].address}
		}
		// With index files from the other replicas, the node would release its buffer.
		l.network.dropsControlMessage = func(message *controllerpb.ControlMessage) bool {
			return message.GetReadIndexPages() != nil
		}
		for range 60 {
			l.runSecond()
		}
		if highestFill := slices.Max(l.highestFills[:]); highestFill < 1 {
			l.fail("the highest fill is %.2f, expected a full buffer", highestFill)
		}
	})
}
