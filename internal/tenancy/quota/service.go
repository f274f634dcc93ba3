package quota

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/qcommit/qcommit/internal/api/policy"
	"github.com/qcommit/qcommit/internal/gen/tenancypb"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/tenancy/usage"
)

// CoordinatorHash is in the partition whose leader coordinates the quotas.
const CoordinatorHash = 0

// Options configure a Service. All are required.
type Options struct {
	Runtime  sched.Runtime
	Logger   *slog.Logger
	Meter    *Meter
	Policies *policy.Index
	Cluster  usage.Cluster
	// IsLeading reports whether the node leads the partition of hash.
	IsLeading func(hash uint64) bool
}

// Service sends the reports of one node, and runs the coordinator while the node leads its partition.
type Service struct {
	options Options
	// ctx ends the tasks.
	ctx context.Context
	// cursor has the fields that the next report continues. It belongs to the reporting task.
	cursor tenancypb.QuotaReport

	mutex sync.Mutex // guards the fields below
	// coordinator is nil unless the node has received a report in its current leadership.
	coordinator *coordinator
	// isCounting is indexed by countPriority, and true while a task serves that queue.
	isCounting [countPriorityCount]bool
}

// StartService starts the reporting task, which sends nothing while no policy has a quota.
func StartService(ctx context.Context, options Options) *Service {
	s := &Service{options: options, ctx: ctx}
	options.Runtime.Go(s.runReports)
	return s
}

func (s *Service) runReports() {
	runtime, meter := s.options.Runtime, s.options.Meter
	for reportedAt := runtime.Elapsed(); sched.Sleep(s.ctx, runtime, timeouts.MinQuotaReportInterval) == nil; {
		now := runtime.Elapsed()
		s.maintainCoordinator(now)
		activities := meter.takeActivities(now)
		if len(activities) > 0 || s.options.Policies.GetSummary(now).HasQuotas {
			s.sendReports(activities, now-reportedAt)
		}
		reportedAt = now
		meter.hasUrgentActivity.Wait(s.ctx, timeouts.QuotaReportInterval-timeouts.MinQuotaReportInterval)
	}
}

// sendReports divides activities, which cover duration, into bounded reports, and applies the answers.
func (s *Service) sendReports(activities []*tenancypb.QuotaActivity, duration time.Duration) {
	meter := s.options.Meter
	if s.cursor.ReporterId == 0 {
		s.cursor.ReporterId = s.options.Runtime.Uint64()
	}
	for hasMore := true; hasMore; {
		count := getBatchLength(activities)
		report := s.cursor.CloneVT()
		report.Activities, report.DurationUs = activities[:count], duration.Microseconds()
		ctx, cancel := sched.WithTimeout(s.ctx, s.options.Runtime, timeouts.QuotaReport)
		response, err := s.options.Cluster.QueryPartition(ctx, CoordinatorHash,
			&tenancypb.TenancyRequest{QuotaReport: report})
		cancel()
		decisions := response.GetQuotaDecisions()
		if decisions.GetEpoch() != s.cursor.Epoch {
			meter.endThrottling()
		}
		s.cursor.Epoch, s.cursor.Sequence = decisions.GetEpoch(), decisions.GetSequence()
		if err != nil {
			meter.restoreActivities(activities)
			s.countUnreportedPrefixes(activities)
			return
		}
		meter.applyDecisions(decisions)
		activities = activities[count:]
		hasMore = len(activities) > 0 || decisions.HasMore
	}
}

// getBatchLength returns how many of the first activities one message has.
func getBatchLength(activities []*tenancypb.QuotaActivity) (count int) {
	for size := 0; count < len(activities) && size < maxMessageSize; count++ {
		size += len(activities[count].Prefix) + prefixOverhead
	}
	return count
}

// HandleReport requires that the node has confirmed its leadership of CoordinatorHash.
func (s *Service) HandleReport(report *tenancypb.QuotaReport) *tenancypb.QuotaDecisions {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.coordinator == nil {
		s.coordinator = newCoordinator(s.options.Runtime.Uint64() | 1)
	}
	decisions := s.coordinator.handleReport(report, s.options.Runtime.Elapsed())
	for priority := range countPriorityCount {
		if len(s.coordinator.countQueues[priority]) > 0 && !s.isCounting[priority] {
			s.isCounting[priority] = true
			s.options.Runtime.Go(func() { s.runCounts(priority) })
		}
	}
	return decisions
}

// maintainCoordinator drops the state after a loss of the leadership, because it would lack the reports since.
func (s *Service) maintainCoordinator(now time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.coordinator == nil || !s.options.IsLeading(CoordinatorHash) {
		s.coordinator = nil
		return
	}
	s.coordinator.releaseThrottledAccounts(now)
	s.coordinator.sweepAccounts(s.options.Policies.Tenants.GetTable())
}

// runCounts ends when its queue is empty.
func (s *Service) runCounts(priority countPriority) {
	runtime := s.options.Runtime
	for delay := time.Duration(0); sched.Sleep(s.ctx, runtime, delay) == nil; {
		s.mutex.Lock()
		c, startTime := s.coordinator, runtime.Elapsed()
		if c == nil || len(c.countQueues[priority]) == 0 {
			s.isCounting[priority] = false
			s.mutex.Unlock()
			return
		}
		accounts, measureLimit := c.startCounts(priority, startTime)
		s.mutex.Unlock()
		prefixes := make([]string, len(accounts))
		for index, a := range accounts {
			prefixes[index] = a.prefix
		}
		results, err := usage.CountPrefixes(s.ctx, runtime, s.options.Cluster, prefixes,
			usage.Limits{MeasureCount: measureLimit, LeaderTimeout: timeouts.QuotaCountLeader})
		if delay = timeouts.MinQuotaReportInterval; priority == routineCount {
			delay = max(delay, min((runtime.Elapsed()-startTime)*routineDelayFactor, timeouts.MaxRoutineCountDelay))
		}
		if err != nil && s.ctx.Err() == nil {
			s.options.Logger.Warn("the count for max_bytes failed and will be repeated", "error", err)
			delay = timeouts.QuotaReportInterval
		}
		s.mutex.Lock()
		c.finishCounts(accounts, results, startTime, runtime.Elapsed())
		s.mutex.Unlock()
	}
}
