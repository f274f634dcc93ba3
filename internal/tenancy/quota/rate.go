package quota

import (
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/gen/tenancypb"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// The shares of a prefix add up to its rate times a factor within these bounds, which repays an excess or a shortfall.
const (
	minShareFactor = 0.5
	maxShareFactor = 1.5
	// minShare keeps the interval between two commits of a node within a time.Duration.
	minShare = 0.01
)

// rateState is the token bucket of one prefix in the cluster. Each node accepts the whole rate until the prefix is
// throttled, and its share from then on. Every accepted commit is paid for, so the mean rate does not depend on how a
// client moves its commits between the nodes.
type rateState struct {
	// paidUntil is the monotonic time up to which the accepted commits have used the rate. A future one is an excess.
	paidUntil   time.Duration
	maxRate     float64
	isThrottled bool
	// These are set while isThrottled.
	refusedAt time.Duration
	demands   []demand
}

// demand is the recent rate of the commits, accepted or not, that one node has received.
type demand struct {
	reporterID uint64
	rate       float64
	reportedAt time.Duration
}

// addRateActivity returns the share of the report's node, or 0 if it needs none.
func (c *coordinator) addRateActivity(
	a *account, activity *tenancypb.QuotaActivity, report *tenancypb.QuotaReport, now time.Duration,
) float64 {
	r, maxRate := &a.rate, float64(activity.MaxCommitsPerS)
	commitCount := activity.AcceptedCount + activity.ThrottledCount
	if maxRate == 0 || commitCount == 0 {
		return 0
	}
	duration := max(time.Duration(report.DurationUs)*time.Microsecond, timeouts.MinQuotaReportInterval)
	if earliest := now - duration - timeouts.QuotaBurst; r.maxRate != maxRate || r.paidUntil < earliest {
		r.maxRate, r.paidUntil = maxRate, earliest
	}
	r.paidUntil += time.Duration(float64(activity.AcceptedCount) * float64(time.Second) / maxRate)
	if activity.ThrottledCount > 0 || r.paidUntil > now {
		if r.refusedAt = now; !r.isThrottled {
			r.isThrottled, c.throttled = true, append(c.throttled, a)
			c.publishChange(a)
		}
	}
	if !r.isThrottled {
		return 0
	}
	fraction := r.addDemand(report.ReporterId, float64(commitCount)/duration.Seconds(), duration, now)
	factor := 1 - float64(r.paidUntil-now)/float64(timeouts.QuotaRepayment)
	return max(minShare, maxRate*fraction*min(max(factor, minShareFactor), maxShareFactor))
}

// addDemand takes the rate of one node over duration, and returns that node's fraction of the whole demand.
func (r *rateState) addDemand(reporterID uint64, rate float64, duration, now time.Duration) float64 {
	isOutdated := func(d demand) bool { return now-d.reportedAt > timeouts.QuotaDemandMemory }
	r.demands = slices.DeleteFunc(r.demands, isOutdated)
	index := slices.IndexFunc(r.demands, func(d demand) bool { return d.reporterID == reporterID })
	if index < 0 {
		index, r.demands = len(r.demands), append(r.demands, demand{reporterID: reporterID, rate: rate})
	}
	own := &r.demands[index]
	own.rate += (rate - own.rate) * min(1, float64(duration)/float64(timeouts.QuotaReportInterval))
	own.reportedAt = now
	var total float64
	for _, d := range r.demands {
		total += d.rate
	}
	return own.rate / total
}

// releaseThrottledAccounts ends the throttling of the prefixes that have no excess and no recent refusal.
func (c *coordinator) releaseThrottledAccounts(now time.Duration) {
	c.throttled = slices.DeleteFunc(c.throttled, func(a *account) bool {
		if a.rate.paidUntil > now || now-a.rate.refusedAt < timeouts.QuotaThrottling {
			return false
		}
		a.rate.isThrottled, a.rate.demands = false, nil
		c.publishChange(a)
		return true
	})
}
