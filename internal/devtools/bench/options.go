package bench

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strconv"
	"strings"
	"time"

	"github.com/qcommit/qcommit/client"
)

const (
	maxRate         = 100_000_000
	maxSessionCount = 1 << 30
	maxDuration     = 7 * 24 * time.Hour
	// ratePerGenerator keeps a generator, which also compresses its commits, mostly idle.
	ratePerGenerator = 10_000
	// ratePerClient gives the default number of SDK clients.
	ratePerClient = 50_000
)

// Options configure a Run. Workload, Duration, and Rate or BurstSize are required.
type Options struct {
	Client   client.Options
	Workload string
	// Rate is the mean commit rate of all processes together.
	Rate float64
	// BurstSize is the number of additional commits of all processes that are due together once a second.
	BurstSize int
	// Load runs for Warmup and then for Duration. Only the latter is timed; both are verified.
	Warmup, Duration time.Duration
	Seed             uint64
	// Payload is PayloadText, the default, or PayloadRandom.
	Payload string
	// SessionCount 0 is the workload's default.
	SessionCount int
	// ClientCount is the number of SDK clients in this process; 0 is the workload's default.
	ClientCount int
	// UnverifiedShare of the sessions are left out of the final verifications, and are forgotten when they end.
	UnverifiedShare float64
	// MetricsURLs are the nodes' /metrics pages, which the process with index 0 samples during the load.
	MetricsURLs []string
	// HTTPURLs are the nodes' base URLs, at which the browsers of a stream workload connect.
	HTTPURLs []string
	// StreamService, unless it is nil, receives a stream workload instead of a cluster.
	StreamService StreamService

	// Several processes form one run if they differ only in ProcessIndex and share a StartTime.
	ProcessIndex, ProcessCount int
	StartTime                  time.Time
	// RunID is part of every session ID and must be new. It defaults to StartTime, or to a random value.
	RunID string

	// Each stored session of the resume workload has StoredCommitCount commits of StoredCommitSize bytes.
	StoredCommitCount, StoredCommitSize int
}

func (o *Options) applyDefaults() {
	o.Payload = cmp.Or(o.Payload, PayloadText)
	o.SessionCount = cmp.Or(o.SessionCount, workloads[o.Workload].defaultSessionCount,
		max(1, int(o.Rate/deltasPerSession)))
	o.ProcessCount = cmp.Or(o.ProcessCount, 1)
	o.ClientCount = cmp.Or(o.ClientCount, workloads[o.Workload].defaultClientCount/o.ProcessCount,
		min(o.getGeneratorCount(), 1+int(o.getPeakRate()/ratePerClient)))
	o.StoredCommitCount = cmp.Or(o.StoredCommitCount, 1)
	o.StoredCommitSize = cmp.Or(o.StoredCommitSize, 400)
	o.Client.Timeout = cmp.Or(o.Client.Timeout, client.DefaultTimeout)
	if o.StartTime.IsZero() {
		o.RunID = cmp.Or(o.RunID, strconv.FormatUint(rand.Uint64()>>16, 36))
	} else {
		o.RunID = cmp.Or(o.RunID, strconv.FormatInt(o.StartTime.UnixMilli(), 36))
	}
}

// getPeakRate returns this process's commit rate, assuming that a burst is sent within 20 ms.
func (o *Options) getPeakRate() float64 {
	return (o.Rate + 50*float64(o.BurstSize)) / float64(o.ProcessCount)
}

// getGeneratorCount returns the number of goroutines that schedule requests. Generators that are
// behind never yield, so they leave a quarter of the processors to the clients' own goroutines.
func (o *Options) getGeneratorCount() int {
	return max(1, min(runtime.GOMAXPROCS(0)*3/4, int(o.getPeakRate()/ratePerGenerator)))
}

func (o *Options) validateValues() error {
	workload, isWorkloadKnown := workloads[o.Workload]
	const minStoredSize, maxStoredSize = storedMessageCount * minMessageSize, storedMessageCount * maxMessageSize
	switch {
	case !isWorkloadKnown:
		return fmt.Errorf("workload is %q; expected one of %s", o.Workload, strings.Join(GetWorkloadNames(), ", "))
	case codecGetters[o.Payload] == nil:
		return fmt.Errorf("payload is %q; expected %s or %s", o.Payload, PayloadText, PayloadRandom)
	case workload.hasBrowsers && (len(o.HTTPURLs) == 0 || o.Payload != PayloadText):
		return fmt.Errorf("workload %s requires the nodes' HTTP URLs and the payload %s", o.Workload, PayloadText)
	case workload.hasStreams() && o.BurstSize > 0:
		return fmt.Errorf("burst size is %d; workload %s has no bursts", o.BurstSize, o.Workload)
	case o.BurstSize < 0 || o.BurstSize > maxRate:
		return fmt.Errorf("burst size is %d; expected 0 to %d", o.BurstSize, maxRate)
	case !(o.Rate >= 0 && o.Rate <= maxRate) || (o.Rate == 0 && o.BurstSize == 0):
		return fmt.Errorf("rate is %v; expected more than 0 and at most %d", o.Rate, maxRate)
	case o.Duration <= 0 || o.Duration > maxDuration:
		return fmt.Errorf("duration is %v; expected more than 0 and at most %v", o.Duration, maxDuration)
	case o.Warmup < 0 || o.Warmup > maxDuration:
		return fmt.Errorf("warmup is %v; expected 0 to %v", o.Warmup, maxDuration)
	case o.ProcessIndex < 0 || o.ProcessIndex >= o.ProcessCount:
		return fmt.Errorf("client index is %d; expected at least 0 and less than the client count %d",
			o.ProcessIndex, o.ProcessCount)
	case o.ProcessCount > 1 && o.StartTime.IsZero():
		return fmt.Errorf("client count is %d, which requires a common start time", o.ProcessCount)
	case o.SessionCount < 1 || o.SessionCount > maxSessionCount:
		return fmt.Errorf("session count is %d; expected 1 to %d", o.SessionCount, maxSessionCount)
	case o.ClientCount < 1:
		return fmt.Errorf("the number of SDK clients is %d; expected at least 1", o.ClientCount)
	case o.StoredCommitCount < 1:
		return fmt.Errorf("stored commit count is %d; expected at least 1", o.StoredCommitCount)
	case o.StoredCommitSize < minStoredSize || o.StoredCommitSize > maxStoredSize:
		return fmt.Errorf("stored commit size is %d; expected %d to %d",
			o.StoredCommitSize, minStoredSize, maxStoredSize)
	}
	return nil
}
