package diagnostics

import (
	"fmt"
	"log/slog"
	"math"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/qcommit/qcommit/internal/frontend/report"
	"github.com/qcommit/qcommit/internal/platform/sched"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func newTestReporter(t testing.TB) (*report.Reporter, *report.Origin) {
	reporter := report.NewReporter(sched.NewSystemRuntime(), slog.Default(), prometheus.NewRegistry(), nil, time.Hour)
	t.Cleanup(func() { reporter.Close(t.Context()) })
	return reporter, &report.Origin{Protocol: report.ProtocolStream, Token: reporter.GetToken("tenant")}
}

// The tolerance of 25% is over 7 standard deviations of the least exact estimate.
func TestSampleFindsHotAndLargeSessionsAmongUniqueOnes(t *testing.T) {
	reporter, origin := newTestReporter(t)
	sample := startTrafficSample(reporter)
	if startTrafficSample(reporter) != nil {
		t.Fatal("a second sample has started beside the first")
	}
	const requestCount = 500_000
	for index := range requestCount {
		request := report.Request{Operation: report.OperationWrite, SessionID: fmt.Sprint("unique/", index), Size: 100}
		if index%10 == 0 {
			request.SessionID = "hot"
		} else if index%100_000 == 1 {
			request.SessionID, request.Size = "large", 1<<20
		}
		reporter.RecordRequest(origin, request)
	}
	reporter.RemoveObserver()
	if size := len(sample.sessions); size > 7*samplesPerStride {
		t.Errorf("the sample has %d sessions, expected at most %d", size, 7*samplesPerStride)
	}
	sessions, tokens := sample.listBusiest(10 * time.Second)
	estimates := map[string]*pb.TrafficEstimate{}
	for _, estimate := range append(sessions, tokens...) {
		estimates[estimate.Name] = estimate
	}
	for name, expected := range map[string]float64{"hot": 5000, "large": 0.5, "tenant": 50_000} {
		if actual := estimates[name].GetRequestsPerS(); math.Abs(actual/expected-1) > 0.25 {
			t.Errorf("%s has %v requests/s, expected %v", name, actual, expected)
		}
	}
}

func BenchmarkRecordRequest(b *testing.B) {
	for _, isSampled := range []bool{false, true} {
		b.Run(fmt.Sprint("sampled=", isSampled), func(b *testing.B) {
			reporter, origin := newTestReporter(b)
			if isSampled {
				startTrafficSample(reporter)
			}
			request := report.Request{Operation: report.OperationWrite, SessionID: "chat/1", Size: 700}
			for b.Loop() {
				reporter.RecordRequest(origin, request)
			}
		})
	}
}
