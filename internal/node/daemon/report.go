package daemon

import (
	"sync/atomic"
	"time"

	"github.com/qcommit/qcommit/internal/controller"
	"github.com/qcommit/qcommit/internal/frontend/report"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/objstore"
)

// processReporter tells the controller about the parts of the process that are outside the node.
type processReporter struct {
	options     Options
	storeHealth *objstore.Health
	// latencyMeter is nil until the servers have started, which is after the node.
	latencyMeter atomic.Pointer[report.CommitLatencyMeter]
}

// describeProcess runs in the task of the node's controller agent.
func (r *processReporter) describeProcess() *controllerpb.ProcessReport {
	credentials := r.options.Security.GetState()
	report := &controllerpb.ProcessReport{
		TokenSetDigest:          credentials.TokenSetDigest,
		TokenCount:              uint32(credentials.TokenCount),
		CredentialsError:        credentials.ReloadError,
		HasUnexpectedVersioning: r.storeHealth.HasVersioning() && !r.options.AllowsVersionedBucket,
	}
	if meter := r.latencyMeter.Load(); meter != nil {
		report.CommitLatency = meter.MeasureLatency(time.Now())
		report.MeanCommitSeconds = meter.MeasureMeanSeconds(time.Now(), controller.MinSampleTime)
	}
	return report
}
