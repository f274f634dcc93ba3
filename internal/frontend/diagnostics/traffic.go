package diagnostics

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/frontend/report"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	// The stride doubles after each samplesPerStride samples, so their number is logarithmic in that of the requests.
	samplesPerStride = 8192
	// Each bytesPerDraw of a request give it one more chance, so that rare large requests are not missed.
	bytesPerDraw = 4 << 10
	// BusiestCount is the number of names that each of the two rankings contributes.
	BusiestCount = 20
)

// trafficSample estimates the rates of sessions and tokens. It takes a request with a known probability and counts it
// with the inverse, so each estimate is unbiased, and a low rate is counted exactly. It is safe for concurrent use.
type trafficSample struct {
	stride atomic.Int64

	mutex            sync.Mutex // guards the fields below
	sampleCount      int
	sessions, tokens trafficTable
}

type trafficTotals struct{ requestCount, byteCount int64 }

type trafficTable map[string]*trafficTotals

// startTrafficSample returns nil if another sample is being taken. Otherwise the caller must call RemoveObserver.
func startTrafficSample(reporter *report.Reporter) *trafficSample {
	sample := &trafficSample{sessions: trafficTable{}, tokens: trafficTable{}}
	sample.stride.Store(1)
	if !reporter.SetObserver(sample.addRequest) {
		return nil
	}
	return sample
}

func (s *trafficSample) addRequest(tokenName, sessionID string, size int) {
	weight := max(1, s.stride.Load()/int64(1+size/bytesPerDraw))
	if rand.Int64N(weight) != 0 {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.tokens.addRequests(tokenName, weight, size)
	if sessionID != "" && len(sessionID) <= backend.MaxSessionIDSize {
		s.sessions.addRequests(sessionID, weight, size)
	}
	if s.sampleCount++; s.sampleCount%samplesPerStride == 0 {
		s.stride.Store(2 * s.stride.Load())
	}
}

func (t trafficTable) addRequests(name string, count int64, size int) {
	totals := t[name]
	if totals == nil {
		totals = new(trafficTotals)
		t[strings.Clone(name)] = totals // name may alias a request buffer.
	}
	totals.requestCount += count
	totals.byteCount += count * int64(size)
}

// listBusiest returns the rates of a sample that has covered duration. Later requests are not counted.
func (s *trafficSample) listBusiest(duration time.Duration) (sessions, tokens []*pb.TrafficEstimate) {
	// A request that has loaded the sample before its stop must not wait for the sorting.
	s.mutex.Lock()
	sessionTable, tokenTable := s.sessions, s.tokens
	s.sessions, s.tokens = trafficTable{}, trafficTable{}
	s.mutex.Unlock()
	return sessionTable.listBusiest(duration), tokenTable.listBusiest(duration)
}

func (t trafficTable) listBusiest(duration time.Duration) (estimates []*pb.TrafficEstimate) {
	names := slices.Collect(maps.Keys(t))
	slices.SortFunc(names, func(a, b string) int { return cmp.Compare(t[b].requestCount, t[a].requestCount) })
	if len(names) > BusiestCount {
		others := names[BusiestCount:]
		slices.SortFunc(others, func(a, b string) int { return cmp.Compare(t[b].byteCount, t[a].byteCount) })
	}
	for _, name := range names[:min(len(names), 2*BusiestCount)] {
		estimates = append(estimates, &pb.TrafficEstimate{
			Name:             strings.ToValidUTF8(name, "?"),
			RequestsPerS:     float64(t[name].requestCount) / duration.Seconds(),
			RequestBytesPerS: float64(t[name].byteCount) / duration.Seconds(),
		})
	}
	return estimates
}
