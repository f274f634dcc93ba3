package timeouts

import "time"

// Policies and quotas. journal/quotas.md explains the protocol.
const (
	// PolicyCheckInterval separates the checks of background work for a new retention or a released hold.
	PolicyCheckInterval = time.Second
	// SizeMeasurementInterval separates the measurements of sessions whose size a stat has lacked.
	SizeMeasurementInterval = 100 * time.Millisecond

	// QuotaReportInterval separates a node's reports, and MinQuotaReportInterval the urgent ones.
	QuotaReportInterval    = time.Second
	MinQuotaReportInterval = 50 * time.Millisecond
	// QuotaReport bounds one report, including the election of a new coordinator.
	QuotaReport = 2 * time.Second
	// QuotaCountLeader is how long a count for max_bytes waits for a partition's leader, before it omits the partition.
	QuotaCountLeader = QuotaReportInterval
	// LocalQuotaCount bounds the count that follows a failed report, and so the delay of the next report.
	LocalQuotaCount = QuotaCountLeader + QuotaReport
	// QuotaBurst is the time whose commits may arrive at once.
	QuotaBurst = time.Second
	// QuotaDemandMemory is how long the demand of a node counts. It covers the time until the node's next report.
	QuotaDemandMemory = QuotaReportInterval * 5 / 4
	// QuotaThrottling is how long a prefix stays throttled after its last refusal.
	QuotaThrottling = 3 * QuotaReportInterval
	// QuotaRepayment is the excess, as a time at the permitted rate, that would reduce the shares to 0.
	QuotaRepayment = 4 * time.Second
	// QuotaEntryLifetime separates the removals of the prefixes for which a node has had no recent write.
	QuotaEntryLifetime = time.Minute
	// MaxRoutineCountDelay bounds the pause after a count of the prefixes that are not known to be near their quota.
	MaxRoutineCountDelay = 4 * time.Second
	// FullQuotaRecount is the age from which the count of a prefix that refuses commits is repeated. The report of a
	// removal is lost if its node fails.
	FullQuotaRecount = 30 * time.Second
)
