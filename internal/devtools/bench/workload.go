package bench

import (
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"time"
)

// workload describes traffic. Each share is a fraction of the commit rate.
type workload struct {
	defaultRate         float64
	defaultSessionCount int
	// defaultClientCount is the number of SDK clients of all processes; 0 derives it from the rate.
	defaultClientCount int
	// meanClientLifetime is the time after which a new client replaces an old one; 0 is never.
	meanClientLifetime time.Duration

	// messageCount and messageSize are drawn independently for each commit and message.
	messageCount, messageSize logNormal
	// largeCommitShare of the commits end with a message of 1 MiB to maxMessageSize.
	largeCommitShare float64
	// replacementShare of the commits replace the history. It requires isSerial.
	replacementShare float64
	// storedCommitShare of the commits go to a stored session that the run has not touched.
	storedCommitShare                                      float64
	tailReadShare, fullReadShare, coldReadShare, listShare float64

	// rateSpread is the log-normal sigma of the sessions' rates. On top of that, hotShare of the
	// commits follow a Zipf distribution, limited to hotRateLimit commits per second and session.
	rateSpread, hotShare, hotRateLimit float64
	hasBursts                          bool
	// isSerial allows one commit in flight per session, and gives each session to one process.
	isSerial bool
	// meanLifetime is the time after which a new session takes the slot of an old one; 0 is never.
	meanLifetime time.Duration
	// hasRemovals makes some sessions trim themselves, and deletes some when they end.
	hasRemovals bool
	// maxTurnLength, unless it is 0, divides each session's requests into turns. In a turn, one client
	// reads the tail and then makes 1 to maxTurnLength commits. It requires isSerial.
	maxTurnLength int

	// turnLength, unless it is zero, makes a stream workload, whose sessions have that many deltas of messageSize.
	turnLength logNormal
	// hasBrowsers makes its watchers use event streams. With fanOut, a few sessions have that many watchers.
	hasBrowsers bool
	fanOut      int
}

func (w *workload) hasStreams() bool { return w.turnLength.mean > 0 }

func newStreamWorkload(rate float64, hasBrowsers bool, fanOut int) workload {
	return workload{
		defaultRate: rate, defaultClientCount: 152, rateSpread: 0.6, hasBrowsers: hasBrowsers, fanOut: fanOut,
		messageSize: logNormal{minDeltaSize, 40, 0.9}, turnLength: logNormal{2 * turnLeadLength, 400, 0.8},
	}
}

var remnantWorkload = workload{
	defaultRate: 30_000, defaultSessionCount: 60_000,
	messageCount: logNormal{1, 5, 1}, messageSize: logNormal{minMessageSize, 310, 1.2},
	tailReadShare: 0.1, fullReadShare: 0.002, listShare: 1.0 / 30_000,
	rateSpread: 1, hotShare: 0.1, hotRateLimit: math.Inf(1), hasBursts: true,
	meanLifetime: 200 * time.Second, hasRemovals: true,
}

// newFleetWorkload returns remnant as many short-lived worker processes send it.
func newFleetWorkload() workload {
	fleet := remnantWorkload
	fleet.defaultClientCount = 1000
	fleet.meanClientLifetime = 2 * time.Minute
	fleet.tailReadShare = 0.2
	return fleet
}

// newTurnsWorkload returns fleet as agents send it. Its only tail reads are those that start a turn.
func newTurnsWorkload() workload {
	turns := newFleetWorkload()
	turns.maxTurnLength, turns.isSerial, turns.tailReadShare = 20, true, 0
	// A worker waits for each commit, so a hotter session would measure its own queue.
	turns.hotRateLimit = 10
	return turns
}

// getTurnReadShare returns the number of turns per commit.
func (w *workload) getTurnReadShare() float64 {
	if w.maxTurnLength == 0 {
		return 0
	}
	return 2 / float64(1+w.maxTurnLength)
}

var workloads = map[string]workload{
	"remnant": remnantWorkload,
	"fleet":   newFleetWorkload(),
	"turns":   newTurnsWorkload(),

	"streams":          newStreamWorkload(400_000, false, 0),
	"streams-browsers": newStreamWorkload(100_000, true, 0),
	"streams-fan-out":  newStreamWorkload(100_000, false, 5000),

	// append has exactly the sizes and session rates with which the peers are measured.
	"append": {
		defaultRate: 30_000, defaultSessionCount: 60_000,
		messageCount: logNormal{1, 5, 0}, messageSize: logNormal{minMessageSize, 310, 0},
		hotShare: 0.1, hotRateLimit: 100, isSerial: true,
	},
	"agent": {
		defaultRate: 3000, defaultSessionCount: 10_000,
		messageCount: logNormal{1, 3, 0.7}, messageSize: logNormal{minMessageSize, 1300, 1.2},
		largeCommitShare: 0.002, replacementShare: 0.01, tailReadShare: 0.1, fullReadShare: 0.1,
		rateSpread: 1, isSerial: true, meanLifetime: 200 * time.Second,
	},
	// upload and history disturb another workload, with commits of 16 MiB and with reads of about 15 MB.
	"upload": {
		defaultRate: 10, defaultSessionCount: 64,
		messageCount: logNormal{1, 4, 0}, messageSize: logNormal{minMessageSize, maxMessageSize, 0}, isSerial: true,
	},
	"history": {
		defaultRate: 200, defaultSessionCount: 4,
		messageCount: logNormal{1, 15, 0}, messageSize: logNormal{minMessageSize, 4000, 0},
		replacementShare: 1.0 / 250, fullReadShare: 0.1, isSerial: true,
	},
	// hot-session and read-storm do so with a flood of small requests to one session.
	"hot-session": {
		defaultRate: 150_000, defaultSessionCount: 1, defaultClientCount: 1,
		messageCount: logNormal{1, 1, 0}, messageSize: logNormal{minMessageSize, 100, 0},
	},
	"read-storm": {
		defaultRate: 100, defaultSessionCount: 1, defaultClientCount: 4, tailReadShare: 1500,
		messageCount: logNormal{1, 1, 0}, messageSize: logNormal{minMessageSize, 100, 0},
	},
	// The session count of resume is that of the stored sessions.
	"resume": {
		defaultRate: 2000, defaultSessionCount: 200_000,
		messageCount: logNormal{1, 5, 1}, messageSize: logNormal{minMessageSize, 310, 1.2},
		storedCommitShare: 0.5, coldReadShare: 0.05, meanLifetime: 3 * time.Second,
	},
}

const (
	zipfExponent = 1.1
	// A workload with bursts runs at burstFactor times its base rate for burstDuration in each burstPeriod.
	burstPeriod   = 5 * time.Second
	burstDuration = 250 * time.Millisecond
	burstFactor   = 2
)

// logNormal is minimum plus a log-normal variable, such that the sum has the given mean.
type logNormal struct{ minimum, mean, sigma float64 }

// quantileTable holds equally likely values of a distribution.
type quantileTable [1 << 14]int32

func (d logNormal) buildTable(maximum float64) *quantileTable {
	table := new(quantileTable)
	for index := range table {
		deviation := math.Sqrt2 * math.Erfinv((2*float64(index)+1)/float64(len(table))-1)
		table[index] = int32(
			min(maximum, math.Round(d.minimum+(d.mean-d.minimum)*math.Exp(d.sigma*deviation-d.sigma*d.sigma/2))))
	}
	return table
}

func (t *quantileTable) drawValue(hash uint64) int { return int(t[hash%uint64(len(t))]) }

// slotDistribution holds the cumulative rates of the session slots, hottest first.
type slotDistribution []float64

func (w *workload) buildSlotDistribution(slotCount int, totalRate float64, seed uint64) slotDistribution {
	random := rand.New(rand.NewPCG(seed, 0))
	rates := make([]float64, slotCount)
	var baseWeight, zipfWeight float64
	for slot := range rates {
		rates[slot] = math.Exp(w.rateSpread * random.NormFloat64())
		baseWeight += rates[slot]
		zipfWeight += math.Pow(float64(slot+1), -zipfExponent)
	}
	remainingHotRate, cumulativeRate := totalRate*w.hotShare, 0.0
	for slot := range rates {
		baseRate := rates[slot] / baseWeight * totalRate * (1 - w.hotShare)
		weight := math.Pow(float64(slot+1), -zipfExponent)
		hotRate := max(0, min(w.hotRateLimit-baseRate, remainingHotRate*weight/zipfWeight))
		remainingHotRate, zipfWeight, cumulativeRate = remainingHotRate-hotRate, zipfWeight-weight, cumulativeRate+
			baseRate+hotRate
		rates[slot] = cumulativeRate
	}
	return rates
}

func (d slotDistribution) drawSlot(random *rand.Rand) int {
	return min(len(d)-1, sort.SearchFloat64s(d, random.Float64()*d[len(d)-1]))
}

// getRateFactor returns the ratio of the rate at offset to the mean rate. All processes burst together.
func (w *workload) getRateFactor(offset time.Duration, seed uint64) float64 {
	if !w.hasBursts {
		return 1
	}
	const baseFactor = float64(burstPeriod) / float64(burstPeriod+(burstFactor-1)*burstDuration)
	burstStart := time.Duration(mixHash(seed, uint64(offset/burstPeriod)) % uint64(burstPeriod-burstDuration))
	if phase := offset%burstPeriod - burstStart; phase >= 0 && phase < burstDuration {
		return burstFactor * baseFactor
	}
	return baseFactor
}

// GetWorkloadNames returns the valid values of Options.Workload.
func GetWorkloadNames() (names []string) {
	for name := range workloads {
		names = append(names, name)
	}
	slices.Sort(names)
	return names
}

// GetDefaultRate returns the commits per second that define the workload.
func GetDefaultRate(workloadName string) float64 { return workloads[workloadName].defaultRate }
